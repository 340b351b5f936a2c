package member

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/brightbay/brightrelay/internal/store/disk"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/brightbay/brightrelay/internal/store/checksum"
	"github.com/brightbay/brightrelay/internal/store/layout"
)

const clockPath = "/brightrelay/v1/clock"

func (m *server) serveClock(w http.ResponseWriter, _ *http.Request) {
	_ = json.NewEncoder(w).Encode(m.clock())
}

// dateLabel replaces the date on a node's first label with the members' own. One wrong clock would make an earlier store pass for a later one.
func (m *server) dateLabel(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	if txn, _ := request.(*pb.TxnRequest); len(txn.GetSuccess()) > 0 {
		if put := txn.Success[0].GetRequestPut(); string(put.GetKey()) == layout.Label && m.etcd.Load().store().Label.ID == "" {
			put.Value = checksum.Add(put.Key, disk.LabelAt(m.medianClock(ctx)))
		}
	}
	return handle(ctx, request)
}

// medianClock goes by the members that answer promptly.
func (m *server) medianClock(ctx context.Context) time.Time {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	answers := make(chan time.Time, len(m.config.Members))
	var asking sync.WaitGroup
	for name := range m.config.Members {
		if name == m.config.Name {
			answers <- m.clock()
			continue
		}
		asking.Go(func() {
			if body, err := m.call(ctx, http.MethodGet, name, clockPath); err == nil {
				defer body.Close()
				if now := (time.Time{}); json.NewDecoder(body).Decode(&now) == nil {
					answers <- now
				}
			}
		})
	}
	asking.Wait()
	close(answers)
	var clocks []time.Time
	for now := range answers {
		clocks = append(clocks, now)
	}
	slices.SortFunc(clocks, time.Time.Compare)
	return clocks[len(clocks)/2]
}
