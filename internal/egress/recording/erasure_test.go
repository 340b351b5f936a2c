package recording

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/egress/archive/archivetest"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/track"
)

func (w *world) erase(j room.Job) room.Job {
	j.Room = "maths"
	return w.registry.Add(j, time.Now())
}

// wantWaiting lets some seconds pass first.
func (w *world) wantWaiting(j room.Job, after time.Duration, want ...room.HolderKind) {
	w.t.Helper()
	time.Sleep(after)
	synctest.Wait() // a round may be due at this very instant
	var got []room.HolderKind
	for _, h := range w.registry.Waiting(j) {
		got = append(got, h.Kind)
	}
	if !slices.Equal(got, want) {
		w.t.Errorf("the erasure waits for %v, want %v", w.registry.Waiting(j), want)
	}
}

// naming returns the files of the archive and of some spools that have a text in their names or data.
func (w *world) naming(text string, spools ...string) (names []string) {
	has := func(name string, data []byte) {
		if strings.Contains(strings.ToLower(name+string(data)), text) {
			names = append(names, name)
		}
	}
	for _, f := range must(w.archive.Files(w.t.Context(), "")) {
		has(f.Name, must(w.archive.Read(w.t.Context(), f.Name)))
	}
	for _, dir := range spools {
		check(w.t, fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				has(name, must(os.ReadFile(filepath.Join(dir, name))))
			}
			return err
		}))
	}
	return names
}

func TestAMembersErasureTakesAllOfThemAndNoFrameOfTheOthers(t *testing.T) {
	for _, way := range []int32{sound, slow, down, hung} {
		inWorld(t, func(t *testing.T, w *world) {
			w.started = time.Now().UnixMilli()
			w.classmate.Store(true)
			m, take := w.start(t.TempDir(), sound), w.record(true)
			m.way.Store(way)
			time.Sleep(11 * time.Second)
			w.classmate.Store(false) // he stays on the roster
			time.Sleep(time.Second)
			if len(w.naming("ben.ray", m.spools)) < 5 {
				t.Fatal("there is nothing to erase")
			}
			j := w.erase(room.Job{Member: "ben.ray"})
			if time.Sleep(15 * time.Second); way == down && len(w.naming("ben.ray", m.spools)) > 0 {
				t.Errorf("the spool still has %q", w.naming("ben.ray", m.spools))
			}
			m.way.Store(sound)
			w.wantWaiting(j, 30*time.Second)
			if left := w.naming("ben.ray", m.spools); len(left) > 0 {
				t.Errorf("%q are left", left)
			}
			w.record(false)
			time.Sleep(time.Minute)
			all := w.recordings()
			w.locked(func() { w.wantStored("at rest", take, -60_000) })
			if len(all) != 1 || len(all[0].Tracks) != 2 || len(w.announced()) != 1 || len(w.naming("ben.ray", m.spools)) > 0 {
				t.Fatalf("the events are %v, and the recordings %+v", w.announced(), all)
			}
			for _, each := range all[0].Tracks {
				if slices.ContainsFunc(each.Gaps, func(g Gap) bool { return g.From > 0 && g.Cause.Lost() }) { // the first frame comes after 400 ms
					t.Errorf("%s has the gaps %+v", each.Source, each.Gaps)
				}
			}
		})
	}
}

func TestAMemberWhoStaysThroughTheirErasureIsRecordedAfterIt(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.classmate.Store(true)
		w.start(t.TempDir(), sound)
		w.record(true)
		time.Sleep(10 * time.Second)
		erased := time.Now().UnixMilli()
		w.wantWaiting(w.erase(room.Job{Member: "ben.ray"}), 10*time.Second)
		w.record(false)
		time.Sleep(10 * time.Second)
		r := w.recordings()[0]
		i := slices.IndexFunc(r.Tracks, func(t Track) bool { return t.Name == "BEN.RAY" && t.Source == track.Microphone })
		if i < 0 {
			t.Fatalf("it has %+v", r.Tracks)
		} else if from := r.Start.UnixMilli() + r.Tracks[i].Segments[0].From - erased; from < 0 || from > 1500 {
			t.Errorf("his sound begins %d ms after the erasure", from)
		}
	})
}

