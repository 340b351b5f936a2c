package endpoint_test

import (
	"bytes"
	"encoding/binary"
	"reflect"
	"testing"
	"time"

	"github.com/pion/rtcp"

	"github.com/brightbay/brightrelay/internal/client/endpoint"
	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
)

func (r *rig) nack(ssrc uint32, seq uint16) {
	r.tell(&rtcp.TransportLayerNack{MediaSSRC: ssrc, Nacks: []rtcp.NackPair{{PacketID: seq}}})
	r.Tick(r.now)
}

func TestAPauseInSpeechTakesFewPacketsAndTheNextWordLeavesAtOnce(t *testing.T) {
	r := newRig(t, endpoint.Config{})
	for n := range uint32(90) {
		r.WriteAudio(r.now, 960*n, 127, []byte{0xf8})
		r.wait(20 * ms)
	}
	r.WriteAudio(r.now, 960*90, 30, opusFrame(90))
	if len(r.rtp) != 6 {
		t.Fatalf("%d packets", len(r.rtp))
	}
	if word := r.rtp[5].packet; !word.Marker || word.SequenceNumber-r.rtp[0].packet.SequenceNumber != 5 || word.Timestamp != 960*90 {
		t.Errorf("the word began with %v", word)
	}
}

func TestVideoIsPacedAtTwoAndAHalfTimesItsRateAndAudioIsNot(t *testing.T) {
	r := newRig(t, endpoint.Config{})
	start := r.now
	for range 76 {
		r.WriteVideo(r.now, camera, 0, false, make([]byte, 1000))
	}
	r.WriteAudio(r.now, 0, 30, middle)
	r.wait(time.Second)

	if first := r.rtp[0]; first.packet.SSRC != own.Audio || first.at != start {
		t.Errorf("first sent: %v", first)
	}
	last := r.rtp[76]
	if took := last.at - start; took < 155*ms || took > 161*ms { // 600 kbit at 3.75 Mbit/s
		t.Errorf("took %v", took)
	}
	stamp := binary.BigEndian.Uint32(append([]byte{0}, last.packet.GetExtension(wire.ExtensionAbsSendTime)...))
	if stamp != wire.AbsSendTime(last.at) {
		t.Errorf("sent at %v, stamped %d", last.at, stamp)
	}
}

func TestPacerSpeedsUpToEmptyItsQueueInTwoSeconds(t *testing.T) {
	r := newRig(t, endpoint.Config{})
	for range 3000 {
		r.WriteVideo(r.now, camera, 0, false, make([]byte, 1000))
	}
	r.wait(1900 * ms)
	early := len(r.rtp)
	r.wait(110 * ms)
	if early == 3000 || len(r.rtp) != 3000 {
		t.Errorf("sent %d, then %d", early, len(r.rtp))
	}
}

func TestVideoIsResentAsRTXAtMostOnceARoundTripForThreeSeconds(t *testing.T) {
	r := newRig(t, endpoint.Config{FirstSeq: new(uint16(65535))})
	r.learnRTT(100 * ms)
	r.WriteVideo(r.now, camera, 0, false, keyStart)
	r.WriteVideo(r.now, camera, 0, true, middle)
	for range 200 {
		r.wait(20 * ms)
		r.nack(own.Video, 0)
	}
	resends := r.rtp[2:]
	if len(resends) != 25 {
		t.Fatalf("%d resends", len(resends))
	}
	for i, s := range resends {
		p := s.packet
		if p.SSRC != own.VideoRTX || p.PayloadType != codec.VP8.RTXPayloadType || !p.Marker || !bytes.Equal(p.Payload, append([]byte{0, 0}, middle...)) {
			t.Errorf("resent %v", p)
		}
		if i > 0 && s.at-resends[i-1].at < 100*ms {
			t.Errorf("resent again after %v", s.at-resends[i-1].at)
		}
	}
}

func TestAudioIsResentWithTheSameBytes(t *testing.T) {
	r := newRig(t, endpoint.Config{FirstSeq: new(uint16(9))})
	r.WriteAudio(r.now, 960, 30, middle)
	r.wait(50 * ms)
	r.nack(own.Audio, 9)
	r.nack(own.Audio, 10)
	if len(r.rtp) != 2 || !reflect.DeepEqual(r.rtp[0].packet, r.rtp[1].packet) {
		t.Errorf("sent %v", r.rtp)
	}
}

func TestSoundIsReportedAtOnceOnlyIfItsTimestampsHaveStoodStill(t *testing.T) {
	for timestamp, want := range map[uint32]int{960: 2, 48_000: 1} {
		r := newRig(t, endpoint.Config{})
		r.WriteAudio(r.now, 0, 30, middle)
		r.wait(time.Second)
		r.WriteAudio(r.now, timestamp, 30, middle)
		if r.wait(100 * ms); len(sent[*rtcp.SenderReport](r)) != want {
			t.Errorf("with the timestamp %d, the reports are %v", timestamp, sent[*rtcp.SenderReport](r))
		}
	}
}

