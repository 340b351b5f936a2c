package lesson

import (
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/lab/knownbug"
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
	knownbug.Expect(t, "slow-store-keeps-places", func(t testing.TB) {
		if slices.Contains(c.a.Presence().Clients, "ann/laptop") {
			t.Error("her place is still kept")
		}
	})
}
