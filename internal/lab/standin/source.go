package standin

import (
	"math"
	"math/bits"
	"time"

	"github.com/brightbay/brightrelay/internal/codec"
	"github.com/brightbay/brightrelay/internal/wire"
)

const (
	// audioLevel is ordinary speech, in -dBov.
	audioLevel = 30

	// keyframeGap is how long after one request for a keyframe Chromium ignores others.
	keyframeGap = 300 * time.Millisecond

	// largestFrame just fits a browser's packet buffer.
	largestFrame = 2000 * maxPayload

	// A frame is scored this long after its send. That must outlast every queue and
	// repair together, or a chain that a decoder played would count as broken.
	videoHorizon = 8 * time.Second
	audioHorizon = time.Second
)

// Media is what a person publishes. Rates are of RTP payload, in bits a second.
type Media struct {
	VideoBps, AudioBps int
	FPS                float64
	AudioPackets       int     // a second
	FrameSpread        float64 // standard deviation of a delta frame's size, over the mean
	KeyframeFactor     float64 // a keyframe's size, in mean frames
}

// sentFrame is a video frame or an audio packet, as its publisher made it.
type sentFrame struct {
	at      time.Duration
	bytes   int32
	packets uint16
	key     bool
}

// frameLog holds the frames that have been sent and not yet scored.
type frameLog struct {
	ring          []sentFrame // its length is a power of two
	horizon       time.Duration
	settled, next uint32
}

func newFrameLog(horizon, interval time.Duration) frameLog {
	return frameLog{ring: make([]sentFrame, 1<<bits.Len(uint(horizon/interval)+1)), horizon: horizon}
}

func (l *frameLog) slot(n uint32) int { return int(n) & (len(l.ring) - 1) }

func (l *frameLog) holds(n uint32) bool { return l.settled <= n && n < l.next }

func (l *frameLog) frame(n uint32) *sentFrame { return &l.ring[l.slot(n)] }

func (l *frameLog) add(f sentFrame) uint32 {
	*l.frame(l.next) = f
	l.next++
	return l.next - 1
}

// hasSettled reports whether the oldest frame is due to be scored.
func (l *frameLog) hasSettled(now time.Duration) bool {
	held := int(l.next - l.settled)
	return held == len(l.ring) || held > 0 && now-l.frame(l.settled).at >= l.horizon
}

type camera struct {
	media         Media
	interval, due time.Duration
	meanBytes     float64
	sigma         float64 // of the logarithm of a delta frame's size
	excessBytes   float64 // of keyframes, still to be repaid

	keyframeWanted bool
	deafUntil      time.Duration
	off            offTimes

	log     frameLog
	payload [maxPayload]byte
}

func (c *camera) init(media Media) {
	c.media, c.interval = media, time.Duration(float64(time.Second)/media.FPS)
	c.sigma = math.Sqrt(math.Log1p(media.FrameSpread * media.FrameSpread))
	c.log = newFrameLog(videoHorizon, c.interval)
	c.restart()
}

func (c *camera) restart() {
	c.keyframeWanted, c.deafUntil = true, 0
	c.setRate(c.media.VideoBps)
}

func (c *camera) setRate(bps int) {
	mean := float64(min(bps, c.media.VideoBps)) / 8 / c.media.FPS
	if mean < c.meanBytes {
		c.excessBytes *= mean / c.meanBytes
	}
	c.meanBytes = mean
}

// nextSize picks a frame's size. The frames after a keyframe shrink until its
// excess is repaid, so that the rate holds however many are asked for.
func (c *camera) nextSize(key bool, deviation float64) float64 {
	if key {
		c.excessBytes += (c.media.KeyframeFactor - 1) * c.meanBytes
		return c.media.KeyframeFactor * c.meanBytes
	}
	// A frame gives up half of its size, and more only under a run of keyframes.
	const usualShare, largestShare, repayWithinFrames = 0.5, 0.9, 10
	repaid := min(c.excessBytes, max(usualShare*c.meanBytes, c.excessBytes/repayWithinFrames), largestShare*c.meanBytes)
	c.excessBytes -= repaid
	// A log-normal size is never negative, and has exactly the given mean and spread.
	return (c.meanBytes - repaid) * math.Exp(c.sigma*deviation-c.sigma*c.sigma/2)
}

func (p *Person) sendFrame(now time.Duration) {
	p.settle(now)
	c := &p.camera
	timestamp := wire.Ticks(c.due, codec.VP8.ClockRate)
	c.due += c.interval
	if c.off.contains(now) {
		return
	}
	key := c.keyframeWanted
	c.keyframeWanted = false
	if key && p.room.measured.contains(now) {
		p.room.tally.Keyframes++
	}
	size := min(largestFrame, max(minVideoPayload, int(c.nextSize(key, p.rand.NormFloat64()))))
	packets := (size + maxPayload - 1) / maxPayload
	number := c.log.add(sentFrame{at: now, bytes: int32(size), packets: uint16(packets), key: key})
	if p.sink == nil {
		return
	}
	for i := range packets {
		payload := c.payload[:(size+i)/packets]
		fill(payload, p.rand.Uint32())
		writeVP8Header(payload, number, i == 0, key)
		stamp{source: uint8(p.index), frame: number}.writeTo(payload)
		p.sink.WriteVideo(now, timestamp, i == packets-1, payload)
	}
}

type microphone struct {
	interval, due time.Duration
	log           frameLog
	payload       []byte
	off           offTimes
}

func (m *microphone) init(media Media) {
	size := media.AudioBps / 8 / media.AudioPackets
	m.payload = make([]byte, min(maxPayload, max(minAudioPayload, size)))
	m.interval = time.Second / time.Duration(media.AudioPackets)
	m.log = newFrameLog(audioHorizon, m.interval)
}

func (p *Person) sendAudio(now time.Duration) {
	p.settle(now)
	m := &p.microphone
	timestamp := wire.Ticks(m.due, codec.Opus.ClockRate)
	m.due += m.interval
	if m.off.contains(now) {
		return
	}
	number := m.log.add(sentFrame{at: now})
	if p.sink == nil {
		return
	}
	fill(m.payload, p.rand.Uint32())
	m.payload[0] = opusFullBand20ms
	stamp{source: uint8(p.index), frame: number}.writeTo(m.payload)
	p.sink.WriteAudio(now, timestamp, audioLevel, m.payload)
}
