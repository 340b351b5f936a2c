package cluster

import (
	"fmt"
	"slices"
	"testing"

	"github.com/brightbay/brightrelay/internal/store"
)

func TestReportsAreCopiedEvenlyAndToAnotherZone(t *testing.T) {
	for _, zones := range []int{1, 3} {
		var relays []store.Relay
		for i := range 40 {
			relays = append(relays, store.Relay{Name: fmt.Sprint(i%zones, "-", i), Zone: fmt.Sprint(i % zones)})
		}
		chosen := map[string]int{}
		for _, self := range relays {
			list := partners(self, slices.Clone(relays))
			if chosen[list[0]]++; len(list) != 39 || chosen[list[0]] > 2 || zones > 1 && list[0][:1] == self.Zone {
				t.Errorf("%s has the partners %v", self.Name, list)
			}
		}
	}
}
