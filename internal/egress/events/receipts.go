package events

import (
	"context"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"time"

	"github.com/brightbay/brightrelay/internal/platform/mailbox"
	"github.com/brightbay/brightrelay/internal/platform/wait"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// A delivered event stays in its room's record until the next write. Its receipt keeps a node that takes it over from repeating it.
// A receipt that is lost costs only that repeat. See journal/receipts.md.

const (
	// maxReceipts in each of two generations take about 10 MB together.
	maxReceipts = 100_000
	// gatherFor lets the events of one change share a call.
	gatherFor = 20 * time.Millisecond
)

// receiptOf stands for one event's ID and number. A highest number would not do, since a late event may get a lower one.
func receiptOf(outbox string, e room.Event) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%d %s %s", e.Number, e.Name, outbox))
	return base64.RawStdEncoding.EncodeToString(sum[:16])
}

// receipts needs the Dispatcher's lock.
type receipts struct {
	recent, earlier map[string]bool
	untold          map[string][]string // by room
	due             chan struct{}
}

func (r *receipts) has(receipt string) bool { return r.recent[receipt] || r.earlier[receipt] }

func (r *receipts) add(receipt string) {
	if r.recent == nil || len(r.recent) >= maxReceipts {
		r.recent, r.earlier = map[string]bool{}, r.recent
	}
	r.recent[receipt] = true
}

func (r *receipts) issue(roomID, receipt string) {
	r.add(receipt)
	r.untold[roomID] = append(r.untold[roomID], receipt)
	mailbox.Ring(r.due)()
}

// NoteReceipts takes another node's.
func (d *Dispatcher) NoteReceipts(told []string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, receipt := range told {
		d.receipts.add(receipt)
	}
}

func (d *Dispatcher) takeUntold() (byRoom map[string][]string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	byRoom, d.receipts.untold = d.receipts.untold, map[string][]string{}
	return byRoom
}

func (d *Dispatcher) tellReceipts(ctx context.Context, tell func(context.Context, map[string][]string)) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-d.receipts.due:
		}
		wait.Sleep(ctx, gatherFor)
		if byRoom := d.takeUntold(); tell != nil {
			tell(ctx, byRoom)
		}
	}
}
