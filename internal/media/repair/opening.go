package repair

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/media/history"
	"github.com/brightbay/brightrelay/internal/media/keyframe"
)

// smallRatio is one under which a lossy link spends each token as it is earned. A picture
// that has yet to appear then needs some kept for it. With more, keeping any only makes
// frames late. journal/first-keyframe.md has the measurements.
const smallRatio = 0.4

const (
	usualKeyframe = 30_000 // bytes, of a camera
	luckyLoss     = 0.04   // With less, such a keyframe often arrives whole.
)

// NeedsSmallKeyframes reports whether the budget cannot repair a camera's usual keyframe on this link. A ratio that
// would pay for it is no help if the age limit leaves no time to earn it. The burst alone then has to, and
// a keyframe often loses twice the mean.
func (l *Link) NeedsSmallKeyframes() bool {
	loss := l.path.Down.Expected()
	return l.underfunded() ||
		loss > luckyLoss && keyframe.TooFewTries(loss, l.path.RTT(), l.budget.MaxAge) && float64(l.budget.BurstBytes) < 2*loss*usualKeyframe
}

// underfunded reports whether a camera's usual keyframe would seldom arrive whole on this link, and the budget
// could not repair it either: from what it may save up, or from what is earned until the age limit.
func (l *Link) underfunded() bool {
	const keyframesEarned = 3
	loss, ratio := l.path.Down.Expected(), l.budget.Ratio
	return loss > luckyLoss && ratio < min(loss, smallRatio) && min(float64(l.budget.BurstBytes)/usualKeyframe, keyframesEarned*ratio) < loss
}

// KeepForKeyframe takes the size of the largest keyframe that would make a picture appear, or zero.
func (l *Link) KeepForKeyframe(bytes int) {
	l.openingTokens, l.keepsAll = 0, l.underfunded() && !l.CarriesSmall
	switch {
	case l.keepsAll:
		l.openingTokens = min(bytes, l.bucket.Depth())
	case l.budget.Ratio < smallRatio:
		l.openingTokens = min(bytes, l.bucket.Depth()/2)
	}
}

// KeepForPage says whether a screen has yet to appear. Its keyframe needs more repair than the cameras
// together and has the fewest tries, so at any ratio it comes before their large encodings and the insurance of sound.
func (l *Link) KeepForPage(opening bool) {
	const mostForPage = 150_000
	if l.pageTokens = 0; opening {
		l.pageTokens = min(mostForPage, l.bucket.Depth()/2)
	}
}

// Opening is the last answer of StillOpening.
func (t *Track) Opening() bool { return t.opening }

// StillOpening reports whether the track is a newcomer's video that has had no whole keyframe.
// Call it at each upkeep. Once false, it stays so.
func (t *Track) StillOpening(newcomer bool) bool {
	t.opening = t.opening && newcomer && !t.HasWholeKeyframe()
	return t.opening
}

// OpensOnLuck reports a picture that has yet to appear, on a link that has shown a loss which its budget cannot repair.
func (t *Track) OpensOnLuck() bool {
	return t.opening && t.link.path.Down.Share() > luckyLoss && t.link.NeedsSmallKeyframes()
}

// OpeningFailed reports a first keyframe that is past repair, and not known to be whole.
func (t *Track) OpeningFailed(now time.Duration) bool {
	return t.opening && now > t.link.budget.Deadline(t.stream.Keyframes.At())
}

// opens reports whether a packet is of a keyframe that would make the picture appear.
func (t *Track) opens(seq int64) bool { return t.opening && t.stream.Keyframes.Has(seq) }

// keptFrom returns the tokens that a resend of this packet must leave, if others must leave the reserve.
func (t *Track) keptFrom(seq int64, reserve int) int {
	switch s := t.stream; {
	case t.link.mending && s.Video && !s.Keyframes.Has(seq):
		return t.link.bucket.Depth()
	case t.link.pageTokens > 0 && !s.Screen && !s.Small && (s.Video || reserve > 0):
		return max(reserve, t.link.pageTokens)
	case !s.Video && !t.link.keepsAll:
		return reserve
	case t.opens(seq):
		return 0
	}
	return max(reserve, t.link.openingTokens)
}

// HasWholeKeyframe reports whether the subscriber is known to have one of the recent keyframes.
func (t *Track) HasWholeKeyframe() bool {
	spans := t.stream.Keyframes.Spans()
	return slices.ContainsFunc(spans[:], t.hasWhole)
}

func (t *Track) hasWhole(span keyframe.Span) bool {
	for seq := span.First; seq < span.End; seq++ {
		if !t.knows(seq) || seq >= t.deliveries.plainFrom {
			return false
		}
		record := t.deliveries.record(seq)
		if record == nil {
			continue
		}
		// Its report was lost, but a NACK would have come.
		unmissed := record.state == sent && record.flying == 0 && t.link.trustsNACKs(record)
		if record.state != delivered && !unmissed {
			return false
		}
	}
	packets := t.stream.Packets
	return packets.Has(span.End) && packets.At(span.End).State() == history.Held // or its end is still to come
}
