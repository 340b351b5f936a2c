package recording

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/track"
)

var seeds = flag.Uint64("seeds", 8, "for TestRecordingsMatchAModelThroughFaults")

// An erasure may cost so much of what follows: the open segment, and the time to notice an outage and get a keyframe.
var erasureCostsMS = map[track.Source]int64{track.Microphone: 3000, track.Camera: 8000}

func (w *world) recordings() []Recording {
	return must(ReadManifest(w.t.Context(), w.archive, "maths")).Recordings
}

// wantStored checks that the manifest has each of a take's frames from after a wipe, under Ann's name. It needs mu held, and returns their number.
func (w *world) wantStored(when string, take, wiped int64) (frames int) {
	all := w.recordings()
	for source, cost := range erasureCostsMS {
		for _, at := range w.captured[take] {
			if at < wiped+cost {
				continue
			}
			if frames++; !slices.ContainsFunc(all, func(r Recording) bool {
				at := at - r.Start.UnixMilli()
				return slices.ContainsFunc(r.Tracks, func(t Track) bool {
					return t.Source == source && (t.Name == "ANN" || !source.Video()) &&
						slices.ContainsFunc(t.Segments, func(s Segment) bool { return s.From <= at && at < s.Until })
				})
			}) {
				w.t.Errorf("%s, the take %d lacks the %s at %d, %d ms after the last erasure", when, take, source, at, at-wiped)
				return frames
			}
		}
	}
	return frames
}

// wantAtRest checks that nothing is left to do, and nothing from before an erasure.
func (w *world) wantAtRest(erased int64, machines ...*machine) {
	ctx := w.t.Context()
	for _, file := range must(w.archive.Files(ctx, recordingsFolder("maths"))) {
		f, _ := folderOf(file.Name)
		var n notes
		_, segment, isSegment := parseSegment(f.name, file.Name)
		if !isSegment {
			check(w.t, json.Unmarshal(must(w.archive.Read(ctx, file.Name)), &n))
		}
		if isSegment && segment.From < erased || slices.ContainsFunc(n.States, func(s state) bool { return s.At < erased }) {
			w.t.Errorf("%s has survived the erasure at %d", file.Name, erased)
		}
	}
	for _, m := range machines {
		if marks, left := must(w.archive.Files(ctx, unannounced)), must(filepath.Glob(m.spools+"/*/rooms")); len(marks)+len(left) > 0 {
			w.t.Errorf("%v and %v are left", marks, left)
		}
	}
}

func TestRecordingsMatchAModelThroughFaults(t *testing.T) {
	frames := 0
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { frames += playFaults(t, rand.New(rand.NewPCG(seed, 0))) })
		})
	}
	if frames == 0 {
		t.Error("no frame was checked")
	}
}

func playFaults(t *testing.T, random *rand.Rand) (frames int) {
	w := newWorld(t)
	var erased int64 // when the last erasure was asked for
	var last room.Job
	hasMedia := func(take int64) bool {
		return slices.ContainsFunc(must(w.archive.Files(t.Context(), archive.Rooms)), func(f archive.File) bool {
			folder, _ := folderOf(f.Name)
			return folder.take == take && strings.HasSuffix(f.Name, ".webm")
		})
	}
	w.onEvent = func(ready apiclient.RecordingReady) {
		take := ready.Started.UnixMilli()
		if frames += w.wantStored("at its event", take, erased); take == w.running || ready.LateFiles > 0 || !hasMedia(take) && time.Now().UnixMilli() > w.archive.wiped.Load() {
			t.Errorf("%+v is of a take that runs, was announced early or has nothing", ready)
		}
	}
	pass := func(most int) { time.Sleep(time.Duration(1+random.IntN(1000*most)) * time.Millisecond) }
	machines := []*machine{w.start(t.TempDir(), sound), w.start(t.TempDir(), sound)}
	for range 30 {
		i := random.IntN(len(machines))
		switch m := machines[i]; random.IntN(12) {
		case 0, 1, 2:
			w.record(true)
		case 3:
			w.record(false)
		case 4, 5, 6, 7:
			m.way.Store(random.Int32N(killed))
		case 8:
			m.kill()
			pass(15)
			machines[i] = w.start(m.spools, random.Int32N(hung))
		case 9:
			machines[i] = w.start(m.spools, random.Int32N(hung))
			m.stop()
		case 10:
			w.locked(func() { erased, last = time.Now().UnixMilli(), w.erase(room.Job{}) })
		case 11:
			time.Sleep(time.Second)
			w.locked(func() { w.deadRelay = "a" })
			pass(15)
			w.locked(func() { w.deadRelay = "" })
		}
		pass(6)
	}
	w.record(false)
	for _, m := range machines {
		m.way.Store(sound)
	}
	time.Sleep(70 * time.Second)

	w.wantAtRest(erased, machines...)
	w.wantWaiting(last, 0)
	events := w.announced()
	w.locked(func() {
		for take := range w.captured {
			if w.wantStored("at rest", take, erased); !hasMedia(take) {
				continue
			}
			if !slices.ContainsFunc(events, func(e apiclient.RecordingReady) bool { return e.Started.UnixMilli() == take }) {
				t.Errorf("the take %d is not among %v", take, events)
			}
			if !slices.ContainsFunc(w.recordings(), func(r Recording) bool {
				return r.Start.UnixMilli() <= max(take, erased+1)+joinMS && r.Start.UnixMilli()+r.LengthMS >= w.ended[take]-skewMS
			}) {
				t.Errorf("no recording spans the take from %d to %d", take, w.ended[take])
			}
		}
	})
	return frames
}

