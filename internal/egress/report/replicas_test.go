package report

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightbay/brightrelay/internal/control/quality"
	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/store/room"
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

func TestAHandoverLeavesEachFileInTwoZones(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		relays := startInZones(t, nil, func(c *Config) { c.Leaves = true }, "east", "west", "west", "east")
		relays[0].teach(time.Minute)
		time.Sleep(30 * time.Second)
		if relays[0].stop(); !slices.Equal(partsOn(relays...), []int{0, 1, 0, 1}) {
			t.Error(partsOn(relays...))
		}
	})
}

// partBytes is what a short lesson takes of a disk: its file and its folder.
const partBytes = 2 * blockBytes

// storeLessons puts a lesson of so many rooms, each of another day, on some relays' disks.
func storeLessons(rooms int, relays ...*relay) {
	for i := range rooms {
		at, author := time.Now().Add(-time.Duration(i+1)*day), relays[0].name
		p := &part{Version: formatVersion, Room: fmt.Sprint(author, at.Unix()), Relay: author, Period: quality.Period{From: at, Until: at}}
		for _, r := range relays {
			must(0, r.config.Disk.Create(context.Background(), p.name(), p.encode()))
			r.reshuffled.Store(true)
		}
	}
}

func tenLessonsEach(c *Config) { c.Leaves, c.Keep, c.DiskBytes = c.Relay == "a", 30*day, 10*partBytes }

func TestARelayThatHasJustStartedTakesNoMoreThanFits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b, c := startRelays(t, nil, tenLessonsEach)
		storeLessons(6, a, b)
		storeLessons(7, c)
		c.kill()
		c.restart(t)
		time.Sleep(time.Second)
		if a.stop(); !slices.Equal(partsOn(a, c), []int{4, 9}) || !a.LeftReports() {
			t.Error(partsOn(a, c))
		}
	})
}

func TestADiskThatAHandoverFilledMovesItsOldestDaysOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b, c := startRelays(t, nil, tenLessonsEach)
		storeLessons(4, a, b)
		time.Sleep(time.Second)
		storeLessons(4, a, c)
		a.stop()
		a.restart(t)
		storeLessons(4, b, c)
		time.Sleep(3 * sweepEvery)
		if on, dropped := partsOn(a, b, c), b.dropped.Load()+c.dropped.Load(); len(distinctParts(a, b, c)) != 12 || slices.Max(on) > 10 {
			t.Errorf("the disks have %v files of %d lessons, and %d were dropped", on, len(distinctParts(a, b, c)), dropped)
		}
	})
}

func TestTwoFullDisksDoNotCountOnEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		relays := startInZones(t, nil, tenLessonsEach, "", "")
		time.Sleep(time.Second)
		storeLessons(11, relays...)
		must(relays[1].measureDisk(t.Context())) // it is about to remove the same day
		if must(0, relays[0].trimDisk(t.Context())); relays[0].dropped.Load() != 1 {
			t.Error("the loss was not counted")
		}
	})
}

func distinctParts(relays ...*relay) (names []string) {
	for _, r := range relays {
		names = append(names, namesOf(must(r.config.Disk.Files(context.Background(), root)))...)
	}
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(names))), func(name string) bool { return !isPartName(name) })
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
			must(0, Apply(t.Context(), shared.Archive, c.start(room.Job{})))
			close(shared.thaw)
			if synctest.Wait(); countParts(shared) > 0 {
				t.Error("a write that had hung undid an erasure")
			}
		})
	}
}

func TestALostDisksReportsAreCopiedWhileAnotherRelayKeepsRestarting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		relays := startInZones(t, nil, nil, "", "", "", "")
		a, d := relays[0], relays[3]
		a.teach(time.Minute)
		time.Sleep(5 * time.Minute)
		a.kill()
		a.restart(t, func(c *Config) { c.Disk = directory(t) })
		for range 2 {
			time.Sleep(41 * time.Second)
			d.kill()
			d.restart(t)
		}
		if holders := slices.DeleteFunc(partsOn(relays...), func(n int) bool { return n == 0 }); len(holders) != replicas {
			t.Errorf("the disks have %v files", partsOn(relays...))
		}
	})
}

func TestAReportOutlastsTwoCrashesSoonAfterItsLesson(t *testing.T) {
	for _, relayFirst := range []bool{true, false} {
		for _, shared := range []archive.Archive{nil, directory(t)} {
			synctest.Test(t, func(t *testing.T) {
				a, b, c := startRelays(t, shared, nil)
				time.Sleep(copyEvery / 2)
				if a.teach(40 * time.Second); !relayFirst {
					a, b = b, a
				}
				time.Sleep(copyEvery)
				for _, r := range []*relay{a, b} {
					r.kill()
					r.restart(t)
					time.Sleep(9 * time.Second)
				}
				expectSeconds(t, c.latest(), 40)
			})
		}
	}
}
