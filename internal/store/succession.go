package store

import (
	"context"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/brightbay/brightrelay/internal/store/layout"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// A succession is one write by which a first standby takes all the rooms that it stands by for one owner. See journal/succession.md.
//
// Invariant: a room is its record, with the standby promoted if the succession of the record's own owner and first standby is newer.
// Every read gives that. Every write starts from it, and fails if a succession has come between.

// maxInformed relays fit a transaction.
const maxInformed = maxOps - 4

func successionKey(of room.Succession) string { return layout.Successions + of.Owner + "/" + of.Heir }

func successionIn(key []byte) room.Succession {
	owner, heir, _ := strings.Cut(strings.TrimPrefix(string(key), layout.Successions), "/")
	return room.Succession{Owner: owner, Heir: heir}
}

// Succeed stores a succession, and returns its revision. The watches of the two relays then bring the rooms, and so do those of the others that are named.
func (s *Store) Succeed(ctx context.Context, of room.Succession, others []string) (int64, error) {
	if err := s.Require(ctx, room.Successions); err != nil {
		return 0, err
	}
	key := successionKey(of)
	writes := []*pb.RequestOp{jsonOp(key, of), jsonOp(layout.LastSuccession, of)}
	informed := slices.Concat([]string{of.Owner, of.Heir}, others[:min(len(others), maxInformed)])
	for _, relay := range sortedSet(informed) {
		writes = append(writes, jsonOp(assignedTo(relay)+layout.Notice, of))
	}
	// Only the first copy of the call passes the comparison, so a late one takes no room that the owner has had since.
	done, err := s.transact(ctx, &pb.TxnRequest{
		Compare: []*pb.Compare{unwrittenSince(key, s.latest.Load())}, Success: writes, Failure: []*pb.RequestOp{getOp(key)},
	})
	if err != nil {
		return 0, err
	} else if !done.Succeeded {
		return firstIn(done.Responses[0]).GetModRevision(), nil
	}
	return done.Header.Revision, nil
}

// successions holds the revision of each, as the store had them at some time. It never changes.
type successions struct {
	at   map[room.Succession]int64
	last int64
}

func successionsIn(kvs []*mvccpb.KeyValue) *successions {
	all := &successions{at: make(map[room.Succession]int64, len(kvs))}
	for _, kv := range kvs {
		all.at[successionIn(kv.Key)], all.last = kv.ModRevision, max(all.last, kv.ModRevision)
	}
	return all
}

// roomOf takes a record of that time.
func (all *successions) roomOf(record room.Room) room.Room {
	if all.at[record.Succession()] > record.Revision {
		return record.Succeeded()
	}
	return record
}

func allSuccessionsOp() *pb.RequestOp { return keysOnly(prefixOp(layout.Successions)) }

func (from reader) successions(ctx context.Context, revision int64) (*successions, error) {
	request := allSuccessionsOp().GetRequestRange()
	request.Revision = revision
	found, err := from.read(ctx, request)
	return successionsIn(found.GetKvs()), err
}

// assignment is an event of a relay's watch: a record, or else a succession at the record's Revision.
type assignment struct {
	record     room.Room
	succession room.Succession
}

func decodeAssignment(kv *mvccpb.KeyValue) (a assignment, err error) {
	switch a.record.Revision = kv.ModRevision; {
	case strings.HasPrefix(string(kv.Key), layout.Successions):
		a.succession = successionIn(kv.Key)
	case layout.IsNotice(kv.Key):
		a.succession, err = decodeJSON[room.Succession](kv)
	default:
		a.record, err = decodeRoom(kv)
	}
	return a, err
}

// readAssigned reads a relay's copies, with every succession in place of its last notice.
func (s *Store) readAssigned(ctx context.Context, relay string) (*pb.RangeResponse, error) {
	found, err := s.transact(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{prefixOp(assignedTo(relay)), allSuccessionsOp()}})
	if err != nil {
		return nil, err
	}
	copies := slices.DeleteFunc(found.Responses[0].GetResponseRange().Kvs, func(kv *mvccpb.KeyValue) bool { return layout.IsNotice(kv.Key) })
	return &pb.RangeResponse{Header: found.Header, Kvs: append(copies, found.Responses[1].GetResponseRange().Kvs...)}, nil
}

// inheritable holds the records of one relay's watch that a succession may yet apply to.
//
// Invariant: they come from that watch alone, so none lacks a change from before a succession that it brings.
type inheritable struct {
	records map[room.Succession]map[string]room.Room
	takenBy map[string]room.Succession // by room
}

func newInheritable() inheritable {
	return inheritable{map[room.Succession]map[string]room.Room{}, map[string]room.Succession{}}
}

func (in inheritable) put(record room.Room) {
	in.drop(record.ID)
	of := record.Succession()
	if in.records[of] == nil {
		in.records[of] = map[string]room.Room{}
	}
	in.records[of][record.ID], in.takenBy[record.ID] = record, of
}

func (in inheritable) drop(id string) {
	of := in.takenBy[id]
	delete(in.takenBy, id)
	if delete(in.records[of], id); len(in.records[of]) == 0 {
		delete(in.records, of)
	}
}

// rooms takes the watch's next batch.
func (in inheritable) rooms(batch Batch[assignment]) Batch[room.Room] {
	if batch.Reset {
		clear(in.records)
		clear(in.takenBy)
	}
	for _, id := range batch.Gone {
		in.drop(id)
	}
	rooms, place := make([]room.Room, 0, len(batch.Put)), map[string]int{}
	for _, a := range batch.Put {
		if a.succession.Heir == "" {
			in.put(a.record)
			rooms, place[a.record.ID] = append(rooms, a.record), len(rooms)
		}
	}
	for _, a := range batch.Put {
		if a.succession.Heir == "" {
			continue
		}
		for id, record := range in.records[a.succession] {
			if record.Revision > a.record.Revision {
				continue
			}
			in.drop(id)
			if i, isNew := place[id]; isNew {
				rooms[i] = record.Succeeded()
			} else {
				rooms = append(rooms, record.Succeeded())
			}
		}
	}
	return Batch[room.Room]{Reset: batch.Reset, Put: rooms, Gone: batch.Gone, Revision: batch.Revision}
}

// dropSuccessions deletes those from before a revision whose owner has no older copy. So they apply to no record, and never will.
func (s *Store) dropSuccessions(ctx context.Context, before int64) error {
	all, err := s.reader().successions(ctx, 0)
	if err != nil {
		return err
	}
	oldest := map[string]int64{} // by owner
	for of, at := range all.at {
		if at >= min(before, all.last) { // the last one shows a node that it knows them all
			continue
		}
		if oldest[of.Owner] == 0 {
			if oldest[of.Owner], err = s.oldestCopy(ctx, of.Owner); err != nil {
				return err
			}
		}
		if key := successionKey(of); at <= oldest[of.Owner] {
			drop := []*pb.RequestOp{deleteOp(key), putOp(layout.Barrier, nil)} // the put is as in dropRange
			if _, err := s.transact(ctx, &pb.TxnRequest{Compare: []*pb.Compare{unwrittenSince(key, at)}, Success: drop}); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *Store) oldestCopy(ctx context.Context, relay string) (int64, error) {
	found, err := s.read(ctx, &pb.RangeRequest{Key: []byte(assignedTo(relay)), RangeEnd: prefixEnd(assignedTo(relay)), KeysOnly: true})
	oldest := found.GetHeader().GetRevision()
	for _, kv := range found.GetKvs() {
		oldest = min(oldest, kv.ModRevision)
	}
	return oldest, err
}
