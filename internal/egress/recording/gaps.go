package recording

import (
	"slices"
	"sort"

	"github.com/brightbay/brightrelay/internal/track"
)

// Gap is a time of which a track has nothing.
type Gap struct {
	Span
	Cause Cause `json:"cause"`
}

// Cause says why there is a Gap.
type Cause string

// The causes.
const (
	Absent     Cause = "absent"   // the member was not there or had not been told, or the recording was paused
	Muted      Cause = "muted"    // the track was off
	NoRelay    Cause = "relay"    // the recorder was cut off from the lesson, as in a failover
	NoRecorder Cause = "recorder" // none was running, or it died before it had stored this
	NoFile     Cause = "archive"  // a file is missing, or is still in a spool
	Loss       Cause = "loss"     // the network lost it
	Stalled    Cause = "device"   // the microphone took no samples, as on a computer that is short of CPU. It may lie within a segment.
)

// Lost reports whether there may have been something to record.
func (c Cause) Lost() bool { return c != Absent && c != Muted }

// reachMS is how much loss beside a gap of this cause is part of it. A fault takes time to notice,
// and a keyframe to come after it. A change of the roster is only a message and a frame away.
func (c Cause) reachMS() int64 {
	if c.Lost() {
		return 5000
	}
	return 1000
}

// history explains one track's gaps.
type history struct {
	id       trackID
	sessions []*stored
	missing  []Span
	pauses   []Span // between takes
	troubles []Span // in which the member's other tracks are lost
}

// troubleMS of another track's loss says that the member's link was down, and not just lossy.
const troubleMS = 3000

func (h history) gaps(whole Span, segments []Segment) []Gap {
	gaps, covered := []Gap{}, whole.From
	for _, segment := range segments {
		between := Span{covered, segment.From}
		// With no packet missing, nothing was lost: a still picture needs no frames, and a pause no sound.
		gaps = append(gaps, slices.DeleteFunc(h.afterSegment(between, whole, true), func(g Gap) bool { return segment.Follows && g.Cause.Lost() })...)
		covered = max(covered, segment.Until)
	}
	if whole.Until-covered > pauseMS {
		gaps = append(gaps, h.afterSegment(Span{covered, whole.Until}, whole, false)...)
	}
	return gaps
}

// afterSegment is explain, less the time for which a slide stood. A still screen sends nothing, so its silence
// is loss only once a picture is known to be missing or the member's link shows trouble, or just before frames that are known to follow a break.
func (h history) afterSegment(span, whole Span, broken bool) []Gap {
	gaps := h.explain(span)
	if h.id.source != track.Screen || span.From == whole.From || len(gaps) == 0 || gaps[0].Cause != Loss {
		return gaps
	}
	stood := gaps[0].Until
	if broken && len(gaps) == 1 {
		stood -= Loss.reachMS()
	}
	if at, lost := h.screenLostAt(span.From); lost {
		stood = min(stood, at)
	}
	for _, trouble := range h.troubles {
		if trouble.Until > span.From {
			stood = min(stood, trouble.From)
		}
	}
	if gaps[0].From = max(span.From, stood); stood == gaps[0].Until {
		return gaps[1:]
	}
	return gaps
}

// explain splits a gap wherever its cause changes.
func (h history) explain(span Span) (gaps []Gap) {
	for at := span.From; at < span.Until; {
		cause, until := h.causeAt(at)
		until = min(until, span.Until)
		gaps, at = appendGap(gaps, Gap{Span{at, until}, cause}), until
	}
	var merged []Gap
	for i, gap := range gaps {
		if gap.Cause == Loss && gap.Until-gap.From <= NoRelay.reachMS() && h.reconnected(gap.Span) {
			gap.Cause = NoRelay
		}
		for _, beside := range gaps[max(0, i-1):min(len(gaps), i+2)] {
			if gap.Cause == Loss && gap.Until-gap.From <= beside.Cause.reachMS() {
				gap.Cause = beside.Cause
			}
		}
		merged = appendGap(merged, gap)
	}
	return merged
}

// reconnected reports a failover in or just beside a gap. With a warm standby, the recorder's own part takes no time.
func (h history) reconnected(gap Span) bool {
	const besideMS = 200
	for _, s := range h.sessions {
		for i := 1; i < len(s.states); i++ {
			if now := s.states[i]; s.states[i-1].Connected && !now.Connected && now.At >= gap.From-besideMS && now.At <= gap.Until+besideMS {
				return true
			}
		}
	}
	return false
}

func appendGap(gaps []Gap, next Gap) []Gap {
	if last := len(gaps) - 1; last >= 0 && gaps[last].Cause == next.Cause {
		gaps[last].Until = next.Until
		return gaps
	}
	return append(gaps, next)
}

// causeAt says why a track might have nothing at a time, and until when that holds at least.
func (h history) causeAt(at int64) (cause Cause, until int64) {
	until = 1<<63 - 1
	within := func(span Span) bool {
		for _, edge := range []int64{span.From, span.Until} {
			if edge > at {
				until = min(until, edge)
			}
		}
		return span.From <= at && at < span.Until
	}
	// Of two recorders at once, the later has replaced the earlier, whose roster may be stale. So it is believed if it has one.
	cause = NoRecorder
	for _, s := range h.sessions {
		if !within(s.Span) {
			continue
		}
		next := sort.Search(len(s.states), func(i int) bool { return s.states[i].At > at })
		if next < len(s.states) {
			until = min(until, s.states[next].At)
		}
		if own := h.causeIn(s.states[:next]); cause == NoRecorder || own != NoRecorder && own != NoRelay {
			cause = own
		}
	}
	for _, span := range h.missing {
		if within(span) && cause == Loss {
			cause = NoFile
		}
	}
	for _, pause := range h.pauses {
		if within(pause) {
			cause = Absent
		}
	}
	return cause, until
}

// causeIn goes by the last of a session's states so far.
func (h history) causeIn(states []state) Cause {
	if !slices.ContainsFunc(states, func(s state) bool { return s.Connected && s.People != nil }) {
		return NoRecorder // it was still joining
	}
	now := &states[len(states)-1]
	switch _, present := now.find(h.id.member); {
	case !now.Connected:
		return NoRelay
	case now.Paused: // its roster is stale too
		return NoRecorder
	case !present:
		return Absent
	case !now.sends(h.id):
		return Muted
	}
	return Loss
}
