package edgecases

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/client/endpoint"
	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/media"
	"github.com/brightbay/brightrelay/internal/track"
)

// script is a room whose publisher sends exactly what a test says. Everyone else
// is an ordinary endpoint, a tick away from the relay.
type script struct {
	t    *testing.T
	now  time.Duration
	core *media.Core
	room *media.Room

	publisher, viewer *seat
	seats             []*seat
	rtxSeq            uint16
}

type seat struct {
	script   *script
	tracks   []track.Track
	video    track.Encoding
	peer     *media.Peer
	endpoint *endpoint.Endpoint

	inbox   []func()
	sealed  map[[2]uint64][]byte // by SSRC and SRTP index
	copies  map[uint16][][]byte  // of each video number, as payloads
	nacked  []uint16
	unheard bool  // its RTCP is lost
	sizes   []int // of the payloads, in the order of sending
}

// clientOutput is the side of a seat that its endpoint sends to.
type clientOutput struct{ *seat }

func newScript(t *testing.T) *script {
	s := &script{t: t, now: time.Second, core: media.NewCore(1)}
	s.room = s.core.NewRoom(media.DefaultBudget)
	s.publisher, s.viewer = s.join(10), s.join(20)
	s.viewer.receive(s.publisher)
	s.viewer.watch(s.publisher)
	s.wait(media.TickInterval)
	return s
}

func (s *script) join(ssrc uint32) *seat {
	seat := &seat{
		script: s, tracks: endpoint.NewTracks(track.Plain, ssrc),
		sealed: map[[2]uint64][]byte{}, copies: map[uint16][][]byte{},
	}
	seat.video = seat.tracks[1].Encodings[0]
	seat.endpoint = endpoint.New(endpoint.Config{Tracks: seat.tracks, Output: clientOutput{seat}})
	seat.peer = s.room.Join(s.now, media.PeerConfig{ID: string(rune(ssrc)), Tracks: seat.tracks, Output: seat})
	s.seats = append(s.seats, seat)
	return seat
}

func (s *seat) receive(other *seat) {
	for _, t := range other.tracks {
		s.endpoint.View(t, track.Large, func(time.Duration, *endpoint.Packet) {})
	}
}

func (s *seat) watch(other *seat) {
	for _, id := range track.Sources {
		s.peer.View(s.script.now, other.peer, id, track.Large)
	}
}

func (s *script) wait(d time.Duration) {
	for end := s.now + d; s.now < end; {
		s.now += media.TickInterval
		for _, seat := range s.seats {
			for _, deliver := range seat.inbox {
				deliver()
			}
			seat.inbox = nil
			seat.endpoint.Tick(s.now)
		}
		s.room.Tick(s.now)
	}
}

// frame is a whole frame in one packet. Version tells two with the same number apart.
func (s *script) frame(seq uint16, key bool, version byte) []byte {
	payload := append([]byte{0x10, 1}, bytes.Repeat([]byte{version}, 500)...)
	if key {
		payload[1] = 0
	}
	h := wire.RTP{PayloadType: codec.VP8.PayloadType, Marker: true, Seq: seq, Timestamp: 3000 * uint32(seq), SSRC: s.publisher.video.SSRC}
	return append(wire.AppendAbsSendTime(wire.AppendRTPHeader(nil, h), s.now), payload...)
}

// publish sends frames 20 ms apart, the first of them a keyframe if key is set.
func (s *script) publish(first uint16, count int, key bool, version byte) {
	for i := range count {
		s.publisher.peer.ReceiveRTP(s.now, s.frame(first+uint16(i), key && i == 0, version))
		s.wait(20 * ms)
	}
}

func (s *script) publishAsRTX(seq uint16) {
	packet := s.frame(seq, false, 0)
	size, _ := wire.RTPHeaderSize(packet)
	packet = slices.Insert(packet, size, binary.BigEndian.AppendUint16(nil, seq)...)
	s.rtxSeq++
	wire.Readdress(packet, codec.VP8.RTXPayloadType, s.rtxSeq, s.publisher.video.RTX)
	s.publisher.peer.ReceiveRTP(s.now, packet)
}

