package store_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/etcdserver/txn"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

// front stands between a client and a member, so that a test can meddle.
type front struct {
	pb.UnimplementedKVServer
	pb.UnimplementedWatchServer
	pb.UnimplementedClusterServer
	member *grpc.ClientConn
	// caches has it answer a plain read without a quorum as etcd's grpc-proxy does from its cache, with no cluster ID.
	caches bool
	// beforeWrite runs before a write is passed on. Its error refuses the write.
	beforeWrite func(*pb.TxnRequest) error
	// afterWrite runs once a write has succeeded. Its error replaces the answer.
	afterWrite func(*pb.TxnRequest) error
	// afterRead runs before the answer to a transaction that only reads is passed on.
	afterRead func(*pb.TxnRequest, *pb.TxnResponse)
	// staleAt, unless zero, is the revision at which reads without a quorum are answered.
	staleAt atomic.Int64
	// staleOnceAt is staleAt for the next read of a room, whatever its kind.
	staleOnceAt atomic.Int64
	// wokenAt, unless zero, is the revision at which reads are answered until a call goes through the log, as by etcd 3.4 after a pause.
	wokenAt atomic.Int64
	// lastDrop is the last request that deleted receipts.
	lastDrop atomic.Pointer[pb.TxnRequest]
	// cluster, unless zero, is the cluster ID in its answers, as after etcd's restore from a snapshot.
	cluster atomic.Uint64
	// members, unless nil, are the IDs that it lists.
	members atomic.Pointer[[]uint64]
	// listings counts the lists that it has given.
	listings atomic.Int64
	// full refuses each transaction that has a put, as etcd does at its quota.
	full bool
	// cut refuses every call.
	cut atomic.Bool
	// refuseWatches is closed to let watches through. Nil lets them through too.
	refuseWatches chan struct{}
}

func (f *front) renameCluster(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	response, err := handle(ctx, request)
	if id := f.cluster.Load(); err == nil && id != 0 {
		response.(interface{ GetHeader() *pb.ResponseHeader }).GetHeader().ClusterId = id
	}
	return response, err
}

func (f *front) Range(ctx context.Context, request *pb.RangeRequest) (*pb.RangeResponse, error) {
	response, err := pb.NewKVClient(f.member).Range(ctx, request)
	if err == nil && f.caches && request.Serializable {
		response.Header = &pb.ResponseHeader{Revision: response.Header.Revision}
	}
	return response, err
}

func (f *front) MemberList(ctx context.Context, request *pb.MemberListRequest) (*pb.MemberListResponse, error) {
	ids := f.members.Load()
	if ids == nil {
		return f.UnimplementedClusterServer.MemberList(ctx, request)
	}
	f.listings.Add(1)
	list := &pb.MemberListResponse{Header: &pb.ResponseHeader{}}
	for _, id := range *ids {
		list.Members = append(list.Members, &pb.Member{ID: id})
	}
	return list, nil
}

func (f *front) Txn(ctx context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	response, err := f.passOn(ctx, request)
	if err == nil && f.afterRead != nil && !slices.ContainsFunc(request.Success, func(op *pb.RequestOp) bool { return op.GetRequestRange() == nil }) {
		f.afterRead(request, response)
	}
	return response, err
}

func (f *front) passOn(ctx context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	if f.full && slices.ContainsFunc(slices.Concat(request.Success, request.Failure), func(op *pb.RequestOp) bool { return op.GetRequestPut() != nil }) {
		return nil, rpctypes.ErrGRPCNoSpace
	}
	isWrite := len(request.Compare) > 1 // every write compares the label, and only labelling compares nothing else
	if isWrite && f.beforeWrite != nil {
		if err := f.beforeWrite(request); err != nil {
			return nil, err
		}
	}
	if len(request.Success[0].GetRequestDeleteRange().GetRangeEnd()) > 0 {
		f.lastDrop.Store(request)
	}
	read := request.Success[0].GetRequestRange()
	if at := f.staleAt.Load(); read.GetSerializable() {
		if at != 0 && read.Revision > at {
			return nil, rpctypes.ErrGRPCFutureRev
		}
		read.Revision = cmp.Or(read.Revision, at)
	} else if bytes.Contains(read.GetKey(), []byte("/rooms/")) {
		read.Revision = f.staleOnceAt.Swap(0)
	}
	if !txn.IsTxnReadonly(request) {
		f.wokenAt.Store(0)
	} else if at := f.wokenAt.Load(); at != 0 {
		read.Revision = at
	}
	if read.GetRevision() > 0 {
		response, err := pb.NewKVClient(f.member).Txn(ctx, request)
		if err == nil {
			response.Header.Revision = read.Revision
		}
		return response, err
	}
	response, err := pb.NewKVClient(f.member).Txn(ctx, request)
	if err == nil && response.Succeeded && isWrite && f.afterWrite != nil {
		err = f.afterWrite(request)
	}
	return response, err
}