func TestALessonsErasureLeavesTheLessonsBesideIt(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		m := w.start(t.TempDir(), sound)
		for range 3 {
			w.locked(func() { w.started = time.Now().UnixMilli() })
			w.lesson(5 * time.Second)
			time.Sleep(20 * time.Second)
		}
		before, files := w.recordings(), len(must(w.archive.Files(t.Context(), archive.Rooms)))
		w.wantWaiting(w.erase(room.Job{Lesson: must(Lessons(t.Context(), w.archive, "maths"))[1].ID.Started}), time.Second)
		want := must(json.Marshal(slices.Delete(before, 1, 2)))
		if got := must(json.Marshal(w.recordings())); string(got) != string(want) || 3*len(must(w.archive.Files(t.Context(), archive.Rooms))) != 2*files {
			t.Errorf("of %d files, %v are left", files, must(w.archive.Files(t.Context(), archive.Rooms)))
		}
		w.wantAtRest(0, m)
	})
}

func TestAnErasureWaitsForAKilledRecordersSpool(t *testing.T) {
	for _, fate := range []string{"restarted", "taken over", "forgotten, and back later"} {
		inWorld(t, func(t *testing.T, w *world) {
			lost := w.start(t.TempDir(), down)
			w.lesson(10 * time.Second)
			spools := t.TempDir()
			if fate == "taken over" {
				spools = lost.spools
			}
			other := w.start(spools, sound)
			time.Sleep(time.Second)
			if fate != "taken over" {
				lost.kill()
			}
			erased, j := time.Now().UnixMilli(), w.erase(room.Job{})
			w.wantWaiting(j, time.Hour, room.RecorderSpool)
			switch fate {
			case "taken over":
				lost.kill()
			case "forgotten, and back later":
				check(t, w.registry.ForgetHolder(t.Context(), w.registry.Waiting(j)[0].ID, ""))
				w.wantWaiting(j, 0, room.RecordingsArchive)
				w.wantWaiting(j, followEvery)
				w.registry.DropJobs()
				fallthrough
			default:
				w.start(lost.spools, sound)
			}
			w.wantWaiting(j, time.Minute)
			if w.wantAtRest(erased, lost, other); len(w.announced()) > 0 || len(w.naming("ann/", lost.spools)) > 0 {
				t.Errorf("%s: the events are %v", fate, w.announced())
			}
		})
	}
}

func TestARecorderIsAHolderFromBeforeItsFirstLessonUntilItStopsEmpty(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.registry.Down.Store(true)
		m := w.start(t.TempDir(), sound)
		if w.lesson(5 * time.Second); len(w.naming("ann/", m.spools)) > 0 {
			t.Error("it has recorded, though no erasure would wait for it")
		}
		w.registry.Down.Store(false)
		for _, way := range []int32{down, sound} {
			m.stop()
			m = w.start(m.spools, way)
			w.lesson(5 * time.Second)
			time.Sleep(10 * time.Second)
			m.stop()
			if listed := slices.ContainsFunc(w.registry.Holders(), func(h room.Holder) bool { return h.Kind == room.RecorderSpool }); listed != (way == down) {
				t.Errorf("the archive is down: %t, and the holders are %+v", way == down, w.registry.Holders())
			}
		}
	})
}

func TestNoClockDecidesWhichSpooledLessonAnErasureTakes(t *testing.T) {
	for _, ahead := range []time.Duration{-time.Hour, time.Hour} {
		inWorld(t, func(t *testing.T, w *world) {
			m := w.start(t.TempDir(), down)
			w.lesson(5 * time.Second)
			erased := time.Now().UnixMilli()
			w.registry.Add(room.Job{Room: "maths"}, time.Now().Add(ahead))
			time.Sleep(time.Second)
			later := w.lesson(10 * time.Second)
			m.stop()
			m = w.start(m.spools, sound)
			time.Sleep(time.Minute)
			w.wantAtRest(erased, m)
			w.locked(func() {
				if w.wantStored("at rest", later, 0) == 0 {
					t.Error("no frame was checked")
				}
			})
		})
	}
}

func TestClearingTheArchiveAloneCostsARunningLessonOnlySecondsAndNoLaterOne(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		m, take := w.start(t.TempDir(), slow), w.record(true)
		time.Sleep(11 * time.Second)
		erased := time.Now().UnixMilli()
		must(Clear(t.Context(), w.archive, "maths"))
		time.Sleep(20 * time.Second)
		later := w.lesson(10 * time.Second)
		time.Sleep(time.Minute)
		w.wantAtRest(erased, m)
		w.locked(func() {
			if w.wantStored("at rest", take, erased) == 0 || w.wantStored("at rest", later, 0) == 0 {
				t.Error("no frame was checked")
			}
		})
	})
}

