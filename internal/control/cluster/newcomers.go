package cluster

import (
	"context"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
	"github.com/brightbay/brightrelay/internal/control/lesson"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// A client that waits for an answer dials another node twice a second, and one that is told to try again only every 3 s. Behind a
// full network, a waiting crowd's dials would hold up the very writes that refuse it. So there a newcomer does not wait for the store.
const (
	// answerNewcomerWithin is before a client asks by other ways.
	answerNewcomerWithin = 250 * time.Millisecond
	// enquiryKept spans a client's round of its nodes.
	enquiryKept = 15 * time.Second
)

var errNetworkFull error = store.UnavailableError("this relay's network is full")

// enquiry is an admission that goes on after its dial has been answered.
type enquiry struct {
	done  chan struct{}
	room  room.Room
	route protocol.Route
	err   error
}

// admitBriefly is admit that gives up soon. What the store then says serves the room's next dial.
func (c *Cluster) admitBriefly(ctx context.Context, j *joiner) (room.Room, protocol.Route, error) {
	id, e := j.claims.Room, &enquiry{done: make(chan struct{})}
	var known room.Room
	if last, asked := c.enquiries.LoadOrStore(id, e); asked {
		select {
		case <-last.(*enquiry).done:
		case <-time.After(answerNewcomerWithin):
			return c.turnAway(j, known)
		}
		known = last.(*enquiry).room
		if plan.StaysRefused(known, c.config.Clock.Now()) && lesson.Admissible(known, j.claims, j.client, j.seen) == nil {
			return known, protocol.Route{}, c.refuseAsFull()
		}
		c.enquiries.Store(id, e)
	}
	go func() {
		e.room, e.route, e.err = c.admit(context.WithoutCancel(ctx), j)
		close(e.done)
		time.AfterFunc(enquiryKept, func() { c.enquiries.CompareAndDelete(id, e) })
	}()
	select {
	case <-e.done:
		return e.room, e.route, e.err
	case <-time.After(answerNewcomerWithin):
		return c.turnAway(j, known)
	}
}

// turnAway still shows a latecomer the way to a running lesson.
func (c *Cluster) turnAway(j *joiner, known room.Room) (room.Room, protocol.Route, error) {
	c.count("newcomers_put_off", 1)
	return room.Room{}, c.guessRoute(j.claims, j.client, func() room.Room { return known }), errNetworkFull
}
