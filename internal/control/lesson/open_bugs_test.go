package lesson

import (
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/lab/knownbug"
	"github.com/brightbay/brightrelay/internal/store/room"
)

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

func TestNoSendFailsForOneWhoWasLetInJustAsTheOwnerFailed(t *testing.T) {
	c := newChat(t)
	c.sendToADyingOwner("ann", "bob")
	c.write(func(r *room.Room) {
		r.Attendance.Stays = []room.Stay{{Member: "bob", From: room.MillisOf(c.b.config.TimeOfDay().Add(-900 * time.Millisecond))}}
	})
	c.change("bob", func(m *room.Member) { m.Waiting = false })
	c.write(func(r *room.Room) { r.Promote("b", 2) })
	c.run(time.Second)
	if slices.Sort(c.got); !slices.Equal(c.got, []string{"mum", "tom"}) {
		t.Fatalf("%v got it", c.got)
	}
	knownbug.Expect(t, "newcomer-is-named-undelivered", func(t testing.TB) {
		if c.outcome != "ok" {
			t.Errorf("the sender is told %s", c.outcome)
		}
	})
}
