package media

import (
	"testing"

	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/track"
)

func TestAnAddedScreensSoundObeysBothLocksAndOnlyItsOwnSwitch(t *testing.T) {
	const ssrc = 77
	for _, c := range []struct {
		denied track.Source
		off    []track.Source
		sent   bool
	}{
		{track.Camera, []track.Source{track.Microphone}, true}, {"", []track.Source{track.ScreenAudio}, false},
		{track.Microphone, nil, false}, {track.Screen, nil, false},
	} {
		p := newPair(t, DefaultBudget)
		p.publisher.SetAccess(p.now, Access{Denied: track.SetOf(c.denied)})
		p.publisher.SetOff(p.now, c.off)
		tracks := append(plainTracks(videoSSRC-1), track.Track{Source: track.ScreenAudio, Codec: track.Opus, Encodings: []track.Encoding{{SSRC: ssrc}}})
		p.publisher.AddTracks(p.now, tracks, tracks)
		p.viewer.View(p.now, p.publisher, track.Camera, track.Off)
		p.viewer.View(p.now, p.publisher, track.ScreenAudio, track.Large)
		p.viewed.mediaBytes = 0
		for seq := range uint16(10) {
			p.now += 20 * ms
			header := wire.AppendRTPHeader(nil, wire.RTP{PayloadType: codec.Opus.PayloadType, Seq: seq, Timestamp: 960 * uint32(seq), SSRC: ssrc})
			p.publisher.ReceiveRTP(p.now, append(header, 0xf8, 1, 2, 3))
			p.room.Tick(p.now)
		}
		if sent := p.viewed.mediaBytes > 0; sent != c.sent {
			t.Errorf("with %q denied and %v off, sent = %v", c.denied, c.off, sent)
		}
	}
}
