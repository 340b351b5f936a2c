package media

import (
	"slices"
	"testing"
	"time"

	"github.com/pion/rtcp"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/media/allocate"
	"github.com/brightbay/brightrelay/internal/media/bwe"
	"github.com/brightbay/brightrelay/internal/media/unit"
)

func TestVideoLimitFollowsRolesAndCoversNewcomers(t *testing.T) {
	p := newPair(t, DefaultBudget)
	p.publisher.SetTutor(true)
	p.room.LimitVideo(TutorVideo)
	p.play(time.Second)
	if len(p.viewed.pauses) != 0 {
		t.Fatal("the tutor's video was paused")
	}
	p.publisher.SetTutor(false)
	p.play(unit.Upkeep)
	var late recorder
	p.room.Join(p.now, PeerConfig{Output: &late}).viewAll(p.now, p.publisher)
	p.publish(true)
	p.play(time.Second)
	if !slices.Equal(late.pauses, []bool{true}) || late.mediaBytes != 0 {
		t.Errorf("a newcomer was told %v, and sent %d bytes", late.pauses, late.mediaBytes)
	}
	p.room.LimitVideo(AllVideo)
	p.play(unit.Upkeep)
	if want := []bool{true, false}; !slices.Equal(p.viewed.pauses, want) || !slices.Equal(late.pauses, want) {
		t.Errorf("the viewers were told %v and %v", p.viewed.pauses, late.pauses)
	}
}

func TestWithheldVideoIsNotRepairedAndItsPublisherIsSlowedUntilItResumes(t *testing.T) {
	p := newPair(t, DefaultBudget)
	p.play(time.Second)
	p.seq++
	p.play(TickInterval)
	p.room.LimitVideo(NoVideo)
	p.play(unit.Upkeep)
	out, sent := captured(p.publisher), p.viewed.mediaBytes
	for range 30 {
		p.seq += 10
		p.play(100 * ms)
		p.viewer.ReceiveRTCP(p.now, wire.AppendPLI(nil, 1, videoSSRC))
	}
	limit := func() unit.Rate {
		limits := packetsOf[*rtcp.ReceiverEstimatedMaximumBitrate](t, out)
		return unit.Rate(limits[len(limits)-1].Bitrate)
	}
	requests := len(packetsOf[*rtcp.TransportLayerNack](t, out)) + len(packetsOf[*rtcp.PictureLossIndication](t, out))
	if requests != 0 || p.viewed.mediaBytes != sent || limit() > bwe.MinPublish {
		t.Errorf("%d requests, %d bytes forwarded, a limit of %v", requests, p.viewed.mediaBytes-sent, limit())
	}
	for _, report := range packetsOf[*rtcp.ReceiverReport](t, out) {
		if len(report.Reports) > 0 && report.Reports[0].FractionLost > 0 {
			t.Fatal("the publisher was told of loss, from which its rate would be slow to return")
		}
	}

	p.room.LimitVideo(AllVideo)
	p.play(unit.Upkeep)
	if asked := len(packetsOf[*rtcp.PictureLossIndication](t, out)); asked == 0 || limit() < allocate.UsualVideo {
		t.Errorf("once lifted: %d requests for a keyframe, a limit of %v", asked, limit())
	}
	if p.viewed.mediaBytes != sent {
		t.Error("it resumed before a keyframe")
	}
	p.publish(true)
	if p.play(TickInterval); p.viewed.mediaBytes == sent {
		t.Error("it did not resume at the keyframe")
	}
}

func TestLastFeedbackIsOfAReportThatConfirmsAPacket(t *testing.T) {
	p := newPair(t, DefaultBudget)
	report := func(base uint16, arrivals ...time.Duration) time.Duration {
		p.play(50 * ms)
		packet, _ := wire.AppendArrivalReport(nil, wire.ArrivalReport{Base: base, Arrivals: arrivals})
		p.viewer.ReceiveRTCP(p.now, packet)
		return p.viewer.LastFeedback()
	}
	if report(5000, ms) != 0 {
		t.Error("a report on what was never sent counted")
	}
	first := report(0, ms, 2*ms)
	if first != p.now {
		t.Errorf("%v after a report at %v", first, p.now)
	}
	p.play(50 * ms)
	if p.nack(p.sentAgo(20 * ms)); p.viewer.LastFeedback() != first {
		t.Error("a NACK counted")
	}
}

func TestAReportThatWaitsInTheSocketIsNotOverdue(t *testing.T) {
	for unread, wantOverdue := range map[time.Duration]bool{0: true, 400 * ms: false} {
		p := newPair(t, DefaultBudget)
		p.play(10 * ms)
		packet, _ := wire.AppendArrivalReport(nil, wire.ArrivalReport{Arrivals: []time.Duration{ms, 2 * ms}})
		p.viewer.ReceiveRTCP(p.now, packet)
		p.core.ReadUntil(p.now + 400*ms - unread)
		if p.play(400 * ms); (p.viewer.down.path.Overdue() > 0) != wantOverdue {
			t.Errorf("with %v unread, it is overdue by %v", unread, p.viewer.down.path.Overdue())
		}
	}
}

func TestAPublisherHearsOfAnInheritedLimitInItsFirstTick(t *testing.T) {
	for inherited, want := range map[int]unit.Rate{0: bwe.MaxPublish, 600_000: 600 * unit.Kbps / bwe.PublisherPace, 1_500_000: 1400 * unit.Kbps} {
		p := newPair(t, DefaultBudget)
		out := captured(p.room.Join(p.now, PeerConfig{Tracks: plainTracks(100), Output: &recorder{}, UplinkBps: inherited}))
		if p.play(TickInterval); inherited == 0 {
			p.play(unit.Upkeep)
		}
		limits := packetsOf[*rtcp.ReceiverEstimatedMaximumBitrate](t, out)
		if len(limits) == 0 || unit.Rate(limits[0].Bitrate) > want*1.02 || unit.Rate(limits[0].Bitrate) < want*0.98 {
			t.Errorf("with %d bit/s inherited, it was told %v", inherited, limits)
		}
	}
}