// Version 0.6 wrote the files of two rooms, in an outage of the archive. Then its recorder was killed, and "gone" was erased.
// Its own command printed the manifest once it had uploaded that spool.
func TestTheSpoolOfVersion06OpensWholeAndObeysTheErasuresOfBothVersions(t *testing.T) {
	const dir = "testdata/0.6-erased/"
	var want Manifest
	check(t, json.Unmarshal(must(os.ReadFile(dir+"manifest.json")), &want))
	inWorld(t, func(t *testing.T, w *world) {
		spools := w.load(dir, want.Recordings[0].Start.UnixMilli())
		w.start(spools, sound)
		time.Sleep(5 * time.Second)
		wantTracks := func(want []Track) {
			t.Helper()
			got := must(ReadManifest(t.Context(), w.archive, "kept")).Recordings[0].Tracks
			if !slices.EqualFunc(got, want, func(a, b Track) bool {
				return a.Name == b.Name && slices.EqualFunc(a.Segments, b.Segments, func(a, b Segment) bool { return a.File == b.File })
			}) {
				t.Errorf("got %+v\nwant %+v", got, want)
			}
		}
		if wantTracks(want.Recordings[0].Tracks); len(w.naming("rooms/gone", spools)) > 0 {
			t.Errorf("%q are left", w.naming("rooms/gone", spools))
		}
		w.wantWaiting(w.registry.Add(room.Job{Room: "kept", Member: "ann.lee"}, time.Now()), time.Second)
		if wantTracks(want.Recordings[0].Tracks[2:]); len(w.naming("ann.lee", spools)) > 0 {
			t.Errorf("%q are left", w.naming("ann.lee", spools))
		}
	})
}

func TestRemovalsInABucketLeaveNoVersionOrFail(t *testing.T) {
	ctx, server := t.Context(), archivetest.Start(t, "plain")
	check(t, server.MakeBucket(ctx, "locked", minio.MakeBucketOptions{ObjectLocking: true}))
	a, began := must(archive.Open("s3://locked")), time.Now().Add(-time.Hour)
	versions := func(id string) (all []minio.ObjectInfo) {
		for o := range server.ListObjectsIter(ctx, "locked", minio.ListObjectsOptions{Prefix: archive.RoomFolder(id), Recursive: true, WithVersions: true}) {
			if check(t, o.Err); !o.IsDeleteMarker && !strings.HasSuffix(o.Key, "/") {
				all = append(all, o)
			}
		}
		return all
	}
	apply := func(j room.Job) func() error { return func() error { j.Number = 5; return Apply(ctx, a, j) } }
	for _, c := range []struct {
		room   string
		remove func() error
		left   int
	}{
		{"expired", func() error { _, err := Expire(ctx, a, time.Now()); return err }, 0},
		{"cleared", func() error { _, err := Clear(ctx, a, "cleared"); return err }, 0},
		{"whole", apply(room.Job{Room: "whole"}), 0},
		{"member", apply(room.Job{Room: "member", Member: "ann"}), 3},
	} {
		f := newFolder(takeID{c.room, began.UnixMilli()}, 1, 1, 1, began)
		for name, data := range map[string]string{"000001.json": `{"states":[{"people":[{"member":"ann"},{"member":"bob"}]}]}`, "ann/camera/1.webm": "x", "bob/camera/1.webm": "x"} {
			check(t, a.Create(ctx, f.name+name, []byte(data)))
		}
		check(t, a.Create(ctx, f.closingName(), []byte("{}")))
		held := versions(c.room)
		hold := func(status minio.LegalHoldStatus) {
			for _, o := range held {
				check(t, server.PutObjectLegalHold(ctx, "locked", o.Key, minio.PutObjectLegalHoldOptions{Status: &status, VersionID: o.VersionID}))
			}
		}
		hold(minio.LegalHoldEnabled)
		for range 2 {
			if err, shown := c.remove(), must(a.Files(ctx, archive.RoomFolder(c.room))); !errors.Is(err, archive.ErrLocked) || len(shown) != c.left {
				t.Errorf("%s: under the lock it gives %v, and shows %v", c.room, err, shown)
			}
		}
		hold(minio.LegalHoldDisabled)
		if check(t, c.remove()); len(versions(c.room)) != c.left {
			t.Errorf("%s: the bucket keeps %+v", c.room, versions(c.room))
		}
		for _, o := range versions(c.room) {
			if strings.Contains(o.Key+string(must(a.Read(ctx, o.Key))), "ann") {
				t.Errorf("%s names her", o.Key)
			}
		}
	}
}

