package gateway

import (
	"errors"
	"time"

	"github.com/pion/opus"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/dataplane/codec"
)

const (
	// repairWait is how long sound waits behind a loss. The farthest copy comes 180 ms after its frame.
	repairWait = 220 * time.Millisecond
	// longestGap is the most that is concealed. A longer one is a mute or a failover.
	longestGap = 500 * time.Millisecond
	// longestPause outlasts the loss of two of the packets that a pause has every 400 ms.
	longestPause = 1300 * time.Millisecond
	// lagFade is the time in which a speaker's worst lateness is forgotten by a second.
	lagFade = 50 * time.Second

	opusRate = 48_000
)

var errDecoder = errors.New("the decoder has failed")

// speaker is one source of sound.
type speaker struct {
	member string
	source client.Source
}

// heard is one Opus packet.
type heard struct {
	speaker
	timestamp         uint32
	captured, arrived time.Time
	packet            []byte
}

// ear turns one speaker's packets into unbroken sound. It has no lock or timer.
//
// A pause has almost no packets, but a recognizer needs to hear it to know that a turn has ended.
// So silence is made up as time passes, as far behind as this speaker's packets have lately come.
type ear struct {
	rate    int
	deliver func(captured time.Time, samples []int16, concealed bool)
	decoder opus.Decoder
	samples []int16

	end     uint32    // the timestamp after the last sound delivered
	endTime time.Time // its capture time
	arrived time.Time // of the last packet
	lag     time.Duration
	surplus time.Duration // silence that was made up for a time that had speech after all
	paused  bool
}

func newEar(rate int, deliver func(captured time.Time, samples []int16, concealed bool)) *ear {
	e := &ear{rate: rate, deliver: deliver, samples: make([]int16, codec.OpusMostSamples*rate/opusRate)}
	_ = e.decoder.Init(rate, 1) // each of rates is valid
	return e
}

func (e *ear) hear(h heard) {
	gap, limit := timeOf(int(int32(h.timestamp-e.end)), opusRate), longestGap
	if e.paused {
		limit = longestPause
	}
	if gap.Abs() > limit || h.arrived.Sub(e.arrived) > longestPause {
		gap = 0
	}
	for ; gap >= frameTime; gap -= frameTime {
		e.makeUp(h.captured.Add(-gap))
	}
	samples, sound := e.decode(h.packet)
	length := timeOf(len(samples), e.rate)
	e.lag = min(max(h.arrived.Sub(h.captured)-length, e.lag-h.arrived.Sub(e.arrived)/(lagFade/time.Second)), longestGap)
	e.arrived, e.paused = h.arrived, codec.OpusIsSilence(h.packet)
	if gap < 0 && levelOf(samples) >= quietLevel { // silence has been made up for its time
		return
	}
	e.surplus += max(0, -gap)
	e.deliver(h.captured, samples, !sound)
	e.end, e.endTime = h.timestamp+uint32(samplesIn(length, opusRate)), h.captured.Add(length)
}

// fill delivers a pause's silence up to now. It returns when more is due, or zero.
func (e *ear) fill(now time.Time) (next time.Time) {
	for e.paused {
		if next = e.endTime.Add(e.lag + 2*frameTime); next.Sub(e.arrived) > longestPause {
			break
		} else if next.After(now) {
			return next
		}
		e.makeUp(e.endTime)
		e.end, e.endTime = e.end+uint32(samplesIn(frameTime, opusRate)), e.endTime.Add(frameTime)
	}
	return time.Time{}
}

// makeUp delivers a stand-in. It leaves out as much silence as was too much before, so the sound keeps pace with the clock.
func (e *ear) makeUp(captured time.Time) {
	if e.paused && e.surplus >= frameTime {
		e.surplus -= frameTime
		return
	}
	e.deliver(captured, e.standIn(), !e.paused)
}

// standIn is a frame for which no packet has come.
func (e *ear) standIn() []int16 {
	frame := e.samples[:samplesIn(frameTime, e.rate)]
	if e.paused || e.guarded(func() error { return e.decoder.DecodePLC(frame) }) != nil {
		clear(frame)
	}
	return frame
}

// decode conceals a packet that is not Opus, and then reports false.
func (e *ear) decode(packet []byte) (samples []int16, ok bool) {
	if codec.OpusIsSilence(packet) {
		samples = e.samples[:min(len(e.samples), max(int(codec.OpusSamples(packet))*e.rate/opusRate, samplesIn(frameTime, e.rate)/8))]
		clear(samples)
		return samples, true
	}
	var count int
	if e.guarded(func() (err error) { count, err = e.decoder.DecodeToInt16(packet, e.samples); return err }) != nil || count == 0 {
		return e.standIn(), false
	}
	return e.samples[:count], true
}

// guarded starts the decoder afresh if it panics. Any member chooses its input, and the process has other lessons.
func (e *ear) guarded(decode func() error) (err error) {
	defer func() {
		if recover() != nil {
			e.decoder, _ = opus.NewDecoderWithOutput(e.rate, 1)
			err = errDecoder
		}
	}()
	return decode()
}
