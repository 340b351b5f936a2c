package api

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
)

func TestATakesEndOutlivesTheNextTakeAndTheRoom(t *testing.T) {
	r, ctx := newRig(t), t.Context()
	stored := r.stores.Stores[0]
	r.runningLesson("a")
	record := func(on bool) int64 {
		must(t, errOf(r.PutRoom(ctx, "a", RoomChange{Record: &on})))
		now, err := stored.Get(ctx, "a")
		must(t, err)
		return int64(now.Take.Running())
	}
	state := func(take int64) apiclient.TakeState {
		got, err := r.Take(ctx, "a", take)
		must(t, err)
		return got
	}
	announce := func(take int64, late int) bool {
		got, err := r.AnnounceRecording(ctx, "a", apiclient.RecordingReady{Started: time.UnixMilli(take), Location: "/a", IsTake: true, LateFiles: late})
		must(t, err)
		return got.Announced
	}
	first, paused, second := record(true), record(false), record(true)
	if first == 0 || paused != 0 || second <= first || !state(first).Over || state(second).Over || announce(second, 0) {
		t.Fatalf("the takes are %d, %d and %d: %+v and %+v", first, paused, second, state(first), state(second))
	}
	deleted := time.Now().UnixMilli()
	must(t, r.DeleteRoom(ctx, "a"))
	if one, two := state(first), state(second); one.Ended < first || one.Ended > second || two.Ended < deleted {
		t.Errorf("the takes from %d and %d are %+v and %+v", first, second, one, two)
	}

	must(t, r.ReportHoldings(ctx, "one", apiclient.Holdings{Takes: []apiclient.HeldTake{{Room: "a", Take: second, Unstored: true}}}))
	if !announce(first, 0) || !announce(first, 3) || announce(second, 0) || state(first).Ended != 0 {
		t.Error("only the take that nobody holds must be announced, and then forgotten")
	}
	announce(first, 0)
	if backlog, err := stored.Backlog(ctx, "", 10); err != nil || len(backlog.Batches) != 2 {
		t.Errorf("the backlog is %+v, %v", backlog, err)
	}
}
