package endpoint

import "time"

const (
	// pacingFactor is how far above the video's rate Chromium sends its packets.
	pacingFactor = 2.5
	// pacerSlack is how much unused time the pacer may make up for, so that a
	// caller who ticks late does not slow it.
	pacerSlack = 2 * time.Millisecond
	// drainTime bounds the pacer's queue, as in Chromium: it speeds up to meet this.
	drainTime = 2 * time.Second
	// burstTime is how far Chromium sends ahead of its pace, and the most of a stall that it makes up for.
	burstTime = 40 * time.Millisecond
)

// pacer is shared by all the published videos.
type pacer struct {
	freeAt      time.Duration // when all that was sent is paid for
	heldUntil   time.Duration
	busy        bool
	queuedBytes int
	resends     []resend
	turn        int // the index of the video that sent last
}

type resend struct {
	of *outgoing
	n  int64
}

// pace sends video, resends first, and returns when it may send more.
func (e *Endpoint) pace(now time.Duration) time.Duration {
	p := &e.pacer
	for len(p.resends) > 0 || p.queuedBytes > 0 {
		if now < p.heldUntil {
			return p.heldUntil
		}
		if !p.busy {
			p.freeAt, p.busy = max(p.freeAt, now-pacerSlack), true
		}
		var size int
		if len(p.resends) > 0 {
			size = e.resendVideo(now, p.resends[0].of, p.resends[0].n)
			e.rate.resent += float64(size)
			p.resends = p.resends[:copy(p.resends, p.resends[1:])]
		} else {
			size = e.sendNext(now, e.nextInTurn())
			p.queuedBytes -= size
		}
		e.rate.sent += float64(size)
		bps := e.rate.allowed
		if e.config.Browser {
			bps = e.rate.limit // however far that is above what it sends
		}
		bytesPerSecond := max(pacingFactor*bps/8, e.drainRate(now))
		p.freeAt = max(p.freeAt, now-burstTime) + time.Duration(float64(size)/bytesPerSecond*float64(time.Second))
		if !e.config.Browser || p.freeAt-now >= burstTime {
			p.heldUntil = p.freeAt
		}
	}
	p.busy = false
	return never
}

// nextInTurn goes round the videos that have packets waiting. There must be one.
func (e *Endpoint) nextInTurn() *outgoing {
	for p := &e.pacer; ; {
		p.turn = (p.turn + 1) % len(e.videos)
		if o := e.videos[p.turn]; o.unsent < o.next {
			return o
		}
	}
}

// drainRate empties the queue before its average packet has waited drainTime.
func (e *Endpoint) drainRate(now time.Duration) (bytesPerSecond float64) {
	var waited time.Duration
	for _, o := range e.videos {
		if o.unsent < o.next {
			waited = max(waited, now-(o.packet(o.unsent).sentAt+o.lastWritten)/2)
		}
	}
	return float64(e.pacer.queuedBytes) / max(drainTime-waited, time.Millisecond).Seconds()
}
