package store

import (
	"context"
	"fmt"
	"slices"
	"sort"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/brightbay/brightrelay/internal/store/layout"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// countedKeys answers reads of one revision, and counts the calls.
type countedKeys struct {
	t     *testing.T
	kvs   []*mvccpb.KeyValue // in order
	calls atomic.Int64
}

const countedRevision = 7

func (c *countedKeys) put(op *pb.RequestOp) {
	c.kvs = append(c.kvs, &mvccpb.KeyValue{Key: op.GetRequestPut().Key, Value: op.GetRequestPut().Value, ModRevision: 1})
}

func (c *countedKeys) find(r *pb.RangeRequest) *pb.RangeResponse {
	if r.Revision != countedRevision {
		c.t.Errorf("%s is read at revision %d", r.Key, r.Revision)
	}
	place := func(key []byte) int {
		return sort.Search(len(c.kvs), func(i int) bool { return slices.Compare(c.kvs[i].Key, key) >= 0 })
	}
	found := &pb.RangeResponse{Header: &pb.ResponseHeader{}, Kvs: c.kvs[place(r.Key):max(place(r.Key), place(r.RangeEnd))]}
	if found.More = r.Limit > 0 && len(found.Kvs) > int(r.Limit); found.More {
		found.Kvs = found.Kvs[:r.Limit]
	}
	return found
}

func (c *countedKeys) read(_ context.Context, r *pb.RangeRequest) (*pb.RangeResponse, error) {
	c.calls.Add(1)
	return c.find(r), nil
}

func (c *countedKeys) readMany(_ context.Context, r *pb.TxnRequest) (*pb.TxnResponse, error) {
	if c.calls.Add(1); len(r.Success) > maxOps {
		c.t.Errorf("a call has %d operations", len(r.Success))
	}
	answer := &pb.TxnResponse{}
	for _, op := range r.Success {
		answer.Responses = append(answer.Responses, &pb.ResponseOp{Response: &pb.ResponseOp_ResponseRange{ResponseRange: c.find(op.GetRequestRange())}})
	}
	return answer, nil
}

func TestABackupReadsManyRoomsAttendanceInOneCall(t *testing.T) {
	t.Parallel()
	// The pages of "a" sort after those of "a-1", and the room before it.
	lessons := map[string]int{"a": 3, "a-1": sharedPages, "a.1": sharedPages + 1, "a1": 0, "damaged": 2, "short": 2}
	for i := range 3000 {
		lessons[fmt.Sprint("pair-", i)] = i % 3
	}
	keys := &countedKeys{t: t}
	for id, n := range lessons {
		r := room.New(id, time.UnixMilli(1e12))
		r.Attendance.Pages = n
		keys.put(jsonOp(layout.Rooms+id, r))
		for page := range n {
			op := pageOp(id, page, room.Page{Stays: []room.Stay{{Member: id, From: room.Millis(1e12 + page), Until: 2e12, Final: true}}})
			if id == "damaged" && page == 1 {
				op.GetRequestPut().Value[20]++
			}
			if id != "short" || page == 0 {
				keys.put(op)
			}
		}
	}
	slices.SortFunc(keys.kvs, func(a, b *mvccpb.KeyValue) int { return slices.Compare(a.Key, b.Key) })
	lessons["damaged"], lessons["short"] = 1, 1

	var unreadable []string
	for next, more := "", true; more; more = next != "" {
		b := backupReading{reader: reader{keys.read, func(error) {}}, readMany: keys.readMany, revision: countedRevision, Backup: Backup{Next: next}}
		b.books = func() (shelf, error) { return shelf{}, nil }
		if err := b.fill(t.Context(), backupPageBytes); err != nil {
			t.Fatal(err)
		}
		for _, r := range b.Rooms {
			if want, due := lessons[r.ID]; !due || len(r.Attendance.Stays) != want {
				t.Errorf("%s has %d visits, and is due: %t", r.ID, len(r.Attendance.Stays), due)
			}
			for page, s := range r.Attendance.Stays {
				if s.Member != r.ID || s.From != room.Millis(1e12+page) {
					t.Errorf("visit %d of %s is %+v", page, r.ID, s)
				}
			}
			delete(lessons, r.ID)
		}
		next, unreadable = b.Next, append(unreadable, b.Unreadable...)
	}
	if want := []string{layout.Attendance + "damaged", layout.Attendance + "short"}; len(lessons) > 0 || !slices.Equal(unreadable, want) {
		t.Errorf("%d rooms are missing, and %q are unreadable", len(lessons), unreadable)
	}
	if calls := keys.calls.Load(); calls > 100 {
		t.Errorf("it made %d calls", calls)
	}
}
