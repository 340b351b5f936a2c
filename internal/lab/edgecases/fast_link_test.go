package edgecases

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/sim"
)

func TestFramesLeaveWholeOnlyOnLinksThatAreKnownToBeFast(t *testing.T) {
	for link, fast := range map[string]bool{
		"down: 30Mbps": true, "down: 12Mbps": false, "down: 5Mbps, queue: 0ms": false, "down: 30Mbps, loss: 0.02": false,
	} {
		t.Run(link, func(t *testing.T) {
			t.Parallel()
			var frames, whole int
			firstAt := map[uint32]time.Duration{}
			play(t, "duration: 10s\nwarmup: 12s\nlinks: {home: {"+link+"}}\nrooms: [{name: pair, people: [{link: clean}, {link: home, camera: false}]}]", func(p sim.Packet) bool {
				if _, _, resent, ok := video(p.Data); ok && !resent && !p.RTCP && !p.Up && p.Person == student && p.At > 0 {
					frame := binary.BigEndian.Uint32(p.Data[4:])
					if firstAt[frame] == 0 {
						firstAt[frame] = p.At
					}
					if endsFrame := p.Data[1]&0x80 != 0; endsFrame {
						if frames++; p.At-firstAt[frame] < 7*ms { // VP8 cuts it into two runs.
							whole++
						}
					}
				}
				return true
			})
			t.Log(whole, frames)
			if frames == 0 || 2*whole > frames != fast {
				t.Errorf("%d of %d frames left within two ticks", whole, frames)
			}
		})
	}
}
