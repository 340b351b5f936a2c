package media

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/media/bwe"
	"github.com/brightbay/brightrelay/internal/media/counter"
	"github.com/brightbay/brightrelay/internal/media/feedback"
	"github.com/brightbay/brightrelay/internal/media/meter"
	"github.com/brightbay/brightrelay/internal/media/unit"
)

// show publishes a frame of so many packets in every 100 ms, and returns the limit for the screen's sake.
func (s share) show(c *codec.Codec, packets int, d time.Duration) unit.Rate {
	for end := s.now + d; s.now < end; s.idle(100 * ms) {
		s.part(c, s.now, packets, true)
	}
	return s.publisher.up.screenCap(s.now)
}

// part publishes packets of the frame that was captured at a time.
func (s share) part(c *codec.Codec, at time.Duration, packets int, last bool) {
	for i := range packets {
		h := wire.RTP{PayloadType: c.PayloadType, SSRC: videoSSRC, Seq: s.seq, Timestamp: wire.Ticks(at, c.ClockRate), Marker: last && i == packets-1}
		s.seq++
		s.publisher.ReceiveRTP(s.now, append(wire.AppendRTPHeader(s.buffer, h), 0x10, 1)[:payloadSize])
	}
}

// narrow shows the viewer's estimator a link of this rate and loss.
func (s share) narrow(link unit.Rate, loss float64) {
	d := &s.viewer.down
	onWire := time.Duration(payloadSize / link.BytesIn(time.Second) * float64(time.Second))
	for at := time.Duration(0); at < 60*onWire; at += onWire {
		d.estimator.OnReported(&feedback.Send{At: s.now + at/2, Size: payloadSize}, wire.Arrival{Received: true, At: at}, true)
	}
	d.estimator.Update(s.now, bwe.Sender{Demand: 200 * unit.Kbps})
	d.path.Down.Add(int(1000*loss), int(1000*(1-loss)))
	d.path.Roll()
}

func TestOnlyAStillScreenInAV1IsSlowedForItsNextPage(t *testing.T) {
	const pagePackets, slowed = 60, 700 * unit.Kbps
	for name, c := range map[string]struct {
		link   func(share)
		slowed bool
	}{
		"a thin uplink":            {func(s share) { s.publisher.up.estimator.Inherit(s.now, 900*unit.Kbps) }, true},
		"a thin, lossy viewer":     {func(s share) { s.narrow(1100*unit.Kbps, 0.04) }, true},
		"one with next to no loss": {func(s share) { s.narrow(1100*unit.Kbps, 0.001) }, false},
		"a wide, lossy viewer":     {func(s share) { s.narrow(4*unit.Mbps, 0.1) }, false},
		"links that show no limit": {func(share) {}, false},
	} {
		for _, format := range []*codec.Codec{codec.AV1, codec.VP8} {
			s := newShare(t)
			s.viewer.config.PlaysAV1 = true
			c.link(s)
			s.show(format, pagePackets, 100*ms)
			still, moving := s.show(format, 1, 2*time.Second), s.show(format, 5, 2*time.Second)
			if still < slowed != (c.slowed && format == codec.AV1) || moving != screenLimit {
				t.Errorf("%s, %s: the limit is %.0f while it is still, and %.0f while it moves", name, format.Name, still, moving)
			}
		}
	}
}

// newHopelessShare has pages that take seconds on its viewer's link, whose loss is not yet known.
// fail breaks that viewer's picture, and asked reports whether a keyframe has been asked for since.
func newHopelessShare(t *testing.T) (s share, fail func(), asked func() bool) {
	s = newShare(t)
	s.show(codec.VP8, 170, 100*ms)
	s.show(codec.VP8, 1, 2*time.Second)
	s.narrow(900*unit.Kbps, 0)
	s.viewer.down.path.Link = meter.NewLink()
	before := s.core.Counters[counter.KeyframesRequested]
	fail = func() { s.viewer.down.subscriptionTo(videoSSRC).Break(s.now, s.publisher.up.videos[0].packets.End()-1) }
	return s, fail, func() bool { return s.core.Counters[counter.KeyframesRequested] > before }
}

func TestAPageThatASlowViewerHasLostIsHurriedAndTheirKeyframeFollowsIt(t *testing.T) {
	s, fail, asked := newHopelessShare(t)
	captured, limit := s.now, func() unit.Rate { return s.publisher.up.screenCap(s.now) }
	s.part(codec.VP8, captured, 20, false)
	usual := limit()
	fail()
	for range 10 {
		s.idle(50 * ms)
		s.part(codec.VP8, captured, 5, false)
	}
	if usual > screenLimit/2 || limit() != screenLimit || asked() {
		t.Errorf("the limit went from %.0f to %.0f, and a keyframe was asked for: %v", usual, limit(), asked())
	}
	s.part(codec.VP8, captured, 100, true)
	if s.idle(250 * ms); limit() > screenLimit/2 || !asked() {
		t.Errorf("after the page, the limit is %.0f, and a keyframe was asked for: %v", limit(), asked())
	}
}

func TestASlowKeyframeWaitsForTheLinksQueueButNotForGood(t *testing.T) {
	s, fail, asked := newHopelessShare(t)
	s.viewer.down.repair.Congested = true
	fail()
	if s.show(codec.VP8, 1, 300*ms); asked() {
		t.Error("it was asked for at once")
	}
	if s.show(codec.VP8, 1, 500*ms); !asked() {
		t.Error("it was never asked for")
	}
}

func TestWhatAPageLosesInAFullQueueIsNotTheLinksLoss(t *testing.T) {
	for link, counted := range map[unit.Rate]bool{900 * unit.Kbps: false, 40 * unit.Mbps: true} {
		s := newShare(t)
		d := &s.viewer.down
		s.narrow(link, 0)
		base := d.path.NextNumber()
		s.show(codec.VP8, 3, 100*ms)
		report, _ := wire.AppendArrivalReport(nil, wire.ArrivalReport{Base: base, Arrivals: []time.Duration{s.now, 0, s.now}})
		s.viewer.ReceiveRTCP(s.now, report)
		if d.path.Roll(); d.path.Down.Share() > 0 != counted {
			t.Errorf("on %.0f, the loss is %v", link, d.path.Down.Share())
		}
	}
}

func TestAPageThatWaitsTooLongAllTheSameIsSlowedToTheLeast(t *testing.T) {
	s, _, _ := newHopelessShare(t)
	usual := s.publisher.up.screenCap(s.now)
	s.part(codec.VP8, s.now, 170, true)
	s.idle(300 * ms)
	if behind := s.publisher.up.screenCap(s.now); usual <= leastScreenLimit || usual == screenLimit || behind != leastScreenLimit {
		t.Errorf("the limit went from %.0f to %.0f", usual, behind)
	}
}