func (f *front) Watch(client pb.Watch_WatchServer) error {
	if f.refuseWatches != nil {
		select {
		case <-f.refuseWatches:
		default:
			return status.Error(codes.Unavailable, "refused")
		}
	}
	member, err := pb.NewWatchClient(f.member).Watch(client.Context())
	if err != nil {
		return err
	}
	request, err := client.Recv()
	if err != nil {
		return err
	}
	for err = member.Send(request); err == nil; {
		var response *pb.WatchResponse
		if response, err = member.Recv(); err == nil {
			err = client.Send(response)
		}
	}
	return err
}

func listen(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener
}

// serve returns the front's address.
func (f *front) serve(t *testing.T, c *storetest.Cluster) string {
	var err error
	f.member, err = grpc.NewClient(c.Members["n0"], grpc.WithTransportCredentials(credentials.NewTLS(c.Keys.ClientTLS())),
		grpc.WithDefaultCallOptions(grpc.WaitForReady(true)))
	must(t, err)
	listener, server := listen(t), grpc.NewServer(grpc.UnaryInterceptor(f.renameCluster), grpc.InTapHandle(func(ctx context.Context, _ *tap.Info) (context.Context, error) {
		if f.cut.Load() {
			return nil, status.Error(codes.Unavailable, "cut")
		}
		return ctx, nil
	}))
	pb.RegisterKVServer(server, f)
	pb.RegisterWatchServer(server, f)
	pb.RegisterClusterServer(server, f)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { server.Stop(); f.member.Close() })
	return listener.Addr().String()
}

// silent returns an address that accepts and never answers, like a paused member.
func silent(t *testing.T) string {
	listener := listen(t)
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() { _, _ = io.Copy(io.Discard, conn); conn.Close() }()
		}
	}()
	return listener.Addr().String()
}

func external(t *testing.T, addresses ...string) *store.Store {
	s, err := store.Open(store.Config{External: addresses})
	must(t, err)
	t.Cleanup(s.Close)
	return s
}

func TestAWriteWhoseAnswerIsLostIsNotMadeAgainOverALaterOne(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 1)
	put(t, c.Stores[0], "room", "", "")
	var lost atomic.Bool
	f := &front{afterWrite: func(*pb.TxnRequest) error {
		if lost.Swap(true) {
			return nil
		}
		_, err := c.Stores[0].Update(t.Context(), "room", func(r *room.Room) error { r.RemoveMember("pupil"); return nil })
		return errors.Join(err, errors.New("the answer is lost"))
	}}
	s := external(t, f.serve(t, c))
	added, err := s.Update(t.Context(), "room", func(r *room.Room) error { return r.SetMember("pupil", "", room.Student) })
	must(t, err)
	// The removal may still be on its way, if a hedged copy was answered first.
	after := patiently(t, func() (room.Room, error) {
		r, err := c.Stores[0].Get(t.Context(), "room")
		if err == nil && r.Revision == added.Revision {
			err = store.ErrUnavailable
		}
		return r, err
	})
	if len(added.Members) != 1 || len(after.Members) != 0 {
		t.Errorf("the call returned %+v, and the store holds %+v", added, after)
	}
}

func TestAnEarlierWritesReceiptDoesNotPassForThatOfOneThatLostItsRace(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 1)
	raise := func(r *room.Room) error { r.Epoch++; return nil }
	var racing atomic.Bool
	race := sync.OnceValue(func() error { // a hedged copy must wait for it too
		_, err := c.Stores[0].Update(t.Context(), "room", raise)
		return err
	})
	f := &front{beforeWrite: func(*pb.TxnRequest) error {
		if racing.Load() {
			return race()
		}
		return nil
	}}
	s := external(t, f.serve(t, c))
	first := put(t, s, "room", "", "")
	racing.Store(true)
	_, err := s.Update(t.Context(), "room", raise)
	if last := get(t, s, "room"); err != nil || last.Epoch != first.Epoch+2 {
		t.Errorf("two writes took the epoch from %d to %d; %v", first.Epoch, last.Epoch, err)
	}
}

