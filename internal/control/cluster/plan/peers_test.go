package plan

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// scaledDown is a cluster of forty, in which only n0 and the two relays that lie farthest round the ring still run.
func scaledDown(drained bool) (f *fixture, left []string) {
	f = newFixture(40)
	relays, self := slices.Clone(f.Relays()), f.ring.index["n0"]
	left = []string{relays[(self+38)%40].Name, relays[(self+39)%40].Name}
	maps.DeleteFunc(f.reports, func(name string, _ detect.Report) bool { return !slices.Contains(left, name) })
	for i, relay := range relays {
		relays[i].Draining = drained && i != self && !slices.Contains(left, relay.Name)
	}
	f.SetRelays(relays)
	f.run(6 * time.Second)
	return f, left
}

func TestStoppedRelaysLeaveTheirPlacesAsStandbysToThoseThatRun(t *testing.T) {
	for _, drained := range []bool{false, true} {
		f, left := scaledDown(drained)
		placed := room.Room{ID: "placed", Owner: "n0"}
		f.write(running("running", 2, "n0"))
		for range 10 {
			f.upkeep()
		}
		for _, standbys := range [][]string{f.firstStandbys(f.now, placed), f.room("running").Standbys()} {
			if !slices.Equal(slices.Sorted(slices.Values(standbys)), slices.Sorted(slices.Values(left))) {
				t.Errorf("drained = %v: the standbys are %v, and %v run", drained, standbys, left)
			}
		}
		if pinged := len(f.Peers.Watched()); pinged > spread+len(left)+6*samplesPerRound {
			t.Errorf("drained = %v: it pings %d relays", drained, pinged)
		}
	}
}

func TestTokensNameTheRelaysThatRunFirst(t *testing.T) {
	f, left := scaledDown(false)
	want := slices.Sorted(slices.Values([]string{"https://n0", "https://" + left[0], "https://" + left[1]}))
	for i := range 200 {
		f.run(detect.TickEvery)
		urls := f.JoinURLs(f.now, room.Room{ID: fmt.Sprint(i), Owner: f.neighbours[0]})
		if !slices.Equal(slices.Sorted(slices.Values(urls[:3])), want) {
			t.Fatalf("urls = %v, and %v run", urls, want)
		}
	}
}

func TestATokenNamesARelayThatIsKnownToRunBeforeAllHaveBeenPinged(t *testing.T) {
	f := newFixture(400)
	for i := range 200 {
		urls := f.JoinURLs(f.now, room.Room{ID: fmt.Sprint(i)})
		if !slices.ContainsFunc(urls, func(url string) bool { return f.accepts(f.now, strings.TrimPrefix(url, "https://")) }) {
			t.Fatalf("none of %v has answered", urls)
		}
	}
}

func TestANodeThatHearsNobodyStillNamesOthersInItsTokens(t *testing.T) {
	f := newFixture(3)
	clear(f.reports)
	f.run(5 * time.Second)
	if urls := f.JoinURLs(f.now, room.Room{ID: "r"}); len(urls) != 3 || urls[0] != "https://n0" {
		t.Errorf("urls = %v", urls)
	}
}

func TestASilenceIsForgottenWhenTheRelayAnswersOrStartsAgain(t *testing.T) {
	f, _ := scaledDown(false)
	relays, self := slices.Clone(f.Relays()), f.ring.index["n0"]
	answers, restarts := &relays[(self+30)%40], &relays[(self+31)%40]
	f.reports[answers.Name] = detect.Report{}
	f.run(2 * time.Second)
	restarts.Started = noon
	f.SetRelays(relays)
	if !slices.Contains(f.neighbours, answers.Name) || !slices.Contains(f.neighbours, restarts.Name) {
		t.Errorf("%s and %s are not both among %v", answers.Name, restarts.Name, f.neighbours)
	}
}

func TestTheLastOfThreeRelaysTakesOverWithoutAComplaint(t *testing.T) {
	f := newFixture(3)
	f.write(running("r", 2, "n1", "n0"))
	delete(f.reports, "n2")
	f.run(5 * time.Second)
	if delete(f.reports, "n1"); f.takeFor(1500*time.Millisecond, nil) != 1 {
		t.Error("it waits for a peer that has long been dead")
	}
}
