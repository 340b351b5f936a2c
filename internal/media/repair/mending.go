package repair

import (
	"time"

	"github.com/brightbay/brightrelay/internal/media/keyframe"
)

// An underfunded link cannot repair both a large keyframe and the frames after it. If they share its tokens,
// each keyframe fails, and the picture stands for many seconds. So the keyframe has them first.

// MendsKeyframe reports whether the track's newest keyframe is such a one: known to lack a packet, and
// not past repair. A viewer with a small encoding has that to show, and its repair is worth more.
func (t *Track) MendsKeyframe(now time.Duration) bool {
	l, keyframes := t.link, t.stream.Keyframes
	if !t.stream.Video || l.CarriesSmall || !l.underfunded() || keyframes.Bytes() <= usualKeyframe/2 {
		return false
	}
	newest := keyframes.Spans()[0]
	return t.knows(newest.First) && now <= l.budget.Deadline(t.born(newest.End-1)) && t.lacksPartOf(newest)
}

// lacksPartOf reports whether a packet of a keyframe waits to be resent. Doubt is not enough to keep tokens from
// other frames: it lasts a round trip after each keyframe of each video, and never ends without reports.
func (t *Track) lacksPartOf(span keyframe.Span) bool {
	for seq := span.First; seq < min(span.End, t.deliveries.plainFrom); seq++ {
		if record := t.delivery(seq); record != nil && record.state == lost {
			return true
		}
	}
	return false
}

// KeepForMending says whether any track MendsKeyframe. Video is then resent only if it is a keyframe's, and known to be lost.
func (l *Link) KeepForMending(mending bool) { l.mending = mending }
