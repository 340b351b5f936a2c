package member

import (
	"context"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"

	"github.com/brightbay/brightrelay/internal/store/layout"
)

// QuotaBytes is etcd's suggested maximum, and several times what 300,000 rooms need.
//
// etcd's own quota is off. It goes by the size of the file, which never falls, and then refuses even
// the writes that make room. A member over this one refuses only to create records.
const QuotaBytes = 8 << 30

// creates reports whether a request puts a record under a key that it expects to be missing.
// The mark that a sweep needs has no value.
func creates(request any) bool {
	txn, _ := request.(*pb.TxnRequest)
	if slices.ContainsFunc(txn.GetSuccess(), func(op *pb.RequestOp) bool { return creates(op.GetRequestTxn()) }) {
		return true
	}
	return slices.ContainsFunc(txn.GetCompare(), func(c *pb.Compare) bool {
		return c.Result == pb.Compare_EQUAL && c.GetModRevision() == 0 && !exempt(string(c.Key)) &&
			slices.ContainsFunc(txn.Success, func(op *pb.RequestOp) bool {
				return slices.Equal(op.GetRequestPut().GetKey(), c.Key) && len(op.GetRequestPut().GetValue()) > 0
			})
	})
}

// exempt records are few. No room expires without those of time, and a relay makes its own anew after a clean stop.
func exempt(key string) bool {
	return key == layout.Ages || strings.HasPrefix(key, layout.Relays)
}

// clearAlarms opens a store that once reached etcd's own quota. The alarm is on its disk.
func clearAlarms(ctx context.Context, etcd *etcdserver.EtcdServer) {
	for _, alarm := range etcd.Alarms() {
		if alarm.Alarm == pb.AlarmType_NOSPACE {
			_, _ = etcd.Alarm(ctx, &pb.AlarmRequest{Action: pb.AlarmRequest_DEACTIVATE, MemberID: alarm.MemberID, Alarm: alarm.Alarm})
		}
	}
}
