package store

import (
	"context"
	"encoding/json"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/brightbay/brightrelay/internal/store/checksum"
)

func modified(key string, result pb.Compare_CompareResult, revision int64) *pb.Compare {
	return &pb.Compare{
		Key: []byte(key), Target: pb.Compare_MOD, Result: result,
		TargetUnion: &pb.Compare_ModRevision{ModRevision: revision},
	}
}

func unwrittenSince(key string, revision int64) *pb.Compare {
	return modified(key, pb.Compare_LESS, revision+1)
}

func rangeOp(read *pb.RangeRequest) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: read}}
}

func getOp(key string) *pb.RequestOp { return rangeOp(&pb.RangeRequest{Key: []byte(key)}) }

func prefixOp(prefix string) *pb.RequestOp {
	op := getOp(prefix)
	op.GetRequestRange().RangeEnd = prefixEnd(prefix)
	return op
}

// keysOnly has a member answer a read from its index.
func keysOnly(read *pb.RequestOp) *pb.RequestOp {
	read.GetRequestRange().KeysOnly = true
	return read
}

// putOp takes a JSON object, or nil.
func putOp(key string, value []byte) *pb.RequestOp {
	if value != nil {
		value = checksum.Add([]byte(key), value)
	}
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(key), Value: value}}}
}

func txnOp(nested *pb.TxnRequest) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: nested}}
}

func isWrite(op *pb.RequestOp) bool { return op.GetRequestRange() == nil }

func deleteOp(key string) *pb.RequestOp { return deleteRangeOp(key, "") }

func deleteRangeOp(from, to string) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{
		RequestDeleteRange: &pb.DeleteRangeRequest{Key: []byte(from), RangeEnd: []byte(to)},
	}}
}

// prefixEnd is the first key after all those with a prefix that ends in a slash.
func prefixEnd(prefix string) []byte { return []byte(prefix[:len(prefix)-1] + "0") }

func readAll[T any](ctx context.Context, s *Store, prefix string, decode decoder[T]) ([]T, error) {
	response, err := s.readPrefix(ctx, prefix)
	if err != nil {
		return nil, err
	}
	values, _ := decodeAll(response.Kvs, decode, s.noteUnreadable)
	return values, nil
}

func (s *Store) readPrefix(ctx context.Context, prefix string) (*pb.RangeResponse, error) {
	return s.read(ctx, &pb.RangeRequest{Key: []byte(prefix), RangeEnd: prefixEnd(prefix)})
}

type decoder[T any] func(*mvccpb.KeyValue) (T, error)

func verify(kv *mvccpb.KeyValue) error {
	if !checksum.Holds(kv.Key, kv.Value) {
		return fmt.Errorf("%w: %s does not match its checksum", ErrUnreadable, kv.Key)
	}
	return nil
}

// unmarshal reads a record that putOp wrote.
func unmarshal(kv *mvccpb.KeyValue, into func([]byte) error) error {
	if err := verify(kv); err != nil {
		return err
	}
	if err := into(checksum.Remove(kv.Value)); err != nil {
		return fmt.Errorf("%w: %s: %w", ErrUnreadable, kv.Key, err)
	}
	return nil
}

func decodeJSON[T any](kv *mvccpb.KeyValue) (value T, err error) {
	err = unmarshal(kv, func(data []byte) error { return json.Unmarshal(data, &value) })
	return value, err
}

// decodeOrZero is for a record that may be missing, and whose loss is harmless.
func decodeOrZero[T any](kv *mvccpb.KeyValue, note func(error)) (zero T) {
	if kv == nil {
		return zero
	}
	value, err := decodeJSON[T](kv)
	if err != nil {
		note(err)
		return zero
	}
	return value
}

// decodeAll passes over a record that cannot be read, so that it costs only itself, and returns its key.
func decodeAll[T any](kvs []*mvccpb.KeyValue, decode decoder[T], note func(error)) (values []T, unreadable []string) {
	values = make([]T, 0, len(kvs))
	for _, kv := range kvs {
		if value, err := decode(kv); err != nil {
			note(err)
			unreadable = append(unreadable, string(kv.Key))
		} else {
			values = append(values, value)
		}
	}
	return values, unreadable
}

func (s *Store) noteUnreadable(err error) {
	s.counters.unreadable.Add(1)
	s.unreadableWarning.Do(func() { s.log.Error("unreadable record", "error", err) })
}
