package endpoint_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtcp"

	"github.com/brightbay/brightrelay/internal/client/endpoint"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/track"
)

func TestGapIsAskedForAtOnceThenEachRoundTripUntilFilled(t *testing.T) {
	r := newRig(t, endpoint.Config{})
	r.learnRTT(50 * ms)
	r.frame(65535, keyStart)
	r.frame(1, deltaStart)
	noticed := r.now
	r.wait(300 * ms)
	r.resend(0, deltaStart)
	r.wait(300 * ms)

	times := r.nackTimes(0)
	if len(times) < 5 || times[0] != noticed || times[len(times)-1] > noticed+300*ms {
		t.Fatalf("asked at %v", times)
	}
	for i := 1; i < len(times); i++ {
		if gap := times[i] - times[i-1]; gap < 49*ms || gap > 70*ms {
			t.Errorf("asked again after %v", gap)
		}
	}
	if p := r.delivered[2]; !p.Resent || p.MissedAt != noticed || !bytes.Equal(p.Bytes, videoPacket(0, true, deltaStart)) {
		t.Errorf("repair delivered as %+v", p)
	}
}

// Chromium 156 asks at these times, with the same round trip.
func TestAudioIsAskedForEachRoundTripAndAHalfForASecond(t *testing.T) {
	r := newRig(t, endpoint.Config{})
	r.learnRTT(100 * ms)
	for seq := range uint16(100) {
		if seq != 1 {
			r.forward(append(wire.AppendRTPHeader(nil, wire.RTP{SSRC: other.Audio, Seq: seq}), middle...))
		}
		r.wait(20 * ms)
	}
	want := []time.Duration{1040 * ms, 1200 * ms, 1360 * ms, 1520 * ms, 1680 * ms, 1840 * ms}
	if times := r.nackTimes(1); !slices.Equal(times, want) {
		t.Errorf("asked at %v", times)
	}
}

func TestEachNumberIsDeliveredOnce(t *testing.T) {
	r := newRig(t, endpoint.Config{})
	r.frame(7, keyStart)
	r.resend(7, keyStart)
	r.resend(6, deltaStart)
	r.frame(6, deltaStart)
	if len(r.delivered) != 2 || r.Stats().Duplicates != 2 {
		t.Errorf("delivered %d, %+v", len(r.delivered), r.Stats())
	}
}

func TestOverAThousandMissingAsksForAKeyframeInstead(t *testing.T) {
	r := newRig(t, endpoint.Config{})
	r.frame(0, keyStart)
	r.frame(1002, deltaStart)
	r.wait(300 * ms)
	if r.Stats().NACKsSent != 0 || len(r.plis()) != 1 {
		t.Errorf("%+v", r.Stats())
	}
}

func TestKeyframeIsAskedForOnlyAfterTheStallAndEndsTheNACKs(t *testing.T) {
	r := newRig(t, endpoint.Config{})
	r.frame(0, keyStart)
	stalled := r.now
	for seq := range uint16(50) {
		r.wait(30 * ms)
		r.frame(seq+2, deltaStart)
	}
	if plis := r.plis(); len(plis) != 1 || plis[0].at < stalled+1200*ms || plis[0].at > stalled+1220*ms {
		t.Fatalf("stalled at %v, asked %v", stalled, plis)
	}
	r.forward(videoPacket(53, true, middle))
	r.forward(videoPacket(52, false, keyStart))
	asked := r.Stats().NACKsSent
	r.wait(time.Second)
	if stats := r.Stats(); stats.NACKsSent != asked || stats.PLIsSent != 1 {
		t.Errorf("after the keyframe: %+v", stats)
	}
}

func TestAStillScreenIsAskedForOnlyAfterALoss(t *testing.T) {
	// Each case follows a first slide, and returns how many packets the relay has then sent.
	for name, c := range map[string]struct {
		next func(*rig) uint32
		asks bool
	}{
		"no change":                  {func(*rig) uint32 { return 1 }, false},
		"a whole slide":              {func(r *rig) uint32 { r.frame(2, deltaStart); return 2 }, false},
		"a lost slide":               {func(*rig) uint32 { return 2 }, true},
		"a lost slide after a whole": {func(r *rig) uint32 { r.frame(2, deltaStart); return 3 }, true},
		"a slide without its end":    {func(r *rig) uint32 { r.forward(videoPacket(2, false, deltaStart)); return 2 }, true},
		"a slide after a gap":        {func(r *rig) uint32 { r.frame(3, deltaStart); return 2 }, true},
	} {
		r := newRig(t, endpoint.Config{})
		r.Forget(other.tracks()...)
		r.View(track.Track{Source: track.Screen, Encodings: []track.Encoding{{SSRC: other.Video}}}, track.Large, r.deliver)
		rest := func(sent uint32) {
			for range 8 {
				r.wait(time.Second)
				r.tell(&rtcp.SenderReport{SSRC: other.Video, PacketCount: sent})
			}
		}
		r.frame(1, keyStart)
		rest(1)
		before := len(r.plis())
		rest(c.next(r))
		if asked := len(r.plis()); before != 0 || (asked > 0) != c.asks {
			t.Errorf("%s: %d requests before it, and %d in all", name, before, asked)
		}
	}
}

