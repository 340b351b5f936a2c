package signal

import (
	"context"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/brightbay/brightrelay/internal/control/lesson"
	"github.com/brightbay/brightrelay/internal/control/token"
	"github.com/brightbay/brightrelay/internal/dataplane/shard"
	"github.com/brightbay/brightrelay/internal/platform/perkey"
)

// pacer is a shard.Pacer.
type pacer interface {
	Wait(context.Context) error
	Charge(time.Duration)
}

// door holds dials back until media leaves time for them. They wait before the carrier's
// handshake, so one that gives up has cost next to nothing.
type door struct {
	newLessons, running, leaving pacer
	parties                      singleflight.Group               // by room
	dials                        perkey.Shared[dialler, struct{}] // that are waiting, or being admitted
}

// newMemberLimiter bounds what a relay queues or keeps for a token, which may be a removed member's.
// It allows twice as much as a member may join, so a sound client never meets it.
func newMemberLimiter() *perkey.Limiter[dialler] {
	return perkey.NewLimiter[dialler](time.Second/opensPerSecond/2, 2*lesson.JoinBurst)
}

// dialler is whom a token stands for.
type dialler struct{ room, member, incarnation string }

func diallerOf(claims token.Claims) dialler {
	return dialler{claims.Room, claims.Member, claims.Incarnation}
}

// enter counts a member's dial until leave, unless they have as many under way as they may make at once.
func (d *door) enter(who dialler) (leave func(), ok bool) {
	_, leave, ok = d.dials.Use(who, struct{}{}, lesson.JoinBurst)
	return leave, ok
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
