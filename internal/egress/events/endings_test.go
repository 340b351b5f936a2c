package events

import (
	"testing"

	"github.com/brightbay/brightrelay/internal/egress/webhook"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

func TestOfTwoRestoredBillsOfOneLessonOnlyTheTrueOneIsSent(t *testing.T) {
	bill := func(key string, number uint64, estimated bool) store.StoredBatch {
		e := room.Event{Number: number, Name: "1_end", Type: room.LessonEnded, Stays: []room.Stay{{Estimated: estimated}}}
		return store.StoredBatch{Key: key, Batch: room.Batch{Outbox: "maths/1", Events: []room.Event{e}}}
	}
	short, exact, long := bill("short", 5, true), bill("exact", 30, false), bill("long", 40, true)
	for _, order := range [][]store.StoredBatch{{short, long, exact}, {exact, short, long}} {
		d := must(New(webhook.Config{URL: "http://127.0.0.1/", Secrets: []string{secret}})) // it does not run
		for _, stored := range order {
			d.take(stored, shortTurn)
		}
		if d.sender.Stats().Backlog != 1 || len(d.batches["exact"].waiting) != 1 || len(d.finished()) != 2 {
			t.Errorf("%d events are queued, and %v are given up", d.sender.Stats().Backlog, d.finished())
		}
	}
}
