package media

import (
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/media/counter"
	"github.com/brightbay/brightrelay/internal/track"
)

// share is a pair whose video is a screen, which gives a frame of one packet in every 100 ms.
type share struct{ *pair }

func newShare(t *testing.T) share {
	p := newPair(t, DefaultBudget)
	p.room.Close()
	tracks := []track.Track{{Source: track.Screen, Codec: track.VP8, Encodings: []track.Encoding{{SSRC: videoSSRC, RTX: videoSSRC + 1}}}}
	p.publisher = p.room.Join(p.now, PeerConfig{Tracks: tracks, Output: &p.published})
	p.viewer = p.room.Join(p.now, PeerConfig{Output: &p.viewed})
	p.viewer.viewAll(p.now, p.publisher)
	p.publish(true)
	s := share{p}
	s.play(6 * time.Second)
	return s
}

func (s share) play(d time.Duration) {
	for end := s.now + d; s.now < end; s.idle(100 * ms) {
		s.publish(false)
	}
}

func (s share) idle(d time.Duration) {
	for end := s.now + d; s.now < end; s.room.Tick(s.now) {
		s.now += TickInterval
	}
}

// turnPage publishes so many packets at once that they will queue for seconds.
func (s share) turnPage() {
	for range 900 {
		s.publish(false)
	}
}

// sentIn is how many bytes a step brings the viewer.
func (s share) sentIn(step func()) int {
	before := s.viewed.mediaBytes
	step()
	return s.viewed.mediaBytes - before
}

func TestAQueuedPageOutlastsLongestHoldOnlyWhileItsPublisherSends(t *testing.T) {
	for name, c := range map[string]struct {
		meanwhile func(share)
		goesOn    bool
	}{
		"it sends":            {func(s share) { s.now += LongestHold; s.publish(false) }, true},
		"the relay is paused": {func(s share) { s.now += LongestHold }, false},
		"a removal":           {func(s share) { s.play(200 * ms); s.viewer.Leave() }, false},
	} {
		s := newShare(t)
		s.turnPage()
		c.meanwhile(s)
		if sent := s.sentIn(func() { s.idle(300 * ms) }); sent > 10*payloadSize != c.goesOn || !c.goesOn && sent > 0 {
			t.Errorf("%s: %d more bytes were sent", name, sent)
		}
	}
}

// TURN drops a packet by this time, after the core has let it go.
func TestAQueuedPagesLifetimeRunsFromItsPublishersNewestPacket(t *testing.T) {
	s := newShare(t)
	s.turnPage()
	s.now += LongestHold
	s.publish(false)
	newest := s.now
	if sent := s.sentIn(func() { s.idle(20 * ms) }); sent == 0 || s.viewer.SendingSince() != newest {
		t.Errorf("%d bytes were sent, with a lifetime that began %v too soon", sent, newest-s.viewer.SendingSince())
	}
}

func TestAViewersRequestForAScreenIsPassedOnOnlyOnceItHasThePage(t *testing.T) {
	s := newShare(t)
	asks := func() bool {
		before := s.core.Counters[counter.KeyframesRequested]
		s.viewer.ReceiveRTCP(s.now, wire.AppendPLI(nil, 1, videoSSRC))
		s.idle(20 * ms)
		return s.core.Counters[counter.KeyframesRequested] > before
	}
	s.turnPage()
	if s.play(time.Second); asks() {
		t.Error("it was passed on while the page was queued")
	}
	if s.play(screenQueued); !asks() {
		t.Error("it was not passed on after the page")
	}
}

func TestTheRestOfAScreensBrokenChainIsNotAskedFor(t *testing.T) {
	s := newShare(t)
	s.seq++
	s.play(2 * time.Second)
	s.seq++
	if s.play(400 * ms); s.core.Counters[counter.ChainsBroken] != 0 {
		t.Fatal("a packet was given up that its publisher still had")
	}
	s.play(400 * ms)
	asked := s.core.Counters[counter.UplinkNACKed]
	if s.play(time.Second); s.core.Counters[counter.ChainsBroken] != 1 || s.core.Counters[counter.UplinkNACKed] != asked {
		t.Errorf("%d breaks, and then %d more NACKs", s.core.Counters[counter.ChainsBroken], s.core.Counters[counter.UplinkNACKed]-asked)
	}
}

func TestAScreenIsNotAskedAgainWhileItsKeyframeMayBeOnItsWay(t *testing.T) {
	for lost, want := range map[uint16]bool{0: true, 1: false} {
		s := newShare(t)
		s.room.Join(s.now, PeerConfig{Output: &recorder{}}).viewAll(s.now, s.publisher)
		s.idle(20 * ms)
		asked := s.core.Counters[counter.KeyframesRequested]
		s.seq += lost
		if s.play(2 * time.Second); s.core.Counters[counter.KeyframesRequested] > asked != want {
			t.Errorf("with %d packets missing, want a repeat: %v", lost, want)
		}
	}
}

func TestAStillScreenIsPacedForItsNextPage(t *testing.T) {
	const pagePackets = 60
	s := newShare(t)
	for range pagePackets {
		s.publish(false)
	}
	if sent := s.sentIn(func() { s.idle(100 * ms) }); sent < pagePackets*payloadSize/3 {
		t.Errorf("%d bytes of it have left", sent)
	}
}

// formats is an Output that keeps the payload type of each packet but padding.
type formats struct {
	recorder
	types []uint8
}

func (f *formats) SendRTP(header, payload []byte, _ uint64, _ time.Duration) {
	if len(payload) != maxPadding {
		f.types = append(f.types, wire.PayloadType(header))
	}
}

func TestAScreenInAV1IsRepairedAsSuchAndSentToNoViewerWhoLacksIt(t *testing.T) {
	s := newShare(t)
	s.viewer.Leave()
	var with, without formats
	s.viewer = s.room.Join(s.now, PeerConfig{Output: &with, PlaysAV1: true})
	plain := s.room.Join(s.now, PeerConfig{Output: &without})
	send := func(h wire.RTP, start ...byte) {
		h.Marker = true
		s.publisher.ReceiveRTP(s.now, append(wire.AppendRTPHeader(s.buffer, h), start...)[:payloadSize])
	}
	const keyframe, delta = 0x18, 0x10
	av1, first := codec.AV1, s.seq
	send(wire.RTP{PayloadType: av1.PayloadType, SSRC: videoSSRC, Seq: first}, keyframe)
	send(wire.RTP{PayloadType: av1.PayloadType, SSRC: videoSSRC, Seq: first + 2}, delta)
	send(wire.RTP{PayloadType: av1.RTXPayloadType, SSRC: videoSSRC + 1}, byte((first+1)>>8), byte(first+1), delta)
	s.seq += 3
	asked := s.core.Counters[counter.KeyframesRequested]
	s.viewer.viewAll(s.now, s.publisher)
	plain.viewAll(s.now, s.publisher)
	s.idle(200 * ms)
	s.nack(first)
	if s.idle(100 * ms); s.core.Counters[counter.KeyframesRequested] != asked {
		t.Error("a keyframe was asked for that its viewer could not decode")
	}
	s.publish(true)
	s.idle(100 * ms)
	if !slices.Equal(with.types, []uint8{98, 98, 98, 99, 96}) || !slices.Equal(without.types, []uint8{96}) {
		t.Errorf("a viewer with AV1 got %v, and one without %v", with.types, without.types)
	}
}
