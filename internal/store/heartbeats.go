package store

import (
	"context"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/brightbay/brightrelay/internal/store/layout"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// WriteHeartbeat replaces a relay's, if that is still at its Revision: a delayed one would pass for lost history. So would a missing one, and none is ever deleted.
func (s *Store) WriteHeartbeat(ctx context.Context, h room.Heartbeat) error {
	key := layout.Heartbeats + h.Relay
	s.noteLost(room.Heartbeats{h.Relay: h})
	writes := []*pb.RequestOp{jsonOp(key, h)}
	if (room.Heartbeats{h.Relay: h}).Since(h.Answered).Noticed != 0 { // the lost history may have listed some
		writes = append(writes, unknownHoldersOp())
	}
	done, err := s.transact(ctx, &pb.TxnRequest{Compare: []*pb.Compare{unwrittenSince(key, h.Revision)}, Success: writes})
	if err == nil && !done.Succeeded {
		return ErrUnavailable
	}
	return err
}

// Heartbeats returns all. From then on, any change of a room suspends a lesson that they show to be of lost history.
func (s *Store) Heartbeats(ctx context.Context) (room.Heartbeats, error) {
	found, err := s.readPrefix(ctx, layout.Heartbeats)
	if err != nil {
		return nil, err
	}
	all := room.Heartbeats{}
	for _, kv := range found.Kvs {
		h, err := decodeJSON[room.Heartbeat](kv)
		if err != nil {
			s.noteUnreadable(err)
			h = room.Heartbeat{Damaged: true}
		}
		h.Relay, h.Revision = strings.TrimPrefix(string(kv.Key), layout.Heartbeats), kv.ModRevision
		all[h.Relay] = h
	}
	s.noteLost(all)
	return all, nil
}

func (s *Store) noteLost(all room.Heartbeats) {
	if until := int64(all.Since(0).Until); until > s.lostUntil.Load() {
		s.lostUntil.Store(until)
	}
}

// suspendLost comes before any change of a room.
func (s *Store) suspendLost(r *room.Room) {
	r.Suspend(room.Millis(s.lostUntil.Load()), room.MillisOf(s.now()))
}

func (s *Store) awaitsRecovery(r room.Room) bool {
	s.suspendLost(&r)
	return r.Attendance.Suspended != nil
}

// Unanswered names the relays that have yet to hand in their disks, since the store went back.
func Unanswered(all room.Heartbeats, listed []Relay) (names []string) {
	noticed := all.Since(0).Noticed
	for _, relay := range listed {
		if all[relay.Name].Answered < noticed {
			names = append(names, relay.Name)
		}
	}
	return names
}

// LacksVisits reports whether lost history may yet bring back some of a room's, between two times. It names the relays for which that waits.
func (s *Store) LacksVisits(ctx context.Context, r room.Room, from, until room.Millis) (lacks bool, awaited []string, _ error) {
	if s.lostUntil.Load() == 0 && r.Attendance.Suspended == nil {
		return false, nil, nil
	}
	all, err := s.Heartbeats(ctx)
	if err != nil {
		return false, nil, err
	}
	lost := all.Since(0)
	began := room.MillisOf(lost.From.Time().Add(-room.LeaveAfter))
	if s.suspendLost(&r); r.Attendance.Suspended != nil {
		began = min(began, r.Attendance.Suspended.Lessons[0].Started)
	}
	if max(from, room.MillisOf(r.Created)) > lost.Noticed || until != 0 && until < began {
		return false, nil, nil
	}
	listed, err := s.Relays(ctx)
	awaited = Unanswered(all, listed)
	// A return is never forgotten, so every relay that is added later is unanswered until its first heartbeat.
	earlier := slices.DeleteFunc(listed, func(relay Relay) bool {
		_, hasRun := all[relay.Name]
		return !hasRun && room.MillisOf(relay.Started) > lost.Noticed
	})
	if err != nil || len(Unanswered(all, earlier)) > 0 || r.Attendance.Suspended != nil {
		return true, awaited, err
	}
	share := layout.Books + LostShareOf(r.ID)
	found, err := s.read(ctx, &pb.RangeRequest{Key: []byte(share), RangeEnd: prefixEnd(share), CountOnly: true})
	if err != nil || found.Count > 0 {
		return true, awaited, err
	}
	now, err := s.Get(ctx, r.ID) // the recovery may have ended since r was read
	return now.Attendance.Pages != r.Attendance.Pages, nil, err
}
