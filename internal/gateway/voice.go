package gateway

import (
	"bytes"
	"time"
)

const (
	// mostUnspoken is a long answer, which a synthesizer may give all at once.
	mostUnspoken = 2 * time.Minute
	// A program is live while it sends pieces of up to livePiece, no more than liveLead ahead of real time. It is then passing on a stream.
	livePiece, liveLead = 120 * time.Millisecond, 300 * time.Millisecond
	// Nothing of a stream is dropped until steadyAfter of it has come within steadyDrift of real time. A synthesizer starts like a stream too.
	steadyAfter, steadyDrift = time.Second, 60 * time.Millisecond
	// longestStall is the gap after which a live program's next sound is a new stream.
	longestStall = time.Second
	// graceSlots is how late a live frame may still leave. A later one would lengthen the listeners' buffers for a minute.
	graceSlots = 8
	// hangover is the quiet frames that are encoded before a pause. They carry the copies of the last word.
	hangover = 10
)

// voice plays a program's sound out in real time, one frame in each slot of its clock. It has no lock or timer.
//
// Filling a late frame's slot with silence would delay all later sound for good. So a live program's slot waits
// for it, and the listeners' buffers take the jitter. Any queue that still builds is won back: see journal/gateway.md.
type voice struct {
	rate  int
	began time.Time
	slot  int64 // the next to be filled

	unspoken []byte
	written  time.Time
	lead     time.Duration // of the stream over real time
	live     bool
	steady   time.Duration // of the stream that came in real time
	drift    time.Duration // of that part, behind real time
	owed     int64         // slots that a stall has put the stream back by
	speaking bool          // since sound last came to an empty queue
	quiet    int           // frames in a row
	frame    []int16
}

func newVoice(rate int, now time.Time) *voice {
	return &voice{rate: rate, began: now, quiet: hangover, frame: make([]int16, samplesIn(frameTime, rate))}
}

func (v *voice) timeOf(pcm []byte) time.Duration { return timeOf(len(pcm)/sampleBytes, v.rate) }

// write queues sound, unless that would exceed mostUnspoken.
func (v *voice) write(now time.Time, pcm []byte) (fits bool) {
	queued, piece, gap := v.timeOf(v.unspoken), v.timeOf(pcm), now.Sub(v.written)
	if queued+piece > mostUnspoken {
		return false
	}
	inStep := piece <= livePiece && gap >= max(frameTime/2, piece*9/10)
	if inStep && !v.live && queued > liveLead/2 && isSilent(pcm) && isSilent(v.unspoken[len(v.unspoken)-sampleBytes*samplesIn(min(queued, liveLead), v.rate):]) {
		v.written = now // a stream that has got ahead catches up in its long pauses, until it is live again
		return true
	}
	if v.live && gap < longestStall {
		v.lead = min(max(v.lead-gap, -longestStall), queued)
	} else {
		v.lead, v.owed, v.steady, v.drift = queued, 0, 0, piece-gap
	}
	if v.lead, v.drift = v.lead+piece, v.drift+gap-piece; v.steady < steadyAfter && v.drift.Abs() > steadyDrift {
		v.steady, v.drift = 0, 0
	} else if inStep {
		v.steady += piece
	}
	v.unspoken, v.written, v.speaking, v.live = append(v.unspoken, pcm...), now, true, piece <= livePiece && v.lead <= liveLead
	return true
}

func isSilent(pcm []byte) bool { return len(bytes.TrimLeft(pcm, "\x00")) == 0 }

// clear drops the queue, and returns its length.
func (v *voice) clear() time.Duration {
	dropped := v.timeOf(v.unspoken)
	v.unspoken, v.live, v.speaking = nil, false, false
	return dropped
}

// play fills the slots that are due. A pause's have no samples. It returns when to call it again, if no write comes
// sooner, and whether the queue has just run out.
func (v *voice) play(now time.Time, say func(slot int64, samples []int16, level uint8)) (next time.Time, finished bool) {
	frameBytes, present := sampleBytes*len(v.frame), int64(now.Sub(v.began)/frameTime)
	v.live = v.live && now.Sub(v.written) < longestStall
	for v.slot <= present {
		whole := len(v.unspoken) >= frameBytes
		if until := v.openUntil(); !whole && now.Before(until) {
			return until, finished
		}
		v.limitLateness(present)
		take := min(frameBytes, len(v.unspoken))
		if !whole && v.live { // the rest of the frame is on its way
			take = 0
		}
		readSamples(v.frame, v.unspoken[:take])
		level := levelOf(v.frame)
		v.unspoken = v.unspoken[take:]
		if queued := int64(len(v.unspoken) / frameBytes); v.live && v.steady >= steadyAfter && queued > present-v.slot && (level >= quietLevel || v.owed > 0) {
			v.owed = max(0, v.owed-1)
			continue
		}
		if v.quiet++; level < quietLevel {
			v.quiet = 0
		}
		if v.quiet > hangover {
			say(v.slot, nil, silentLevel)
		} else {
			say(v.slot, v.frame, level)
		}
		if v.slot++; !whole && v.speaking && !v.live {
			v.unspoken, v.speaking, finished = nil, false, true
		}
	}
	return v.due(), finished
}

func (v *voice) due() time.Time { return v.began.Add(time.Duration(v.slot) * frameTime) }

// openUntil is how long the next slot waits for its frame. In a pause it stays open to its end, so that the next word leaves at once.
func (v *voice) openUntil() time.Time {
	switch {
	case v.quiet >= hangover:
		return v.due().Add(frameTime)
	case v.live:
		return v.written.Add(longestStall)
	}
	return v.due()
}

// limitLateness skips slots that are too long gone. Sound that was given ahead loses nothing by that.
func (v *voice) limitLateness(present int64) {
	switch excess := present - v.slot - graceSlots; {
	case excess <= 0:
	case v.live:
		v.slot, v.owed = v.slot+excess, v.owed+excess
	default:
		v.slot = present
	}
}
