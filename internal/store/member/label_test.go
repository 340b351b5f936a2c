package member

import (
	"context"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/store/disk"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/brightbay/brightrelay/internal/store/checksum"
	"github.com/brightbay/brightrelay/internal/store/layout"
)

func TestOneWrongClockDoesNotDateAStore(t *testing.T) {
	t.Parallel()
	for _, wrongBy := range []time.Duration{time.Hour, -time.Hour} {
		m := startThree(t)[0]
		m.clock = func() time.Time { return time.Now().Add(wrongBy) }
		put := &pb.PutRequest{Key: []byte(layout.Label), Value: disk.LabelAt(m.clock())}
		request := &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: put}}}}
		eventually(t, "a label with the others' date", func() bool { // on a busy machine they may answer too late
			must(m.dateLabel(t.Context(), request, nil, func(context.Context, any) (any, error) { return nil, nil }))
			return time.Since(disk.ParseLabel(put.Value).Given).Abs() < time.Minute && checksum.Holds(put.Key, put.Value)
		})
	}
}
