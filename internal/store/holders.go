package store

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"golang.org/x/sync/errgroup"

	"github.com/brightbay/brightrelay/internal/store/layout"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// ErrNoHolder says that none has an ID.
var ErrNoHolder = errors.New("no such holder")

// holderIn takes a record that cannot be read for a holder that has applied nothing.
func (s *Store) holderIn(kv *mvccpb.KeyValue) room.Holder {
	h := decodeOrZero[room.Holder](kv, s.noteUnreadable)
	if h.ID == "" {
		h = room.Holder{ID: strings.TrimPrefix(string(kv.Key), layout.Holders), Kind: room.RelayDisk, Place: "unknown", Failure: "its record is damaged"}
	}
	return h
}

func unknownHoldersOp() *pb.RequestOp {
	return jsonOp(layout.Holders+room.UnknownHolders.ID, room.UnknownHolders)
}

// Holders returns them all, by ID.
func (s *Store) Holders(ctx context.Context) ([]room.Holder, error) {
	return readAll(ctx, s, layout.Holders, func(kv *mvccpb.KeyValue) (room.Holder, error) { return s.holderIn(kv), nil })
}

// Holder returns ErrNoHolder for one that is not listed.
func (s *Store) Holder(ctx context.Context, id string) (room.Holder, error) {
	found, _, err := readKeys(ctx, []string{layout.Holders + id}, s.transact)
	if err != nil || found[0] == nil {
		return room.Holder{}, cmp.Or(err, ErrNoHolder)
	}
	return s.holderIn(found[0]), nil
}

// Work registers a holder if need be, and returns what it has yet to apply. The cursor that is given counts only for a new one.
// It also raises the counter to that, since a disk may remember more than a store that has gone back.
// A disk that the record has passed changes nothing, and sees that by the generation.
func (s *Store) Work(ctx context.Context, h room.Holder) (room.Work, error) {
	keys := []string{layout.Holders + h.ID, layout.LastJob}
	for {
		found, revision, err := readKeys(ctx, keys, s.transact)
		if err != nil {
			return room.Work{}, err
		}
		stored := decodeOrZero[room.Holder](found[0], s.noteUnreadable)
		switch {
		case stored.HasPassed(h.Generation):
			return room.Work{Generation: stored.Generation}, nil
		case h.Cursor > decodeOrZero[room.JobCounter](found[1], s.noteUnreadable).Last:
			_, err = s.RaiseCounter(ctx, room.JobCounter{Last: h.Cursor})
		case stored.Kind != h.Kind || stored.Generation < h.Generation ||
			h.Host != "" && (stored.Host != h.Host || stored.Place != h.Place || stored.Spooled != h.Spooled): // an archive may have many paths
			err = s.register(ctx, h, room.MaxJobNumber)
		default:
			work, err := s.workAt(ctx, stored.Cursor, found[1], revision)
			if work.Revision, work.Failure, work.Generation = found[0].ModRevision, stored.Failure, stored.Generation; err == nil {
				work.Owed, err = stored.Progress().Owed(room.JobPage{Jobs: work.Jobs, More: work.More}, jobsAtOnce, s.jobsAt(ctx, revision))
			}
			return work, err
		}
		if err != nil {
			return room.Work{}, err
		}
	}
}

// register leaves a known holder its progress, up to a limit.
func (s *Store) register(ctx context.Context, h room.Holder, limit room.JobNumber) error {
	_, err := s.swap(ctx, []string{layout.Holders + h.ID}, func(current []*mvccpb.KeyValue) ([]*pb.RequestOp, error) {
		next := h.Plain()
		if next.Generation = h.Generation; current[0] != nil {
			stored := s.holderIn(current[0])
			next = h.With(stored.Progress()).SetBack(limit)
			next.Generation = max(h.Generation, stored.Generation)
		}
		return listOps(next), nil
	})
	return err
}

// Confirm moves a holder's cursor, forward or back. It does nothing if the record has changed since the Work.
func (s *Store) Confirm(ctx context.Context, id string, p room.Progress) error {
	return s.changeHolder(ctx, id, func(h *room.Holder, revision int64) bool {
		*h = h.With(p)
		return revision == p.Revision
	})
}

