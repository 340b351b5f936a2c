package media

import (
	"slices"
	"testing"
	"time"

	"github.com/pion/rtcp"

	"github.com/brightbay/brightrelay/internal/wire"
)

// compounds is an Output that keeps the RTCP.
type compounds struct {
	recorder
	sent [][]byte
}

func (c *compounds) SendRTCP(packet []byte) { c.sent = append(c.sent, slices.Clone(packet)) }

func TestRegularReportsAreValidCompounds(t *testing.T) {
	p, out := newPair(t, DefaultBudget), &compounds{}
	p.publisher.config.Output = out
	p.play(3 * time.Second)
	valid := 0
	for _, datagram := range out.sent {
		var compound rtcp.CompoundPacket
		if compound.Unmarshal(datagram) == nil {
			valid++
		}
	}
	if valid < 2 {
		t.Errorf("%d of %d RTCP packets start with a report and a CNAME", valid, len(out.sent))
	}
}

func TestSomeoneMadeATutorInMidLessonIsPausedLast(t *testing.T) {
	p := newPair(t, DefaultBudget)
	last := p.room.Join(p.now, PeerConfig{Tracks: wire.Tracks{Video: 21, VideoRTX: 22}, Output: &recorder{}})
	p.viewer.Subscribe(p.now, last)
	last.SetTutor(true)
	down := &p.viewer.down
	down.pauseOne(p.now)
	if down.subscriptionTo(21).paused || !down.subscriptionTo(videoSSRC).paused {
		t.Error("the tutor was paused before the student")
	}
}
