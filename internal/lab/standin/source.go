package standin

import (
	"math"
	"math/bits"
	"time"

	"github.com/brightbay/brightrelay/internal/client/endpoint"
	"github.com/brightbay/brightrelay/internal/client/paths"
	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/track"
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

// The camera of a Browser. web/test/standin.bench.js holds it to the real one.
const (
	// openingBps is the SDK's limit on a connection's first frame.
	openingBps = 550_000
	// coverFPS is the small encoding's frame rate while it is only a cover.
	coverFPS = 15
	// It then has thinCoverBps, if the camera has under thinCoverBelow.
	thinCoverBps, thinCoverBelow = 45_000, 600_000
	// A lagging encoder keeps lagKeeps of its size from frame to frame, until that is within lagsAbove times its target.
	lagKeeps, lagsAbove = 0.93, 1.5
	// besideScreen is the part of its rate that is left to it while a screen is sent.
	besideScreen = 0.2
	// encodeJitter is how much the time to capture and encode a frame varies on a machine that is not busy.
	encodeJitter = 2 * time.Millisecond
	// Below this share of its full rate, it encodes fewer lines, which makes keyframes smaller.
	scaledBelow, scaledKeyframeFactor = 0.6, 4.5
)

// Media is what a person publishes. Rates are of RTP payload, in bits a second.
type Media struct {
	VideoBps, AudioBps int
	FPS                float64
	AudioPackets       int     // a second
	FrameSpread        float64 // standard deviation of a delta frame's size, over the mean
	KeyframeFactor     float64 // a keyframe's size, in mean frames
	LeastKeyframe      int     // in bytes, of the largest encoding
	SmallBps           int     // the part of VideoBps that goes to a second encoding, if any
	// Lags keeps its lines at any rate, and takes about a second to slow down, as Chromium's AV1 does.
	Lags bool
	// Browser adds what Chromium's encoder does under the SDK.
	Browser bool
	// NoWorker is a Browser that can make neither a cover nor copies of its audio.
	NoWorker bool
}

// sentFrame is a video frame or an audio packet, as its publisher made it.
type sentFrame struct {
	at         time.Duration
	bytes      int32
	page       int32  // of a screen
	connection uint32 // its publisher's
	packets    uint16
	key        bool
	sound      paths.Sound // of audio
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

// encoding is one stream of video frames.
type encoding struct {
	stream         endpoint.Stream
	log            frameLog
	keyframeWanted bool
	deafUntil      time.Duration
}

func (e *encoding) restart() { e.keyframeWanted, e.deafUntil = true, 0 }

// sendEncoded makes a frame, which is a keyframe if one is wanted. One that nobody needs
// is not sent, but still counts: a viewer who should have had it finds it late.
func (p *Person) sendEncoded(now time.Duration, e *encoding, timestamp uint32, size, page int) {
	resting := !p.sends(now, e.stream)
	key := e.keyframeWanted && !resting
	e.keyframeWanted = resting
	if key && e.stream.Encoding == 0 && p.room.measured.contains(now) {
		p.room.tally.Keyframes++
	}
	packets := (size + maxPayload - 1) / maxPayload
	number := e.log.add(sentFrame{at: now, bytes: int32(size), page: int32(page), connection: p.connections, packets: uint16(packets), key: key})
	if p.sink == nil || resting {
		return
	}
	for i := range packets {
		payload := p.payload[:(size+i)/packets]
		fill(payload, p.rand.Uint32())
		writeVP8Header(payload, number, i == 0, key)
		stamp{source: uint8(p.index), frame: number}.writeTo(payload)
		p.sink.WriteVideo(now, e.stream, timestamp, i == packets-1, payload)
	}
}

type camera struct {
	media         Media
	bps, fullBps  int // fullBps is its rate without a screen
	frames        int
	interval, due time.Duration
	sigma         float64 // of the logarithm of a delta frame's size
	opening       bool    // the next frame is a connection's first
	scaled        bool
	encoding      time.Duration // how long after it is due the next frame is ready
	off           offTimes
	encoders      []*encoder // the largest first
}

// encoder holds one of a camera's encodings to its rate.
type encoder struct {
	encoding
	every       int // it takes one in so many of the camera's frames
	meanBytes   float64
	excessBytes float64 // of keyframes, still to be repaid
}

func (c *camera) init(media Media, sharesScreen bool) {
	if c.fullBps = media.VideoBps; media.Browser && sharesScreen {
		media.VideoBps = int(besideScreen * float64(media.VideoBps))
		media.SmallBps = min(media.SmallBps, media.VideoBps/3)
	}
	c.media, c.interval = media, time.Duration(float64(time.Second)/media.FPS)
	c.sigma = math.Sqrt(math.Log1p(media.FrameSpread * media.FrameSpread))
	for i := range 1 + min(media.SmallBps, 1) {
		c.encoders = append(c.encoders, &encoder{every: 1, encoding: encoding{
			stream: endpoint.Stream{Track: track.Camera, Encoding: i}, log: newFrameLog(videoHorizon, c.interval),
		}})
	}
	c.restart()
}

func (c *camera) restart() {
	for _, e := range c.encoders {
		e.restart()
	}
	c.opening = c.media.Browser
	c.setRate(c.media.VideoBps)
}

func (c *camera) setRate(bps int) {
	c.bps = min(bps, c.media.VideoBps)
	c.scaled = c.media.Browser && !c.media.Lags && float64(c.bps) < scaledBelow*float64(c.fullBps)
}

// share serves the small encoding first, as Chromium does, but beside the large one with no more than half.
func (c *camera) share(sendsLarge, sendsSmall bool) {
	small := min(c.media.SmallBps, c.bps)
	if sendsLarge {
		small = min(small, c.bps/2)
	}
	if sendsLarge && c.bps < thinCoverBelow && c.encoders[len(c.encoders)-1].every > 1 {
		small = min(small, thinCoverBps)
	}
	large := c.bps
	if sendsSmall {
		large -= small
	}
	for i, e := range c.encoders {
		mean := float64([...]int{large, small}[i]*e.every) / 8 / c.media.FPS
		if c.media.Lags && i == 0 && sendsLarge && mean*lagsAbove < e.meanBytes {
			mean = e.meanBytes * lagKeeps
		}
		if mean < e.meanBytes {
			e.excessBytes *= mean / e.meanBytes
		}
		e.meanBytes = mean
	}
}

// nextSize picks a frame's size. The frames after a keyframe shrink until its
// excess is repaid, so that the rate holds however many are asked for.
func (c *camera) nextSize(e *encoder, deviation float64) float64 {
	if e.keyframeWanted {
		factor := c.media.KeyframeFactor
		if c.opening && e.stream.Encoding == 0 {
			factor = max(1, factor*min(1, openingBps/float64(c.media.VideoBps)))
		} else if c.scaled || c.media.Browser && e.stream.Encoding > 0 {
			factor = min(factor, scaledKeyframeFactor)
		}
		if e.stream.Encoding == 0 {
			factor = max(factor, float64(c.media.LeastKeyframe)/max(e.meanBytes, 1))
		}
		e.excessBytes += (factor - 1) * e.meanBytes
		return factor * e.meanBytes
	}
	// A frame gives up half of its size, and more only under a run of keyframes.
	const usualShare, largestShare, repayWithinFrames = 0.5, 0.9, 10
	repaid := min(e.excessBytes, max(usualShare*e.meanBytes, e.excessBytes/repayWithinFrames), largestShare*e.meanBytes)
	e.excessBytes -= repaid
	// A log-normal size is never negative, and has exactly the given mean and spread.
	return (e.meanBytes - repaid) * math.Exp(c.sigma*deviation-c.sigma*c.sigma/2)
}

func (p *Person) sendFrame(now time.Duration) {
	p.settle(now)
	c := &p.camera
	timestamp := wire.Ticks(c.due, codec.VP8.ClockRate)
	c.due += c.interval
	if c.media.Browser {
		c.encoding = time.Duration(p.rand.Int64N(int64(encodeJitter)))
	}
	if c.off.contains(now) {
		return
	}
	if c.media.Browser && len(c.encoders) > 1 {
		if c.encoders[1].every = 1; p.demand.needed&track.CoverOnly != 0 {
			c.encoders[1].every = int(math.Ceil(c.media.FPS / coverFPS))
		}
	}
	c.share(p.sends(now, c.encoders[0].stream), len(c.encoders) > 1 && p.sends(now, c.encoders[1].stream))
	for _, e := range c.encoders {
		if c.frames%e.every != 0 {
			continue
		}
		size := min(largestFrame, max(minVideoPayload, int(c.nextSize(e, p.rand.NormFloat64()))))
		p.sendEncoded(now, &e.encoding, timestamp, size, 0)
		if !p.sends(now, e.stream) {
			e.excessBytes = 0 // it will start afresh
		}
	}
	c.opening, c.frames = false, c.frames+1
}

type microphone struct {
	interval, due time.Duration
	log           frameLog
	frameBytes    int
	sound         paths.Sound
	off           offTimes
	quiet         offTimes // off, or with nothing to say
	inTurn        bool
	silentFrames  int // in a row
}

func (m *microphone) init(media Media) {
	m.frameBytes = media.AudioBps / 8 / media.AudioPackets
	m.interval = time.Second / time.Duration(media.AudioPackets)
	m.log = newFrameLog(audioHorizon, m.interval)
}

func (p *Person) sendAudio(now time.Duration) {
	p.settle(now)
	m := &p.microphone
	timestamp := wire.Ticks(m.due, codec.Opus.ClockRate)
	m.due += m.interval
	if m.off.contains(now) || p.sendSilence(now, timestamp) {
		return
	}
	number := m.log.add(sentFrame{at: now, sound: m.sound})
	if p.sink == nil {
		return
	}
	const copyHeader = 4
	copies := len(m.sound.Distances())
	size := m.opusBytes()*(1+copies) + copyHeader*copies
	payload := p.payload[:min(maxPayload, max(minAudioPayload, size))]
	fill(payload, p.rand.Uint32())
	payload[0] = opusFullBand20ms
	stamp{source: uint8(p.index), frame: number}.writeTo(payload)
	p.sink.WriteAudio(now, timestamp, audioLevel, payload)
}

func (m *microphone) opusBytes() int { return m.frameBytes * m.sound.OpusBps() / paths.Plain.OpusBps() }
