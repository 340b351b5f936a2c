package store

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"strconv"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"golang.org/x/sync/errgroup"

	"github.com/brightbay/brightrelay/internal/store/checksum"
	"github.com/brightbay/brightrelay/internal/store/layout"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// StoredBatch is a batch of events in the backlog. It never changes.
type StoredBatch struct {
	Key      string `json:"-"`
	Revision int64  `json:"-"`
	// Age is the least time that it has been stored.
	Age time.Duration `json:"-"`
	room.Batch
}

// BacklogPage is a run of batches, the oldest first.
type BacklogPage struct {
	Batches []StoredBatch
	// Next, unless empty, is where the next page starts.
	Next string
	// Damaged has, by key, the values that are past repair.
	Damaged  map[string][]byte
	Revision int64
}

func batchOps(b room.Batch) []*pb.RequestOp {
	if len(b.Events) == 0 {
		return nil
	}
	value, _ := json.Marshal(b) // it has only plain fields
	key := fmt.Sprintf("%s%016d/%s", layout.Backlog, b.Events[0].Number, b.Outbox)
	if len(b.Events) > 1 { // two backups of one room can give different batches that start alike
		key += fmt.Sprintf("/%08x", crc32.ChecksumIEEE(value))
	}
	return []*pb.RequestOp{putOp(key, checksum.WithSpare(value))}
}

// AddToBacklog stores events that need no room's record.
func (s *Store) AddToBacklog(ctx context.Context, b room.Batch) error {
	_, err := s.transact(ctx, &pb.TxnRequest{Success: batchOps(b)})
	return err
}

// Backlog returns up to limit batches. An empty from is the start.
func (s *Store) Backlog(ctx context.Context, from string, limit int) (page BacklogPage, err error) {
	found, err := s.reader().pageAfter(ctx, layout.Backlog, strings.TrimPrefix(from, layout.Backlog), limit, 0)
	if err != nil {
		return page, err
	}
	page.Revision, page.Damaged = found.Header.Revision, map[string][]byte{}
	page.Batches, _ = decodeAll(found.Kvs, func(kv *mvccpb.KeyValue) (StoredBatch, error) {
		b, err := decodeBatch(kv)
		b.Age = s.AgeOf(kv.ModRevision)
		if err != nil && verify(kv) != nil { // or a later version can read it
			page.Damaged[b.Key] = kv.Value
		}
		return b, err
	}, s.noteUnreadable)
	if found.More {
		page.Next = layout.Backlog + found.last
	}
	return page, nil
}

// decodeBatch repairs what it can, since nothing can make a lost event again. An earlier release's batch has no spare.
func decodeBatch(kv *mvccpb.KeyValue) (StoredBatch, error) {
	b := StoredBatch{Key: string(kv.Key), Revision: kv.ModRevision}
	if verify(kv) != nil {
		if whole, ok := checksum.Recover(kv.Value); ok {
			err := json.Unmarshal(whole, &b)
			return b, err
		}
	}
	err := unmarshal(&mvccpb.KeyValue{Key: kv.Key, Value: checksum.Correct(kv.Key, kv.Value)}, func(value []byte) error { return json.Unmarshal(value, &b) })
	return b, err
}

// RebillBatch stores again the bills that a damaged batch may have held, if its room still has their visits. It goes by the batch's key alone.
func (s *Store) RebillBatch(ctx context.Context, key string) error {
	const lateBy = 24 * time.Hour // an event's number is no earlier than its time, and a bill is seldom as late as that
	parts := strings.Split(strings.TrimPrefix(key, layout.Backlog), "/")
	first, err := strconv.ParseInt(parts[0], 10, 64)
	if err != nil || len(parts) < 3 {
		return nil
	}
	r, err := s.Get(ctx, parts[1])
	var earlier []room.Stay
	if err == nil && r.Identity == parts[2] {
		earlier, err = s.EarlierStays(ctx, r, nil)
	}
	if errors.Is(err, ErrUnavailable) {
		return err
	} else if err != nil || r.Identity != parts[2] { // with a damaged page, a bill might be short
		return nil
	}
	return s.RestoreBacklog(ctx, r.BillsAgain(append(earlier, r.Attendance.Stays...), room.Millis(first-lateBy.Milliseconds())))
}

// BacklogFrom is where the batches start whose first event is no older than a time.
func BacklogFrom(at time.Time) string { return fmt.Sprintf("%s%016d", layout.Backlog, at.UnixMilli()) }

// CountBacklog counts the batches. The store visits each of their keys for it.
func (s *Store) CountBacklog(ctx context.Context) (int, error) {
	found, err := s.read(ctx, &pb.RangeRequest{Key: []byte(layout.Backlog), RangeEnd: prefixEnd(layout.Backlog), CountOnly: true})
	return int(found.GetCount()), err
}

// DropFromBacklog deletes batches. A page of them takes the time of one write, or a slow store would set the pace of webhooks.
func (s *Store) DropFromBacklog(ctx context.Context, keys []string) error {
	const atOnce = 8
	drops, ctx := errgroup.WithContext(ctx)
	drops.SetLimit(atOnce)
	for some := range slices.Chunk(keys, maxOps-1) {
		writes := []*pb.RequestOp{putOp(layout.Barrier, nil)} // as in dropReceipts
		for _, key := range some {
			writes = append(writes, deleteOp(key))
		}
		drops.Go(func() error {
			_, err := s.transact(ctx, &pb.TxnRequest{Success: writes})
			return err
		})
	}
	return drops.Wait()
}
