package standin

import "time"

const (
	// Those who speak in turn each have the floor for turnLength, of which the last turnPause is silent.
	turnLength, turnPause = 4 * time.Second, time.Second
	// comfortEvery is how often Opus DTX sends a frame of the background noise.
	comfortEvery = 420 * time.Millisecond
	silenceLevel = 127
)

// silence is the pause that a person who speaks in turn is in, if any.
func (p *Person) silence(now time.Duration) (_ Span, silent bool) {
	var start, round time.Duration
	for _, other := range p.room.people {
		if other == p {
			start = round
		}
		if other.microphone.inTurn {
			round += turnLength
		}
	}
	sinceTurn := (now + round - start) % round
	return Span{now, now - sinceTurn + round}, sinceTurn >= turnLength-turnPause
}

// sendSilence reports whether the person is silent, and then sends what Chromium would: now and then a frame, and
// one byte after it. Those have no stamp, since a listener loses nothing with them.
func (p *Person) sendSilence(now time.Duration, timestamp uint32) bool {
	m := &p.microphone
	if !m.inTurn {
		return false
	}
	pause, silent := p.silence(now)
	if !silent {
		m.silentFrames = 0
		return false
	}
	m.quiet.add(pause)
	m.silentFrames++
	if phase := m.silentFrames % max(2, int(comfortEvery/m.interval)); phase <= 1 && p.sink != nil {
		size := 1
		if phase == 0 {
			size = min(maxPayload, max(minAudioPayload, m.opusBytes()))
		}
		clear(p.payload[:size])
		p.payload[0] = opusFullBand20ms
		p.sink.WriteAudio(now, timestamp, silenceLevel, p.payload[:size])
	}
	return true
}
