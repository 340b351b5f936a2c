package signal

import (
	"context"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/brightbay/brightrelay/internal/shard"
)

// pacer is a shard.Pacer.
type pacer interface {
	Wait(context.Context) error
	Charge(time.Duration)
}

// door holds dials back until media leaves time for them. They wait before the WebSocket's
// handshake, so one that gives up has cost next to nothing.
type door struct {
	newLessons, running pacer
	parties             singleflight.Group // by room
}

// pass returns once a dial may go on, or false if its client has gone. The members of a lesson
// that is here have a line of their own. Those of a new one share a place, so that none is left alone in it.
func (d *door) pass(ctx context.Context, roomID string, isHere bool) bool {
	if isHere {
		return d.running.Wait(ctx) == nil
	}
	for ctx.Err() == nil {
		paid := false
		_, err, _ := d.parties.Do(roomID, func() (any, error) {
			paid = true
			return nil, d.newLessons.Wait(ctx)
		})
		if err == nil {
			if !paid {
				d.newLessons.Charge(shard.DialPrice)
			}
			return ctx.Err() == nil
		}
	}
	return false
}

// awaitDoor takes a token that is not checked yet. All bad ones share a place.
func (h *Hub) awaitDoor(ctx context.Context, signed string) bool {
	var roomID string
	if claims, err := h.config.Tokens.Verify(signed, h.config.Clock.Now()); err == nil {
		roomID = claims.Room
	}
	h.mu.Lock()
	isHere := h.lessons[roomID] != nil
	h.mu.Unlock()
	passed := h.door.pass(ctx, roomID, isHere)
	if !passed {
		h.count("gave_up_waiting")
	}
	return passed
}
