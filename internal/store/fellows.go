package store

import (
	"context"
	"slices"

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

// Suspect says that one of the Fellows seems dead. If it led the store, the election
// begins at once. Call it for as long as that holds. It does not wait.
func (s *Store) Suspect(name string) { s.member.Suspect(name) }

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
