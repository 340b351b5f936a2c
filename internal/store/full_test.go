package store_test

import (
	"errors"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

func TestARefusalByAStoreThatAnswersIsCountedAndSaysWhy(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 1)
	for reason, refusal := range map[string]error{
		"quota": rpctypes.ErrGRPCNoSpace, "corrupt": rpctypes.ErrGRPCCorrupt, "more changes": rpctypes.ErrGRPCRequestTooManyRequests,
	} {
		s := external(t, (&front{beforeWrite: func(*pb.TxnRequest) error { return refusal }}).serve(t, c))
		storetest.AwaitReady(t, s)
		before := s.Stats().Unavailable
		_, err := s.Upsert(t.Context(), "room", func(*room.Room) error { return nil })
		if !errors.Is(err, store.ErrUnavailable) || !strings.Contains(err.Error(), reason) || strings.Contains(err.Error(), "quorum") {
			t.Errorf("%s: got %v", reason, err)
		}
		if s.Stats().Unavailable == before {
			t.Errorf("%s: it was not counted", reason)
		}
	}
}

func TestANodeStartsAndReadsBesideAnEtcdThatRefusesEveryPut(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 1)
	first := external(t, (&front{}).serve(t, c))
	storetest.AwaitReady(t, first)
	if _, err := first.Upsert(t.Context(), "room", func(*room.Room) error { return nil }); err != nil {
		t.Fatal(err)
	}
	s := external(t, (&front{full: true}).serve(t, c))
	storetest.AwaitReady(t, s)
	if _, err := s.Get(t.Context(), "room"); err != nil {
		t.Error(err)
	}
}