func TestStreamThatStartsWithoutAKeyframeAsksAtOnce(t *testing.T) {
	r := newRig(t, endpoint.Config{})
	r.frame(5, deltaStart)
	r.frame(6, deltaStart)
	if len(r.plis()) != 1 {
		t.Errorf("asked %v", r.plis())
	}
}

func TestFeedbackReportsEachNumberOnce(t *testing.T) {
	r := newRig(t, endpoint.Config{})
	r.transportSeq = 65000
	for seq := range uint16(1000) {
		if seq%10 == 5 {
			r.transportSeq++
		}
		r.frame(seq, keyStart)
		r.wait(4 * ms)
	}
	r.wait(100 * ms)

	next, received := uint16(65000), 0
	reports := sent[*rtcp.TransportLayerCC](r)
	for i, report := range reports {
		if report.packet.BaseSequenceNumber != next || i > 0 && report.at-reports[i-1].at != 62*ms {
			t.Fatalf("report %d at %v starts at %d, want %d", i, report.at, report.packet.BaseSequenceNumber, next)
		}
		next += report.packet.PacketStatusCount
		received += len(report.packet.RecvDeltas)
	}
	if next != r.transportSeq || received != 1000 {
		t.Errorf("reported %d arrivals up to %d", received, next)
	}
}

func TestReceiverReportTellsLossAndEchoesTheSender(t *testing.T) {
	r := newRig(t, endpoint.Config{})
	r.tell(&rtcp.SenderReport{SSRC: other.Video, NTPTime: 0x1234_5678_9abc_def0})
	for _, seq := range []uint16{65534, 65535, 1} {
		r.frame(seq, keyStart)
	}
	r.wait(time.Second)
	block := sent[*rtcp.ReceiverReport](r)[0].packet.Reports[0]
	if block.TotalLost != 1 || block.FractionLost != 64 || block.LastSequenceNumber != 65537 || block.LastSenderReport != 0x5678_9abc {
		t.Errorf("%+v", block)
	}
}

func TestQuirks(t *testing.T) {
	play := func(quirks endpoint.Quirks) *rig {
		r := newRig(t, endpoint.Config{Quirks: quirks})
		r.frame(0, keyStart)
		r.frame(2, deltaStart)
		r.wait(time.Second)
		return r
	}
	if times := play(endpoint.Quirks{NACKDelay: 600 * ms}).nackTimes(1); times[0] != 1600*ms {
		t.Errorf("slow: asked at %v", times)
	}
	if times := play(endpoint.Quirks{NACKEverything: 10}).nackTimes(2); len(times) != 10 {
		t.Errorf("greedy: asked at %v", times)
	}
	if reports := sent[*rtcp.TransportLayerCC](play(endpoint.Quirks{NoFeedback: true})); len(reports) > 0 {
		t.Errorf("mute: sent %v", reports)
	}
	if n := len(play(endpoint.Quirks{KeyframeEvery: 50 * ms}).plis()); n < 19 || n > 21 {
		t.Errorf("keyframe spam: asked %d times", n)
	}
}

type discard struct{}

func (discard) SendRTP([]byte, uint64) {}
func (discard) SendRTCP([]byte)        {}

func TestSteadyTrafficDoesNotAllocate(t *testing.T) {
	e := endpoint.New(endpoint.Config{Tracks: own.tracks(), Output: discard{}, CameraBps: 1_500_000, Adapts: true, FirstSeq: new(uint16)})
	e.View(other.tracks()[1], track.Large, func(time.Duration, *endpoint.Packet) {})
	now, seq := time.Second, uint16(0)
	payload, buffer := make([]byte, 1000), make([]byte, 0, wire.MaxPacket)
	second := func() {
		for range 200 {
			now += 5 * ms
			seq++
			e.WriteVideo(now, camera, 0, true, payload)
			e.WriteAudio(now, 0, 0, payload[:160])
			header := wire.AppendRTPHeader(buffer, wire.RTP{SSRC: other.Video, Seq: seq, Marker: true})
			if seq%10 == 0 {
				e.ReceiveRTCP(now, wire.AppendNACK(buffer, 1, own.Video, []uint16{seq - 5}))
			} else {
				e.ReceiveRTP(now, append(wire.AppendTransportSeq(header, seq), keyStart...))
			}
			e.Tick(now)
		}
	}
	for range 5 {
		second()
	}
	if n := testing.AllocsPerRun(5, second); n > 0 || e.Stats().PacketsResent == 0 {
		t.Errorf("%v allocations a second, %+v", n, e.Stats())
	}
}

func FuzzReceive(f *testing.F) {
	f.Add(videoPacket(1, true, keyStart), videoPacket(40000, false, middle))
	f.Add(wire.AppendNACK(nil, 1, own.Video, []uint16{0, 1}), wire.AppendREMB(nil, 1, 1, own.Video))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		r := newRig(t, endpoint.Config{Adapts: true, FirstSeq: new(uint16)})
		r.WriteVideo(r.now, camera, 0, true, keyStart)
		for _, packet := range [][]byte{first, second, first} {
			r.ReceiveRTCP(r.now, packet)
			r.ReceiveRTP(r.now, bytes.Clone(packet))
			r.wait(400 * ms)
		}
	})
}
