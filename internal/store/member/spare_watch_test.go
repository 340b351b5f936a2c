package member

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/brightbay/brightrelay/internal/store/layout"
)

// wire notes when each message is sent, with the revisions of its header and its events.
type wire struct {
	grpc.ServerStream
	ctx   context.Context
	began time.Time
	mu    sync.Mutex
	sent  string
}

func (w *wire) Context() context.Context { return w.ctx }

func (w *wire) SendMsg(message any) error {
	response, revisions := message.(*pb.WatchResponse), []int64{}
	for _, event := range response.Events {
		revisions = append(revisions, event.Kv.ModRevision)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.sent += fmt.Sprintf("%v:%d%v ", time.Since(w.began), response.Header.Revision, revisions)
	return nil
}

func TestASpareWatchGathersEventsInOrderAndHoldsNoNotice(t *testing.T) {
	const progress = ""
	steps := []struct {
		ms  int
		key string
	}{{0, "a"}, {10, "b"}, {20, "c"}, {110, "d"}, {120, layout.Notice}, {130, "e"}, {140, progress}, {500, "f"}, {510, "after the last message"}}
	for header, want := range map[string]string{
		SpareHeader: "0s:0[0] 100ms:2[1 2] 120ms:4[3 4] 140ms:5[5] 140ms:6[] 500ms:7[7] ",
		"other":     "0s:0[0] 10ms:1[1] 20ms:2[2] 110ms:3[3] 120ms:4[4] 130ms:5[5] 140ms:6[] 500ms:7[7] 510ms:8[8] ",
	} {
		synctest.Test(t, func(t *testing.T) {
			w := &wire{ctx: metadata.NewIncomingContext(t.Context(), metadata.Pairs(header, "1")), began: time.Now()}
			must(0, gatherSpares(nil, w, nil, func(_ any, stream grpc.ServerStream) error {
				for revision, step := range steps {
					time.Sleep(time.Until(w.began.Add(time.Duration(step.ms) * time.Millisecond)))
					response := &pb.WatchResponse{Header: &pb.ResponseHeader{Revision: int64(revision)}}
					if step.key != progress {
						response.Events = []*mvccpb.Event{{Kv: &mvccpb.KeyValue{Key: []byte(layout.Assigned + "n/" + step.key), ModRevision: int64(revision)}}}
					}
					must(0, stream.SendMsg(response))
				}
				return nil
			}))
			if time.Sleep(time.Second); w.sent != want {
				t.Errorf("with %s it sent\n%s\nand not\n%s", header, w.sent, want)
			}
		})
	}
}
