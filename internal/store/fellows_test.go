package store_test

import (
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

func TestItTakesAQuorumOfSuspicionsToDeposeALeaderThatRuns(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 3)
	var leader int
	eventually(t, "a leader", func() bool {
		leader = slices.IndexFunc(c.Stores, func(s *store.Store) bool { return s.Stats().Leading })
		return leader >= 0
	})
	var name string
	eventually(t, "its name", func() bool { name = c.Stores[leader].Leader(t.Context()); return name != "" })
	followers := slices.Delete(slices.Clone(c.Stores), leader, leader+1)
	for _, doubter := range followers {
		for range 40 {
			doubter.Suspect(name)
			time.Sleep(25 * time.Millisecond)
		}
		time.Sleep(500 * time.Millisecond)
		if !c.Stores[leader].Stats().Leading {
			t.Fatal("one member's word deposed the leader")
		}
	}
	eventually(t, "another leader", func() bool {
		followers[0].Suspect(name)
		followers[1].Suspect(name)
		return !c.Stores[leader].Stats().Leading
	})
}
