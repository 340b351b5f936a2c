package lesson

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/lab/knownbug"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/track"
)

func TestAClientThatNeverSaysItsStateStaysBlockedAfterAMute(t *testing.T) {
	microphone, c := track.SetOf(track.Microphone), newClass(t, room.Rules{}, "ann", "bob")
	c.change("ann", func(m *room.Member) { m.Denials = m.Denials.Plus(microphone).Plus(microphone) })
	c.pass(time.Second)
	knownbug.Expect(t, "missed-mute-leaves-devices-on", func(t testing.TB) {
		if peerOf(c.a, "ann").access.Denied != microphone {
			t.Error("her microphone is on the air")
		}
	})
}

func TestOfTwoEarlierClientsInTheirFirstJoinTheYoungerIsAdmitted(t *testing.T) {
	p := newPair(t)
	seen := protocol.Seen{Epoch: p.stored.Epoch, Revision: p.stored.Revision}
	p.connect()
	p.write(func(r *room.Room) { r.SetDevices(p.a.Presence().Devices) })
	phone := p.channel("phone-01", time.Second)
	knownbug.Expect(t, "older-joining-device-stays", func(t testing.TB) {
		if refusal := Admissible(p.stored, phone.Claims, phone.Client(), seen); refusal != nil {
			t.Error(refusal)
		}
	})
}
