package cluster

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/egress/report"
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

func TestARelayErasesNothingForAProcessThatOnlyACopyOfItsStoreLists(t *testing.T) {
	known := store.Relay{Name: "b", Started: time.Unix(1, 0)}
	c := nodeBeside(t, known)
	c.config.Reports = report.NewKeeper(report.Config{Location: "/a"})
	for _, asker := range []store.Relay{known, {}, {Name: "b", Started: time.Unix(2, 0)}, {Name: "trial", Started: known.Started}} {
		isOwn := asker.Name == "" || asker.Name == known.Name && asker.Started.Equal(known.Started)
		listed, _ := c.onKeeper(keeperRequest{Request: report.Request{Room: "maths"}, From: asker.Name, Started: asker.Started})
		_, err := c.onKeeper(keeperRequest{Request: report.Request{Room: "maths", Erase: time.Now()}, From: asker.Name, Started: asker.Started})
		if (err == nil) != isOwn || (listed.Archive != "") != isOwn {
			t.Errorf("%s of %v got %v, and the archive %q", asker.Name, asker.Started, err, listed.Archive)
		}
	}
}
