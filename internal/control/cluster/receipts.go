package cluster

import (
	"context"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
	"github.com/brightbay/brightrelay/internal/store"
)

// backlogHeirs is how many relays at the start of the ring get every receipt. One of them nearly always delivers the backlog.
const backlogHeirs = 2

// receiptsCall names events that the application has taken.
type receiptsCall struct {
	addressee
	Receipts []string `json:"receipts"`
}

// TellReceipts passes those of this relay's rooms to each room's standbys, and to whoever delivers the backlog. It neither waits nor tries again.
func (c *Cluster) TellReceipts(ctx context.Context, byRoom map[string][]string) {
	ring := ask(c, func(p *plan.Planner, _ time.Duration) []store.Relay { return p.Relays() })
	byRelay := map[string][]string{}
	for id, receipts := range byRoom {
		heirs := slices.Clone(c.ownedRecord(id).Standbys())
		for _, relay := range ring[:min(len(ring), backlogHeirs)] {
			heirs = append(heirs, relay.Name)
		}
		slices.Sort(heirs)
		for _, name := range slices.Compact(heirs) {
			byRelay[name] = append(byRelay[name], receipts...)
		}
	}
	delete(byRelay, c.name)
	for name, receipts := range byRelay {
		go func() {
			ctx, cancel := c.callContext(ctx, name, writeWithin)
			defer cancel()
			_, _ = call[struct{}](ctx, c, receiptsPath, receiptsCall{addressee{name}, receipts})
		}()
	}
}

func (c *Cluster) onReceipts(told receiptsCall) (struct{}, error) {
	if c.config.NoteReceipts != nil {
		c.config.NoteReceipts(told.Receipts)
	}
	return struct{}{}, nil
}
