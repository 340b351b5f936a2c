package media

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtcp"

	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/media/allocate"
)

// capture is an Output that keeps the RTCP.
type capture struct {
	recorder
	rtcp [][]byte
}

func (c *capture) SendRTCP(packet []byte) { c.rtcp = append(c.rtcp, slices.Clone(packet)) }

func captured(p *Peer) *capture {
	c := &capture{}
	p.config.Output = c
	return c
}

// packetsOf returns the captured RTCP packets of one type, as pion reads them.
func packetsOf[T rtcp.Packet](t *testing.T, c *capture) (found []T) {
	t.Helper()
	packets, err := rtcp.Unmarshal(slices.Concat(c.rtcp...))
	if err != nil {
		t.Fatal(err)
	}
	for _, packet := range packets {
		if packet, ok := packet.(T); ok {
			found = append(found, packet)
		}
	}
	return found
}

func isCompound(datagram []byte) bool { return new(rtcp.CompoundPacket).Unmarshal(datagram) == nil }

func TestOnlyRequestsAreOfReducedSizeAndNotBeforeACompound(t *testing.T) {
	for _, declined := range []bool{false, true} {
		p := newPair(t, DefaultBudget)
		p.publisher.config.CompoundRTCP = declined
		out := captured(p.publisher)
		for range 3 {
			p.seq++
			p.play(time.Second)
		}
		reduced := 0
		for i, datagram := range out.rtcp {
			if isCompound(datagram) {
				continue
			}
			reduced++
			if first, _, _ := wire.NextRTCP(datagram); declined || i == 0 || first.Kind == wire.KindReceiverReport {
				t.Fatalf("declined %v: packet %d is no compound: %x", declined, i, datagram)
			}
		}
		if len(packetsOf[*rtcp.TransportLayerNack](t, out)) == 0 || !declined && reduced == 0 {
			t.Errorf("declined %v: no request was made, or none of reduced size", declined)
		}
	}
}

func TestEachOfSixtyStreamsHasASenderReportAndItsPublishersName(t *testing.T) {
	p := newPair(t, DefaultBudget)
	out, want := captured(p.viewer), map[uint32]string{}
	for ssrc := uint32(100); ssrc < 400; ssrc += 10 {
		tracks := plainTracks(ssrc)
		peer := p.room.Join(p.now, PeerConfig{Tracks: tracks, Output: &recorder{}})
		p.viewer.viewAll(p.now, peer)
		for stream, payloadType := range map[uint32]uint8{ssrc: codec.Opus.PayloadType, ssrc + 1: codec.VP8.PayloadType} {
			peer.ReceiveRTP(p.now, append(wire.AppendRTPHeader(nil, wire.RTP{PayloadType: payloadType, SSRC: stream}), 0x10, 0))
			peer.ReceiveRTCP(p.now, wire.AppendSenderReport(nil, wire.SenderReport{SSRC: stream, NTP: 1 << 40}))
			want[stream] = wire.NameOf(tracks).String()
		}
	}
	p.viewer.ReceiveRTCP(p.now, wire.AppendReferenceTime(nil, 1, 1<<40))
	p.play(2 * time.Second)

	reported, names := map[uint32]bool{}, map[uint32]string{}
	for _, report := range packetsOf[*rtcp.SenderReport](t, out) {
		reported[report.SSRC] = true
	}
	for _, description := range packetsOf[*rtcp.SourceDescription](t, out) {
		names[description.Chunks[0].Source] = description.Chunks[0].Items[0].Text
	}
	for stream, name := range want {
		if !reported[stream] || names[stream] != name {
			t.Errorf("stream %d: reported %v, under the name %q", stream, reported[stream], names[stream])
		}
	}
}

