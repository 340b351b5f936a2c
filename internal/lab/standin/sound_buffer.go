package standin

import (
	"slices"
	"time"
)

// The outline of Chromium's buffer for sound. journal/stale-sound.md compares it with the real one.
const (
	// It takes the longest wait of each soundSample, beyond the quickest packet of soundMemory.
	soundMemory, soundSample = 2 * time.Second, 500 * time.Millisecond
	// Its target covers soundCovers of those, each of which keeps soundForgets of the earlier ones.
	soundBucket, soundCovers, soundForgets = 20 * time.Millisecond, 0.95, 0.983
	// It plays faster by so much to come down to that, and the picture follows the sound as fast.
	catchUp, lipSync = 0.1, 0.08
	// pipeline is what capture, coding and display add to a frame's delay.
	pipeline = 55 * time.Millisecond
)

// The rules of web/sdk/worker/catch-up.js, but that a rush is left out as it comes.
const (
	spellBeyond, spellMost, spellOver = 110 * time.Millisecond, 300 * time.Millisecond, time.Second
	mostAhead                         = 40 * time.Millisecond
)

// soundBuffer says how long a browser holds a picture back for the sound that goes with it.
type soundBuffer struct {
	waits               [soundMemory / soundBucket]float32
	samples             int
	sampledAt, longest  time.Duration
	target              time.Duration
	quickest            runningMin
	newest, heardAt     time.Duration // the newest packet's send time, and the arrival of the last that was played
	playout, pictureLag time.Duration // from a send

	shift, slippedAt time.Duration // by which the worker makes timestamps later, and when it last grew
}

// take takes a packet, and the least buffer that the page asks for. It reports whether a worker leaves it out.
func (b *soundBuffer) take(now, sent, least time.Duration, worker bool) (withheld bool) {
	if sent < b.newest { // A resend sizes nothing.
		return false
	}
	if b.newest = sent; worker && b.restamp(now, sent, least) {
		return true
	}
	delay := now - sent - b.shift
	b.quickest.add(sent, delay)
	quickest := b.quickest.since(sent - soundMemory)
	if now-b.sampledAt > soundSample {
		b.sample(now)
	}
	b.longest = max(b.longest, delay-quickest)
	elapsed := float64(min(now-b.heardAt, soundSample))
	b.playout = max(b.playout-time.Duration(catchUp*elapsed), delay, quickest+max(b.target, least))
	most := time.Duration(lipSync * elapsed)
	b.pictureLag += min(max(b.playout+b.shift-b.pictureLag, -most), most)
	b.heardAt = now
	return false
}

// restamp changes the shift so that a packet looks on time, and reports whether that takes its place.
func (b *soundBuffer) restamp(now, sent, least time.Duration) (leftOut bool) {
	quickest := b.quickest.since(sent - soundMemory)
	if quickest == Never {
		return false
	}
	late, room := now-sent-b.shift-quickest, max(b.target-soundBucket, soundBucket, least)
	tolerated := max(min(b.target+spellBeyond, spellMost), least+2*soundBucket)
	if now-b.slippedAt < spellOver {
		tolerated = room
	}
	switch {
	case late > tolerated:
		b.shift, b.slippedAt, b.longest = b.shift+late-room, now, max(b.longest, tolerated)
	case late < 0 && b.shift > mostAhead:
		b.shift += late
		return -late > soundBucket/2
	}
	return false
}

func (b *soundBuffer) sample(now time.Duration) {
	longest := int(b.longest / soundBucket)
	if b.sampledAt, b.longest = now, 0; longest >= len(b.waits) {
		return
	}
	b.samples++
	keeps, covered := min(soundForgets, 1-2/float32(b.samples+1)), float32(0)
	for i := range b.waits {
		if b.waits[i] *= keeps; i == longest {
			b.waits[i] += 1 - keeps
		}
		if covered < soundCovers {
			b.target = time.Duration(i+1) * soundBucket
		}
		covered += b.waits[i]
	}
}

// runningMin has each value that is lower than all since.
type runningMin []timedValue

type timedValue struct{ at, value time.Duration }

func (m *runningMin) add(at, value time.Duration) {
	for len(*m) > 0 && (*m)[len(*m)-1].value >= value {
		*m = (*m)[:len(*m)-1]
	}
	*m = append(*m, timedValue{at, value})
}

// since forgets what is older, and returns the least of the rest, or Never.
func (m *runningMin) since(at time.Duration) time.Duration {
	for len(*m) > 0 && (*m)[0].at <= at {
		*m = slices.Delete(*m, 0, 1)
	}
	if len(*m) == 0 {
		return Never
	}
	return (*m)[0].value
}