func (s *seat) SendRTP(header, payload []byte, index uint64, _ time.Duration) {
	packet := slices.Concat(header, payload)
	nonce := [2]uint64{uint64(binary.BigEndian.Uint32(header[8:])), index}
	if earlier, used := s.sealed[nonce]; used && !bytes.Equal(earlier, packet) {
		s.script.t.Errorf("SSRC and index %v sealed two plaintexts", nonce)
	}
	s.sealed[nonce], s.sizes = packet, append(s.sizes, len(payload))
	if seq, payload, _, ok := video(packet); ok {
		s.copies[seq] = append(s.copies[seq], payload)
	}
	s.inbox = append(s.inbox, func() { s.endpoint.ReceiveRTP(s.script.now, bytes.Clone(packet)) })
}

func (s *seat) SendRTCP(packet []byte) {
	packet = bytes.Clone(packet)
	for _, nack := range ofKind(wire.KindNACK, packet, true) {
		s.nacked = slices.AppendSeq(s.nacked, nack.NACKed)
	}
	s.inbox = append(s.inbox, func() { s.endpoint.ReceiveRTCP(s.script.now, packet) })
}

func (s *seat) SmallOffsetChanged(uint32)                   {}
func (s *seat) NeedsChanged(track.Needs)                    {}
func (s *seat) VideoPaused(*media.Peer, track.Source, bool) {}

func (s *seat) Desynced() {}

func (c clientOutput) SendRTP([]byte, uint64) {}

func (c clientOutput) SendRTCP(packet []byte) {
	if !c.unheard {
		c.peer.ReceiveRTCP(c.script.now, packet)
	}
}

func TestPacketThatTheRelayAwaitsIsForwardedOnceAndSpendsNothing(t *testing.T) {
	s := newScript(t)
	s.publish(0, 100, true, 0)
	s.publish(101, 3, false, 0)
	s.viewer.peer.ReceiveRTCP(s.now, wire.AppendNACK(nil, 1, s.publisher.video.SSRC, []uint16{100}))
	s.publishAsRTX(100)
	s.publish(104, 30, false, 0)
	if copies, stats := len(s.viewer.copies[100]), s.viewer.peer.Stats(); copies != 1 || stats.ResentBytes != 0 {
		t.Errorf("%d copies, %+v", copies, stats)
	}
}

func TestPacketThatComesOnlyAsRTXIsForwardedAndNotAskedFor(t *testing.T) {
	s := newScript(t)
	s.publish(1, 4, true, 0)
	s.publishAsRTX(5)
	s.publish(7, 5, false, 0)
	if len(s.viewer.copies[5]) != 1 || !slices.Equal(slices.Compact(s.publisher.nacked), []uint16{6}) {
		t.Errorf("%d copies of 5; asked for %v", len(s.viewer.copies[5]), s.publisher.nacked)
	}
}

func TestNoSubscriberGetsTwoVersionsOfANumber(t *testing.T) {
	// A repeat within the history, a restart after the history has let go, and one far behind.
	for _, sent := range []int{5, 200, 5000} {
		s := newScript(t)
		s.publish(1000, sent, true, 1)
		s.publish(1000, 20, true, 2)
		s.viewer.peer.ReceiveRTCP(s.now, wire.AppendNACK(nil, 1, s.publisher.video.SSRC, []uint16{1000, 1001, 1019}))
		s.publish(1020, 100, true, 2)
		for seq := 1000; seq < 1000+sent; seq++ {
			copies := s.viewer.copies[uint16(seq)]
			if len(copies) == 0 || slices.ContainsFunc(copies, func(payload []byte) bool { return payload[2] != 1 }) {
				t.Fatalf("after %d packets: number %d came %d times, not always as first sent", sent, seq, len(copies))
			}
		}
	}
}

func TestAnothersSSRCCannotBeSpoofed(t *testing.T) {
	s := newScript(t)
	spoofer := s.join(30)
	s.viewer.watch(spoofer)
	s.publish(0, 10, true, 1)
	spoofer.peer.ReceiveRTP(s.now, s.frame(10, true, 2))
	s.wait(20 * ms)
	s.publish(10, 10, false, 1)
	if copies := s.viewer.copies[10]; len(copies) != 1 || copies[0][2] != 1 {
		t.Errorf("number 10 came %d times, or from the spoofer", len(copies))
	}
}
