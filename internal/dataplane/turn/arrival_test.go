package turn

import (
	"testing"
	"time"
)

func TestBytesBehindALostSegmentAreDatedFromBeforeTheLoss(t *testing.T) {
	var o order
	for _, read := range []struct {
		what     string
		at       time.Duration
		segments uint32
		empty    bool
		want     time.Duration
	}{
		{"in order", 100, 0, true, 100},
		{"up to a second hole", 300, 9, false, 100},
		{"the rest, which was counted before", 500, 9, true, 100},
		{"in order again", 520, 9, false, 520},
		{"after the next loss", 700, 12, true, 520},
	} {
		if got := o.earliest(read.at, read.segments, func() bool { return read.empty }); got != read.want {
			t.Errorf("%s: dated %d, want %d", read.what, got, read.want)
		}
	}
}
