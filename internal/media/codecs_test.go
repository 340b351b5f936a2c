package media

import (
	"slices"
	"testing"

	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
)

func TestAViewerWhoLacksREDIsNeverSentIt(t *testing.T) {
	p := newPair(t, DefaultBudget)
	var with, without formats
	viewers := []*Peer{p.room.Join(p.now, PeerConfig{Output: &with}), p.room.Join(p.now, PeerConfig{Output: &without, LacksRED: true})}
	opus, red := codec.Opus.PayloadType, codec.Opus.REDPayloadType
	speak := func(seq uint16, payloadType uint8) {
		header := wire.AppendRTPHeader(p.buffer, wire.RTP{PayloadType: payloadType, Seq: seq, SSRC: videoSSRC - 1})
		p.publisher.ReceiveRTP(p.now, append(header, 1, 2, 3))
		p.now += 20 * ms
		p.room.Tick(p.now)
	}
	for _, viewer := range viewers {
		viewer.viewAll(p.now, p.publisher)
	}
	speak(100, red) // the publisher's answer has overtaken it
	speak(101, opus)
	speak(103, opus)
	speak(102, red) // repaired on the uplink
	speak(104, red)
	viewers[1].ReceiveRTCP(p.now, wire.AppendNACK(p.buffer, 1, videoSSRC-1, []uint16{100, 102, 104}))
	speak(105, opus)
	if !slices.Contains(with.types, red) || slices.Contains(without.types, red) || !slices.Contains(without.types, opus) {
		t.Errorf("a viewer with RED got %v, and one without %v", with.types, without.types)
	}
}
