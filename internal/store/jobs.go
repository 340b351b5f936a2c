package store

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/brightbay/brightrelay/internal/store/compat"
	"github.com/brightbay/brightrelay/internal/store/layout"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// ErrNoJob says that an erasure was never made, or was done so long ago that it is no longer kept.
var ErrNoJob = errors.New("no such erasure")

const (
	// KeptJobs stay after they are done, for a disk that was forgotten and returns.
	KeptJobs   = 10_000
	jobsAtOnce = 500
)

func jobName(number room.JobNumber) string { return fmt.Sprintf("%016d", number) }

func jobKey(j room.Job) string { return layout.Jobs + jobName(j.Number) }

// jsonOp puts a value that has only plain fields.
func jsonOp(key string, value any) *pb.RequestOp {
	data, _ := json.Marshal(value)
	return putOp(key, data)
}

// changeCounter makes any other writes with it. One that cannot be read begins again from the clock.
func (s *Store) changeCounter(ctx context.Context, change func(*room.JobCounter) []*pb.RequestOp) (counter room.JobCounter, err error) {
	_, err = s.swap(ctx, []string{layout.LastJob}, func(current []*mvccpb.KeyValue) ([]*pb.RequestOp, error) {
		before := decodeOrZero[room.JobCounter](current[0], s.noteUnreadable)
		counter = before
		if writes := change(&counter); counter != before {
			return append(writes, jsonOp(layout.LastJob, counter)), nil
		}
		return nil, nil
	})
	return counter, err
}

// AddJob numbers a job and stores it. The number is at least its Asked, so that a store which has gone back gives none twice.
func (s *Store) AddJob(ctx context.Context, j room.Job) (room.Job, error) {
	return s.AddJobOnce(ctx, j, "", time.Time{})
}

// jobCalls begins no room's ID, so the sweep drops these records with those of missing rooms.
const jobCalls = layout.Calls + "_erasure-"

// ErrJobForgotten says that a call's earlier try may have made a job, and it is too late to tell.
var ErrJobForgotten = errors.New("an earlier try may have made this erasure")

// AddJobOnce returns the job that an earlier try of the call has made, if any. That was not sent before since.
func (s *Store) AddJobOnce(ctx context.Context, j room.Job, call string, since time.Time) (room.Job, error) {
	var early compat.Error
	if err := s.Require(ctx, room.Erasing); errors.As(err, &early) && j.Lesson == 0 && j.Member == "" {
		j.Until = j.Asked // programs that number no files may go on writing
	} else if err != nil {
		return j, err
	}
	var stored room.Job
	_, err := s.swap(ctx, []string{layout.LastJob, jobCalls + call}, func(current []*mvccpb.KeyValue) (_ []*pb.RequestOp, err error) {
		if current[1] != nil {
			stored, err = decodeJSON[room.Job](current[1])
			return nil, err
		} else if call != "" && j.Asked.Time().Sub(since) > room.SurelyKeptFor {
			return nil, ErrJobForgotten
		}
		counter := decodeOrZero[room.JobCounter](current[0], s.noteUnreadable)
		counter.Last = max(counter.Last+1, room.JobNumber(j.Asked))
		stored = j
		stored.Number = counter.Last
		writes := []*pb.RequestOp{jsonOp(jobKey(stored), stored), deleteOp(layout.DraftKey), jsonOp(layout.LastJob, counter)}
		if call != "" {
			writes = append(writes, jsonOp(jobCalls+call, stored))
		}
		return writes, nil
	})
	return stored, err
}

type draftKey struct {
	Key string `json:"key"`
}

// DraftKey returns the secret with which relays seal their unwritten reports, and the counter of the jobs. Each job deletes it, and no backup has it.
func (s *Store) DraftKey(ctx context.Context) (key string, counter room.JobNumber, err error) {
	_, err = s.swap(ctx, []string{layout.DraftKey, layout.LastJob}, func(current []*mvccpb.KeyValue) ([]*pb.RequestOp, error) {
		key, counter = decodeOrZero[draftKey](current[0], s.noteUnreadable).Key, decodeOrZero[room.JobCounter](current[1], s.noteUnreadable).Last
		if key != "" {
			return nil, nil
		}
		key = rand.Text()
		return []*pb.RequestOp{jsonOp(layout.DraftKey, draftKey{key})}, nil
	})
	return key, counter, err
}

