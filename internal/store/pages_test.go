package store

import (
	"context"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/brightbay/brightrelay/internal/store/room"
)

func TestAttendanceIsReadInFewSmallPiecesOfOneRevision(t *testing.T) {
	t.Parallel()
	const lessons, present, mostBytes = 600, 7, 512 << 10
	for people, mostReads := range map[int]int{2: 3, room.MaxStays: lessons / 8} {
		var stored []*mvccpb.KeyValue
		for i := range lessons {
			stay := room.Stay{Member: strings.Repeat("x", 64), From: room.Millis(1e12 + i), Until: 2e12, Final: true}
			put := pageOp("a", i, room.Page{Stays: slices.Repeat([]room.Stay{stay}, people)}).GetRequestPut()
			stored = append(stored, &mvccpb.KeyValue{Key: put.Key, Value: put.Value})
		}
		var reads int
		from := reader{note: func(err error) { t.Error(err) }, read: func(_ context.Context, r *pb.RangeRequest) (*pb.RangeResponse, error) {
			found := &pb.RangeResponse{Header: &pb.ResponseHeader{Revision: int64(present + reads)}}
			found.Kvs = slices.DeleteFunc(slices.Clone(stored), func(kv *mvccpb.KeyValue) bool {
				return string(kv.Key) < string(r.Key) || string(kv.Key) >= string(r.RangeEnd)
			})
			if reads++; reads > 1 && r.Revision != present {
				t.Errorf("read %d is of revision %d", reads, r.Revision)
			}
			if size := (keyPage{RangeResponse: found}).bytes(); size > mostBytes {
				t.Errorf("read %d has %d bytes", reads, size)
			}
			return found, nil
		}}
		pages, err := from.pages(t.Context(), room.Room{ID: "a", Attendance: room.Attendance{Pages: lessons}}, nil, 0)
		if err != nil || len(pages) != lessons || reads > mostReads {
			t.Fatalf("lessons of %d: %d pages in %d reads, %v", people, len(pages), reads, err)
		}
		for i, page := range pages {
			if len(page.Stays) != people || page.Stays[0].From != room.Millis(1e12+i) {
				t.Fatalf("page %d has %d stays from %d", i, len(page.Stays), page.Stays[0].From)
			}
		}
	}
}
