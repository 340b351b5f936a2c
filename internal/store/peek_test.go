package store_test

import (
	"testing"

	"github.com/brightbay/brightrelay/internal/store/storetest"
)

func TestALoneSurvivorIsAskedEachTime(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 3)
	watchRelay(t, c.Stores[0], "relay").await(t, put(t, c.Stores[0], "room", "relay", ""))
	c.Stop(1)
	c.Stop(2)
	refusesToAnswer(t, c.Stores[0], "room")
	for range 30 {
		if r, err := c.Stores[0].Peek(t.Context(), "room"); r.Owner != "relay" {
			t.Fatal(err)
		}
	}
}