// RaiseCounter takes the higher of each number, and the earlier Since. Given zero, it only reads.
func (s *Store) RaiseCounter(ctx context.Context, to room.JobCounter) (room.JobCounter, error) {
	return s.changeCounter(ctx, func(c *room.JobCounter) []*pb.RequestOp {
		c.Last, c.Dropped = max(c.Last, to.Last), max(c.Dropped, to.Dropped)
		c.Since = min(cmp.Or(c.Since, to.Since), cmp.Or(to.Since, c.Since))
		return nil
	})
}

// RestoreCounter takes another store's. Its Since replaces this one's, which knew nothing of that store's files.
func (s *Store) RestoreCounter(ctx context.Context, saved room.JobCounter) error {
	_, err := s.changeCounter(ctx, func(c *room.JobCounter) []*pb.RequestOp {
		if c.Last, c.Dropped = max(c.Last, saved.Last), max(c.Dropped, saved.Dropped); s.Version() >= room.Erasing.Since {
			c.Since = cmp.Or(saved.Since, c.Since)
		}
		return nil
	})
	return err
}

// JobsAfter returns the next jobs after a number, as Work that has no holder.
func (s *Store) JobsAfter(ctx context.Context, cursor room.JobNumber) (room.Work, error) {
	found, revision, err := readKeys(ctx, []string{layout.LastJob}, s.transact)
	if err != nil {
		return room.Work{}, err
	}
	return s.workAt(ctx, cursor, found[0], revision)
}

func (s *Store) workAt(ctx context.Context, cursor room.JobNumber, counter *mvccpb.KeyValue, revision int64) (room.Work, error) {
	work := room.Work{Cursor: cursor, Counter: decodeOrZero[room.JobCounter](counter, s.noteUnreadable)}
	later, err := s.read(ctx, &pb.RangeRequest{Key: []byte(layout.Jobs + jobName(cursor+1)), RangeEnd: prefixEnd(layout.Jobs), CountOnly: true, Revision: revision})
	if err != nil || later.Count == 0 { // as nearly always, and a page takes three calls
		return work, err
	}
	page, err := s.reader().pageAfter(ctx, layout.Jobs, jobName(cursor), jobsAtOnce, revision)
	if err == nil {
		work.Jobs, _ = decodeAll(page.Kvs, decodeJSON[room.Job], s.noteUnreadable) // Job fails for such a one, so it never shows as done
		work.More = page.More
	}
	return work, err
}

func (s *Store) jobsAt(ctx context.Context, revision int64) room.JobReader {
	return func(ranges room.JobRanges, limit int) (pages []room.JobPage, _ error) {
		var reads []*pb.RequestOp
		for _, r := range ranges {
			reads = append(reads, &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{
				Key: []byte(layout.Jobs + jobName(r[0])), RangeEnd: []byte(layout.Jobs + jobName(r[1]+1)), Limit: int64(limit), Revision: revision,
			}}})
		}
		found, err := s.transact(ctx, &pb.TxnRequest{Success: reads})
		for _, each := range found.GetResponses() {
			jobs, _ := decodeAll(each.GetResponseRange().Kvs, decodeJSON[room.Job], s.noteUnreadable)
			pages = append(pages, room.JobPage{Jobs: jobs, More: each.GetResponseRange().More})
		}
		return pages, err
	}
}

// Job returns one, with the holders for which it waits.
func (s *Store) Job(ctx context.Context, number room.JobNumber) (j room.Job, waiting []room.Holder, err error) {
	found, _, err := readKeys(ctx, []string{layout.Jobs + jobName(number)}, s.transact)
	if err != nil || found[0] == nil {
		return j, nil, cmp.Or(err, ErrNoJob)
	}
	if j, err = decodeJSON[room.Job](found[0]); err != nil {
		return j, nil, err
	}
	holders, err := s.Holders(ctx)
	return j, slices.DeleteFunc(holders, func(h room.Holder) bool { return !h.Owes(j) }), err
}

