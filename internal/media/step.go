package media

import (
	"time"

	"github.com/brightbay/brightrelay/internal/media/keyframe"
)

// The relay never renumbers, so a stream that a viewer is not sent runs away from it. After half a cycle
// of numbers, both its SRTP and its packet buffer would take new packets for old ones. Any packet keeps
// SRTP in step, but Firefox's buffer follows only frames that it has decoded. journal/srtp-rollover.md has the trials.
const (
	halfCycle = 1 << 15
	// From refreshAfter numbers behind, a viewer gets the next keyframe that comes anyway. From
	// refreshBy, two minutes of the usual video, one is asked for. That leaves four tries, refreshRetry apart.
	refreshAfter = 12_000
	refreshBy    = 21_000
	refreshRetry = 3000
	// If they all fail, a viewer whose decoder cannot follow asks for keyframes in this span after the video returns.
	stuckFrom, stuckUntil = 700 * ms, 5 * time.Second
)

// stepEvery is how many numbers a room's streams may advance before its viewers are looked at out of turn.
const stepEvery = 500

// longestOffRun keeps a track that is off within its viewers' reach, even if it then jumps as far as it may.
const longestOffRun = widestGap - maxSkipped - stepEvery

// noteAdvance has the next tick look at the viewers only after a packet that is held, and so can be sent.
func (r *Room) noteAdvance(numbers int64, held bool) {
	r.advanced += numbers
	r.stepDue = r.stepDue || held && r.advanced >= stepEvery
}

// keepViewersInStep is for streams that run too fast for the upkeep: in a burst, or over their rate, when few packets are held.
func (r *Room) keepViewersInStep(now time.Duration) {
	r.advanced, r.stepDue = 0, false
	for _, p := range r.peers {
		for _, c := range p.down.claims {
			for _, sub := range c.subscriptions {
				sub.keepInStep(now)
			}
		}
	}
}

// keepInStep sends a stopped stream's odd packet, if the subscriber's SRTP would otherwise lose count.
// No packet of a track that is off may be sent. If that runs on, its publisher must start anew, or all its viewers would have to.
func (sub *subscription) keepInStep(now time.Duration) {
	if sub.flowing || sub.role == withdrawn || !sub.stream.video && !sub.stream.off && sub.role != idle {
		return
	}
	packets := &sub.stream.packets
	if sub.stream.off {
		if sub.index.lastSent > sub.leftAfter && packets.End()-sub.index.lastSent > longestOffRun {
			sub.stream.up.peer.desync()
		}
		return
	}
	for seq := max(sub.repair.Next(), packets.First(), sub.stream.onFrom); sub.index.behind(packets.End()-1) && seq < packets.End(); seq++ {
		if sub.index.behind(seq) && packets.Holds(packets.At(seq)) && sub.index.reach(seq) {
			sub.skipTo(seq)
			sub.down.sendFirst(now, sub, seq)
			sub.repair.Spoil(seq, seq+1)
			sub.brokenAt = max(sub.brokenAt, seq)
			sub.watchRepairs()
		}
	}
}

// refresh sends an idle video's viewer a whole keyframe now and then. Call it at each upkeep.
func (sub *subscription) refresh(now time.Duration) {
	s := sub.stream
	end := s.packets.End()
	switch behind := end - sub.decoded; {
	case sub.role >= leaving:
		if sub.flowing && (!sub.outOfStep() || now-sub.startedAt > stuckUntil) {
			sub.decoded = sub.repair.Next()
		}
	case sub.role == idle:
		if sub.decoded != 0 && behind >= refreshAfter && end >= sub.refreshFrom && !sub.outOfStep() && !s.source.Withheld() {
			sub.setRole(now, refreshing)
		}
	case sub.plays(now):
		sub.decoded = sub.repair.Next()
		sub.setRole(now, idle)
	case sub.startedAt >= sub.castAt && !sub.flowing || sub.outOfStep() || s.source.Withheld():
		sub.refreshFrom = end + refreshRetry
		sub.setRole(now, idle)
	case !sub.flowing && behind%(2*halfCycle) >= refreshBy && s.source.Sending() && !sub.down.path.Dark():
		s.need(now, keyframe.Need{Risk: keyframe.Certain, Viewer: sub.viewer})
	}
}

// outOfStep reports whether the stream's new packets would look older than the last that the viewer decoded.
func (sub *subscription) outOfStep() bool {
	return sub.decoded != 0 && (max(sub.stream.packets.End(), sub.stream.resumesAt)-sub.decoded)&halfCycle != 0
}

// stuck reports whether a viewer's request for a keyframe shows that only a new connection can bring the picture back.
func (sub *subscription) stuck(now time.Duration) bool {
	return sub.role == chosen && sub.outOfStep() && now-sub.startedAt > stuckFrom && sub.plays(now)
}

// mayWaitForWrap reports whether a stream has been held back for under maxWrapWait.
func (sub *subscription) mayWaitForWrap(now time.Duration) bool {
	return now-max(sub.stoppedAt, sub.stream.beganAt) < maxWrapWait
}
