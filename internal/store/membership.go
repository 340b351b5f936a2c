package store

import (
	"context"
	"net"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/brightbay/brightrelay/internal/platform/wait"
)

// A member of an external etcd that is started with --force-new-cluster keeps its label, its cluster ID and its own ID,
// and may have any revision. Only its list of members shows that it has left the others.

// followEvery is shorter than it takes to replace a member.
const followEvery = 500 * time.Millisecond

const errOutsider UnavailableError = "the etcd member that answers lists other members than this node knew, as after --force-new-cluster: " +
	"if that etcd is the right one, put its members in --store-endpoints and restart this node"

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

func (e *endpoint) askMembership(ctx context.Context) (listed vetting, _ error) {
	var answered peer.Peer
	list, err := pb.NewClusterClient(e.conn).MemberList(ctx, &pb.MemberListRequest{}, grpc.Peer(&answered))
	listed.speaker = speakerOf(answered, list.GetHeader())
	if code := status.Code(err); code == codes.Unimplemented || code == codes.PermissionDenied {
		return listed, nil
	}
	for _, m := range list.GetMembers() {
		listed.members = append(listed.members, m.ID)
	}
	slices.Sort(listed.members)
	return listed, err
}

// followMembership keeps the known list up to date while members are replaced, even once most endpoints are gone.
// Afterwards, nothing tells the result from a member that was forced to run alone and given new fellows.
func (s *Store) followMembership(ctx context.Context, e *endpoint) {
	var seen lineage
	for wait.Sleep(ctx, followEvery) {
		s.renewMembership(ctx, e, &seen)
	}
}

// renewMembership adopts an endpoint's list if that has come from the known one.
func (s *Store) renewMembership(ctx context.Context, e *endpoint, seen *lineage) {
	known := s.membership.Load()
	if known == nil || len(*known) == 0 || s.Identity() == "" {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	if listed, err := e.askMembership(ctx); err != nil || !seen.follows(*known, listed) {
		return
	}
	// A member that is cut off gives an old list. One that has just answered through the log does not.
	floor := s.latest.Load()
	answer, err := e.askLabel(ctx)
	if err != nil || s.sourceOf(labelIn(answer), answer.Header) != s.identity.Load().source || answer.Header.Revision < floor {
		return
	}
	if listed, err := e.askMembership(ctx); err == nil && seen.follows(*known, listed) {
		s.membership.CompareAndSwap(known, &listed.members)
	}
}

// lineage is what one endpoint has shown of how its list changed. The survivor of two members
// lists only itself, as a forced one does, but it got there without a restart.
type lineage struct {
	from vetting    // the last answer that listed most of the known members
	to   membership // what the same speaker has listed since
}

// follows notes a list, and reports whether it is a later form of the known one.
func (l *lineage) follows(known membership, listed vetting) bool {
	switch {
	case listed.members.holdsMostOf(known):
		*l = lineage{from: listed}
		return !slices.Equal(listed.members, known)
	case !l.from.members.holdsMostOf(known):
		*l = lineage{}
	case listed.speaker == l.from.speaker:
		l.to = listed.members // kept, since an election may come before it is adopted
	}
	return len(l.to) > 0 && slices.Equal(listed.members, l.to)
}

// whyUnavailable is the error of a call whose time has run out.
func (s *Store) whyUnavailable() error {
	if at := s.outsiderAt.Load(); at != nil && time.Since(*at) < CallTimeout {
		return errOutsider
	}
	return ErrUnavailable
}

// speaker is the process that gave an answer. To leave its etcd, a member must restart, which ends the connection.
type speaker struct {
	// connection is its local address. It is compared as a pointer, so a port that is used again does not match.
	connection net.Addr
	// member and term show most restarts behind a proxy that keeps the connection.
	member, term uint64
}

func speakerOf(answered peer.Peer, header *pb.ResponseHeader) speaker {
	return speaker{answered.LocalAddr, header.GetMemberId(), header.GetRaftTerm()}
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
	var answered peer.Peer
	if err := c.ClientConnInterface.Invoke(ctx, method, request, reply, append(options, grpc.Peer(&answered))...); err != nil {
		return err
	}
	header := reply.(interface{ GetHeader() *pb.ResponseHeader }).GetHeader()
	from, known := speakerOf(answered, header), *c.store.membership.Load()
	if last := c.endpoint.vetted.Load(); last != nil && last.speaker == from && last.members.holdsMostOf(known) {
		return nil
	}
	listed, err := c.endpoint.askMembership(ctx)
	if err != nil {
		return status.Error(codes.Unavailable, err.Error()) // never final, as the call itself may have taken effect
	}
	if !listed.members.holdsMostOf(known) {
		c.store.outsiderAt.Store(new(time.Now()))
		return c.store.doubt()
	}
	if listed.connection != from.connection {
		return c.store.doubt()
	}
	c.endpoint.vetted.Store(&vetting{from, listed.members})
	return nil
}
