package cluster

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
	"github.com/brightbay/brightrelay/internal/control/lesson"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// This file carries the negotiation of standby connections between a room's relays.

var errNoStandby = errors.New("that relay cannot stand by for this room now")

// mirrorRequest is a call of cluster version 3. It has the room's record, which may not have reached the standby by its watch.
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
	var r room.Room
	var usable bool
	unlock := c.applying.lock(m.Room) // the hub learns of a record before the planner does
	c.with(func(p *plan.Planner, now time.Duration) {
		r, usable = p.Room(m.Room)
		usable = usable && p.MayCall(now, standby, lesson.MirrorWithin, m.CanWait)
	})
	unlock()
	switch {
	case !usable:
		return lesson.Hosted{}, errNoStandby
	case c.config.Store.Version() < mirrorStreams.Since:
		return call[lesson.Hosted](ctx, c, mirrorPath, mirrorRequest{addressee{standby}, record{r, r.Revision}, m})
	}
	return c.streamMirror(ctx, standby, r, m)
}

func (c *Cluster) onMirror(asked mirrorRequest) (lesson.Hosted, error) {
	asked.Mirror.Revision = asked.Record.Revision
	asked.Mirror.Hearing.Life = cmp.Or(asked.Mirror.Hearing.Life, asked.Record.room().Life()) // earlier releases name none
	return c.host(asked.Mirror, func() (room.Room, error) { return asked.Record.room(), nil })
}

// host asks for the record only if the lesson lacks it.
func (c *Cluster) host(m lesson.Mirror, record func() (room.Room, error)) (lesson.Hosted, error) {
	if !c.hasJoined() {
		return lesson.Hosted{}, errStarting
	}
	return c.config.Hub.Host(m, func() error {
		r, err := record()
		if err == nil {
			c.apply(r)
		}
		return err
	})
}

func (c *Cluster) heldRoom(id string) (r room.Room, held bool) {
	c.with(func(p *plan.Planner, _ time.Duration) { r, held = p.Room(id) })
	return r, held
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
