package report

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightbay/brightrelay/internal/control/quality"
	"github.com/brightbay/brightrelay/internal/egress/archive"
)

func partsOn(relays ...*relay) (counts []int) {
	for _, r := range relays {
		counts = append(counts, countParts(r.config.Disk))
	}
	return counts
}

func TestARestartedRelayReleasesNoCopyOfItsEarlierProcess(t *testing.T) {
	inEachSetup(t, func(t *testing.T, a, _, c *relay) {
		a.teach(40 * time.Second)
		time.Sleep(copyEvery)
		a.kill()
		a.restart(t)
		time.Sleep(10 * time.Second)
		a.note(quality.Event{Type: quality.Refused, Reason: "closed"})
		time.Sleep(3 * time.Minute)
		expectSeconds(t, c.latest(), 40)
	})
}

func TestAReportOutlastsItsPartnersCrashAndThenItsRelays(t *testing.T) {
	for _, returns := range []bool{true, false} {
		inEachSetup(t, func(t *testing.T, a, b, c *relay) {
			a.teach(40 * time.Second)
			partner := b
			if len(b.places()) == 0 {
				partner = c
			}
			if partner.kill(); returns || partner == c {
				partner.restart(t)
			}
			a.teach(20 * time.Second)
			time.Sleep(copyEvery)
			a.kill()
			expectSeconds(t, c.latest(), 60)
		})
	}
}

func TestRelaysThatLeaveTakeNoReportWithThem(t *testing.T) {
	for _, together := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			a, b, c := startRelays(t, nil, func(c *Config) { c.Leaves = true })
			a.teach(20 * time.Second)
			time.Sleep(30 * time.Second) // so that some is written, and some in memory
			a.teach(20 * time.Second)
			a.draining.Store(together)
			b.draining.Store(together)
			var stops sync.WaitGroup
			for _, r := range []*relay{a, b} {
				if stops.Go(func() { r.stop(); r.dead.Store(true); r.unlisted.Store(true) }); !together {
					stops.Wait()
				}
			}
			if stops.Wait(); a.LeftReports() || b.LeftReports() || !slices.Equal(partsOn(a, b), []int{0, 0}) {
				t.Errorf("they left with %v files", partsOn(a, b))
			}
			expectSeconds(t, c.latest(), 40)
			if c.stop(); !c.LeftReports() || countParts(c.config.Disk) == 0 {
				t.Error("the last relay does not know that it has the only copy")
			}
		})
	}
}

func TestADrainMovesOnlyWhatOtherDisksHaveSpaceFor(t *testing.T) {
	for space, want := range map[int64][]int{1e9: {0, 1, 1}, 1: {1, 1, 0}} {
		synctest.Test(t, func(t *testing.T) {
			a, b, c := startRelays(t, nil, func(c *Config) {
				if c.Leaves = true; c.Relay == "c" {
					c.DiskBytes = space
				}
			})
			a.teach(time.Minute)
			time.Sleep(30 * time.Second)
			a.draining.Store(true)
			if time.Sleep(2 * watchEvery); !slices.Equal(partsOn(a, b, c), want) {
				t.Errorf("got %v, want %v", partsOn(a, b, c), want)
			}
		})
	}
}

func TestALostReplicaIsMadeAgainAndNoThird(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b, c := startRelays(t, nil, nil)
		a.teach(time.Minute)
		b.seal(func(*part) bool { return true }) // so the two divide it differently
		a.teach(20 * time.Second)
		if time.Sleep(5 * time.Minute); !slices.Equal(partsOn(a, b, c), []int{1, 2, 0}) {
			t.Error(partsOn(a, b, c))
		}
		b.kill()
		time.Sleep(settleFor + 3*watchEvery)
		a.kill()
		expectSeconds(t, c.latest(), 80)
	})
}

// hanging heeds no context until it thaws.
type hanging struct {
	archive.Archive
	reads bool
	thaw  chan struct{}
}

func (h hanging) Create(ctx context.Context, name string, data []byte) error {
	<-h.thaw
	return h.Archive.Create(ctx, name, data)
}

func (h hanging) Folders(ctx context.Context, folder string) ([]string, error) {
	if h.reads {
		<-h.thaw
	}
	return h.Archive.Folders(ctx, folder)
}

func TestAnArchiveThatHangsCountsAsDown(t *testing.T) {
	for _, reads := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			shared := hanging{directory(t), reads, make(chan struct{})}
			a, _, c := startRelays(t, shared, nil)
			a.teach(time.Minute)
			time.Sleep(2 * time.Minute)
			report := c.latest()
			if expectSeconds(t, report, 60); countParts(a.config.Disk) != 1 || a.failed.Load() == 0 || slices.Contains(report.Missing, theArchive) != reads {
				t.Errorf("the disk has %v parts, %d failures were counted, and %v is missing", partsOn(a), a.failed.Load(), report.Missing)
			}
			must(Erase(t.Context(), shared.Archive, "maths", time.Now()))
			close(shared.thaw)
			if synctest.Wait(); countParts(shared) > 0 {
				t.Error("a write that had hung undid an erasure")
			}
		})
	}
}
