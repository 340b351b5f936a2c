package bills_test

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

// etcd is as much of one as a store.Store uses, in memory. It keeps all its history.
type etcd struct {
	mu       sync.Mutex
	revision int64
	keys     []string                      // sorted
	versions map[string][]*mvccpb.KeyValue // a deletion has no Version
}

func newEtcd() *etcd { return &etcd{revision: 1, versions: map[string][]*mvccpb.KeyValue{}} }

func (e *etcd) answer(_ context.Context, method string, request, reply any, _ *grpc.ClientConn, _ grpc.UnaryInvoker, _ ...grpc.CallOption) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	switch request := request.(type) {
	case *pb.RangeRequest:
		proto.Merge(reply.(proto.Message), e.read(request))
	case *pb.TxnRequest:
		done := e.transact(request, e.revision+1)
		response := reply.(*pb.TxnResponse)
		response.Header, response.Succeeded, response.Responses = done.Header, done.Succeeded, done.Responses
	case *pb.CompactionRequest:
	default:
		return status.Error(codes.Unimplemented, method)
	}
	return nil
}

func (e *etcd) header() *pb.ResponseHeader { return &pb.ResponseHeader{Revision: e.revision} }

// find returns the keys of a range as they were at a revision.
func (e *etcd) find(key, end []byte, revision int64) (found []*mvccpb.KeyValue) {
	first, _ := slices.BinarySearch(e.keys, string(key))
	for _, each := range e.keys[first:] {
		if len(end) == 0 && each != string(key) || len(end) > 0 && end[0] != 0 && each >= string(end) {
			break
		}
		for _, kv := range slices.Backward(e.versions[each]) {
			if kv.ModRevision <= revision {
				if kv.Version > 0 {
					found = append(found, kv)
				}
				break
			}
		}
	}
	return found
}

// lastWrite is the revision at which a key was last put or deleted.
func (e *etcd) lastWrite(key string) int64 {
	e.mu.Lock()
	defer e.mu.Unlock()
	if all := e.versions[key]; len(all) > 0 {
		return all[len(all)-1].ModRevision
	}
	return 0
}

func (e *etcd) read(request *pb.RangeRequest) *pb.RangeResponse {
	found := e.find(request.Key, request.RangeEnd, cmp.Or(request.Revision, e.revision))
	response := &pb.RangeResponse{Header: e.header(), Count: int64(len(found))}
	if response.More = request.Limit > 0 && response.Count > request.Limit; response.More {
		found = found[:request.Limit]
	}
	for _, kv := range found {
		copied := &mvccpb.KeyValue{Key: kv.Key, CreateRevision: kv.CreateRevision, ModRevision: kv.ModRevision, Version: kv.Version}
		if !request.KeysOnly {
			copied.Value = bytes.Clone(kv.Value)
		}
		if !request.CountOnly {
			response.Kvs = append(response.Kvs, copied)
		}
	}
	return response
}

func (e *etcd) write(kv *mvccpb.KeyValue) {
	key := string(kv.Key)
	if i, known := slices.BinarySearch(e.keys, key); !known {
		e.keys = slices.Insert(e.keys, i, key)
	}
	e.revision, e.versions[key] = kv.ModRevision, append(e.versions[key], kv)
}

func (e *etcd) holds(c *pb.Compare) bool {
	found := e.find(c.Key, c.RangeEnd, e.revision)
	if len(found) == 0 && c.Target != pb.Compare_VALUE {
		found = []*mvccpb.KeyValue{{}}
	}
	return len(found) > 0 && !slices.ContainsFunc(found, func(kv *mvccpb.KeyValue) bool {
		order := map[pb.Compare_CompareTarget]int{
			pb.Compare_MOD: cmp.Compare(kv.ModRevision, c.GetModRevision()), pb.Compare_VALUE: bytes.Compare(kv.Value, c.GetValue()),
			pb.Compare_CREATE: cmp.Compare(kv.CreateRevision, c.GetCreateRevision()), pb.Compare_VERSION: cmp.Compare(kv.Version, c.GetVersion()),
		}[c.Target]
		return !map[pb.Compare_CompareResult]bool{
			pb.Compare_EQUAL: order == 0, pb.Compare_NOT_EQUAL: order != 0, pb.Compare_LESS: order < 0, pb.Compare_GREATER: order > 0,
		}[c.Result]
	})
}

// transact gives all of its writes one revision.
func (e *etcd) transact(request *pb.TxnRequest, revision int64) *pb.TxnResponse {
	response, ops := &pb.TxnResponse{Succeeded: true}, request.Success
	if slices.ContainsFunc(request.Compare, func(c *pb.Compare) bool { return !e.holds(c) }) {
		response.Succeeded, ops = false, request.Failure
	}
	for _, op := range ops {
		done := &pb.ResponseOp{}
		switch op := op.Request.(type) {
		case *pb.RequestOp_RequestRange:
			done.Response = &pb.ResponseOp_ResponseRange{ResponseRange: e.read(op.RequestRange)}
		case *pb.RequestOp_RequestTxn:
			done.Response = &pb.ResponseOp_ResponseTxn{ResponseTxn: e.transact(op.RequestTxn, revision)}
		case *pb.RequestOp_RequestPut:
			put := op.RequestPut
			kv := &mvccpb.KeyValue{Key: put.Key, Value: put.Value, CreateRevision: revision, ModRevision: revision, Version: 1}
			for _, old := range e.find(put.Key, nil, e.revision) {
				if kv.CreateRevision, kv.Version = old.CreateRevision, old.Version+1; put.IgnoreValue {
					kv.Value = old.Value
				}
			}
			e.write(kv)
			done.Response = &pb.ResponseOp_ResponsePut{ResponsePut: &pb.PutResponse{}}
		case *pb.RequestOp_RequestDeleteRange:
			gone := e.find(op.RequestDeleteRange.Key, op.RequestDeleteRange.RangeEnd, e.revision)
			for _, kv := range gone {
				e.write(&mvccpb.KeyValue{Key: kv.Key, ModRevision: revision})
			}
			done.Response = &pb.ResponseOp_ResponseDeleteRange{ResponseDeleteRange: &pb.DeleteRangeResponse{Deleted: int64(len(gone))}}
		}
		response.Responses = append(response.Responses, done)
	}
	response.Header = e.header()
	return response
}
