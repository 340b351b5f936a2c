package cluster

import (
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/store"
)

func TestAllNodesServeThePagesOfOneLivingRelease(t *testing.T) {
	started := time.Unix(1_900_000_000, 0)
	relay := func(name, digest string) store.Relay {
		return store.Relay{Name: name, URL: name, Started: started, Pages: store.Pages{Digest: digest, Started: started}}
	}
	rolledBack := relay("rolled back", "c")
	rolledBack.Started = started.Add(time.Hour)
	for _, c := range []struct {
		others []store.Relay
		want   []string
	}{
		{[]store.Relay{relay("same", "c"), relay("higher", "d")}, nil},
		{[]store.Relay{relay("lower", "b"), relay("lowest", "a"), relay("dead", "")}, []string{"lowest"}},
		{[]store.Relay{relay("lowest", "a"), relay("0.7", ""), rolledBack}, []string{"0.7", "rolled back"}},
	} {
		self := relay("self", "c")
		got := pageSources(self, append(c.others, relay("self", "")), func(names ...string) map[string]detect.Report {
			alive := map[string]detect.Report{}
			for _, name := range names {
				alive[name] = detect.Report{}
			}
			delete(alive, "dead")
			return alive
		})
		if slices.Sort(got); !slices.Equal(got, c.want) {
			t.Errorf("got %q, want %q", got, c.want)
		}
	}
}
