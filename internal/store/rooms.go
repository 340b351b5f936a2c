package store

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/brightbay/brightrelay/internal/store/layout"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// Get returns a room, which may be Closed, or ErrNotFound. Calls that come together share a read.
func (s *Store) Get(ctx context.Context, id string) (room.Room, error) {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	stored, err := s.readRoom(ctx, id)
	if err != nil {
		return room.Room{}, err
	} else if stored.record == nil {
		return room.Room{}, ErrNotFound
	}
	record, err := decodeRoomOf(id, stored.record)
	if err != nil {
		return room.Room{}, err
	}
	if r, moved := handedOver(record, stored.handover); moved {
		return r, nil
	}
	return s.roomOf(ctx, record, stored)
}

// UpdateSeldom is Update for a change that mostly alters nothing, and says whether it has. Such calls share a read.
func (s *Store) UpdateSeldom(ctx context.Context, id string, change func(*room.Room) (altered bool, err error)) (room.Room, error) {
	r, err := s.Get(ctx, id)
	if err != nil {
		return r, err
	}
	if altered, err := change(new(r.Clone())); err != nil || !altered {
		return r, err
	}
	return s.UpdateFrom(ctx, r, func(r *room.Room) error { _, err := change(r); return err })
}

// Page is a run of rooms in the order of their IDs, Closed ones included.
type Page struct {
	Rooms      []room.Room
	Unreadable []string // the keys of records in that run that could not be read
	More       bool     // then Rooms is not empty, and the next page starts after its last
	Revision   int64
}

// List returns up to limit rooms whose IDs sort after the given one. It reads the
// present if revision is zero, and otherwise that revision, or gives ErrCompacted.
func (s *Store) List(ctx context.Context, after string, limit int, revision int64) (Page, error) {
	return s.reader().list(ctx, after, limit, revision)
}

func (from reader) list(ctx context.Context, after string, limit int, revision int64) (Page, error) {
	page := Page{More: true, Revision: revision}
	for page.More && len(page.Rooms) == 0 {
		response, err := from.pageAfter(ctx, layout.Rooms, after, limit, page.Revision)
		if err != nil {
			return Page{}, err
		}
		rooms, unreadable := decodeAll(response.Kvs, decodeRoom, from.note)
		page = Page{rooms, append(page.Unreadable, unreadable...), response.More, cmp.Or(page.Revision, response.Header.Revision)}
		after = response.last
	}
	if page.More {
		page.endAfter(len(page.Rooms))
	}
	if slices.ContainsFunc(page.Rooms, func(r room.Room) bool { return r.Standby != "" }) {
		all, err := from.successions(ctx, page.Revision)
		if err != nil {
			return Page{}, err
		}
		for i, record := range page.Rooms {
			page.Rooms[i] = all.roomOf(record)
		}
	}
	return page, nil
}

// endAfter leaves to the next page all that follows so many rooms.
func (p *Page) endAfter(rooms int) {
	last := layout.Rooms + p.Rooms[rooms-1].ID
	p.Rooms, p.More = p.Rooms[:rooms], true
	p.Unreadable = slices.DeleteFunc(p.Unreadable, func(key string) bool { return key > last })
}

// Assigned returns the rooms whose records name a relay as owner, standby or former owner.
func (s *Store) Assigned(ctx context.Context, relay string) ([]room.Room, error) {
	found, err := s.readAssigned(ctx, relay)
	if err != nil {
		return nil, err
	}
	all, _ := decodeAll(found.Kvs, decodeAssignment, s.noteUnreadable)
	return newInheritable().rooms(Batch[assignment]{Put: all}).Put, nil
}

// WatchAssigned follows the rooms that name a relay until ctx ends, through any
// outage. It calls apply from one goroutine, in order of revision.
func (s *Store) WatchAssigned(ctx context.Context, relay string, apply func(Batch[room.Room])) {
	records := newInheritable()
	read := func(ctx context.Context, _ string) (*pb.RangeResponse, error) { return s.readAssigned(ctx, relay) }
	watchAfter(ctx, s, read, assignedTo(relay), decodeAssignment, func(batch Batch[assignment]) {
		s.successions.notice(batch)
		apply(records.rooms(batch))
	})
}

func assignedTo(relay string) string { return layout.Assigned + relay + "/" }

// decodeRoomOf is for the answer to a read of one room. A damaged etcd can give a sound record of another.
func decodeRoomOf(id string, kv *mvccpb.KeyValue) (room.Room, error) {
	if string(kv.Key) != layout.Rooms+id {
		return room.Room{}, fmt.Errorf("%w: %s was given for room %s", ErrUnreadable, kv.Key, id)
	}
	return decodeRoom(kv)
}

func decodeRoom(kv *mvccpb.KeyValue) (room.Room, error) {
	var r room.Room
	if err := unmarshal(kv, r.UnmarshalJSON); err != nil {
		return room.Room{}, err
	}
	r.Revision, r.Predecessor = kv.ModRevision, ""
	return r, nil
}

// AssignedToOthers lists the relays that rooms name, apart from the given ones.
func (s *Store) AssignedToOthers(ctx context.Context, known []string) (others []string, err error) {
	prefixes := make([]string, len(known))
	for i, relay := range known {
		prefixes[i] = assignedTo(relay)
	}
	slices.Sort(prefixes)
	// Only the gaps between the known relays' keys are read, and those are nearly always empty.
	from := []byte(layout.Assigned)
	var gaps []*pb.RequestOp
	for _, to := range append(prefixes, string(prefixEnd(layout.Assigned))) {
		gaps, from = append(gaps, rangeOp(&pb.RangeRequest{Key: from, RangeEnd: []byte(to), KeysOnly: true})), prefixEnd(to)
	}
	for some := range slices.Chunk(gaps, maxOps) {
		found, err := s.transact(ctx, &pb.TxnRequest{Success: some})
		if err != nil {
			return nil, err
		}
		for _, gap := range found.Responses {
			for _, kv := range gap.GetResponseRange().Kvs {
				if !layout.IsNotice(kv.Key) {
					others = append(others, holderOf(kv))
				}
			}
		}
	}
	return slices.Compact(others), nil
}
