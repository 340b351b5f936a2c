package endpoint

import (
	"cmp"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/track"
)

// Chromium's limits on asking for packets and keyframes.
const (
	nackInterval = 20 * time.Millisecond
	defaultRTT   = 100 * time.Millisecond
	mostMissing  = 1000
	mostTries    = 100
	// audioPatience is how long a lost audio packet is worth asking for.
	audioPatience = time.Second

	// The relay offers rtx-time=400. Chromium then waits that long for its first
	// keyframe, and three times as long for any later frame.
	keyframeWait = 400 * time.Millisecond
	frameWait    = 3 * keyframeWait
	// A stream that has been silent for this long is taken to be switched off.
	inactiveAfter = 5 * time.Second

	// seqsPerNACK fits a packet even if no two numbers share an entry.
	seqsPerNACK = 300
)

// requests is what one stream is waiting for.
type requests struct {
	newest      int64     // gaps below it have been noticed
	missing     []missing // in rising order
	keyframeDue time.Duration
	listDue     time.Duration // when all missing audio may be asked for again
	sent        sentCount

	spamDue time.Duration
	recent  []int64 // for Quirks.NACKEverything: newest as of the last few ticks
}

// sentCount follows the relay's count of packets, which shows a loss that no later packet does.
type sentCount struct {
	newest  int64 // the number that the count has reached
	highest int64 // the stream's, at the last report
	grewAt  time.Duration
}

func (c *sentCount) reported(now time.Duration, more int32, highest int64) {
	if more > 0 {
		c.newest, c.grewAt = max(c.newest, c.highest)+int64(more), now
	}
	c.highest = highest
}

type missing struct {
	n              int64
	noticed, asked time.Duration
	tries          int
}

func (r *requests) find(n int64) (int, bool) {
	return slices.BinarySearchFunc(r.missing, n, func(m missing, n int64) int { return cmp.Compare(m.n, n) })
}

// arrived returns when the packet was noticed to be missing, if it was.
func (r *requests) arrived(n int64) (noticed time.Duration) {
	if n > r.newest {
		return 0
	}
	if i, found := r.find(n); found {
		noticed = r.missing[i].noticed
		r.missing = slices.Delete(r.missing, i, i+1)
	}
	return noticed
}

// decoded gives up on everything before a frame that could be played.
func (r *requests) decoded(now time.Duration, last int64) {
	r.keyframeDue = now + frameWait
	if len(r.missing) > 0 {
		i, _ := r.find(last)
		r.missing = slices.Delete(r.missing, 0, i)
	}
}

// noteGap lists the packets that n shows to be missing, and asks at once for video.
func (e *Endpoint) noteGap(now time.Duration, s *incoming, n int64) {
	r := &s.requests
	first := r.newest + 1
	r.newest = max(r.newest, n)
	if n <= first {
		return
	}
	if int64(len(r.missing))+n-first > mostMissing {
		r.missing = r.missing[:0]
		if s.video {
			e.requestKeyframe(s)
		}
		return
	}
	for m := max(first, s.needed); m < n; m++ {
		if s.mark(m) == 0 {
			r.missing = append(r.missing, missing{n: m, noticed: now})
		}
	}
	if s.video {
		e.requestMissing(now, s, func(m *missing) bool { return m.tries == 0 })
	}
}

func (e *Endpoint) repeatRequests(now time.Duration) {
	for _, s := range e.streams {
		if s.highest == 0 {
			continue
		}
		if s.video {
			e.repeatVideoNACKs(now, s)
			e.checkStall(now, s)
		} else if s.frames != nil {
			e.releaseAudio(now, s)
		}
		e.pester(now, s)
	}
}

// requestAudio runs at each arrival, since audio has no timer. It asks for all that
// is missing once in a round trip and a half, and in between only for a new gap.
func (e *Endpoint) requestAudio(now time.Duration, s *incoming) {
	r, rtt := &s.requests, cmp.Or(e.stats.RTT, defaultRTT)
	r.missing = slices.DeleteFunc(r.missing, func(m missing) bool { return now-m.noticed+rtt > audioPatience })
	if len(r.missing) == 0 {
		return
	}
	all := now >= r.listDue
	if all {
		r.listDue = now + rtt*3/2 + resendMargin
	}
	e.requestMissing(now, s, func(m *missing) bool { return all || m.tries == 0 })
}

func (e *Endpoint) repeatVideoNACKs(now time.Duration, s *incoming) {
	r, rtt := &s.requests, cmp.Or(e.stats.RTT, defaultRTT)
	r.missing = slices.DeleteFunc(r.missing, func(m missing) bool { return m.tries >= mostTries || m.n <= s.highest-Window })
	e.requestMissing(now, s, func(m *missing) bool { return now-m.asked >= rtt })
}

func (e *Endpoint) requestMissing(now time.Duration, s *incoming, due func(*missing) bool) {
	e.seqs = e.seqs[:0]
	for i := range s.requests.missing {
		if m := &s.requests.missing[i]; due(m) {
			m.asked, m.tries = now, m.tries+1
			e.seqs = append(e.seqs, uint16(m.n))
		}
	}
	e.request(now, s.ssrc, e.seqs)
}

// checkStall asks for a keyframe when nothing has been decoded for too long,
// unless the stream is off or a keyframe is arriving.
func (e *Endpoint) checkStall(now time.Duration, s *incoming) {
	r := &s.requests
	if now < r.keyframeDue {
		return
	}
	r.keyframeDue = now + frameWait
	if s.needed == 0 {
		r.keyframeDue = now + keyframeWait
	}
	if s.mayBeStuck(now) && (s.lastKeyframeAt == 0 || now-s.lastKeyframeAt >= keyframeWait) {
		e.requestKeyframe(s)
	}
}

// mayBeStuck is for a video that has had no frame for a while. A screen may just be still, so it needs a sign of a later picture.
func (s *incoming) mayBeStuck(now time.Duration) bool {
	if s.name.Track != track.Screen {
		return now-s.lastPacketAt < inactiveAfter
	}
	r := &s.requests
	lacks := s.unheard || s.mark(s.highest)&markEndsFrame == 0 || s.needed <= max(s.highest, r.sent.newest)
	return lacks && now-max(s.lastPacketAt, r.sent.grewAt) < inactiveAfter
}

func (e *Endpoint) requestKeyframe(s *incoming) {
	e.stats.PLIsSent++
	e.config.Output.SendRTCP(wire.AppendPLI(e.scratch[:0], e.ssrc(), s.ssrc))
}

func (e *Endpoint) sendNACK(ssrc uint32, seqs []uint16) {
	e.stats.NACKsSent += uint64(len(seqs))
	for part := range slices.Chunk(seqs, seqsPerNACK) {
		e.config.Output.SendRTCP(wire.AppendNACK(e.scratch[:0], e.ssrc(), ssrc, part))
	}
}