func TestWhatIsCopiedBackFromABackupOfTheArchiveStaysErased(t *testing.T) {
	for job, tracks := range map[room.Job]int{{Member: "ben.ray"}: 2, {}: 0} {
		inWorld(t, func(t *testing.T, w *world) {
			w.classmate.Store(true)
			w.start(t.TempDir(), sound)
			w.lesson(10 * time.Second)
			time.Sleep(time.Minute)
			backup := map[string][]byte{}
			for _, f := range must(w.archive.Files(t.Context(), archive.Rooms)) {
				backup[f.Name] = must(w.archive.Read(t.Context(), f.Name))
			}
			w.wantWaiting(w.erase(job), time.Second)
			want := string(must(json.Marshal(w.recordings())))
			for name, data := range backup {
				check(t, archive.Ensure(t.Context(), w.archive, name, data))
			}
			if got := string(must(json.Marshal(w.recordings()))); got != want || strings.Count(got, `"source"`) != tracks {
				t.Errorf("it shows %s, want %s", got, want)
			}
		})
	}
}

// takeOverAfter has Ben fall silent, a job made, and the recorder replaced while he is still on the roster.
func (w *world) takeOverAfter(j room.Job) {
	w.started = time.Now().UnixMilli()
	w.classmate.Store(true)
	first := w.start(w.t.TempDir(), sound)
	w.record(true)
	time.Sleep(10 * time.Second)
	w.classmate.Store(false)
	w.lingers.Store(true)
	time.Sleep(time.Second)
	j = w.erase(j)
	w.wantWaiting(j, 3*time.Second)
	first.kill()
	w.start(w.t.TempDir(), sound)
	time.Sleep(10 * time.Second)
}

func TestARecorderThatTakesOverNamesNobodyWhoWasErasedAndIsGone(t *testing.T) {
	for _, j := range []room.Job{{Member: "ben.ray"}, {}} {
		inWorld(t, func(t *testing.T, w *world) {
			w.takeOverAfter(j)
			w.record(false)
			time.Sleep(time.Minute)
			if left := w.naming("ben.ray"); len(left) > 0 {
				t.Errorf("after %+v, %q name him", j, left)
			}
		})
	}
}

func TestARecorderThatTakesOverRecordsAnErasedMemberFromTheirFirstFrame(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.takeOverAfter(room.Job{Member: "ben.ray"})
		back := time.Now().UnixMilli()
		w.classmate.Store(true)
		time.Sleep(10 * time.Second)
		w.record(false)
		time.Sleep(time.Minute)
		r := w.recordings()[0]
		i := slices.IndexFunc(r.Tracks, func(t Track) bool { return t.Name == "BEN.RAY" && t.Source == track.Microphone })
		if i < 0 || len(r.Tracks[i].Segments) == 0 {
			t.Fatalf("it has %+v", r.Tracks)
		} else if from := r.Start.UnixMilli() + r.Tracks[i].Segments[0].From - back; from < 0 || from > 400 {
			t.Errorf("his sound begins %d ms after he is back", from)
		}
	})
}

func TestAWithheldMemberWhoLeftTheRosterIsNotRecorded(t *testing.T) {
	now := time.Now()
	s := newSession(folder{}, now)
	s.store = func(file) {}
	s.note(now, func(s *state) { s.People = []person{ann} })
	s.askForKeyframe = func(trackID) {}
	s.moveTo(now, folder{}, room.Jobs{{Member: ann.Member}})
	s.note(now, func(s *state) { s.People = nil })
	if s.add(&client.Frame{Member: ann.Member, Stream: client.Stream{Track: track.Microphone}, Codec: track.Opus, Data: silences[0], Captured: now}); s.notTold != 1 {
		t.Error("her frame was kept")
	}
}

func TestARecorderNamesOnlyThoseWhomItsRelayHasHeard(t *testing.T) {
	r := newRecorder(Config{Told: func(client.Person) bool { return true }})
	r.onPeople([]client.Person{{Member: "ann"}, {Member: "ben", UnheardMS: 4000}})
	if ago := time.Since(time.UnixMilli(r.session.roster[1].Unheard)); ago < 4*time.Second || ago > time.Minute {
		t.Errorf("Ben was last heard %v ago", ago)
	}
	if named := r.session.provenOnly([]state{r.session.state})[0].People; len(named) != 1 || named[0].Member != "ann" {
		t.Errorf("it names %+v", named)
	}
}
