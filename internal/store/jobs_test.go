package store_test

import (
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/compat"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

// erasing is a store at the newest version, with one holder of each kind, named by that.
type erasing struct {
	*store.Store
	t *testing.T
}

func newErasing(t *testing.T) erasing {
	s := erasing{storetest.New(t), t}
	patiently(t, func() (store.Relay, error) {
		return s.UpdateRelay(t.Context(), "n0", func(r *store.Relay) error { r.Version = compat.Newest; return nil })
	})
	for _, kind := range []room.HolderKind{room.RelayDisk, room.RecorderSpool, room.ReportsArchive, room.RecordingsArchive} {
		s.work(kind)
	}
	return s
}

func (s erasing) work(kind room.HolderKind) room.Work {
	return patiently(s.t, func() (room.Work, error) {
		return s.Work(s.t.Context(), room.Holder{ID: string(kind), Kind: kind, Place: "/somewhere"})
	})
}

func (s erasing) confirm(kind room.HolderKind, work room.Work) {
	must(s.t, s.Confirm(s.t.Context(), string(kind), room.Progress{Revision: work.Revision, Cursor: work.Jobs.Last()}))
}

func (s erasing) apply(kinds ...room.HolderKind) {
	for _, kind := range kinds {
		s.confirm(kind, s.work(kind))
	}
}

func (s erasing) add(j room.Job) room.Job {
	j.Room = "maths"
	return patiently(s.t, func() (room.Job, error) { return s.AddJob(s.t.Context(), j) })
}

func (s erasing) expectWaiting(j room.Job, want ...string) {
	s.t.Helper()
	_, holders, err := s.Job(s.t.Context(), j.Number)
	var got []string
	for _, h := range holders {
		got = append(got, h.ID)
	}
	if err != nil || !slices.Equal(got, want) {
		s.t.Errorf("job %d waits for %v, want %v (error %v)", j.Number, got, want, err)
	}
}

func TestAJobWaitsForEachHolderThatItConcerns(t *testing.T) {
	t.Parallel()
	s := newErasing(t)
	reports, all := s.add(room.Job{Reports: true, Asked: 500}), s.add(room.Job{Asked: 7}) // by a clock that was set back
	if reports.Number != 500 || all.Number != 501 {
		t.Errorf("they are numbered %d and %d", reports.Number, all.Number)
	}
	s.expectWaiting(reports, "relay", "reports")
	s.apply(room.RelayDisk, room.ReportsArchive, room.RecordingsArchive)
	s.expectWaiting(reports)
	s.expectWaiting(all, "recorder")
	// It may have written a file after the archive was swept.
	must(t, s.ForgetHolder(t.Context(), "recorder", ""))
	s.expectWaiting(all, "recordings")
	s.apply(room.RecordingsArchive)
	s.expectWaiting(all)
}

func TestWorkFromBeforeARestoreConfirmsNothing(t *testing.T) {
	t.Parallel()
	s, restored := newErasing(t), room.Job{Number: 5, Room: "physics", Reports: true}
	s.add(room.Job{Asked: 100})
	s.apply(room.ReportsArchive)
	underWay := s.work(room.RelayDisk)
	must(t, s.RestoreJobs(t.Context(), room.Jobs{restored}))
	s.confirm(room.RelayDisk, underWay)
	s.expectWaiting(restored, "relay", "reports")
}

func TestADiskThatRemembersMoreThanTheStoreRaisesTheCounter(t *testing.T) {
	t.Parallel()
	s := newErasing(t)
	_, err := s.Work(t.Context(), room.Holder{ID: "ahead", Kind: room.RelayDisk, Place: "/data", Cursor: 900})
	if j := s.add(room.Job{Asked: 100}); err != nil || j.Number != 901 {
		t.Errorf("the next job is %d (error %v)", j.Number, err)
	}
}

func TestOnlyPendingJobsAndTheLastDoneAreKept(t *testing.T) {
	t.Parallel()
	s := newErasing(t)
	for range 10 {
		s.add(room.Job{})
	}
	s.apply(room.RelayDisk, room.RecorderSpool, room.ReportsArchive, room.RecordingsArchive)
	for range 4 {
		s.add(room.Job{})
	}
	must(t, s.DropJobs(t.Context(), 3))
	kept, err := s.JobsAfter(t.Context(), 0)
	if err != nil || len(kept.Jobs) != 7 || kept.Jobs[0].Number != 8 || kept.Counter.Dropped != 7 {
		t.Errorf("it keeps %+v (error %v)", kept, err)
	}
	if _, _, err := s.Job(t.Context(), 7); !errors.Is(err, store.ErrNoJob) {
		t.Errorf("a dropped job gives %v", err)
	}
}

func TestAJobIsDoneThoughAnEarlierOneHasFailed(t *testing.T) {
	t.Parallel()
	s := newErasing(t)
	stuck, later := s.add(room.Job{}), s.add(room.Job{})
	s.apply(room.RelayDisk, room.RecorderSpool, room.ReportsArchive)
	p := s.work(room.RecordingsArchive).Progress()
	p.Fail(stuck.Number)
	p.Pass(later.Number)
	must(t, s.Confirm(t.Context(), "recordings", p))
	last := s.add(room.Job{})
	must(t, s.ForgetHolder(t.Context(), "recorder", "")) // which sets the archive back no further than its own cursor
	s.expectWaiting(stuck, "recordings")
	s.expectWaiting(later)
	if next := s.work(room.RecordingsArchive).Next(); !slices.Equal(next.Unseen.Jobs, room.Jobs{last}) || len(next.Retries) != 1 || next.Retries[0].Job != stuck {
		t.Errorf("it is to try %+v", next)
	}
	backup := patiently(t, func() (store.Backup, error) { return s.Backup(t.Context(), "", 0) })
	if h := backup.Holders[0]; h.ID != "recordings" || h.Seen != 0 || h.Failed != nil || !h.Owes(stuck) {
		t.Errorf("a backup, which earlier releases must read, has %+v", h)
	}
}

func TestAnotherStoresBackupMakesErasuresWaitForTheOperatorOnce(t *testing.T) {
	t.Parallel()
	s := newErasing(t)
	restore := func(from string, isOwn bool, now room.Millis) (since room.Millis) {
		patiently(t, func() (string, error) { return s.BeginRestore(t.Context(), store.Origin{Store: from}, isOwn, now) })
		must(t, s.RestoreCounter(t.Context(), room.JobCounter{}))
		return patiently(t, func() (room.JobCounter, error) { return s.RaiseCounter(t.Context(), room.JobCounter{}) }).Since
	}
	j := s.add(room.Job{})
	s.apply(room.RelayDisk, room.RecorderSpool, room.ReportsArchive, room.RecordingsArchive)
	restore("this", true, 5)
	s.expectWaiting(j)
	first := restore("another", false, 10)
	s.expectWaiting(j, room.UnknownHolders.ID)
	must(t, s.ForgetHolder(t.Context(), room.UnknownHolders.ID, ""))
	if again := restore("another", false, 20); first != 10 || again != 10 {
		t.Errorf("lessons can be erased from %d, and after a repeat from %d", first, again)
	}
	s.expectWaiting(j)
}

func TestAStoreThatHasGoneBackMakesErasuresWaitForTheOperator(t *testing.T) {
	t.Parallel()
	s := newErasing(t)
	j := s.add(room.Job{})
	s.apply(room.RelayDisk, room.RecorderSpool, room.ReportsArchive, room.RecordingsArchive)
	beat := func(answered room.Millis) {
		h := patiently(t, func() (room.Heartbeats, error) { return s.Heartbeats(t.Context()) })["n0"]
		h.Relay, h.Answered, h.Rollbacks = "n0", answered, []room.Rollback{{From: 1, Until: 2, Noticed: 3, Recovers: true}}
		must(t, s.WriteHeartbeat(t.Context(), h))
	}
	beat(0)
	s.expectWaiting(j, room.UnknownHolders.ID)
	must(t, s.ForgetHolder(t.Context(), room.UnknownHolders.ID, ""))
	beat(3)
	s.expectWaiting(j)
}

func TestAnArchiveInheritsOnlyWhatAForgottenSpoolOwes(t *testing.T) {
	t.Parallel()
	s := newErasing(t)
	stuck, later := s.add(room.Job{}), s.add(room.Job{})
	s.apply(room.RelayDisk, room.ReportsArchive, room.RecordingsArchive)
	p := s.work(room.RecorderSpool).Progress()
	p.Fail(stuck.Number)
	p.Pass(later.Number)
	must(t, errors.Join(s.Confirm(t.Context(), "recorder", p), s.ForgetHolder(t.Context(), "recorder", "")))
	s.expectWaiting(stuck, "recordings")
	s.expectWaiting(later)
}

func TestADiskThatTheStoreHasPassedChangesNothing(t *testing.T) {
	t.Parallel()
	s, ctx := newErasing(t), t.Context()
	disk := room.Holder{ID: "spool", Kind: room.RecorderSpool, Host: "one", Place: "/a", Spooled: true, Generation: 7}
	clone, older := room.Holder{ID: disk.ID, Kind: disk.Kind, Host: "two", Place: "/a", Generation: 6}, disk
	older.Place, older.Generation = "/b", 0
	for _, h := range []room.Holder{clone, disk, older, disk, clone} {
		_, err := s.Work(ctx, h)
		must(t, err)
	}
	work, err := s.Work(ctx, clone)
	stored, unread := s.Holder(ctx, disk.ID)
	if must(t, errors.Join(err, unread)); work.Generation != 7 || work.Revision != 0 || !reflect.DeepEqual(stored, disk) {
		t.Errorf("the clone gets %+v, and the store has %+v", work, stored)
	}
	if err := s.ForgetDisk(ctx, disk.ID, "", 6); !errors.Is(err, room.ErrClone) {
		t.Error("the clone's leave got", err)
	}
	must(t, s.ForgetDisk(ctx, disk.ID, "", 7))
}

func TestOnlyASpoolThatTheStoreHasNoRecordOfIsRecalled(t *testing.T) {
	t.Parallel()
	s, ctx := newErasing(t), t.Context()
	for _, id := range []string{"listed", "forgotten", "back"} {
		_, err := s.Work(ctx, room.Holder{ID: id, Kind: room.RecorderSpool, Host: "one", Place: "/a", Generation: 7})
		must(t, err)
	}
	must(t, errors.Join(s.ForgetHolder(ctx, "forgotten", ""), s.ForgetHolder(ctx, "back", "")))
	later := room.MillisOf(time.Now().Add(time.Hour))
	markers := []room.SpoolMarker{{ID: "forgotten", Generation: 7}, {ID: "listed", Generation: 7}, {ID: "back", Generation: later}, {ID: "lost", Generation: 7}}
	spent, err := s.RecallSpools(ctx, markers)
	holders, unread := s.Holders(ctx)
	must(t, errors.Join(err, unread))
	holders = slices.DeleteFunc(holders, func(h room.Holder) bool { return h.ID == string(h.Kind) })
	if !slices.Equal(spent, markers[:1]) || len(holders) != 3 || holders[0].ID != "back" || holders[1].Host != "one" || holders[2].ID != "lost" {
		t.Errorf("%v are spent, and the holders are %v", spent, holders)
	}
	must(t, s.ForgetHolder(ctx, "back", ""))
	if spent, err = s.RecallSpools(ctx, markers[2:3]); err != nil || len(spent) != 1 {
		t.Errorf("once forgotten, it gives %v, %v", spent, err)
	}
}

func TestASpoolThatTheReleaseBeforeHasForgottenIsNotRecalled(t *testing.T) {
	t.Parallel()
	s, ctx := newErasing(t), t.Context()
	_, err := s.Work(ctx, room.Holder{ID: "listed", Kind: room.RecorderSpool, Place: "/a", Generation: 7})
	markers := []room.SpoolMarker{{ID: "listed", Generation: 7}, {ID: "recalled", Generation: 7}}
	_, failed := s.RecallSpools(ctx, markers)
	must(t, errors.Join(err, failed, s.DropHolder(ctx, "listed"), s.DropHolder(ctx, "recalled")))
	if spent, err := s.RecallSpools(ctx, markers); err != nil || !slices.Equal(spent, markers) {
		t.Errorf("%v are spent: %v", spent, err)
	}
}
