package store_test

import (
	"testing"

	"github.com/brightbay/brightrelay/internal/lab/knownbug"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

func TestALoneSurvivorStillShowsWhereARoomWas(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 3)
	watchRelay(t, c.Stores[0], "relay").await(t, put(t, c.Stores[0], "room", "relay", ""))
	c.Stop(1)
	c.Stop(2)
	refusesToAnswer(t, c.Stores[0], "room")
	for range 100 { // each asks any one member
		if r, _ := c.Stores[0].Peek(t.Context(), "room"); r.Owner == "relay" {
			return
		}
	}
	t.Error("no member shows the room")
}

func TestALoneSurvivorIsAskedEachTime(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 3)
	watchRelay(t, c.Stores[0], "relay").await(t, put(t, c.Stores[0], "room", "relay", ""))
	c.Stop(1)
	c.Stop(2)
	knownbug.Expect(t, "crowd-holds-back-a-reload", func(t testing.TB) {
		for range 30 {
			if _, err := c.Stores[0].Peek(t.Context(), "room"); err != nil {
				t.Fatal(err)
			}
		}
	})
}
