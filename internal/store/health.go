package store

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/brightbay/brightrelay/internal/store/layout"
)

// Ready returns nil if the store answers, and this node's member, if any, is in the quorum.
func (s *Store) Ready(ctx context.Context) error {
	if s.member != nil {
		if err := s.member.Ready(); err != nil {
			return err
		}
	}
	if err := s.probe(ctx); err != nil || s.member == nil {
		return err
	}
	// Any member may have answered that. Until this one does, the store cannot spare another.
	if err := s.own.readWithin(ctx, CallTimeout); err != nil {
		return fmt.Errorf("this node's member of the store is out of the quorum: %w", err)
	}
	return nil
}

func (e *endpoint) readWithin(ctx context.Context, limit time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	_, err := pb.NewKVClient(e.conn).Range(ctx, &pb.RangeRequest{Key: []byte(layout.Sweep)})
	return err
}

// MembersOut names the embedded members that cannot read through the quorum now. With one of three out, the store can spare no other.
// A healthy member's read takes readWithin at most.
func (s *Store) MembersOut(ctx context.Context, readWithin time.Duration) []string {
	within := max(500*time.Millisecond, readWithin) // a list of relays waits this long for a dead member
	out := make([]string, len(s.endpoints))
	var asking sync.WaitGroup
	for i, e := range s.endpoints {
		asking.Go(func() {
			if e.name != "" && e.readWithin(ctx, within) != nil {
				out[i] = e.name
			}
		})
	}
	asking.Wait()
	return slices.DeleteFunc(out, func(name string) bool { return name == "" })
}

// Probe shows that a quorum answers this node, and returns how long ago it did. Any
// call that began within fresh shows that, so a busy node adds no load by probing.
// With an error, the time is still that of the latest such call, or zero if there was none.
func (s *Store) Probe(ctx context.Context, fresh time.Duration) (time.Duration, error) {
	if ago, ok := s.confirmedAgo(); ok && ago < fresh {
		return ago, nil
	}
	err := s.probe(ctx)
	if ago, ok := s.confirmedAgo(); err != nil && ok {
		return ago, err
	}
	return 0, err
}

// Leader names the node whose embedded member leads, or is empty if none is known.
func (s *Store) Leader(ctx context.Context) string {
	ctx, cancel := context.WithTimeout(ctx, 2*minHedgeDelay)
	defer cancel()
	names := make(chan string, len(s.endpoints))
	for _, e := range s.endpoints {
		go func() {
			status, err := pb.NewMaintenanceClient(e.conn).Status(ctx, &pb.StatusRequest{})
			if err == nil && status.Leader == status.Header.MemberId {
				names <- e.name
			} else {
				names <- ""
			}
		}()
	}
	for range s.endpoints {
		if name := <-names; name != "" {
			return name
		}
	}
	return ""
}