func inWorld(t *testing.T, play func(*testing.T, *world)) {
	synctest.Test(t, func(t *testing.T) { play(t, newWorld(t)) })
}

func (w *world) lesson(length time.Duration) (take int64) {
	take = w.record(true)
	time.Sleep(length)
	w.record(false)
	return take
}

func TestAnErasureInAnOutageCostsOnlySecondsOfWhatFollows(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		m, take := w.start(t.TempDir(), down), w.record(true)
		time.Sleep(11 * time.Second)
		erased := time.Now().UnixMilli()
		w.erase(room.Job{})
		time.Sleep(20 * time.Second)
		w.record(false)
		unstored := w.relays["b"].Unstored()
		m.way.Store(sound)
		time.Sleep(10 * time.Second)
		w.wantAtRest(erased, m)
		w.locked(func() {
			if w.wantStored("at rest", take, erased) == 0 || len(w.events) != 1 || unstored != 1 || w.relays["b"].Unstored() != 0 {
				t.Errorf("the events are %v, and %d counted as unstored in the outage", w.events, unstored)
			}
		})
	})
}

func TestFilesThatComeAfterTheirRecorderWasGivenUpGetASecondEvent(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		lost, take := w.start(t.TempDir(), sound), w.record(true)
		time.Sleep(5 * time.Second)
		w.start(t.TempDir(), sound)
		lost.way.Store(down)
		time.Sleep(5 * time.Second)
		w.record(false)
		lost.stop()
		var counts []int
		for _, pass := range []time.Duration{14 * time.Minute, 2 * time.Minute} {
			time.Sleep(pass)
			counts = append(counts, len(w.announced()))
		}
		check(t, w.archive.Create(t.Context(), videosOf(room.LessonID{Room: "maths", Started: room.Millis(take)})+"0-a/index.json", nil))
		w.start(lost.spools, sound)
		if time.Sleep(time.Minute); must(w.archive.Files(t.Context(), videosFolder("maths"))) != nil {
			t.Error("a video that lacks them is left")
		}
		if counts = append(counts, len(w.announced())); !slices.Equal(counts, []int{0, 1, 2}) {
			t.Errorf("the events numbered %v", counts)
		}
		w.locked(func() { w.wantStored("at rest", take, 0) })
	})
}

func TestARecorderOutlivesTheRelayAndTheKeyThatItWasGiven(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		m := w.start(t.TempDir(), sound)
		time.Sleep(time.Second)
		w.locked(func() { w.deadRelay, w.key, w.keyOnDisk = "a", "second", "second" })
		w.lesson(5 * time.Second)
		if time.Sleep(10 * time.Second); len(w.announced()) != 1 {
			t.Errorf("the events are %v", w.announced())
		}
		w.locked(func() { w.key = "third" })
		time.Sleep(2 * refusedFor)
		if m.kill(); apiclient.CodeOf(m.err) != apiclient.CodeUnauthorized {
			t.Errorf("with no good key, it ended with %v", m.err)
		}
	})
}

func TestALessonThatSpansAnUpgradeHasOneEvent(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.noTakes = true
		w.record(true)
		time.Sleep(time.Second)
		before := w.start(t.TempDir(), sound)
		time.Sleep(5 * time.Second)
		w.locked(func() { w.noTakes = false })
		after := w.start(t.TempDir(), sound)
		before.stop()
		marks := must(w.archive.Files(t.Context(), unannounced))
		w.record(false)
		time.Sleep(time.Minute)
		if w.wantAtRest(0, after); len(marks) != 2 || len(w.announced()) != 1 || len(w.recordings()) != 1 {
			t.Errorf("%v gave the events %v", marks, w.announced())
		}
	})
}

