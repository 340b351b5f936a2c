package signal

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/brightbay/brightrelay/internal/control/lesson"
	"github.com/brightbay/brightrelay/internal/control/line"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/platform/stack"
)

// runner gives one lesson its events, one at a time, and carries out its actions.
type runner struct {
	hub     *Hub
	room    string
	dialled moment

	mu        sync.Mutex
	lesson    *lesson.Lesson
	timer     *time.Timer
	deadline  time.Time // that the timer is set for
	forgotten bool
}

func newRunner(h *Hub, roomID string) *runner {
	r := &runner{hub: h, room: roomID}
	r.lesson = lesson.New(lesson.Config{
		Room: roomID, Relay: h.config.Relay, Emit: r.do, OpenMedia: r.openMedia, Credentials: credentials{&h.config},
		Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), MediaLifetime: MediaLifetime,
		TimeOfDay: h.config.Clock.Now, Version: h.config.Version,
	}, time.Now())
	return r
}

func (r *runner) step(event func(*lesson.Lesson)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	r.lesson.SetTime(now)
	if event(r.lesson); r.lesson.Deadline().Equal(now) { // what it has made due at once needs no timer, and no goroutine
		r.lesson.Tick()
	}
	switch deadline := r.lesson.Deadline(); {
	case deadline.IsZero() || deadline.Equal(r.deadline):
	case r.timer == nil:
		r.deadline, r.timer = deadline, time.AfterFunc(time.Until(deadline), r.tick)
	default:
		r.deadline = deadline
		r.timer.Reset(time.Until(deadline))
	}
}

func (r *runner) tick() {
	stack.Grow()
	r.step(func(l *lesson.Lesson) {
		r.deadline = time.Time{}
		l.Tick()
	})
}

// do runs within a step, so it waits for nothing. What takes time gets a goroutine, whose result is another event.
func (r *runner) do(action lesson.Action) {
	h := r.hub
	switch a := action.(type) {
	case lesson.Send:
		connOf(a.Channel).Send(a.Message)
	case lesson.SendLines:
		sendLines(a)
	case lesson.Accept:
		connOf(a.Channel).decide(r, nil)
	case lesson.Refuse:
		connOf(a.Channel).decide(nil, a.Reason)
	case lesson.Settled:
		connOf(a.Channel).endTurn()
	case lesson.HangUp:
		connOf(a.Channel).hangUp(a.Reason, lastMessagesWithin)
	case lesson.Ping:
		go r.ping(a)
	case lesson.Admit:
		go r.admit(a)
	case lesson.CallStandby:
		if !h.closed.Load() { // the standbys of a relay that stops must keep their sessions
			go r.callStandby(a)
		}
	case lesson.AskOwner:
		h.Directory.AskOwner(r.room)
	case lesson.Complained:
		h.Directory.Complained(r.room)
	case lesson.Searched:
		h.Directory.Searched(r.room)
	case lesson.StoreDeparture:
		h.Directory.Left(a.Departure, 0)
	case lesson.ForwardLeave:
		h.Directory.Left(a.Departure, MediaLifetime)
	case lesson.RoleChanged:
		if h.tally(a); a.To == lesson.NoRole && h.config.ICEServers != nil {
			h.config.RevokeTURN(a.SessionID)
		}
		if a.Reason != nil {
			h.config.Log.Debug("session ended", "room", r.room, "reason", a.Reason)
		}
	case lesson.Discarded:
		if h.config.ICEServers != nil {
			h.config.RevokeTURN(a.SessionID)
		}
	case lesson.Sampled:
		h.config.ObserveLink(a.PeerStats)
	case lesson.Reported:
		h.config.Report(a.Entry)
	case lesson.Count:
		h.count(string(a))
	case lesson.Forget:
		r.forgotten = true
		h.mu.Lock()
		defer h.mu.Unlock()
		delete(h.runners, r.room)
	}
}

func (r *runner) ping(a lesson.Ping) {
	ctx := context.Background() // it ends with the channel
	if a.Within > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, a.Within)
		defer cancel()
	}
	var answered bool
	c := connOf(a.Channel)
	if b, bonded := c.Carrier.(*bond); bonded && a.Within > 0 { // it weighs a member's devices
		answered = b.pingAny(ctx)
	} else if answered = c.Ping(ctx) == nil; answered && (!bonded || !b.passed.Load()) {
		r.hub.signalled.mark()
	}
	r.step(func(l *lesson.Lesson) { l.Pong(a.Channel, a.ID, answered) })
}

// admit waits for the store, and then for a turn if the client is to have a session here.
func (r *runner) admit(a lesson.Admit) {
	stack.Grow()
	h, c, join := r.hub, connOf(a.Channel), a.Channel.Join
	ctx, stop := line.Hold(c.present, c.tellQueued)
	admit := h.Directory.Admit
	if a.Resumes {
		admit = h.Directory.Readmit
	}
	record, route, err := admit(ctx, a.Channel.Claims, a.Client, join.Seen)
	if err == nil && record.Owner == h.config.Relay && !r.resumes(c) {
		err = c.takeTurn(ctx)
	}
	stop()
	refusal, ok := errors.AsType[*protocol.Error](err)
	if err != nil && !ok {
		refusal = protocol.NewError(protocol.CodeUnavailable, err.Error())
	}
	r.step(func(l *lesson.Lesson) {
		l.Admitted(a.Channel, lesson.Admission{Record: record, Route: route, Refusal: refusal})
	})
}

func (r *runner) resumes(c *conn) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return c.resumed
}

func (r *runner) callStandby(a lesson.CallStandby) {
	stack.Grow()
	hosted, err := r.hub.Directory.Mirror(context.Background(), a.Standby, a.Mirror)
	if err != nil {
		r.hub.count("mirrors_failed")
	}
	r.step(func(l *lesson.Lesson) { l.Mirrored(a.Standby, hosted) })
}