// MarkSpread notes that every running relay knows of a job.
func (s *Store) MarkSpread(ctx context.Context, j room.Job) error {
	j.Spread = true
	_, err := s.swap(ctx, []string{jobKey(j)}, func(current []*mvccpb.KeyValue) ([]*pb.RequestOp, error) {
		if current[0] == nil {
			return nil, nil
		}
		return []*pb.RequestOp{jsonOp(jobKey(j), j)}, nil
	})
	return err
}

// RepeatJobs has every holder apply them all again.
func (s *Store) RepeatJobs(ctx context.Context) error {
	return s.rewind(ctx, room.Progress{}, func(room.Holder) bool { return true })
}

// DropJobs forgets those that every holder has passed, but for the last few.
func (s *Store) DropJobs(ctx context.Context, keep int64) error {
	holders, err := s.Holders(ctx)
	if err != nil || s.Version() < room.Erasing.Since {
		return err
	}
	passed := room.MaxJobNumber
	for _, h := range holders {
		passed = min(passed, h.Cursor)
	}
	done := &pb.RangeRequest{Key: []byte(layout.Jobs), RangeEnd: []byte(layout.Jobs + jobName(passed+1)), CountOnly: true}
	counted, err := s.read(ctx, done)
	if err != nil || counted.Count <= keep {
		return err
	}
	done.CountOnly, done.Limit = false, min(counted.Count-keep, KeptJobs)
	oldest, err := s.read(ctx, done)
	jobs, _ := decodeAll(oldest.GetKvs(), decodeJSON[room.Job], s.noteUnreadable)
	if err != nil || len(jobs) == 0 {
		return err
	}
	last := jobs[len(jobs)-1]
	if _, err := s.RaiseCounter(ctx, room.JobCounter{Dropped: last.Number}); err != nil { // first, for a holder that is just returning
		return err
	}
	return s.dropRange(ctx, layout.Jobs, jobKey(last)+"\x00", 0)
}

// RestoreJobs stores a backup's. They may be older than a holder's cursor, which then goes back.
func (s *Store) RestoreJobs(ctx context.Context, jobs room.Jobs) error {
	if len(jobs) == 0 {
		return nil
	}
	if _, err := s.RaiseCounter(ctx, room.JobCounter{Last: jobs.Last()}); err != nil {
		return err
	}
	if err := putAll(ctx, s, jobs, jobKey); err != nil {
		return err
	}
	first := slices.MinFunc(jobs, func(a, b room.Job) int { return cmp.Compare(a.Number, b.Number) })
	return s.rewind(ctx, room.Progress{Cursor: first.Number - 1}, func(room.Holder) bool { return true })
}

// addJobs ends a backup. Its last page has the holders.
func (b *backupReading) addJobs(ctx context.Context, limit int) error {
	found, err := b.pageAfter(ctx, layout.Jobs, strings.TrimPrefix(b.Next, inJobs), limit, b.revision)
	if err != nil {
		return err
	}
	jobs, unreadable := decodeAll(found.Kvs, decodeJSON[room.Job], b.note)
	b.Jobs, b.Unreadable, b.Next = append(b.Jobs, jobs...), append(b.Unreadable, unreadable...), inJobs+found.last
	if b.space.Add(-found.bytes()); found.More {
		return nil
	}
	if found, err = b.pageAfter(ctx, layout.Holders, "", 0, b.revision); err != nil {
		return err
	}
	b.Holders, unreadable = decodeAll(found.Kvs, decodeJSON[room.Holder], b.note)
	for i, h := range b.Holders {
		b.Holders[i] = h.Plain()
	}
	b.Unreadable, b.Next = append(b.Unreadable, unreadable...), ""
	return nil
}

// addCounter is for every page, since a restore takes one without it for an earlier release's.
func (b *backupReading) addCounter(ctx context.Context) error {
	counter, err := b.read(ctx, &pb.RangeRequest{Key: []byte(layout.LastJob), Revision: b.revision})
	for _, kv := range counter.GetKvs() {
		b.Counter = decodeOrZero[room.JobCounter](kv, b.note)
	}
	return err
}
