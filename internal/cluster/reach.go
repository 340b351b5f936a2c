package cluster

import (
	"context"
	"time"

	"github.com/brightbay/brightrelay/internal/cluster/detect"
	"github.com/brightbay/brightrelay/internal/cluster/plan"
	"github.com/brightbay/brightrelay/internal/signal"
	"github.com/brightbay/brightrelay/internal/udp"
)

// reachRequest asks a peer whether clients that have not reached this relay's media reach its own. An earlier release gives no answer.
type reachRequest struct {
	addressee
	From  string                      `json:"from"`
	Rooms map[string]signal.Unreached `json:"rooms"`
}

func (c *Cluster) onReach(asked reachRequest) ([]string, error) {
	return c.config.Hub.TellUnreached(asked.From, asked.Rooms), nil
}

// checkReach finds the faults of this relay's media ports that only clients can see.
func (c *Cluster) checkReach(ctx context.Context) {
	shard, onTrial := c.reviewReach()
	if onTrial {
		c.config.Engine.TryShard(shard)
	}
	if !c.keepsUp(c.name) { // it may have dropped their datagrams itself
		return
	}
	for peer, rooms := range c.config.Hub.Unreached(onTrial) {
		if ask(c, func(p *plan.Planner, now time.Duration) bool { return p.Peers.Verdict(now, peer) == detect.Alive }) {
			go c.askReach(ctx, reachRequest{addressee{peer}, c.name, rooms})
		}
	}
}

func (c *Cluster) askReach(ctx context.Context, asked reachRequest) {
	ctx, cancel := context.WithTimeout(ctx, 2*signal.UnreachedEvery)
	defer cancel()
	proven, _ := call[[]string](ctx, c, reachPath, asked) // it is asked again
	for _, id := range proven {
		if question := asked.Rooms[id]; len(question.Reached) == 0 {
			c.with(func(p *plan.Planner, now time.Duration) { p.Missed(now, id, question.Shard) })
			c.reviewReach()
		}
	}
}

func (c *Cluster) reviewReach() (shard int, onTrial bool) {
	ports := c.config.Engine.Ports()
	c.reviewFitness(func(p *plan.Planner, now time.Duration) {
		shard, onTrial = p.ReviewReach(now, func(shard int) plan.Port {
			port := ports[shard]
			return plan.Port{Advertised: port.Advertised, SinceConnected: udp.Now() - port.ConnectedAt}
		})
	})
	return shard, onTrial
}
