package recording

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/lab/knownbug"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// cloneOf notes a spool's folder, and returns a function that puts it back. As in a copy of the blocks, its lock has the same birth.
func cloneOf(t *testing.T, spools string) (mount func()) {
	folder, files := filepath.Join(spools, "0"), map[string][]byte{}
	for _, name := range []string{"holder", "label", "lineage"} {
		files[name] = must(os.ReadFile(filepath.Join(folder, name)))
	}
	return func() {
		check(t, os.RemoveAll(filepath.Join(folder, archive.Rooms)))
		for name, data := range files {
			check(t, os.WriteFile(filepath.Join(folder, name), data, 0o600))
		}
	}
}

func TestACloneOfASpoolsVolumeIsAnotherHolder(t *testing.T) {
	for _, fate := range []string{"runs", "stops at once", "is taken over"} {
		inWorld(t, func(t *testing.T, w *world) {
			original := w.start(t.TempDir(), down)
			time.Sleep(5 * time.Second)
			mount, id := cloneOf(t, original.spools), w.registry.Holders()[0].ID
			w.lesson(10 * time.Second)
			if fate == "is taken over" {
				w.start(original.spools, sound)
				time.Sleep(spoolsEvery / 7) // so that it looks only once the clone is there
			}
			original.way.Store(killed)
			original.cancel()
			original.done.Wait()
			if mount(); fate == "stops at once" {
				w.start(original.spools, sound).stop()
			}
			if fate != "is taken over" {
				w.start(original.spools, sound)
			}
			time.Sleep(5 * time.Second)
			j := w.erase(room.Job{})
			time.Sleep(time.Hour)
			if waiting := w.registry.Waiting(j); len(waiting) != 1 || waiting[0].ID != id {
				t.Errorf("beside a clone that %s, it waits for %v", fate, waiting)
			}
			if w.lesson(5 * time.Second); len(w.naming("ann/", original.spools)) == 0 {
				t.Errorf("beside a clone that %s, nothing is recorded", fate)
			}
		})
	}
}

func TestACloneOfAStoppedSpoolIsAnotherHolder(t *testing.T) {
	var waiting []room.Holder
	inWorld(t, func(t *testing.T, w *world) {
		original := w.start(t.TempDir(), down)
		w.lesson(10 * time.Second)
		original.kill()
		cloneOf(t, original.spools)()
		w.start(original.spools, sound)
		j := w.erase(room.Job{})
		time.Sleep(time.Minute)
		waiting = w.registry.Waiting(j)
	})
	knownbug.Expect(t, "clone-passes-for-its-disk", func(t testing.TB) {
		if len(waiting) == 0 {
			t.Error("it does not wait for the original")
		}
	})
}

func TestAnErasureWaitsForASpoolThatASnapshotLacks(t *testing.T) {
	for _, fate := range []string{"returns", "is forgotten"} {
		inWorld(t, func(t *testing.T, w *world) {
			putBack := w.registry.Snapshot()
			gone := w.start(t.TempDir(), sound)
			lost := w.start(t.TempDir(), sound)
			time.Sleep(5 * time.Second)
			gone.stop()
			lost.way.Store(down)
			w.lesson(10 * time.Second)
			lost.kill()
			putBack()
			w.start(t.TempDir(), sound)
			time.Sleep(5 * time.Second)
			j := w.erase(room.Job{})
			if w.wantWaiting(j, time.Hour, room.RecorderSpool); t.Failed() {
				return
			}
			id := w.registry.Waiting(j)[0].ID
			if fate == "returns" {
				w.start(lost.spools, sound)
			} else {
				check(t, w.registry.ForgetHolder(t.Context(), id, ""))
			}
			w.wantWaiting(j, time.Minute)
			w.wantWaiting(w.erase(room.Job{}), time.Minute)
			if listed := slices.ContainsFunc(w.registry.Holders(), func(h room.Holder) bool { return h.ID == id }); listed != (fate == "returns") {
				t.Errorf("the spool %s, and the holders are %v", fate, w.registry.Holders())
			}
			if left := w.naming("ann/", lost.spools); fate == "returns" && len(left) > 0 {
				t.Errorf("%v are left", left)
			}
		})
	}
}

func TestAStoreThatIsNewToTheArchiveDoesNotWaitForAForgottenSpool(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		putBack, crashed := w.registry.Snapshot(), w.start(t.TempDir(), sound)
		time.Sleep(5 * time.Second)
		id := w.registry.Waiting(room.Job{Number: room.MaxJobNumber})[0].ID
		crashed.kill()
		w.start(t.TempDir(), sound)
		check(t, w.registry.ForgetHolder(t.Context(), id, ""))
		time.Sleep(2 * recallEvery)
		putBack()
		w.wantWaiting(w.erase(room.Job{}), time.Minute)
	})
}

// Such a node would forget the spool without a trace, and its marker would list it again after the upgrade.
func TestASpoolLeavesNoMarkerUntilTheStoreHasNotedIt(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		markers := func() int { return len(must(w.archive.Files(t.Context(), "reports/archive/spools/"))) }
		w.oldNodes = true
		w.start(t.TempDir(), sound)
		if time.Sleep(time.Minute); markers() != 0 {
			t.Error("it has a marker beside nodes of 0.7")
		}
		w.locked(func() { w.oldNodes = false })
		must(w.registry.RaiseCounter(t.Context(), room.JobCounter{Last: room.JobNumber(time.Now().UnixMilli())})) // as a node does at its start
		if time.Sleep(5 * time.Second); markers() != 1 {
			t.Errorf("after the upgrade it has %d markers", markers())
		}
	})
}

func TestARecorderWorksBesideNodesOfTheReleaseBefore(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.oldNodes = true
		m := w.start(t.TempDir(), sound)
		if w.lesson(10 * time.Second); len(w.naming("ann/", m.spools)) == 0 {
			t.Error("nothing is recorded")
		}
		w.wantWaiting(w.erase(room.Job{}), time.Minute)
		if m.stop(); slices.ContainsFunc(w.registry.Holders(), func(h room.Holder) bool { return h.Kind == room.RecorderSpool }) {
			t.Errorf("after its stop the holders are %v", w.registry.Holders())
		}
	})
}
