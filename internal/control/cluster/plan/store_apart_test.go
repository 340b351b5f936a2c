package plan

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

var hosts = []string{"n0", "n1", "n2"}

func (f *fixture) resize(relays int) {
	var all []store.Relay
	for i := range relays {
		name := fmt.Sprint("n", i)
		all = append(all, store.Relay{Name: name, URL: name})
	}
	f.SetRelays(all)
	f.run(time.Second)
}

func newHost(relays int) *fixture {
	f := newFixture(relays)
	f.SetEntrances(Entrances{StoreMembers: hosts})
	f.resize(relays)
	return f
}

// placesOnHost reports whether a lesson whose first member dials n0 goes to a member of the store.
func (f *fixture) placesOnHost() bool {
	f.run(writeLag) // until the last choice is forgotten
	r := room.Room{ID: "maths", Members: make([]room.Member, 2)}
	return f.Admit(f.now, noon, &r, []string{"tab"}, false) == nil && slices.Contains(hosts, r.Owner)
}

func TestTheStoreIsApartFromWhenAClusterIsLargeUntilItHasLongBeenSmall(t *testing.T) {
	f := newHost(17)
	small := f.placesOnHost()
	f.reports["n17"] = f.reports["n16"]
	f.resize(18)
	large := f.placesOnHost()
	f.resize(17)
	inUpgrade := f.placesOnHost()
	f.run(expectedBackFor)
	if shrunk := f.placesOnHost(); !small || large || inUpgrade || !shrunk {
		t.Errorf("a member got the lesson: among 17 %v, among 18 %v, as one had just left %v, and later %v", small, large, inUpgrade, shrunk)
	}
}

func TestAHostTakesWhatFitsNowhereElseButNothingBesideFullNetworks(t *testing.T) {
	f := newHost(18)
	fill := func(choked bool) {
		for i := len(hosts); i < 18; i++ {
			f.reports[fmt.Sprint("n", i)] = detect.Report{Reserved: 100, Limit: 100, Cores: 8, Wary: choked}
		}
	}
	f.reports["n1"], f.reports["n2"] = detect.Report{Reserved: 100, Limit: 3000}, detect.Report{Reserved: 100, Limit: 3000}
	fill(false)
	full := f.placesOnHost()
	if fill(true); !full || f.placesOnHost() {
		t.Errorf("beside full relays, a member got the lesson: %v; or else it did beside full networks", full)
	}
}

func TestATokenNamesAHostOnlyLast(t *testing.T) {
	f := newHost(18)
	for i := range 50 {
		urls := f.JoinURLs(f.now, room.Room{ID: fmt.Sprint(i)})
		if at := slices.IndexFunc(urls, func(url string) bool { return slices.Contains(hosts, url) }); at != maxJoinURLs {
			t.Fatalf("a token has %v", urls)
		}
	}
}

func TestAnAutoscalerIsAskedForTheHostsToo(t *testing.T) {
	f := newHost(18)
	if few, many := f.withStoreHosts(14), f.withStoreHosts(15); few != 14 || many != 18 {
		t.Errorf("14 relays' lessons need %d, and 15's need %d", few, many)
	}
}
