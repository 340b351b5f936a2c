package main

import (
	"context"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/embed"
	"google.golang.org/grpc"

	"github.com/brightbay/brightrelay/internal/store/layout"
)

// What a key costs, in calls.
const writtenKey, readKey = 0.5, 0.05

// slowStore is a real etcd behind one queue, in which each call waits for its price. Even one that is given up pays.
type slowStore struct {
	*embed.Etcd
	address       string
	reads, writes atomic.Int64 // that have paid

	mu        sync.Mutex
	unit      time.Duration
	pricing   bool
	busyUntil time.Time
}

func startStore(dir string) (_ *slowStore, err error) {
	s, config := &slowStore{}, embed.NewConfig()
	anyPort := []url.URL{{Scheme: "http", Host: "127.0.0.1:0"}}
	config.Dir, config.LogLevel, config.UnsafeNoFsync, config.EnableGRPCGateway = filepath.Join(dir, "etcd"), "fatal", true, false
	config.ListenClientUrls, config.ListenPeerUrls = anyPort, anyPort
	config.GRPCAdditionalServerOptions = []grpc.ServerOption{grpc.ChainUnaryInterceptor(s.intercept)}
	if s.Etcd, err = embed.StartEtcd(config); err != nil {
		return nil, err
	}
	<-s.Server.ReadyNotify()
	s.address = s.Clients[0].Addr().String()
	return s, nil
}

func (s *slowStore) setUnit(unit time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unit, s.pricing = unit, true
}

// charge returns when the store will have done that much more work.
func (s *slowStore) charge(work time.Duration) time.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.busyUntil = time.Now().Add(max(time.Until(s.busyUntil), 0) + work)
	return s.busyUntil
}

func (s *slowStore) intercept(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	s.mu.Lock()
	unit, pricing := s.unit, s.pricing
	s.mu.Unlock()
	if txn, ok := request.(*pb.TxnRequest); ok && pricing {
		price, writes := keysOf(txn)
		switch price++; {
		case writes:
			s.writes.Add(1)
		case slices.ContainsFunc(txn.Success, readsRoom):
			s.reads.Add(1)
		default:
			price = 0 // a small cluster has far too many probes for its size
		}
		time.Sleep(time.Until(s.charge(time.Duration(price * float64(unit)))))
	}
	return handle(ctx, request)
}

func readsRoom(op *pb.RequestOp) bool {
	return strings.HasPrefix(string(op.GetRequestRange().GetKey()), layout.Rooms)
}

func keysOf(txn *pb.TxnRequest) (price float64, writes bool) {
	for _, op := range txn.Success {
		if inner := op.GetRequestTxn(); inner != nil {
			more, innerWrites := keysOf(inner)
			price, writes = price+more, writes || innerWrites
		} else if op.GetRequestRange() != nil {
			price += readKey
		} else {
			price, writes = price+writtenKey, true
		}
	}
	return price, writes
}
