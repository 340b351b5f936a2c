package member

import (
	"context"
	"errors"
	"net/http"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/brightbay/brightrelay/internal/platform/wait"
	"github.com/brightbay/brightrelay/internal/store/checksum"
)

const (
	refusalPath = "/brightrelay/v1/refusal"
	readPath    = "/brightrelay/v1/read"
)

var errDamaged = errors.New("its disk is damaged: a record does not match its checksum, or a check has failed")

// errRefused says that members wait for the longest log, which is this one's, and that its copy was bad.
var errRefused = errors.New("there is no quorum, and a starting member found this one's disk damaged")

// awaitDamage returns why the member should start again, and so replace its database.
// While the quorum needs it, it goes on, and others answer for its bad records.
func (m *server) awaitDamage(ctx context.Context, etcd *running) error {
	for wait.Sleep(ctx, readPause) {
		switch refused := etcd.refused.Swap(false); {
		case refused && etcd.Lead() == 0 && m.isUnfitDonor(etcd):
			return errRefused
		case etcd.damaged.Load() && m.othersHaveQuorum(ctx):
			return errDamaged
		case etcd.damaged.Load() && refused:
			m.handOver(etcd) // the others' quorum may need the member that only a sound leader can supply
		case refused:
			offer(etcd.recheck, struct{}{})
		}
	}
	return ctx.Err()
}

// isUnfitDonor takes another's word unless the member's own check clears it. The copy may have been spoiled on the asker's disk.
func (m *server) isUnfitDonor(etcd *running) bool {
	if etcd.damaged.Load() {
		return true
	}
	err := m.checkRunning(etcd)
	return err != nil && !errors.Is(err, errUnsaved)
}

// othersHaveQuorum needs a read from each of a quorum. One read would not do,
// since this member's own heartbeats may be what confirms it.
func (m *server) othersHaveQuorum(ctx context.Context) bool {
	return m.quorumOfOthers(ctx, func(ctx context.Context, name string) bool {
		body, err := m.call(ctx, http.MethodGet, name, readPath)
		return err == nil && body.Close() == nil
	})
}

// serveRead fails on a damaged member, or two such could each leave the quorum to the other.
func (m *server) serveRead(w http.ResponseWriter, r *http.Request) {
	if etcd := m.etcd.Load(); etcd == nil || etcd.damaged.Load() || etcd.read(r.Context()) != nil {
		http.Error(w, "this member is not in a quorum", http.StatusServiceUnavailable)
	}
}

// reportBadCopy has a donor check its own disk. One with no leader would otherwise be chosen each time.
func (m *server) reportBadCopy(ctx context.Context, donor string) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	if body, err := m.call(ctx, http.MethodPost, donor, refusalPath); err == nil { // the next bad copy repeats it
		_ = body.Close()
	}
}

func (m *server) serveRefusal(http.ResponseWriter, *http.Request) { m.noteRefusal() }

func (m *server) noteRefusal() {
	if etcd := m.etcd.Load(); etcd != nil {
		etcd.refused.Store(true)
	}
}

// isDamaged reports whether an answer holds a record that has changed on the disk.
func isDamaged(answer any) bool {
	switch a := answer.(type) {
	case *pb.RangeResponse:
		return slices.ContainsFunc(a.GetKvs(), func(kv *mvccpb.KeyValue) bool { return !checksum.Holds(kv.Key, kv.Value) })
	case *pb.TxnResponse:
		return slices.ContainsFunc(a.GetResponses(), func(r *pb.ResponseOp) bool {
			return isDamaged(r.GetResponseRange()) || isDamaged(r.GetResponseTxn())
		})
	}
	return false
}