func TestRoundTripIsLearnedFromTheEchoOfASenderReport(t *testing.T) {
	r := newRig(t, endpoint.Config{})
	r.WriteVideo(r.now, camera, 0, true, keyStart)
	r.wait(100 * ms)
	report := sent[*rtcp.SenderReport](r)[0]
	r.now = report.at + 330*ms
	r.tell(&rtcp.ReceiverReport{Reports: []rtcp.ReceptionReport{
		{SSRC: own.Video, LastSenderReport: uint32(report.packet.NTPTime >> 16), Delay: 65536 / 4},
	}})
	if rtt := r.Stats().RTT; rtt.Round(ms) != 80*ms {
		t.Errorf("round trip %v", rtt)
	}
}

func TestKeyframeRequestsReachTheEncoder(t *testing.T) {
	r := newRig(t, endpoint.Config{})
	r.tell(&rtcp.PictureLossIndication{MediaSSRC: own.Video})
	r.tell(&rtcp.PictureLossIndication{MediaSSRC: other.Video})
	if r.keyframes != 1 {
		t.Errorf("%d requests", r.keyframes)
	}
}

func TestOnlyAnAdaptingPublisherFollowsREMB(t *testing.T) {
	adapting, fixed := newRig(t, endpoint.Config{Adapts: true}), newRig(t, endpoint.Config{})
	for _, step := range []struct{ remb, want int }{{1_000_000, 890_000}, {4_096_000, 1_500_000}} {
		for _, r := range []*rig{adapting, fixed} {
			r.tell(&rtcp.ReceiverEstimatedMaximumBitrate{Bitrate: float32(step.remb), SSRCs: []uint32{own.Video}})
		}
		if adapting.target != step.want || fixed.target != 0 {
			t.Errorf("at %d: adapting %d, fixed %d", step.remb, adapting.target, fixed.target)
		}
	}
}

func TestHighReportedLossSinksTheRateWhichClimbsBackSlowly(t *testing.T) {
	r := newRig(t, endpoint.Config{Adapts: true})
	report := func(lost uint8, seconds int) {
		for range seconds {
			r.tell(&rtcp.ReceiverReport{Reports: []rtcp.ReceptionReport{{SSRC: own.Video, FractionLost: lost}}})
			r.wait(time.Second)
		}
	}
	report(38, 40) // 15%
	sunk := r.target
	report(0, 9)
	if growth := float64(r.target) / float64(sunk); sunk < 50_000 || sunk > 500_000 || growth < 1.9 || growth > 2.2 {
		t.Errorf("sank to %d, then climbed to %d", sunk, r.target)
	}
}

func TestASuccessorGoesOnFromTheNumbersSentAndSendsNothingOld(t *testing.T) {
	r := newRig(t, endpoint.Config{FirstSeq: new(uint16(100))})
	r.WriteAudio(r.now, 0, 30, middle)
	r.WriteVideo(r.now, camera, 0, true, keyStart)
	r.wait(10 * ms)
	r.nack(own.Video, 100)
	r.wait(10 * ms)
	r.WriteVideo(r.now, camera, 1, true, middle) // still queued
	earlier := r.rtp

	r.Endpoint, r.rtp = r.Successor(), nil
	r.nack(own.Video, 100)
	r.WriteAudio(r.now, 2, 30, middle)
	r.WriteVideo(r.now, camera, 2, true, keyStart)
	r.wait(10 * ms)
	r.nack(own.Video, 101)
	r.wait(time.Second)
	if len(earlier) != 3 || len(r.rtp) != 3 {
		t.Fatalf("sent %d packets and then %d, want sound, a picture and its resend each time", len(earlier), len(r.rtp))
	}
	for i, next := range r.rtp {
		if last := earlier[i].packet; next.packet.SSRC != last.SSRC || next.packet.SequenceNumber != last.SequenceNumber+1 || next.packet.Timestamp != 2 {
			t.Errorf("%v follows %v", next.packet, last)
		}
	}
}

func TestAStillPicturesLastPacketIsResentUntilTheRelayReportsIt(t *testing.T) {
	r := newRig(t, endpoint.Config{ProbesTail: true, FirstSeq: new(uint16(65530))})
	resentAfterReportOf := func(highest uint32) int {
		r.rtp = nil
		r.tell(&rtcp.ReceiverReport{Reports: []rtcp.ReceptionReport{{SSRC: own.Video, LastSequenceNumber: highest}}})
		r.wait(10 * time.Second)
		return len(r.rtp)
	}
	r.wait(time.Second)
	for n := range uint32(10) {
		r.WriteVideo(r.now, camera, n, true, keyStart)
		r.wait(200 * ms)
	}
	if len(r.rtp) != 10 {
		t.Fatalf("ten frames of a moving picture took %d packets", len(r.rtp))
	}
	if count := resentAfterReportOf(65538); count < 20 || count > 25 {
		t.Fatalf("a last packet that the relay lacks was resent %d times in 10 s", count)
	}
	if p := r.rtp[0].packet; p.SSRC != own.VideoRTX || !bytes.Equal(p.Payload, append([]byte{0, 3}, keyStart...)) {
		t.Errorf("resent %v", p)
	}
	if count := resentAfterReportOf(65539); count > 0 {
		t.Errorf("one that it has was resent %d times", count)
	}
}
