package wire

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"
)

func marshal(t testing.TB, p interface{ Marshal() ([]byte, error) }) []byte {
	t.Helper()
	b, err := p.Marshal()
	if err != nil {
		t.Fatal(err)
	}
	return b
}

// samplePackets has no extension, a one-byte block, and a two-byte block.
func samplePackets(t testing.TB) [][]byte {
	var packets [][]byte
	for _, valueSize := range []int{0, 3, 20} {
		p := rtp.Packet{
			Header:  rtp.Header{Version: 2, Marker: true, PayloadType: 96, SequenceNumber: 7, SSRC: 9, CSRC: []uint32{4}},
			Payload: []byte("picture"),
		}
		if valueSize > 0 {
			if err := p.SetExtension(9, make([]byte, valueSize)); err != nil {
				t.Fatal(err)
			}
		}
		packets = append(packets, marshal(t, &p))
	}
	return packets
}

func withTransportSeq(packet []byte, h RTP, seq uint16) []byte {
	return append(AppendTransportSeq(slices.Clone(packet[:h.HeaderSize]), seq), packet[h.HeaderSize:]...)
}

func withRequest(packet []byte, h RTP, r ReportRequest) []byte {
	return append(AppendReportRequest(slices.Clone(packet[:h.HeaderSize]), r), packet[h.HeaderSize:]...)
}

func TestPionReadsTheAppendedElement(t *testing.T) {
	for _, packet := range samplePackets(t) {
		h, _ := ParseRTP(packet)
		var p rtp.Packet
		if err := p.Unmarshal(withTransportSeq(packet, h, 0xabcd)); err != nil {
			t.Fatal(err)
		}
		if got := p.GetExtension(ExtensionTransportSeq); !bytes.Equal(got, []byte{0xab, 0xcd}) || string(p.Payload) != "picture" {
			t.Errorf("element %x, payload %q", got, p.Payload)
		}
		if err := p.Unmarshal(withRequest(packet, h, ReportRequest{0xabcd, 40})); err != nil {
			t.Fatal(err)
		}
		if got := p.GetExtension(ExtensionReportRequest); !bytes.Equal(got, []byte{0xab, 0xcd, 0x80, 40}) || string(p.Payload) != "picture" {
			t.Errorf("request %x, payload %q", got, p.Payload)
		}
	}
}

func FuzzAppendedElementLeavesNoTrace(f *testing.F) {
	for _, packet := range samplePackets(f) {
		f.Add(packet)
	}
	f.Fuzz(func(t *testing.T, packet []byte) {
		h, ok := ParseRTP(packet)
		if !ok {
			return
		}
		h.Payload(packet)
		UnwrapRTX(slices.Clone(packet), h, 96, 1)
		if _, ok := ParseExtensions(packet[:h.HeaderSize]); !ok {
			return
		}
		sent := withTransportSeq(packet, h, 513)
		h, _ = ParseRTP(sent)
		if e, ok := ParseExtensions(sent[:h.HeaderSize]); !ok || e.TransportSeq != 513 {
			t.Fatalf("the element reads back as %+v", e)
		}
		if undone, _ := RemoveTransportSeq(sent, h); !bytes.Equal(undone, packet) {
			t.Fatalf("%x became %x", packet, undone)
		}
		h, _ = ParseRTP(packet)
		sent = withRequest(packet, h, ReportRequest{513, 40})
		h, _ = ParseRTP(sent)
		if e, ok := ParseExtensions(sent[:h.HeaderSize]); !ok || e.Request != (ReportRequest{513, 40}) {
			t.Fatalf("the request reads back as %+v", e)
		}
		if undone, _ := RemoveReportRequest(sent, h); !bytes.Equal(undone, packet) {
			t.Fatalf("%x became %x", packet, undone)
		}
	})
}

func TestSendTimeSurvivesItsWrap(t *testing.T) {
	for _, at := range []time.Duration{time.Second, 63900 * time.Millisecond, 64100 * time.Millisecond, time.Hour} {
		if got := ExtendAbsSendTime(at-500*time.Millisecond, AbsSendTime(at)); (got - at).Abs() > 4*time.Microsecond {
			t.Errorf("%v reads back as %v", at, got)
		}
	}
}

