package store

import (
	"context"
	"net"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
)

// A member of an external etcd that is started with --force-new-cluster keeps its label, its cluster ID and its own ID,
// and may have any revision. Only its list of members shows that it has left the others.

// membership holds the IDs of an etcd's members, in order. It is empty for one that does not tell them.
type membership []uint64

// holdsMostOf allows for members that were added or replaced since the other list was read.
func (m membership) holdsMostOf(other membership) bool {
	shared := 0
	for _, id := range other {
		if slices.Contains(m, id) {
			shared++
		}
	}
	return len(other) == 0 || 2*shared > len(other)
}

func (e *endpoint) askMembership(ctx context.Context, options ...grpc.CallOption) (ids membership, _ error) {
	list, err := pb.NewClusterClient(e.conn).MemberList(ctx, &pb.MemberListRequest{}, options...)
	if code := status.Code(err); code == codes.Unimplemented || code == codes.PermissionDenied {
		return nil, nil
	}
	for _, m := range list.GetMembers() {
		ids = append(ids, m.ID)
	}
	slices.Sort(ids)
	return ids, err
}

// speaker is the process that gave an answer. To leave its etcd, a member must restart, which ends the connection.
type speaker struct {
	// connection is its local address. It is compared as a pointer, so a port that is used again does not match.
	connection net.Addr
	// member and term show most restarts behind a proxy that keeps the connection.
	member, term uint64
}

// vetting is the list of members that a speaker gave.
type vetting struct {
	speaker
	members membership
}

// kvOf returns a client that takes an answer from outside the store's membership for a refusal.
func (s *Store) kvOf(e *endpoint) pb.KVClient {
	if !s.isExternal() {
		return pb.NewKVClient(e.conn)
	}
	return pb.NewKVClient(vettedConn{e.conn, e, s})
}

type vettedConn struct {
	grpc.ClientConnInterface
	endpoint *endpoint
	store    *Store
}

func (c vettedConn) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	var answered, listed peer.Peer
	if err := c.ClientConnInterface.Invoke(ctx, method, request, reply, append(options, grpc.Peer(&answered))...); err != nil {
		return err
	}
	header := reply.(interface{ GetHeader() *pb.ResponseHeader }).GetHeader()
	from, known := speaker{answered.LocalAddr, header.GetMemberId(), header.GetRaftTerm()}, *c.store.membership.Load()
	if last := c.endpoint.vetted.Load(); last != nil && last.speaker == from && last.members.holdsMostOf(known) {
		return nil
	}
	members, err := c.endpoint.askMembership(ctx, grpc.Peer(&listed))
	if err != nil {
		return status.Error(codes.Unavailable, err.Error()) // never final, as the call itself may have taken effect
	}
	if listed.LocalAddr != from.connection || !members.holdsMostOf(known) {
		return c.store.doubt()
	}
	c.endpoint.vetted.Store(&vetting{from, members})
	return nil
}
