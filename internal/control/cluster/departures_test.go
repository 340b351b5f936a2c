package cluster

import (
	"fmt"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

func TestOneMembersUnsettledLeavesAreBounded(t *testing.T) {
	c := &Cluster{departures: departures{words: map[leaver]heldWord{}, counts: map[leaver]int{}}, counters: map[string]uint64{}}
	leave := func(client string) room.Departure {
		return room.Departure{Room: "maths", Client: client, Below: room.EveryEpoch}
	}
	for i := range 1000 {
		c.Left(leave(fmt.Sprint("ann/", i)), time.Second)
		c.holdCopies([]room.Departure{leave(fmt.Sprint("ann/copy", i))})
	}
	c.Left(leave("bob/1"), time.Second)
	c.Left(leave("ann/by-session"), 0)
	if len(c.departures.words) != maxUnprovenWords+2 {
		t.Errorf("it holds %d words", len(c.departures.words))
	}
	for _, word := range c.departures.words {
		c.departures.settle(word.Departure, store.Result{})
	}
	if len(c.departures.counts) > 0 {
		t.Errorf("it still counts %v", c.departures.counts)
	}
}
