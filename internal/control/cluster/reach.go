package cluster

import (
	"context"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
	"github.com/brightbay/brightrelay/internal/control/lesson"
	"github.com/brightbay/brightrelay/internal/control/lesson/reach"
	"github.com/brightbay/brightrelay/internal/dataplane/shard"
	"github.com/brightbay/brightrelay/internal/dataplane/udp"
)

// reachRequest asks a peer whether clients that have not reached this relay's media or signalling reach its own. An earlier release gives no answer.
type reachRequest struct {
	addressee
	From  string                      `json:"from"`
	Rooms map[string]lesson.Unreached `json:"rooms"`
}

func (c *Cluster) onReach(asked reachRequest) ([]string, error) {
	// A lesson whose media works is not staked on a port that no client has ever reached.
	if !slices.ContainsFunc(c.config.Engine.Ports(), func(port shard.Port) bool { return port.ConnectedAt != 0 }) {
		for id, question := range asked.Rooms {
			question.Reached = append(question.Reached, question.Unsignalled...)
			asked.Rooms[id] = question
		}
	}
	return c.config.Hub.TellUnreached(asked.From, asked.Rooms), nil
}

// checkReach finds the faults of this relay's ports that only clients can see.
func (c *Cluster) checkReach(ctx context.Context) {
	shard, onTrial := c.reviewReach()
	if onTrial {
		c.config.Engine.TryShard(shard)
	}
	if !ask(c, (*plan.Planner).DoubtsPorts) {
		return
	}
	for peer, rooms := range c.config.Hub.Unreached(onTrial) {
		if ask(c, func(p *plan.Planner, now time.Duration) bool { return p.Peers.Verdict(now, peer) == detect.Alive }) {
			go c.askReach(ctx, reachRequest{addressee{peer}, c.name, rooms})
		}
	}
}

func (c *Cluster) askReach(ctx context.Context, asked reachRequest) {
	ctx, cancel := context.WithTimeout(ctx, 2*reach.UnreachedEvery)
	defer cancel()
	proven, _ := call[[]string](ctx, c, reachPath, asked) // it is asked again
	for _, id := range proven {
		switch question := asked.Rooms[id]; {
		case len(question.Unsignalled) > 0:
			c.missSignalling(id)
		case len(question.Reached) == 0:
			c.with(func(p *plan.Planner, now time.Duration) { p.Missed(now, id, question.Shard) })
		}
	}
	if len(proven) > 0 {
		c.reviewReach()
	}
}

// missSignalling notes a room's miss, unless other clients do signal with this relay.
func (c *Cluster) missSignalling(id string) {
	if c.config.Hub.SinceSignalled() < reach.DialLasts {
		return
	}
	if ask(c, func(p *plan.Planner, now time.Duration) bool {
		isNews := !p.Report(now).Unsignalled
		p.Missed(now, id, plan.Signalling)
		return isNews
	}) {
		c.config.Log.Warn("clients signal with other relays, but not with this one: check its --url, its proxy and the firewall", "url", c.config.Self.URL)
	}
}

func (c *Cluster) reviewReach() (shard int, onTrial bool) {
	ports := c.config.Engine.Ports()
	c.reviewFitness(func(p *plan.Planner, now time.Duration) {
		shard, onTrial = p.ReviewReach(now, func(shard int) plan.Port {
			if shard == plan.Signalling {
				return plan.Port{SinceConnected: c.config.Hub.SinceSignalled()}
			}
			port := ports[shard]
			return plan.Port{Advertised: port.Advertised, SinceConnected: udp.Now() - port.ConnectedAt}
		})
	})
	return shard, onTrial
}
