package store_test

import (
	"reflect"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/checksum"
	"github.com/brightbay/brightrelay/internal/store/layout"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

func TestTheBacklogIsCountedWholeAndOutlastsAFlippedBit(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 1)
	for name, damage := range map[string]byte{"a": 0, "b": 0b100, "c": 0b111} {
		value := checksum.Add([]byte(layout.Backlog+name), []byte(`{"room":"maths","events":[{"n":1}]}`))
		value[len(`{"room":"`)] ^= damage
		putRaw(t, c, layout.Backlog+name, value)
	}
	page := patiently(t, func() (store.BacklogPage, error) { return c.Stores[0].Backlog(t.Context(), "", 10) })
	if len(page.Batches) != 2 || page.Batches[1].Room != "maths" || len(page.Damaged) != 1 || page.Damaged[layout.Backlog+"c"] == nil {
		t.Errorf("the page is %+v", page)
	}
	if count := patiently(t, func() (int, error) { return c.Stores[0].CountBacklog(t.Context()) }); count != 3 {
		t.Errorf("the count is %d", count)
	}
}

func TestABatchOutlastsTheLossOfEitherEndAndOfItsKey(t *testing.T) {
	t.Parallel()
	c, f := storetest.NewCluster(t, 1), &front{}
	f.serve(t, c)
	batch := room.Batch{Room: "maths", Outbox: "maths/1", Events: []room.Event{{Number: 1, Type: room.LessonEnded}}}
	patiently(t, func() (any, error) { return nil, c.Stores[0].AddToBacklog(t.Context(), batch) })
	sound := patiently(t, func() (*pb.RangeResponse, error) {
		return pb.NewKVClient(f.member).Range(t.Context(), &pb.RangeRequest{Key: []byte(layout.Backlog), RangeEnd: []byte(layout.Backlog + "a")})
	}).Kvs[0].Value
	putRaw(t, c, layout.Backlog+"a", append(make([]byte, 60), sound[60:]...))
	putRaw(t, c, layout.Backlog+"b", sound[:len(sound)-60])
	page := patiently(t, func() (store.BacklogPage, error) { return c.Stores[0].Backlog(t.Context(), "", 10) })
	if len(page.Batches) != 3 || !reflect.DeepEqual(page.Batches[1].Batch, batch) || !reflect.DeepEqual(page.Batches[2].Batch, batch) {
		t.Errorf("the page is %+v", page)
	}
}

func TestABatchReplacesNoOtherThatStartsAlike(t *testing.T) {
	t.Parallel()
	s, events := storetest.NewCluster(t, 1).Stores[0], []room.Event{{Number: 1}, {Number: 2}}
	for _, some := range [][]room.Event{events, events[:1], events[:1]} {
		patiently(t, func() (any, error) { return nil, s.RestoreBacklog(t.Context(), []room.Batch{{Events: some}}) })
	}
	if count := patiently(t, func() (int, error) { return s.CountBacklog(t.Context()) }); count != 2 {
		t.Errorf("the backlog has %d batches", count)
	}
}
