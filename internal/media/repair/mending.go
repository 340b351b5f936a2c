package repair

import "time"

// An underfunded link cannot repair both a large keyframe and the frames after it. If they share its tokens,
// each keyframe fails, and the picture stands for many seconds. So the keyframe has them first.

// MendsKeyframe reports whether the track's newest keyframe is such a one: not known to be whole, and
// not past repair. A viewer with a small encoding has that to show, and its repair is worth more.
func (t *Track) MendsKeyframe(now time.Duration) bool {
	l, keyframes := t.link, t.stream.Keyframes
	if !t.stream.Video || l.CarriesSmall || !l.underfunded() || keyframes.Bytes() <= usualKeyframe/2 {
		return false
	}
	newest := keyframes.Spans()[0]
	return t.knows(newest.First) && now <= l.budget.Deadline(t.born(newest.End-1)) && !t.hasWhole(newest)
}

// KeepForMending says whether any track MendsKeyframe. Video is then resent only if it is a keyframe's, and known to be lost.
func (l *Link) KeepForMending(mending bool) { l.mending = mending }
