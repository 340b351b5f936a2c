package member

import (
	"context"
	"errors"
	"runtime"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"go.etcd.io/etcd/server/v3/etcdserver/txn"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"

	"github.com/brightbay/brightrelay/internal/store/layout"
)

// Window is gRPC's flow control window, on both sides. It fills a gigabit over 30 ms. Unless it is
// fixed, gRPC measures the path with a ping for nearly every call, which takes a third more packets.
const Window = 4 << 20

// newClientServer serves etcd's API. A call that etcd would leave hanging is
// refused instead, so that the client can send it again at once: one made without
// a leader, or one that went to a leader that has since been replaced. So is one
// whose answer is damaged, if there is another member to ask.
func (m *server) newClientServer(etcd *running) *grpc.Server {
	refuseDamaged := func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
		answer, err := handle(ctx, request)
		if isDamaged(answer) && len(etcd.Cluster().Members()) > 1 {
			etcd.damaged.Store(true)
			return nil, errDamaged
		}
		return answer, err
	}
	refuseLost := func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
		if read, _ := request.(*pb.RangeRequest); read.GetSerializable() {
			return handle(ctx, request) // it needs no leader
		}
		changed := etcd.LeaderChangedNotify()
		if etcd.Lead() == 0 {
			return nil, rpctypes.ErrGRPCNoLeader
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		go func() {
			select {
			case <-changed:
				cancel()
			case <-ctx.Done():
			}
		}()
		if page, ok := request.(*pb.RangeRequest); ok && page.Limit > 0 {
			return readPage(ctx, etcd.EtcdServer, page)
		}
		return handle(ctx, request)
	}
	refuseOverQuota := func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
		if etcd.Backend().SizeInUse() > m.config.QuotaBytes && creates(request) {
			return nil, rpctypes.ErrGRPCNoSpace
		}
		return handle(ctx, request)
	}
	return v3rpc.Server(etcd.EtcdServer, nil, refuseDamaged,
		grpc.InTapHandle(m.refuseMisdirected),
		grpc.ChainUnaryInterceptor(refuseUnsupported, refuseOverQuota, refuseLost, newIntake().intercept, arrearsOf(etcd).intercept, m.dateLabel,
			m.newReadIndex(etcd).intercept),
		grpc.ChainStreamInterceptor(gatherSpares, func(service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
			return handle(service, gaplessStream{stream, etcd, etcd.badScans.Load()})
		}),
		grpc.NumStreamWorkers(uint32(16*runtime.GOMAXPROCS(0))), // their stacks are grown already
		grpc.StaticStreamWindowSize(Window), grpc.StaticConnWindowSize(Window),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second}),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: time.Minute}))
}

// gaplessStream cancels its watches once history could not be read, as if that were compacted.
// A bad key hides an event from the watch that it is meant for.
type gaplessStream struct {
	grpc.ServerStream
	etcd     *running
	badScans uint64 // when it began
}

func (s gaplessStream) SendMsg(message any) error {
	if response, ok := message.(*pb.WatchResponse); ok && s.etcd.badScans.Load() != s.badScans {
		message = &pb.WatchResponse{Header: response.Header, WatchId: response.WatchId, Canceled: true, CompactRevision: s.etcd.KV().Rev() + 1}
	}
	return s.ServerStream.SendMsg(message)
}

// readPage is etcd's Range, but with no Count. For that, etcd visits every key after
// the page while writes wait, so that paging through the store would be quadratic.
func readPage(ctx context.Context, etcd *etcdserver.EtcdServer, page *pb.RangeRequest) (*pb.RangeResponse, error) {
	// After a linearizable read, this member holds all that was committed before the call.
	if _, err := etcd.Range(ctx, &pb.RangeRequest{Key: []byte(layout.Barrier)}); err != nil {
		return nil, err
	}
	response, _, err := txn.Range(ctx, etcd.Logger(), etcd.KV(), page, false)
	if errors.Is(err, mvcc.ErrCompacted) || errors.Is(err, mvcc.ErrFutureRev) {
		err = rpctypes.ErrGRPCCompacted
	}
	return response, err
}
