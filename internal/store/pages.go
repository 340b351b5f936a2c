package store

import (
	"context"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// keyPage is a run of the keys that have one prefix.
type keyPage struct {
	*pb.RangeResponse
	// last is its last key without the prefix, after which the next page starts.
	last string
}

// pageAfter reads up to limit keys that follow prefix+after. A revision of zero is the present.
func (from reader) pageAfter(ctx context.Context, prefix, after string, limit int, revision int64) (keyPage, error) {
	found, err := from.read(ctx, &pb.RangeRequest{Key: []byte(prefix + after + "\x00"), RangeEnd: prefixEnd(prefix), Limit: int64(limit), Revision: revision})
	if kvs := found.GetKvs(); len(kvs) > 0 {
		after = strings.TrimPrefix(string(kvs[len(kvs)-1].Key), prefix)
	}
	return keyPage{found, after}, err
}

func (p keyPage) bytes() (sum int64) {
	for _, kv := range p.Kvs {
		sum += int64(len(kv.Value))
	}
	return sum
}
