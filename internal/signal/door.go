package signal

import (
	"context"
	"net/http"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/brightbay/brightrelay/internal/protocol"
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
	newLessons, running, leaving pacer
	parties                      singleflight.Group // by room
}

// pass runs admit once a dial may go on, or returns false if its client has gone. The members of a lesson
// that is here have a line of their own. Those of a new one share a place, so that none is left alone in it.
func (d *door) pass(ctx context.Context, roomID string, isHere bool, admit func()) bool {
	if isHere {
		if d.running.Wait(ctx) != nil {
			return false
		}
	} else {
		if !d.awaitParty(ctx, roomID) {
			return false
		}
		defer d.newLessons.Charge(-shard.SessionPrice)
	}
	admit()
	return true
}

func (d *door) awaitParty(ctx context.Context, roomID string) bool {
	for ctx.Err() == nil {
		paid := false
		_, err, _ := d.parties.Do(roomID, func() (any, error) {
			paid = true
			return nil, d.newLessons.Wait(ctx)
		})
		if err == nil && ctx.Err() == nil {
			if !paid {
				d.newLessons.Charge(shard.DialPrice + shard.SessionPrice)
			}
			return true
		}
	}
	return false
}

// leave returns once there is time to see someone out. Lessons end on the hour, as they begin.
func (d *door) leave() { _ = d.leaving.Wait(context.Background()) }

// ServeHTTP serves protocol.Path.
func (h *Hub) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	join, refusal := protocol.ParseJoin(r)
	var roomID string // all bad tokens share a place
	if claims, err := h.config.Tokens.Verify(join.Token, h.config.Clock.Now()); err == nil {
		roomID = claims.Room
	}
	h.mu.Lock()
	isHere := h.lessons[roomID] != nil
	h.mu.Unlock()
	if !h.door.pass(r.Context(), roomID, isHere, func() { h.accept(w, r, join, refusal) }) {
		h.count("gave_up_waiting")
	}
}
