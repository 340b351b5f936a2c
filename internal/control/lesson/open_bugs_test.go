package lesson

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/lab/knownbug"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/track"
)

func TestAnEarlierClientThatMissedAMuteStaysBlocked(t *testing.T) {
	microphone := track.SetOf(track.Microphone)
	missMute := func(c *class) {
		c.change("ann", func(m *room.Member) { m.Denials = m.Denials.Plus(microphone).Plus(microphone) })
	}
	for name, play := range map[string]func(*class){
		"if it never says its state": func(c *class) { c.enter("ann"); missMute(c) },
		"on a relay that has no word of it": func(c *class) {
			missMute(c)
			c.enter("ann")
			c.a.Receive(c.channels["ann"], protocol.Message{Type: protocol.TypeState, State: &protocol.State{}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newClass(t, room.Rules{}, "bob")
			play(c)
			c.pass(time.Second)
			knownbug.Expect(t, "missed-mute-leaves-devices-on", func(t testing.TB) {
				if peerOf(c.a, "ann").access.Denied != microphone {
					t.Error("her microphone is on the air")
				}
			})
		})
	}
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
