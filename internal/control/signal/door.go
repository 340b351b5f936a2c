package signal

import (
	"context"
	"sync"
	"time"

	"github.com/brightbay/brightrelay/internal/control/lesson"
	"github.com/brightbay/brightrelay/internal/control/token"
	"github.com/brightbay/brightrelay/internal/dataplane/shard"
	"github.com/brightbay/brightrelay/internal/platform/perkey"
)

// A dial at the door is asked about at each reviewDoorEvery. Its room is read once, after longer than most dials of a rush wait.
const reviewDoorEvery, locateAfter = 200 * time.Millisecond, time.Second

// pacer is a shard.Pacer.
type pacer interface {
	Wait(context.Context) error
	Charge(time.Duration)
}

// door holds dials back until media leaves time for them.
type door struct {
	newLessons, running, resuming, sentOn, refused, leaving pacer
	dials                                                   perkey.Shared[dialler, struct{}] // that are waiting, or being admitted

	mu      sync.Mutex
	parties map[string]*party // by room
}

// party is the dials of a new lesson. They share a place, so that none is left alone in it.
type party struct {
	dials  int
	passed chan struct{}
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

// caller is what the door can find out about a dial.
type caller struct {
	room     string
	runsHere bool
	// sentOn and runsElsewhere each say that it needs only a redirect. The second takes a read.
	sentOn, runsElsewhere func() bool
}

// pass returns once a dial may go on, or its client has gone. Call done once it is admitted or refused.
// The members of a running lesson have a line of their own, and so have newcomers who will get no session here.
func (d *door) pass(ctx context.Context, who caller) (done func(), passed bool) {
	line := d.running
	switch {
	case who.runsHere:
	case who.sentOn():
		line = d.sentOn
	default:
		p := d.joinParty(who.room)
		if line = d.await(ctx, p, who); !d.leaveParty(who.room, p) {
			return func() { d.newLessons.Charge(-shard.SessionPrice) }, ctx.Err() == nil
		}
	}
	return func() {}, line != nil && line.Wait(ctx) == nil
}

// await returns nil once the party has passed or the client has gone, unless another line turns out to be the dial's.
func (d *door) await(ctx context.Context, p *party, who caller) pacer {
	for waited := reviewDoorEvery; ; waited += reviewDoorEvery {
		select {
		case <-p.passed:
			return nil
		case <-ctx.Done():
			return nil
		case <-time.After(reviewDoorEvery):
		}
		if who.sentOn() {
			return d.sentOn
		} else if waited == locateAfter && who.runsElsewhere() {
			return d.running
		}
	}
}

// leaveParty fails once the party has passed.
func (d *door) leaveParty(roomID string, p *party) (left bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if left = d.parties[roomID] == p; left {
		p.dials--
	}
	return left
}

func (d *door) joinParty(roomID string) *party {
	d.mu.Lock()
	defer d.mu.Unlock()
	p := d.parties[roomID]
	if p == nil {
		if p = (&party{passed: make(chan struct{})}); d.parties == nil {
			d.parties = map[string]*party{}
		}
		d.parties[roomID] = p
		go d.keepPlace(roomID, p)
	}
	p.dials++
	return p
}

// keepPlace outlasts the party's dials, so that a client which does not heed `queued`, and dials again, does not start again.
func (d *door) keepPlace(roomID string, p *party) {
	_ = d.newLessons.Wait(context.Background())
	d.mu.Lock()
	delete(d.parties, roomID)
	d.mu.Unlock()
	d.newLessons.Charge(time.Duration(p.dials-1) * (shard.DialPrice + shard.SessionPrice)) // the wait has paid for one
	close(p.passed)
}

// leave returns once there is time to see someone out. Lessons end on the hour, as they begin.
func (d *door) leave() { _ = d.leaving.Wait(context.Background()) }