func TestARecorderSpoolsWhileTheClusterNamesAnotherArchive(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		m, own := w.start(t.TempDir(), sound), room.ArchiveName{}
		w.locked(func() { own, w.named = w.named, room.ArchiveName{ID: "1", Location: "/new"} })
		take := w.lesson(5 * time.Second)
		if time.Sleep(time.Minute); len(must(w.archive.Files(t.Context(), archive.Rooms))) > 0 || len(w.announced()) > 0 || w.relays["b"].Unstored() != 1 {
			t.Errorf("it has stored or announced %v, or raised no alert", w.announced())
		}
		w.locked(func() { w.named = own })
		time.Sleep(time.Minute)
		w.wantAtRest(0, m)
		w.locked(func() {
			if w.wantStored("at rest", take, 0) == 0 || len(w.events) != 1 {
				t.Errorf("the events are %v", w.events)
			}
		})
	})
}

func TestARecorderNamesItsArchiveAgainInARebuiltStore(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.start(t.TempDir(), sound)
		var before room.ArchiveName
		w.locked(func() { before, w.named = w.named, room.ArchiveName{} })
		time.Sleep(2 * time.Second)
		w.locked(func() {
			if before.ID == "" || w.named.ID != before.ID {
				t.Errorf("the name was %+v, and is %+v", before, w.named)
			}
		})
	})
}

func TestKeysThatCannotReadStillAnnounceATake(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.noReads = true
		m := w.start(t.TempDir(), sound)
		w.lesson(5 * time.Second)
		time.Sleep(10 * time.Second)
		w.record(true)
		time.Sleep(5 * time.Second)
		erased := time.Now().UnixMilli()
		w.erase(room.Job{})
		time.Sleep(10 * time.Second)
		w.record(false)
		time.Sleep(10 * time.Second)
		if w.wantAtRest(erased, m); len(w.announced()) != 2 {
			t.Errorf("the events are %v", w.announced())
		}
	})
}

func TestATakeThatNobodyRecordedIsNoPause(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.started = time.Now().UnixMilli()
		m := w.start(t.TempDir(), sound)
		w.lesson(5 * time.Second)
		m.stop()
		w.lesson(time.Minute)
		w.start(m.spools, sound)
		time.Sleep(2 * time.Minute)
		w.lesson(5 * time.Second)
		time.Sleep(10 * time.Second)
		if lost := w.recordings()[0].Tracks[0].LostMS(); lost < 60_000 || lost > 70_000 {
			t.Errorf("%d ms are lost", lost)
		}
	})
}

func TestTheFirstFilesForADistantArchiveNeedNoSpool(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		m := w.start(t.TempDir(), slow)
		w.record(true)
		for range 100 {
			if time.Sleep(50 * time.Millisecond); must(filepath.Glob(m.spools+"/*/rooms")) != nil {
				t.Fatal("a file was spooled")
			}
		}
		if len(w.recordings()) != 1 {
			t.Error("nothing was stored")
		}
	})
}

func TestARecorderTellsWhichTakeItIsInTheLessonFor(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.start(t.TempDir(), down)
		take := w.record(true)
		for _, want := range []bool{true, false} {
			if time.Sleep(5 * time.Second); w.relays["b"].Overrun("maths", take+1) != want || !w.relays["b"].Held("maths", take) {
				t.Errorf("the take must be held, and live must be %v", want)
			}
			w.record(false)
		}
	})
}

func TestNoOneClockExpiresARecording(t *testing.T) {
	const day = 24 * time.Hour
	for _, c := range []struct {
		age, clusterBehind time.Duration
		left               int
	}{{30 * day, 30 * day, 1}, {0, -30 * day, 1}, {30 * day, 0, 0}} {
		inWorld(t, func(t *testing.T, w *world) {
			w.keep, w.behind = 7*day, c.clusterBehind
			check(t, w.archive.Create(t.Context(), newFolder(takeID{room: "maths"}, 0, 0, 0, time.Now().Add(-c.age)).name+"000001.json", nil))
			w.start(t.TempDir(), sound)
			if time.Sleep(time.Second); len(must(w.archive.Files(t.Context(), archive.Rooms))) != c.left {
				t.Errorf("%+v went wrong", c)
			}
		})
	}
}