func (s *Store) changeHolder(ctx context.Context, id string, change func(h *room.Holder, revision int64) bool) error {
	_, err := s.swap(ctx, []string{layout.Holders + id}, func(current []*mvccpb.KeyValue) ([]*pb.RequestOp, error) {
		if current[0] == nil {
			return nil, nil
		}
		if h := s.holderIn(current[0]); change(&h, current[0].ModRevision) {
			return []*pb.RequestOp{jsonOp(layout.Holders+id, h)}, nil
		}
		return nil, nil
	})
	return err
}

// rewind also writes a record whose cursor is no further, so that Work from before it confirms nothing.
func (s *Store) rewind(ctx context.Context, to room.Progress, which func(room.Holder) bool) error {
	holders, err := s.Holders(ctx)
	var writes errgroup.Group
	writes.SetLimit(RoomsAtOnce)
	for _, h := range slices.DeleteFunc(holders, func(h room.Holder) bool { return !which(h) }) {
		writes.Go(func() error {
			return s.changeHolder(ctx, h.ID, func(h *room.Holder, _ int64) bool { *h = h.Owing(to); return true })
		})
	}
	return errors.Join(err, writes.Wait())
}

// ForgetHolder declares one empty. What it had yet to erase may have gone to an archive or to its heir, if it has one, so those come to owe it.
func (s *Store) ForgetHolder(ctx context.Context, id, heir string) error {
	return s.ForgetDisk(ctx, id, heir, 0)
}

// ForgetDisk is ForgetHolder on the word of a disk with some generation. It returns room.ErrClone if the record has passed that.
func (s *Store) ForgetDisk(ctx context.Context, id, heir string, generation room.Millis) error {
	key := layout.Holders + id
	_, err := s.swap(ctx, []string{key}, func(current []*mvccpb.KeyValue) ([]*pb.RequestOp, error) {
		if current[0] == nil {
			return nil, ErrNoHolder
		}
		gone := s.holderIn(current[0])
		if gone.HasPassed(generation) {
			return nil, room.ErrClone
		}
		owed, err := s.JobsAfter(ctx, gone.Cursor)
		if err == nil && len(owed.Jobs) > 0 {
			err = s.rewind(ctx, gone.Progress(), func(h room.Holder) bool { return h.Inherits(gone, heir) })
		}
		writes := []*pb.RequestOp{deleteOp(key), fenceOp(key)}
		if gone.Kind == room.RecorderSpool { // a node of release 0.7 may have dropped its generation
			writes = append(writes, jsonOp(layout.Spools+id, lastListed{max(gone.Generation, room.MillisOf(time.Now()))}))
		}
		return writes, err
	})
	return err
}

type lastListed struct {
	Generation room.Millis `json:"generation"`
}

// listOps notes a spool at once, since a node of release 0.7 forgets one without a trace.
func listOps(h room.Holder) []*pb.RequestOp {
	writes := []*pb.RequestOp{jsonOp(layout.Holders+h.ID, h)}
	if h.Kind == room.RecorderSpool && h.Generation != 0 {
		writes = append(writes, jsonOp(layout.Spools+h.ID, lastListed{h.Generation}))
	}
	return writes
}

// RecallSpools lists each spool that the store has neither listed nor forgotten since its marker was written, and returns the markers of the forgotten.
// Only a store that has gone back, or that is new to the archive, lacks one.
func (s *Store) RecallSpools(ctx context.Context, markers []room.SpoolMarker) (spent []room.SpoolMarker, err error) {
	holders, err := s.Holders(ctx)
	for _, m := range markers {
		if err != nil || slices.ContainsFunc(holders, func(h room.Holder) bool { return h.ID == m.ID }) {
			continue
		}
		var isSpent bool
		_, err = s.swap(ctx, []string{layout.Holders + m.ID, layout.Spools + m.ID}, func(current []*mvccpb.KeyValue) ([]*pb.RequestOp, error) {
			isSpent = current[0] == nil && decodeOrZero[lastListed](current[1], s.noteUnreadable).Generation >= m.Generation
			if current[0] != nil || isSpent {
				return nil, nil
			}
			return listOps(m.Holder()), nil
		})
		if err == nil && isSpent {
			spent = append(spent, m)
		}
	}
	return spent, err
}

// RestoreHolders stores a backup's. One that has registered since goes back to the cursor that it had then.
func (s *Store) RestoreHolders(ctx context.Context, holders []room.Holder) error {
	var writes errgroup.Group
	writes.SetLimit(RoomsAtOnce)
	for _, h := range holders {
		writes.Go(func() error { return s.register(ctx, h, h.Cursor) })
	}
	return writes.Wait()
}
