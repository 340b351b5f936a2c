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

func TestNoSendFailsForOneWhoReloadedAtAnOwnerThatToldNoStandby(t *testing.T) {
	c := newChat(t)
	c.pass(time.Minute)
	c.send("ann")
	c.b.wait(3 * time.Second)
	c.reload("bob")
	c.b.Leave("bob", "bob/laptop")
	c.b.wait(time.Second)
	c.useStandby()
	c.write(func(r *room.Room) { r.Promote("b", 2) })
	dial := &Channel{Join: c.channels["bob"].Join, Claims: c.channels["bob"].Claims, Arrived: c.b.now}
	dial.Join.Client, dial.Join.Age, dial.Join.Seen.Revision = "reloaded", time.Second, c.stored.Revision
	c.b.Join(dial)
	c.b.Admitted(dial, Admission{Record: c.stored.Clone(), Route: c.route()})
	c.b.Connected(c.b.sessionOf("bob"))
	c.run(time.Second)
	if slices.Sort(c.got); c.b.sessionOf("bob").client != dial.Client() || !slices.Equal(c.got, []string{"mum", "tom"}) {
		t.Fatalf("%v got it", c.got)
	}
	knownbug.Expect(t, "newcomer-is-named-undelivered", func(t testing.TB) {
		if c.outcome != "ok" {
			t.Errorf("the sender is told %s", c.outcome)
		}
	})
}
