package cluster

import (
	"context"
	"errors"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
	"github.com/brightbay/brightrelay/internal/control/lesson"
)

// This file carries the negotiation of standby connections between a room's relays.

var errNoStandby = errors.New("that relay cannot stand by for this room now")

// mirrorRequest has the room's record, which may not have reached the standby by its watch.
type mirrorRequest struct {
	addressee
	Record record        `json:"record"`
	Mirror lesson.Mirror `json:"mirror"`
}

type remirrorRequest struct {
	addressee
	Room string `json:"room"`
}

// Mirror implements signal.Directory.
func (c *Cluster) Mirror(ctx context.Context, standby string, m lesson.Mirror) (lesson.Hosted, error) {
	ctx, cancel := c.callContext(ctx, standby, lesson.MirrorWithin)
	defer cancel()
	asked, usable := mirrorRequest{addressee: addressee{standby}, Mirror: m}, false
	unlock := c.applying.lock(m.Room) // the hub learns of a record before the planner does
	c.with(func(p *plan.Planner, now time.Duration) {
		r, held := p.Room(m.Room)
		asked.Record = record{r, r.Revision}
		usable = held && (p.Peers.Verdict(now, standby) == detect.Alive || p.Peers.Unknown(now, standby))
	})
	unlock()
	if !usable {
		return lesson.Hosted{}, errNoStandby
	}
	var hosted lesson.Hosted
	var err error
	calls, _ := c.mirrorThrottles.LoadOrStore(standby, &throttle{})
	if errors.Is(calls.(*throttle).do(func() error {
		hosted, err = call[lesson.Hosted](ctx, c, mirrorPath, asked)
		return ctx.Err() // a prompt refusal is no sign of load
	}), errThrottled) {
		c.count("mirrors_throttled", 1)
		return hosted, errThrottled
	}
	return hosted, err
}

func (c *Cluster) onMirror(asked mirrorRequest) (lesson.Hosted, error) {
	if !c.hasJoined() {
		return lesson.Hosted{}, errStarting
	}
	return c.config.Hub.Host(asked.Mirror, func() { c.apply(asked.Record.room()) })
}

// AskOwner implements signal.Directory. If it is lost, the client asks for a new connection.
func (c *Cluster) AskOwner(roomID string) {
	owner := ask(c, func(p *plan.Planner, _ time.Duration) string { r, _ := p.Room(roomID); return r.Owner })
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), detect.DeadAfter)
		defer cancel()
		_, _ = call[struct{}](ctx, c, remirrorPath, remirrorRequest{addressee{owner}, roomID})
	}()
}

func (c *Cluster) onRemirror(asked remirrorRequest) (struct{}, error) {
	c.config.Hub.Remirror(asked.Room)
	return struct{}{}, nil
}
