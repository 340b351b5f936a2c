package lesson

import (
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/store/room"
)

func TestOneWhoHasLeftIsUnlistedThoughTheStoreIsOftenSlow(t *testing.T) {
	c := newClass(t, room.Rules{}, "ann", "bob")
	c.a.Isolated()
	c.a.Receive(c.channels["ann"], protocol.Message{Type: protocol.TypeLeave, Epoch: c.stored.Epoch})
	for range 15 {
		c.a.wait(time.Second)
		c.a.StoreAnswered(0)
		c.a.Isolated()
	}
	if slices.Contains(c.a.Presence().Clients, "ann/laptop") {
		t.Error("her place is still kept")
	}
}

func TestAPlaceIsKeptUntilTheStoreAnswersACallFromAfterTheLeave(t *testing.T) {
	c := newClass(t, room.Rules{}, "ann", "bob")
	c.a.Isolated()
	c.a.Receive(c.channels["ann"], protocol.Message{Type: protocol.TypeLeave, Epoch: c.stored.Epoch})
	c.a.wait(time.Second)
	if c.a.StoreAnswered(2 * time.Second); !c.a.readmits(c.channel("reloaded", 0)) {
		t.Error("an answer from before the leave has ended her place")
	}
}

func TestThePageBeforeAReloadStaysListedOnlyUntilTheNewOneIs(t *testing.T) {
	p := newPair(t)
	reloaded := p.reloadIsolated()
	listed := func() int {
		p.a.wait(time.Second)
		p.a.StoreAnswered(0)
		p.a.Isolated()
		return len(p.a.Presence().Clients)
	}
	before := listed()
	p.write(func(r *room.Room) { r.AddClients([]string{reloaded.Client()}) })
	if after := listed(); before != 2 || after != 1 {
		t.Errorf("%d clients must be listed, and then %d", before, after)
	}
}
