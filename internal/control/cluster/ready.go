package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
)

const (
	// plannerWithin is how long Ready waits behind joins for the planner, before it goes by its last word.
	plannerWithin = 250 * time.Millisecond
	readyWithin   = time.Second
)

// readiness is the planner's part of Ready.
type readiness struct {
	refusal    error
	readWithin time.Duration
}

// Ready returns nil if this node takes joins, and otherwise says why not. It answers in time under any load.
func (c *Cluster) Ready(ctx context.Context) error {
	r, _ := c.readiness.Get()
	ctx, cancel := context.WithTimeout(ctx, max(readyWithin, 2*r.readWithin)) // it reads twice
	defer cancel()
	if why := c.unregistered.Load(); why != nil {
		return cmp.Or(c.config.Store.Ready(ctx), fmt.Errorf("%w: %w", errStarting, *why))
	} else if !c.hasJoined() {
		return cmp.Or(c.config.Store.Ready(ctx), errStarting)
	}
	if r.refusal != nil {
		return r.refusal
	}
	return c.config.Store.Ready(ctx)
}

func (c *Cluster) readReadiness() readiness {
	return ask(c, func(p *plan.Planner, _ time.Duration) (r readiness) {
		if r.readWithin, _ = p.ProbeWithin(); p.Unfit() != "" {
			r.refusal = errors.New("this relay takes no lessons: " + p.Unfit())
		} else if p.Draining() {
			r.refusal = errors.New("this relay is draining")
		}
		return r
	})
}
