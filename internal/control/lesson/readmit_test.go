package lesson

import (
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/lab/knownbug"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// reloadIsolated has Ann reload on an owner that has lost the store.
func (p *pair) reloadIsolated() *Channel {
	first := p.connect()
	p.a.Isolated()
	p.a.Vacate("ann", first.Client(), p.stored.Epoch)
	reloaded := p.channel("reloaded", 0)
	reloaded.Key = CurrentKey
	if p.a.Join(reloaded); p.a.verdict(reloaded) != "accepted" {
		p.t.Fatalf("the reload is %q", p.a.verdict(reloaded))
	}
	return reloaded
}

func (r *rig) lastRevision(c *Channel) int64 {
	routes := r.sent(c, protocol.TypeRoute)
	return routes[len(routes)-1].Route.Revision
}

func TestAReloadOnAFormerOwnerIsNotReplacedByThePageBeforeIt(t *testing.T) {
	p := newPair(t)
	reloaded := p.reloadIsolated()
	p.stored.Revision++
	p.write(func(r *room.Room) { // what the former owner had missed
		r.Promote("b", 2)
		r.SetDevices(map[string]room.Device{"ann": r.Devices["ann"].Confirm("ann/between", r.Revision).Leave("ann/between")})
	})
	for _, m := range p.a.sent(reloaded, protocol.TypeRoute) {
		if p.stored.IsReplaced(reloaded.Client(), m.Route.Revision) {
			t.Errorf("with revision %d, the other nodes take it for an earlier device", m.Route.Revision)
		}
	}
	if p.a.verdict(reloaded) == protocol.CodeReplaced {
		t.Error("the former owner ends it as replaced")
	}
}

func TestAReloadWithoutTheStoreGetsItsRevisionOnceItIsListed(t *testing.T) {
	p := newPair(t)
	reloaded := p.reloadIsolated()
	p.write(func(r *room.Room) { r.AddClients([]string{reloaded.Client()}) })
	if got := p.a.lastRevision(reloaded); got != p.stored.Revision || p.a.verdict(reloaded) != "accepted" {
		t.Errorf("it is %q, with revision %d of %d", p.a.verdict(reloaded), got, p.stored.Revision)
	}
}

func TestOneWhoLeavesJustBeforeTheOwnerMissesTheStoreCanReturn(t *testing.T) {
	c := newClass(t, room.Rules{}, "ann", "bob")
	c.a.Receive(c.channels["ann"], protocol.Message{Type: protocol.TypeLeave})
	c.a.Isolated()
	knownbug.Expect(t, "early-outage-cannot-return", func(t testing.TB) {
		if !c.a.readmits(c.channel("reloaded", 0)) {
			t.Error("no place is kept for her")
		}
	})
}

func TestOneWhoseSessionEndedSecondsBeforeTheQuorumWentCanReturn(t *testing.T) {
	c := newClass(t, room.Rules{}, "ann", "bob")
	peerOf(c.a, "ann").silence = time.Minute
	for c.a.Closed(c.channels["ann"]); c.a.sessionOf("ann") != nil; {
		c.a.wait(10 * time.Millisecond)
	}
	c.a.wait(5 * time.Second)
	c.a.StoreAnswered(0)
	c.a.Isolated()
	back := c.channel("laptop", time.Minute)
	back.Join.Seen.Epoch = c.stored.Epoch
	c.a.Join(back)
	knownbug.Expect(t, "dropped-before-the-quorum", func(t testing.TB) {
		if verdict := c.a.verdict(back); verdict != "accepted" {
			t.Errorf("her dial is %q", verdict)
		}
	})
}

func TestOneWhoReloadsWhileReconnectingWithoutTheStoreCanReturn(t *testing.T) {
	p := newPair(t)
	first := p.connect()
	p.a.Isolated()
	p.a.Closed(first) // its leave is lost with its link
	reloaded := p.channel("reloaded", 0)
	reloaded.Key = CurrentKey
	p.a.Join(reloaded)
	knownbug.Expect(t, "reload-while-reconnecting-stays-out", func(t testing.TB) {
		if verdict := p.a.verdict(reloaded); verdict != "accepted" {
			t.Errorf("the reload is %q", verdict)
		}
	})
}

func TestOneWhoseLinkFailsJustBeforeTheOwnerMissesTheStoreCanReturn(t *testing.T) {
	for answeredAgo, returns := range map[time.Duration]bool{700 * time.Millisecond: true, 0: false} {
		c := newClass(t, room.Rules{}, "ann", "bob")
		peerOf(c.a, "ann").silence = time.Minute
		for c.a.Closed(c.channels["ann"]); c.a.sessionOf("ann") != nil; {
			c.a.wait(10 * time.Millisecond)
		}
		c.a.wait(500 * time.Millisecond)
		c.a.StoreAnswered(answeredAgo)
		listed := slices.Contains(c.a.Presence().Clients, "ann/laptop")
		c.a.Isolated()
		back := c.channel("laptop", time.Minute)
		back.Join.Seen.Epoch = c.stored.Epoch
		if c.a.Join(back); listed != returns || (c.a.verdict(back) == "accepted") != returns {
			t.Errorf("the store answered %v ago: listed = %v, and her dial is %q", answeredAgo, listed, c.a.verdict(back))
		}
	}
}
