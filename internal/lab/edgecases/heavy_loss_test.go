package edgecases

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/lab/sim"
)

// repairLog notes the video that the student asked for and was not resent.
type repairLog struct {
	asked    map[uint16]time.Duration
	video    uint32
	repaired int
}

func (f *repairLog) tap(from, to time.Duration) func(sim.Packet) bool {
	f.asked = map[uint16]time.Duration{}
	sentAt := map[uint16]time.Duration{}
	return func(p sim.Packet) bool {
		if p.Person != student {
			return true
		}
		for _, nack := range ofKind(wire.KindNACK, p.Data, p.RTCP && p.Up) {
			for seq := range nack.NACKed {
				if at, first := sentAt[seq]; first && nack.MediaSSRC() == f.video && at >= from && at < to {
					f.asked[seq] = p.At
				}
			}
		}
		if seq, _, resent, ok := video(p.Data); ok && !p.RTCP && !p.Up {
			if !resent {
				sentAt[seq], f.video = p.At, binary.BigEndian.Uint32(p.Data[8:])
			} else if at, first := sentAt[seq]; first && at >= from {
				f.repaired++
				delete(sentAt, seq)
				delete(f.asked, seq)
			}
		}
		return true
	}
}

func TestRepairsWorkAgainWithinASecondOfHeavyLoss(t *testing.T) {
	for name, media := range map[string]string{"camera": "{}", "still screen": "{video: 30kbps, fps: 5, keyframe_factor: 20}"} {
		t.Run(name, func(t *testing.T) {
			var failures repairLog
			losses := failures.tap(4*time.Second, 9*time.Second)
			next := 4 * time.Second
			play(t, `
duration: 10s
media: `+media+`
links: {home: {loss: 0.01, delay: 20ms, down: 4Mbps, lossy_publish: false}}
rooms: [{name: pair, people: [{link: clean}, {link: home}]}]
events: [{at: 1s, set_link: home, to: {loss: 0.4}, for: 2s}]
expect: {pair.late_tutor_frames: {max: 0.3}} # the 2 s and one more
`, func(p sim.Packet) bool {
				losses(p)
				// At 1%, a still screen might lose nothing at all: lose one packet a second as well.
				if _, _, resent, ok := video(p.Data); ok && !resent && !p.RTCP && !p.Up && p.Person == student && p.At >= next {
					next += time.Second
					return false
				}
				return true
			})
			if len(failures.asked) > 0 || failures.repaired < 5 {
				t.Errorf("%d repaired; asked for in vain: %v", failures.repaired, failures.asked)
			}
		})
	}
}

func TestAThinLossyLinkOfOnesOwnIsNotTakenForACrowds(t *testing.T) {
	t.Parallel()
	play(t, `
duration: 20s
media: {client: sdk}
links: {thin: {loss: 0.15, burst: 0ms, delay: 20ms, down: 700kbps}}
rooms: [{name: pairs, count: 10, people: [{count: 2, link: thin}]}]
expect: {pairs.late_frames: {max: 0.07}}
`, nil)
}