func TestAStrayCopyOfACreationDoesNotReviveADeletedRoom(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 1)
	writes := make(chan *pb.TxnRequest, 16)
	f := &front{afterWrite: func(request *pb.TxnRequest) error { writes <- request; return nil }}
	put(t, external(t, f.serve(t, c)), "room", "", "")
	stray := <-writes
	must(t, c.Stores[0].Delete(t.Context(), "room", func(room.Room) bool { return true }))
	for _, when := range []string{"before", "after"} {
		if response, err := f.Txn(t.Context(), stray); err != nil || response.Succeeded {
			t.Errorf("%s its receipt was swept: %v, %v", when, response, err)
		}
		must(t, c.Stores[0].Sweep(t.Context()))
	}
}

func TestAStrayCopyOfACreationThatLostItsRaceStaysLost(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 1)
	var stray *pb.TxnRequest
	var first sync.Once
	f := &front{beforeWrite: func(request *pb.TxnRequest) error {
		first.Do(func() {
			stray = request
			_, _ = c.Stores[0].Upsert(t.Context(), "room", func(*room.Room) error { return nil })
		})
		return nil
	}}
	put(t, external(t, f.serve(t, c)), "room", "", "")
	must(t, c.Stores[0].Delete(t.Context(), "room", func(room.Room) bool { return true }))
	first.Do(func() {})
	if response, err := f.Txn(t.Context(), stray); err != nil || response.Succeeded {
		t.Errorf("the deleted room came back: %v, %v", response, err)
	}
}

func TestAPausedMemberStopsNoCallOrWatch(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 1)
	for position := range 3 {
		addresses := []string{(&front{}).serve(t, c), (&front{}).serve(t, c)}
		s := external(t, slices.Insert(addresses, position, silent(t))...)
		name := string(rune('a' + position))
		m := watchRelay(t, s, name)
		m.await(t)
		m.await(t, put(t, s, name, name, ""))
	}
}

func TestAWatchFindsTheOnlyMemberThatServesIt(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 1)
	refusing := func() string { return (&front{refuseWatches: make(chan struct{})}).serve(t, c) }
	for try := range 12 { // a store begins with any of its endpoints
		s := external(t, slices.Insert([]string{refusing(), refusing()}, try%3, (&front{}).serve(t, c))...)
		name := string(rune('a' + try))
		m := watchRelay(t, s, name)
		m.await(t)
		m.await(t, put(t, s, name, name, ""))
	}
}

func TestSweepingDropsHistoryAndABrokenWatchStartsOver(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 1)
	direct := c.Stores[0]
	f := &front{refuseWatches: make(chan struct{})}
	gone := put(t, direct, "gone", "relay", "")
	m := watchRelay(t, external(t, f.serve(t, c)), "relay")
	m.await(t, gone)
	put(t, direct, "gone", "other", "")
	kept := put(t, direct, "kept", "relay", "")
	must(t, direct.Sweep(t.Context()))
	close(f.refuseWatches)
	m.await(t, kept)

	if _, err := direct.List(t.Context(), "", 10, gone.Revision); !errors.Is(err, store.ErrCompacted) {
		t.Errorf("reading an old revision: %v", err)
	}
	if n, err := direct.Receipts(t.Context()); n != 0 || err != nil {
		t.Errorf("%d receipts are left, %v", n, err)
	}
}

func TestAChangeThatEveryMemberRefusesAsTooManyIsNotSentAgain(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 1)
	var copies atomic.Int64
	var addresses []string
	for range 3 {
		f := &front{beforeWrite: func(*pb.TxnRequest) error { copies.Add(1); return rpctypes.ErrGRPCRequestTooManyRequests }}
		addresses = append(addresses, f.serve(t, c))
	}
	s := external(t, addresses...)
	eventually(t, "a refusal that names the cause", func() bool { // a busy machine may time the call out
		copies.Store(0)
		_, err := s.Upsert(t.Context(), "room", func(*room.Room) error { return nil })
		return errors.Is(err, store.ErrUnavailable) && strings.Contains(err.Error(), "more changes") && copies.Load() == 3
	})
}