func sampleCompound() []byte {
	b := AppendReceiverReport(nil, 1, []Reception{{SSRC: 2, FractionLost: 3, TotalLost: 4, HighestSeq: 5, Echo: Echo{6, 7}}})
	b = AppendSenderReport(b, SenderReport{SSRC: 2, NTP: 1 << 40, Timestamp: 3, Packets: 4, Octets: 5})
	b = AppendNACK(b, 1, 2, []uint16{65534, 65535, 14, 15, 300})
	b = AppendREMB(AppendPLI(b, 1, 2), 1, 1_500_000, 2)
	return AppendReferenceEcho(AppendReferenceTime(b, 1, 1<<40), 1, 2, Echo{6, 7})
}

func TestPionReadsTheRTCPThatIsWritten(t *testing.T) {
	packets, err := rtcp.Unmarshal(sampleCompound())
	if err != nil || len(packets) != 7 {
		t.Fatal(len(packets), err)
	}
	var nacked []uint16
	for _, p := range packets {
		right := false
		switch p := p.(type) {
		case *rtcp.ReceiverReport:
			right = p.Reports[0] == rtcp.ReceptionReport{SSRC: 2, FractionLost: 3, TotalLost: 4, LastSequenceNumber: 5, LastSenderReport: 6, Delay: 7}
		case *rtcp.SenderReport:
			right = p.NTPTime == 1<<40 && p.RTPTime == 3 && p.PacketCount == 4 && p.OctetCount == 5
		case *rtcp.TransportLayerNack:
			for _, pair := range p.Nacks {
				nacked = append(nacked, pair.PacketList()...)
			}
			right = slices.Equal(nacked, []uint16{65534, 65535, 14, 15, 300})
		case *rtcp.PictureLossIndication:
			right = p.MediaSSRC == 2
		case *rtcp.ReceiverEstimatedMaximumBitrate:
			right = p.Bitrate == 1_500_000 && slices.Equal(p.SSRCs, []uint32{2})
		case *rtcp.ExtendedReport:
			switch block := p.Reports[0].(type) {
			case *rtcp.ReceiverReferenceTimeReportBlock:
				right = block.NTPTimestamp == 1<<40
			case *rtcp.DLRRReportBlock:
				right = block.Reports[0] == rtcp.DLRRReport{SSRC: 2, LastRR: 6, DLRR: 7}
			}
		}
		if !right {
			t.Errorf("pion reads %v", p)
		}
	}
}

func TestRequestsThatPionWritesAreRead(t *testing.T) {
	want := []uint16{65535, 0, 15, 16, 99}
	nack, _, ok := NextRTCP(marshal(t, &rtcp.TransportLayerNack{MediaSSRC: 2, Nacks: rtcp.NackPairsFromSequenceNumbers(want)}))
	if got := slices.Collect(nack.NACKed); !ok || nack.Kind != KindNACK || nack.MediaSSRC() != 2 || !slices.Equal(got, want) {
		t.Errorf("the NACK names %v", got)
	}
	fir, _, ok := NextRTCP(marshal(t, &rtcp.FullIntraRequest{FIR: []rtcp.FIREntry{{SSRC: 2}, {SSRC: 3}}}))
	if !ok || fir.Kind != KindKeyframeRequest || !slices.Equal(slices.Collect(fir.KeyframeSSRCs), []uint32{2, 3}) {
		t.Errorf("the FIR reads as %+v", fir)
	}
}

func FuzzNoRTCPPanics(f *testing.F) {
	f.Add(sampleCompound())
	report, _ := AppendArrivalReport(nil, ArrivalReport{Arrivals: []time.Duration{time.Second, 0, 2 * time.Second}})
	f.Add(report)
	f.Fuzz(func(_ *testing.T, compound []byte) {
		for p, rest, ok := NextRTCP(compound); ok; p, rest, ok = NextRTCP(rest) {
			switch p.Kind {
			case KindSenderReport:
				p.SenderReport()
				_ = slices.Collect(p.Receptions)
			case KindReceiverReport:
				_ = slices.Collect(p.Receptions)
			case KindExtendedReport:
				p.ReferenceTime()
				p.ReferenceEcho(p.Sender())
			case KindNACK:
				_ = slices.Collect(p.NACKed)
			case KindTransportFeedback:
				p.TransportFeedback(make([]Arrival, 64), 0)
			case KindKeyframeRequest:
				_ = slices.Collect(p.KeyframeSSRCs)
			case KindREMB:
				p.REMB()
			case KindOther:
			}
		}
	})
}
