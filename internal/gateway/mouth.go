package gateway

import (
	"context"
	"sync"
	"time"

	"github.com/pion/opus"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/platform/mailbox"
)

const (
	// mostSpeechBps is all that wideband speech gains from.
	mostSpeechBps = 32_000
	// complexity leaves out the encoder's costliest search: journal/gateway.md.
	complexity = 3
	// heardWithin covers resends and a listener's buffer on a lossy link. A leave empties that buffer.
	heardWithin = time.Second
)

// pausePacket is Opus's header for a wideband frame of 20 ms, with nothing after it.
var pausePacket = []byte{0x48}

// mouth runs a voice, and encodes what it plays. Any goroutine may call it.
type mouth struct {
	wake chan struct{}

	mu        sync.Mutex
	voice     *voice
	resampler *resampler
	encoder   *opus.Encoder
	muted     bool
	spokeAt   time.Time // its last frame that was not quiet
	packet    [client.MaxPayload]byte
}

func newMouth(rate int) *mouth {
	encoder, _ := opus.NewEncoder(opus.WithBitrate(mostSpeechBps), opus.WithComplexity(complexity)) // the options are valid
	return &mouth{wake: make(chan struct{}, 1), voice: newVoice(rate, time.Now()), resampler: newResampler(rate), encoder: encoder}
}

// write takes a muted program's sound as spoken at once, so none of it is heard when the mute ends.
func (m *mouth) write(pcm []byte) (fits bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	defer mailbox.Ring(m.wake)()
	if m.muted {
		pcm = nil
	}
	return m.voice.write(time.Now(), pcm)
}

func (m *mouth) clear() time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	defer mailbox.Ring(m.wake)()
	return m.voice.clear()
}

// setMuted returns how much speech that has dropped.
func (m *mouth) setMuted(muted bool) (dropped time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.muted = muted; muted {
		return m.voice.clear()
	}
	return 0
}

// lastWordsIn is how long listeners may still need to hear what has been spoken.
func (m *mouth) lastWordsIn() time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	return time.Until(m.spokeAt.Add(heardWithin))
}

func (m *mouth) setBitrate(bps int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	_ = m.encoder.SetBitrate(min(bps, mostSpeechBps)) // the client's rates are all valid
}

// encode returns a frame's packet, which is valid until the next call.
func (m *mouth) encode(samples []int16) ([]byte, error) {
	if samples == nil {
		return pausePacket, nil
	}
	size, err := m.encoder.EncodeSILK(m.resampler.convert(samples), opus.BandwidthWideband, m.packet[:])
	return m.packet[:size], err
}

// run speaks until ctx ends, and calls finished whenever all has been spoken.
func (m *mouth) run(ctx context.Context, lesson *client.Client, metrics *metrics, finished func()) (err error) {
	say := func(slot int64, samples []int16, level uint8) {
		if level < quietLevel {
			m.spokeAt = time.Now()
		}
		var packet []byte
		if packet, err = m.encode(samples); err == nil {
			metrics.spoken.Add(timeOf(len(samples), m.voice.rate).Seconds())
			err = lesson.WriteAudio(uint32(slot*int64(samplesIn(frameTime, opusRate))), level, packet)
		}
	}
	timer := time.NewTimer(0)
	for err == nil {
		select {
		case <-ctx.Done():
			return nil
		case <-timer.C:
		case <-m.wake:
		}
		m.mu.Lock()
		next, ranOut := m.voice.play(time.Now(), say)
		m.mu.Unlock()
		if timer.Reset(time.Until(next)); ranOut {
			finished()
		}
	}
	return err
}
