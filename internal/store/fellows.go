package store

import (
	"context"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// Fellows names the other nodes that embed a member, if this one does.
func (s *Store) Fellows() (names []string) {
	for _, e := range s.endpoints {
		if s.own != nil && e != s.own {
			names = append(names, e.name)
		}
	}
	return names
}

// Members names the nodes that embed one.
func (s *Store) Members() (names []string) {
	for _, e := range s.endpoints {
		if e.name != "" {
			names = append(names, e.name)
		}
	}
	return names
}

// Suspect says that the node of one of the Members seems dead. Calls go to the others first, and if it led
// the store, this node's member begins the election at once. Call it for as long as that holds. It does not wait.
func (s *Store) Suspect(name string) {
	for _, e := range s.endpoints {
		if e.name == name {
			e.suspectedAt.Store(new(time.Now()))
		}
	}
	if s.member != nil {
		s.member.Suspect(name)
	}
}

// MemberAnswers reports whether the named node embeds a member, and that answers before ctx ends.
func (s *Store) MemberAnswers(ctx context.Context, name string) bool {
	return slices.ContainsFunc(s.endpoints, func(e *endpoint) bool {
		if e.name != name {
			return false
		}
		_, err := pb.NewMaintenanceClient(e.conn).Status(ctx, &pb.StatusRequest{})
		return err == nil
	})
}
