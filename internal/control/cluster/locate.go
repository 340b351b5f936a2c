package cluster

import (
	"context"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
	"github.com/brightbay/brightrelay/internal/control/lesson"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/control/token"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// Locate implements signal.Directory.
func (c *Cluster) Locate(ctx context.Context, claims token.Claims, client string) protocol.Route {
	return c.guessRoute(claims, client, func() room.Room {
		r, _ := c.config.Store.Peek(ctx, claims.Room) // if it fails, the client asks again
		return r
	})
}

// guessRoute says where a running lesson was last known to be, if that is another relay. It calls read for a room that is not here.
func (c *Cluster) guessRoute(claims token.Claims, client string, read func() room.Room) (route protocol.Route) {
	var r room.Room
	var held bool
	if c.with(func(p *plan.Planner, _ time.Duration) { r, held = p.Room(claims.Room) }); !held {
		r = read()
	}
	if r.Owner != c.name && len(r.Clients) > 0 && lesson.Admissible(r, claims, client, protocol.Seen{}) == nil {
		c.with(func(p *plan.Planner, _ time.Duration) { route = p.Route(r) })
	}
	return route
}