func TestEveryEntryOfAFullIntraRequestIsHeeded(t *testing.T) {
	p := newPair(t, DefaultBudget)
	p.play(2 * time.Second)
	out := captured(p.publisher)
	request, _ := (&rtcp.FullIntraRequest{FIR: []rtcp.FIREntry{{SSRC: 999}, {SSRC: videoSSRC}}}).Marshal()
	p.viewer.ReceiveRTCP(p.now, request)
	p.play(100 * ms)
	if len(packetsOf[*rtcp.PictureLossIndication](t, out)) == 0 {
		t.Error("the publisher was not asked")
	}
}

// Each report here starts one packet back, as a browser's does after reordering.
func TestWrapOfTheSubscribersClockShowsNoQueueAndHidesNone(t *testing.T) {
	const period, perReport, standing = 64 * ms << 24, 10, 80 * ms
	for _, wrap := range []time.Duration{period / 2, period} {
		p := newPair(t, DefaultBudget)
		out, offset := &sendTimes{now: &p.now}, wrap-p.now-2*time.Second
		p.viewer.config.Output = out
		reported := 0
		for start := p.now; p.now < start+2300*ms; {
			p.play(perReport * TickInterval)
			queue := min(max(0, p.now-start-1600*ms)/4, standing)
			report := wire.ArrivalReport{Base: uint16(max(0, reported-1))}
			for _, sent := range out.at[report.Base:] {
				report.Arrivals = append(report.Arrivals, sent+offset+queue)
			}
			reported = len(out.at)
			packet, _ := wire.AppendArrivalReport(nil, report)
			p.viewer.ReceiveRTCP(p.now, packet)
			if got := p.viewer.Stats().QueueDelay; (got - queue).Abs() > standing/2 {
				t.Fatalf("%v from the wrap at %v, a queue of %v shows as %v", p.now+offset-wrap, wrap, queue, got)
			}
		}
	}
}

// sendTimes is an Output that keeps the time of each packet.
type sendTimes struct {
	recorder
	now *time.Duration
	at  []time.Duration
}

func (s *sendTimes) SendRTP([]byte, []byte, uint64, time.Duration) { s.at = append(s.at, *s.now) }

func TestFirstPacketHasRolloverCountZeroThoughItsStartWasPutOffAcrossTheWrap(t *testing.T) {
	p := newPair(t, DefaultBudget)
	for p.seq != 65401 {
		p.play(TickInterval)
	}
	out := &firstIndex{}
	joiner := p.room.Join(p.now, PeerConfig{Output: out})
	p.publish(true)
	joiner.viewAll(p.now, p.publisher)
	joiner.down.subscriptionTo(videoSSRC).next(p.now) // as when the pacer holds it back
	p.now += time.Second
	for p.seq != 10 {
		p.publish(false)
	}
	p.publish(true)
	p.play(100 * ms)
	if out.index != 10 {
		t.Errorf("the first packet has the index %d", out.index)
	}
}

// firstIndex is an Output that keeps the SRTP index of its first packet.
type firstIndex struct {
	recorder
	index uint64
}

func (f *firstIndex) SendRTP(_, _ []byte, index uint64, _ time.Duration) {
	f.index = cmp.Or(f.index, index)
}

func TestSomeoneMadeATutorInMidLessonIsPausedLast(t *testing.T) {
	p := newPair(t, DefaultBudget)
	last := p.room.Join(p.now, PeerConfig{Tracks: plainTracks(20)[1:], Output: &recorder{}})
	p.viewer.viewAll(p.now, last)
	last.ReceiveRTP(p.now, append(wire.AppendRTPHeader(nil, wire.RTP{PayloadType: codec.VP8.PayloadType, SSRC: 21}), 0x10, 0))
	last.SetTutor(true)
	down := &p.viewer.down
	for range 5 {
		down.allocator.Shed(p.now, allocate.Link{Usable: allocate.UsualVideo, Backlog: time.Second})
	}
	if down.subscriptionTo(21).claim.Rung() == allocate.Paused || down.subscriptionTo(videoSSRC).claim.Rung() != allocate.Paused {
		t.Error("the tutor was paused before the student")
	}
}
