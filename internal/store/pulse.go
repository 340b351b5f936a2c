package store

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/brightbay/brightrelay/internal/store/layout"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// pulseLapse is longer than the pause between two pulses of release 0.6, so that a node of that release goes on writing its own.
const pulseLapse = 2500 * time.Millisecond

// pulse is what release 0.6 has in place of books: the last time at which any lesson ran.
type pulse struct {
	At      time.Time `json:"at"`
	Stopped time.Time `json:"stopped,omitzero"`
	Resumed time.Time `json:"resumed,omitzero"`
	Idle    bool      `json:"idle,omitempty"`
	// Unbooked is set if a later release wrote At. It is what ceased gave before that, and release 0.6 drops it.
	Unbooked *room.Millis `json:"unbooked,omitempty"`
}

// ceased is when lessons that no book has were last known to run, or zero.
func (p pulse) ceased() room.Millis {
	switch {
	case p.Unbooked != nil:
		return *p.Unbooked
	case p.Idle && !p.Stopped.IsZero():
		return room.MillisOf(p.Stopped)
	}
	return max(0, room.MillisOf(p.At))
}

// renew reports whether it was due.
func (p *pulse) renew(now time.Time) bool {
	if now.Sub(p.At).Abs() < pulseLapse {
		return false
	}
	p.At, p.Idle, p.Unbooked = now.UTC(), false, new(p.ceased())
	return true
}

// Pulse notes that lessons are running. After a rollback, release 0.6 would otherwise end each open visit where it was last stored.
func (s *Store) Pulse(ctx context.Context) error {
	_, err := s.swap(ctx, []string{layout.Pulse}, func(current []*mvccpb.KeyValue) ([]*pb.RequestOp, error) {
		if p := decodeOrZero[pulse](current[0], s.noteUnreadable); p.renew(s.now()) {
			return []*pb.RequestOp{jsonOp(layout.Pulse, p)}, nil
		}
		return nil, nil
	})
	return err
}
