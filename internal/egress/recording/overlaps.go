package recording

import (
	"slices"

	"github.com/brightbay/brightrelay/internal/dataplane/codec"
)

const (
	// leastOverlapMS is more than capture times waver by.
	leastOverlapMS = 200
	// mostDrift is more than a microphone's clock runs fast. Such sound has no time to go back into.
	mostDrift = 0.03
	// longestQueueMS is how far back sound can still be moved.
	longestQueueMS = 60_000
)

// soundPacket is a frame of sound. After a break it is placed exactly, and otherwise to within slackMS.
type soundPacket struct {
	frame
	afterBreak bool
	repeats    bool // it is a second recorder's copy of a time that the first has
}

// unstacker spreads out sound whose times overlap. What stood in a queue for seconds may be dated late,
// so that the queue's end falls on one instant. The time that it needs is where the queue began.
type unstacker struct {
	place   func(soundPacket)
	pending []soundPacket
	latest  int64 // of the times that packets came with
	repeats bool  // the last packet
}

func (u *unstacker) add(frames []frame, follows bool) {
	for i, f := range frames {
		if last := len(u.pending) - 1; last >= 0 && f.at < u.pending[last].at { // a second recorder's copy
			u.flush()
		}
		afterBreak := i == 0 && !follows
		u.repeats = f.at < u.latest || f.at == u.latest && (afterBreak || u.repeats)
		u.latest, u.pending = max(u.latest, f.at), append(u.pending, soundPacket{f, afterBreak, u.repeats})
	}
	for end := len(u.pending) - 1; end > 0; {
		end = spreadBefore(u.pending[:end], u.pending[end].at)
	}
	for len(u.pending) > 0 && u.pending[len(u.pending)-1].at-u.pending[0].at > longestQueueMS {
		u.place(u.pending[0])
		u.pending = u.pending[1:]
	}
}

func (u *unstacker) flush() {
	for _, p := range u.pending {
		u.place(p)
	}
	u.pending = nil
}

// spreadBefore moves the last packets back so that they end by a time, if they overlap by much, or there is a break just before them
// that a wavering capture time may have made. It returns the last that fits as it is.
func spreadBefore(packets []soundPacket, until int64) (fits int) {
	var starts []int64
	var stacked, overlaps bool
	samples := until * 48
	for fits = len(packets) - 1; fits >= 0; fits-- {
		if samples -= codec.OpusSamples(packets[fits].data); packets[fits].at <= samples/48 {
			break
		}
		start := samples / 48
		stacked = stacked || packets[fits].at-start >= leastOverlapMS+int64(mostDrift*float64(until-start))
		overlaps, starts = overlaps || packets[fits].at-start > slackMS, append(starts, start)
	}
	if slices.Reverse(starts); stacked || overlaps && fits >= 0 && until-samples/48 < waverMS {
		for i, at := range starts {
			packets[fits+1+i].at = at
		}
	}
	return fits
}
