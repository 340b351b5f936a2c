package media

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/track"
)

// recorder is an Output that keeps totals, and so does not allocate.
type recorder struct {
	offsets                          []uint32
	mediaBytes, resentBytes, resends int
	latestExpiry                     time.Duration
	desynced                         bool
	needs                            track.Needs
	pauses                           []bool
}

func (r *recorder) SendRTP(header, payload []byte, _ uint64, expires time.Duration) {
	if expires == 0 {
		r.mediaBytes += udpSize(header, payload)
		return
	}
	r.resentBytes += udpSize(header, payload)
	r.resends++
	r.latestExpiry = max(r.latestExpiry, expires)
}

func (*recorder) SendRTCP([]byte) {}
func (r *recorder) VideoPaused(_ *Peer, _ track.Source, paused bool) {
	r.pauses = append(r.pauses, paused)
}
func (r *recorder) SmallOffsetChanged(offset uint32) { r.offsets = append(r.offsets, offset) }

func (r *recorder) NeedsChanged(needs track.Needs) { r.needs = needs }
func (r *recorder) Desynced()                      { r.desynced = true }

const (
	videoSSRC   = 11
	payloadSize = 1000
)

// pair is a publisher who sends one video packet on every tick, and a viewer who reports nothing.
type pair struct {
	core              *Core
	room              *Room
	publisher, viewer *Peer
	published, viewed recorder
	now               time.Duration
	seq               uint16 // the next
	buffer            []byte
}

func newPair(t testing.TB, budget Budget) *pair {
	p := &pair{core: NewCore(1), now: time.Second, seq: 1000, buffer: make([]byte, 0, wire.MaxPacket)}
	p.room = p.core.NewRoom(budget)
	join := func(tracks []track.Track, out Output) *Peer {
		return p.room.Join(p.now, PeerConfig{Tracks: tracks, Output: out})
	}
	p.publisher = join(plainTracks(videoSSRC-1), &p.published)
	p.viewer = join(nil, &p.viewed)
	p.viewer.viewAll(p.now, p.publisher)
	p.publish(true)
	return p
}

func (p *pair) publish(keyframe bool) { p.publishAt(uint32(p.seq), keyframe) }

func (p *pair) publishAt(timestamp uint32, keyframe bool) {
	packet := wire.AppendRTPHeader(p.buffer, wire.RTP{PayloadType: codec.VP8.PayloadType, Marker: true, Seq: p.seq, Timestamp: timestamp, SSRC: videoSSRC})
	packet = append(packet, 0x10, 1)
	if keyframe {
		packet[len(packet)-1] = 0
	}
	p.seq++
	p.publisher.ReceiveRTP(p.now, packet[:wire.FixedHeaderSize+payloadSize])
}

func (p *pair) play(d time.Duration) {
	for end := p.now + d; p.now < end; {
		p.now += TickInterval
		p.publish(false)
		p.room.Tick(p.now)
	}
}

// sentAgo is the number that was published so long ago.
func (p *pair) sentAgo(age time.Duration) uint16 { return p.seq - 1 - uint16(age/TickInterval) }

func (p *pair) nack(seqs ...uint16) {
	p.viewer.ReceiveRTCP(p.now, wire.AppendNACK(p.buffer, 1, videoSSRC, seqs))
}

// run returns count numbers in a row.
func run(first uint16, count int) []uint16 {
	seqs := make([]uint16, count)
	for i := range seqs {
		seqs[i] = first + uint16(i)
	}
	return seqs
}

// plainTracks are a microphone and a camera, under three SSRCs in a row.
func plainTracks(first uint32) []track.Track {
	return []track.Track{
		{Source: track.Microphone, Codec: track.Opus, Encodings: []track.Encoding{{SSRC: first}}},
		{Source: track.Camera, Codec: track.VP8, Encodings: []track.Encoding{{SSRC: first + 1, RTX: first + 2}}},
	}
}

func (p *Peer) viewAll(now time.Duration, from *Peer) {
	for _, id := range track.Sources {
		p.View(now, from, id, track.Large)
	}
}
