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
)

type pacer struct {
	freeAt      time.Duration
	busy        bool
	queuedBytes int
	resends     []int64
	rtxIndex    int64
}

// pace sends video, resends first, and returns when it may send more.
func (e *Endpoint) pace(now time.Duration) time.Duration {
	p := &e.pacer
	for len(p.resends) > 0 || e.video.unsent < e.video.next {
		if now < p.freeAt {
			return p.freeAt
		}
		if !p.busy {
			p.freeAt, p.busy = max(p.freeAt, now-pacerSlack), true
		}
		var size int
		if len(p.resends) > 0 {
			size = e.resendVideo(now, p.resends[0])
			p.resends = p.resends[:copy(p.resends, p.resends[1:])]
		} else {
			size = e.sendNext(now, &e.video)
			p.queuedBytes -= size
		}
		bytesPerSecond := max(pacingFactor*e.rate.allowed/8, e.drainRate(now))
		// Chromium makes up for at most this much of a stall.
		const burstLimit = 40 * time.Millisecond
		p.freeAt = max(p.freeAt, now-burstLimit) + time.Duration(float64(size)/bytesPerSecond*float64(time.Second))
	}
	p.busy = false
	return never
}

// drainRate empties the queue before its average packet has waited drainTime.
func (e *Endpoint) drainRate(now time.Duration) (bytesPerSecond float64) {
	o := &e.video
	if o.unsent == o.next {
		return 0
	}
	waited := now - (o.packet(o.unsent).sentAt+o.lastWritten)/2
	return float64(e.pacer.queuedBytes) / max(drainTime-waited, time.Millisecond).Seconds()
}
