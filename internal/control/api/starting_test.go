package api

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/wallclock"
)

func TestAStartingNodeAnswersNoRead(t *testing.T) {
	r, ctx := newRig(t), t.Context()
	r.handler = NewHandler(Config{Store: r.stores.Stores[0], Cluster: r.cluster, APIKeys: []string{r.Key}, Clock: wallclock.New(time.Now)})
	wantCode(t, "a room", errOf(r.Room(ctx, "a")), CodeUnavailable)
	wantCode(t, "the rooms", errOf(r.Rooms(ctx, "", 1)), CodeUnavailable)
	wantCode(t, "a backup", errOf(r.Backup(ctx, "")), CodeUnavailable)
}
