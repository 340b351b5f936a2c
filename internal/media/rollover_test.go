package media

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
)

func TestAListenerWhoseReportsNeverNameAVoiceThatHasWrappedIsToldToReconnect(t *testing.T) {
	const audioSSRC, packetTime, reportEvery = videoSSRC - 1, 20 * ms, 5 * time.Second
	for name, c := range map[string]struct {
		first      uint16
		unnumbered bool
		blocks     []wire.Reception
		namedFrom  time.Duration
		desynced   bool
	}{
		"it decrypts nothing":       {first: 65400, desynced: true},
		"nor with unnumbered audio": {first: 65400, unnumbered: true, desynced: true},
		"its block is empty":        {first: 65400, blocks: []wire.Reception{{SSRC: audioSSRC}}, desynced: true},
		"it hears another":          {first: 65400, blocks: []wire.Reception{{SSRC: videoSSRC, HighestSeq: 9}}, desynced: true},
		"it hears":                  {first: 65400, blocks: []wire.Reception{{SSRC: audioSSRC, HighestSeq: 65450}}},
		"it says so late":           {first: 65400, unnumbered: true, blocks: []wire.Reception{{SSRC: audioSSRC, HighestSeq: 65900}}, namedFrom: 12 * time.Second},
		"nothing has wrapped":       {first: 1000},
	} {
		p := newPair(t, DefaultBudget)
		p.viewer.config.UnreportedAudio = c.unnumbered
		for at, seq := time.Duration(0), c.first; at < 21*time.Second; at, seq = at+packetTime, seq+1 {
			packet := wire.AppendRTPHeader(p.buffer, wire.RTP{PayloadType: codec.Opus.PayloadType, Seq: seq, SSRC: audioSSRC})
			p.publisher.ReceiveRTP(p.now, append(packet, 1))
			if p.rest(packetTime); at%reportEvery != 0 {
				continue
			}
			blocks := c.blocks
			if at < c.namedFrom {
				blocks = nil
			}
			p.viewer.ReceiveRTCP(p.now, wire.AppendReceiverReport(p.buffer, 1, blocks))
		}
		if sent := p.viewer.down.subscriptionTo(audioSSRC).sentPackets; p.viewed.desynced != c.desynced || sent < 1000 {
			t.Errorf("%s: desynced is %v after %d packets", name, p.viewed.desynced, sent)
		}
	}
}
