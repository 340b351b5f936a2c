package cluster

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAboutOneWatcherReadsASilentRelaysRoomsAndAWaitIsFollowedToItsEnd(t *testing.T) {
	const watchers, rounds = 40, 12
	random, reads := rand.New(rand.NewPCG(1, 2)), map[string]int{}
	var zone []string
	for i := range 30 {
		zone = append(zone, fmt.Sprint("lost", i))
	}
	for range watchers * rounds {
		for _, name := range toCount(slices.Clone(zone), map[string]int{zone[0]: 3}, watchers, random.IntN) {
			reads[name]++
		}
	}
	if reads[zone[0]] != watchers*rounds {
		t.Errorf("a wait was looked at in only %d rounds", reads[zone[0]])
	}
	for _, name := range zone[1:] {
		if reads[name] == 0 || reads[name] > 3*rounds {
			t.Errorf("%s was read %d times in %d rounds", name, reads[name], rounds)
		}
	}
	for _, watchers := range []int{0, 1} {
		if picked := toCount(slices.Clone(zone), nil, watchers, random.IntN); len(picked) != len(zone) {
			t.Errorf("with %d live peers it picks only %v", watchers, picked)
		}
	}
}
