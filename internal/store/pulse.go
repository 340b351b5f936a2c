package store

import (
	"context"
	"encoding/json"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/brightbay/brightrelay/internal/store/compat"
	"github.com/brightbay/brightrelay/internal/store/layout"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// PulseEvery is how often the store is told that lessons are running. Their records are written too seldom to show that.
const PulseEvery = 2 * time.Second

// pulse is the record under layout.Pulse.
type pulse struct {
	At time.Time `json:"at"`
	Stop
	// Idle says that only starting nodes have written since Stopped, so that the stop goes on.
	Idle bool `json:"idle,omitempty"`
}

// ceased is when lessons were last known to run.
func (p pulse) ceased() time.Time {
	if p.Idle && !p.Stopped.IsZero() {
		return p.Stopped
	}
	return p.At
}

// Stop is the last time for which a starting node found that the pulse had ceased.
type Stop struct {
	Stopped time.Time `json:"stopped,omitzero"`
	Resumed time.Time `json:"resumed,omitzero"`
}

// Span begins when a pulse was due. It is zero if the stop's beginning is not known.
func (s Stop) Span() room.Span {
	if s.Stopped.IsZero() {
		return room.Span{}
	}
	return room.Span{From: room.MillisOf(s.Stopped.Add(PulseEvery)), Until: room.MillisOf(s.Resumed)}
}

// everyOwnerPulses lets a stop show that no lesson ran.
var everyOwnerPulses = compat.Feature{Name: "the pulse", Since: 3}

// Pulse notes that lessons are running, unless another node has just done so. It returns the cluster's last stop.
func (s *Store) Pulse(ctx context.Context) (Stop, error) {
	p, err := s.beat(ctx, false, false)
	return p.Stop, err
}

// PulseAfterOutage is Pulse for a node that has long had no store. It notes the stop, which it would otherwise hide from nodes that start just after it.
func (s *Store) PulseAfterOutage(ctx context.Context) (Stop, error) {
	p, err := s.beat(ctx, false, true)
	return p.Stop, err
}

// Resume is Pulse for a node that starts. It returns the cluster's last stop
// that outlasted every visit. The store may since be a snapshot, whose lessons have ended elsewhere.
func (s *Store) Resume(ctx context.Context) (Stop, error) {
	p, err := s.beat(ctx, true, true)
	if err == nil {
		s.lastStop.Store(&p.Stop)
	}
	return p.Stop, err
}

func (s *Store) beat(ctx context.Context, starting, wasAway bool) (p pulse, err error) {
	_, err = s.swap(ctx, []string{layout.Pulse}, func(current []*mvccpb.KeyValue) ([]*pb.RequestOp, error) {
		p = decodeOrZero[pulse](current[0], s.noteUnreadable)
		now := s.now().UTC()
		switch silence := now.Sub(p.At).Abs(); {
		case silence < PulseEvery/2:
			return nil, nil
		case wasAway && silence > room.LeaveAfter:
			stop := Stop{Resumed: now}
			if s.Version() >= everyOwnerPulses.Since {
				stop.Stopped = p.ceased()
			}
			p.Stop, p.Idle = stop, starting
		case !starting:
			p.Idle = false
		}
		p.At = now
		value, err := json.Marshal(p)
		return []*pb.RequestOp{putOp(layout.Pulse, value)}, err
	})
	return p, err
}
