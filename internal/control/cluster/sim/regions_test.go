package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
	"github.com/brightbay/brightrelay/internal/control/lesson"
)

// The regions lie on a line, so the middle one is the next to both others.
var regionsAt = map[string]time.Duration{"west": 0, "middle": 20 * ms, "east": 70 * ms}

// simulateRegions runs a scenario on three regions of six relays, each in so many zones.
func simulateRegions(t *testing.T, zones int, scenario func(w *world)) {
	skipUnderRace(t)
	for i := range uint64(2 * *times) {
		t.Run(fmt.Sprintf("%d zones/%d", zones, *firstSeed+i), func(t *testing.T) {
			t.Parallel()
			w := newWorldOf(*firstSeed+i, 18, 120, func(i int) place {
				region := sortedKeys(regionsAt)[i%3]
				return place{region: region, zone: fmt.Sprint("zone", i/3%zones), at: regionsAt[region]}
			})
			w.tracing, w.warmResume = *traceTo != "", zoneResumeWithin+200*ms
			w.run(3 * time.Second)
			scenario(w)
			report(t, w)
		})
	}
}

func (w *world) pairsIn(region string, count int) (lessons []*class) {
	for range count {
		l := w.newLesson(2, time.Second)
		r := w.store.rooms[l.id]
		r.Region = region
		w.store.put(r, "api")
		lessons = append(lessons, l)
	}
	return lessons
}

// expectRegions checks those of each lesson's owner and standbys, as far as they are given.
func (w *world) expectRegions(lessons []*class, want ...string) {
	for _, l := range lessons {
		var got []string
		r := w.store.rooms[l.id]
		for _, name := range append([]string{r.Owner}, r.Standbys()...) {
			got = append(got, w.byName[name].region)
		}
		if len(got) < len(want) || !slices.Equal(got[:len(want)], want) {
			w.violate("region", "%s is in %v, want %v", l.id, got, want)
		}
	}
}

func (w *world) nodesIn(region string) []*node {
	return slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n.region != region })
}

func TestARegionHoldsItsRoomsWhileItHasSpace(t *testing.T) {
	t.Parallel()
	simulateRegions(t, 3, func(w *world) {
		lessons := w.pairsIn("east", 220) // it admits 240
		w.run(25 * time.Second)           // in which the idle regions must even nothing out
		w.expectRegions(lessons, "east", "east", "east")
		w.pairsIn("east", 20)
		w.run(5 * time.Second)
		lessons = w.pairsIn("east", 50)
		w.run(5 * time.Second)
		w.expectRegions(lessons, "middle", "middle", "middle")
		w.expectAllPlaying()
		w.expectNobodyRefused()
	})
}

func TestALostRegionsLessonsGoToTheNext(t *testing.T) {
	t.Parallel()
	simulateRegions(t, 3, func(w *world) {
		lessons := w.pairsIn("west", 100)
		w.run(5 * time.Second)
		w.promised = false // all of a room's relays die
		w.inflictOnAll(crash, w.nodesIn("west"))
		w.run(time.Second)
		lessons = append(lessons, w.pairsIn("west", 20)...)
		w.run(2 * time.Second)
		w.expectAllPlaying()
		w.expectRegions(lessons, "middle")
	})
}

func TestARegionOfOneZoneKeepsItsLessonsThroughADeathAndLosesNoneWithTheZone(t *testing.T) {
	t.Parallel()
	simulateRegions(t, 1, func(w *world) {
		lessons, east := w.pairsIn("east", 200), w.nodesIn("east")
		w.run(6 * time.Second)
		w.expectRegions(lessons, "east", "east", "middle")
		end := w.inflict(crash, east[5])
		w.run(4 * time.Second)
		w.expectRegions(lessons, "east")
		end()
		w.run(30 * time.Second)
		if w.expectRegions(lessons, "east", "east", "middle"); w.load[east[5].name] < 50 {
			w.violate("uneven", "the relay that has returned has %d streams", w.load[east[5].name])
		}
		w.inflictOnAll(crash, east)
		w.run(4 * time.Second)
		w.expectRegions(lessons, "middle")
	})
}

func TestALessonThatNamesNoRegionMovesOnceToItsLossiestMember(t *testing.T) {
	t.Parallel()
	for _, zones := range []int{1, 3} {
		simulateRegions(t, zones, func(w *world) {
			w.run(30 * time.Second) // a relay that has just started takes no lesson that is doing well
			pairs := func(region string, tutorsLoss, studentsLoss float64) []*class {
				lessons := w.pairsIn(region, 10)
				for _, l := range lessons {
					tutor, student := l.clients[0], l.clients[1]
					tutor.loss, student.loss, student.at = tutorsLoss, studentsLoss, regionsAt["east"]
				}
				return lessons
			}
			lossy, staying := pairs("", 0, 0.15), slices.Concat(pairs("", 0, 0), pairs("", 0.08, 0.08), pairs("west", 0, 0.15))
			w.run(3 * time.Second)
			misplaced := slices.DeleteFunc(slices.Clone(lossy), func(l *class) bool { return w.byName[w.store.rooms[l.id].Owner].region == "east" })
			w.run(30 * time.Second)
			w.expectRegions(lossy, "east")
			w.run(time.Minute)
			w.expectRegions(lossy, "east", "east")
			if w.moves[plan.Far] != len(misplaced) || len(misplaced) == 0 {
				w.violate("needless", "%d moves, for %d lessons that began far from their student", w.moves[plan.Far], len(misplaced))
			}
			for _, l := range append(lossy, staying...) {
				if r := w.store.rooms[l.id]; r.Survey != nil || zones > 1 && w.byName[r.SecondStandby].region != w.byName[r.Owner].region {
					w.violate("region", "%s still tries %s", l.id, r.SecondStandby)
				}
			}
		})
	}
}

func TestStandbysInFarRegionsGetWarm(t *testing.T) {
	w := newWorldOf(1, 3, 120, func(i int) place {
		return place{region: fmt.Sprint("region", i), zone: "only", at: time.Duration(min(i, 1)) * 110 * ms}
	})
	w.run(3 * time.Second)
	l := w.pairsIn("region0", 1)[0]
	w.run(8 * time.Second)
	r := w.store.rooms[l.id]
	if w.byName[r.Owner].region != "region0" || r.Standby == "" {
		t.Fatalf("the room is on %v", r.Relays())
	}
	var ready []string
	w.byName[r.Standby].process.with(l.id, func(l *lesson.Lesson) { ready = l.Presence().Ready })
	if len(ready) != 2 {
		t.Errorf("the standby is ready for %v", ready)
	}
}
