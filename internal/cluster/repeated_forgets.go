package cluster

import (
	"context"
	"errors"
	"time"

	"github.com/brightbay/brightrelay/internal/api"
	"github.com/brightbay/brightrelay/internal/cluster/plan"
	"github.com/brightbay/brightrelay/internal/store"
)

// A forget that names no process may repeat one that was meant for the process before. That try need have left
// no trace: its node may have been cut off. So the first such forget of a young successor is refused.

// repeatsWithin is how long after its first try a forget may be repeated.
const repeatsWithin = 5 * time.Minute

var errMayMeanEarlier = &api.Error{
	Code: api.CodeRelayAlive,
	Message: "the relay has started again in the last five minutes, and this call may be meant for the process before; " +
		"make sure that it is off now, and call again",
}

// refuseIfMeantForEarlier refuses once for each process, whichever nodes are asked.
func (c *Cluster) refuseIfMeantForEarlier(ctx context.Context, process store.Relay) error {
	if !process.MayPassForEarlier() || !c.isYoung(process) {
		return nil
	}
	// The refusal is a final answer even if it is not stored. The next call is then refused too.
	_, _ = c.config.Store.UpdateRelay(ctx, process.Name, func(entry *store.Relay) error {
		if !entry.Started.Equal(process.Started) {
			return errors.New("it has gone, or started once more")
		}
		entry.Unmistaken = entry.Started
		return nil
	})
	return errMayMeanEarlier
}

// isYoung also goes by when this node saw the process appear, since its date is by its own clock.
func (c *Cluster) isYoung(process store.Relay) bool {
	return c.config.Clock.Now().Sub(process.Started) < repeatsWithin || ask(c, func(p *plan.Planner, now time.Duration) bool {
		known, _ := p.Relay(process.Name)
		return !known.Started.Equal(process.Started) || now-c.appeared[process.Name] < repeatsWithin
	})
}
