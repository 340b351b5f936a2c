package store

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/brightbay/brightrelay/internal/store/layout"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// takeKept bounds the takes that no recorder announces.
const takeKept = 7 * 24 * time.Hour

func takeKey(id string, started room.Millis) string {
	return fmt.Sprintf("%s%016d/%s", layout.Takes, started, id)
}

// trackTake gives an ended take a key of its own, since a recorder may ask after the next has begun, or the room has gone.
func (s *Store) trackTake(before, after *room.Room) []*pb.RequestOp {
	ended := after.TrackTake(before, s.now())
	if ended.Started == 0 {
		return nil
	}
	ended.Metadata = before.PastMetadata.At(ended.Ended, before.Metadata)
	value, _ := json.Marshal(ended) // it has only plain fields
	return []*pb.RequestOp{putOp(takeKey(after.ID, ended.Started), value)}
}

// EndedTake returns a take that is over, or zero if it is no longer known.
func (s *Store) EndedTake(ctx context.Context, id string, started room.Millis) (take room.Take, err error) {
	found, err := s.read(ctx, &pb.RangeRequest{Key: []byte(takeKey(id, started))})
	if err != nil || len(found.Kvs) == 0 {
		return take, err
	}
	return decodeOrZero[room.Take](found.Kvs[0], s.noteUnreadable), nil // its recording must be announced either way
}

// AnnounceTake stores a batch with a take's event, and forgets the take. A mark beside that keeps a repeat from storing the event again with another time.
func (s *Store) AnnounceTake(ctx context.Context, started room.Millis, b room.Batch) error {
	take, err := s.recallTake(ctx, b.Room, started)
	if err != nil {
		return err
	}
	b.Events[0].Lesson, b.Metadata = take.Lesson, take.Metadata
	mark := takeKey(b.Outbox, b.Events[0].Started)
	_, err = s.transact(ctx, &pb.TxnRequest{
		Compare: []*pb.Compare{unwrittenSince(mark, 0)},
		Success: append(batchOps(b), deleteOp(takeKey(b.Room, started)), putOp(mark, []byte("{}"))),
	})
	return err
}

// recallTake goes by the room once the take is forgotten. It returns zero if that has gone too.
func (s *Store) recallTake(ctx context.Context, id string, started room.Millis) (take room.Take, err error) {
	if started == 0 || s.Version() < room.Lessons.Since {
		return take, nil
	}
	if take, err = s.EndedTake(ctx, id, started); err != nil || take.Lesson != 0 {
		return take, err
	}
	r, lessons, err := s.lessonsSince(ctx, id, started-room.Millis(room.LeaveAfter.Milliseconds()))
	if errors.Is(err, ErrUnavailable) {
		return take, err
	}
	for _, l := range lessons {
		if l.ID.Started <= started {
			take.Lesson, take.Metadata = l.ID.Started, r.PastMetadata.At(max(l.Until, started), r.Metadata)
		}
	}
	return take, nil
}

func (s *Store) dropTakes(ctx context.Context) error {
	return s.dropRange(ctx, layout.Takes, takeKey("", room.Millis(s.now().Add(-takeKept).UnixMilli())), takeKept)
}

// olderRecorder is no room's ID, so the sweep drops the record with those of missing rooms.
const olderRecorder = layout.Calls + "_older-recorder"

type heardAt struct {
	At room.Millis `json:"at"`
}

// NoteOlderRecorder lets every node know that one of release 0.6 runs, also a node that it has yet to reach.
func (s *Store) NoteOlderRecorder(ctx context.Context, now room.Millis) error {
	_, err := s.transact(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{jsonOp(olderRecorder, heardAt{now})}})
	return err
}

// OlderRecorder returns when one was last noted, or zero.
func (s *Store) OlderRecorder(ctx context.Context) (room.Millis, error) {
	found, _, err := readKeys(ctx, []string{olderRecorder}, s.transact)
	if err != nil {
		return 0, err
	}
	return decodeOrZero[heardAt](found[0], s.noteUnreadable).At, nil
}
