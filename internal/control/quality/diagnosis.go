package quality

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"
)

const (
	// emptyBucketBytes is under two full packets, which cannot pay for a burst.
	emptyBucketBytes = 2400
	// With longQueueMS of queueing, repairs start to miss their deadline.
	longQueueMS = 150
	// Below heavyLoss, repair all but never fails.
	heavyLoss = 0.05
	// slowUplinkBps is half of a camera's full rate.
	slowUplinkBps = 750_000
	// audibleMS of concealed sound in one sample can cost a syllable.
	audibleMS = 100
	// noticeableGap is more than goes unsampled when a connection ends, and than one healthy sample within an incident.
	noticeableGap = 3 * time.Second
	// playbackLag is how long after its cause a browser's count may reach a sample.
	playbackLag = 2*SampleEvery + time.Second
)

// Incident is a period in which one cause troubled a member, and what their browser counted meanwhile.
type Incident struct {
	Period
	Cause string `json:"cause"`
	// Member is the other member whose link was the cause.
	Member string `json:"member,omitempty"`
	Text   string `json:"text"`
	Playback

	loss   float64 // in the sample that Text describes
	chosen bool    // by the member, so it is no trouble
}

func finding(cause, format string, args ...any) []Incident {
	return []Incident{{Cause: cause, Text: fmt.Sprintf(format, args...)}}
}

func blame(other *Member, cause, format string) []Incident {
	return []Incident{{Cause: cause, Member: other.ID, Text: fmt.Sprintf(format, isolated(cmp.Or(other.Name, other.ID)))}}
}

// isolated keeps a name's change of direction from running on into the sentence around it.
func isolated(name string) string {
	if strings.ContainsFunc(name, func(r rune) bool { return unicode.Is(unicode.Bidi_Control, r) }) {
		return "\u2068" + name + "\u2069"
	}
	return name
}

// calm reports that no incident can rest on the sample.
func (s Sample) calm() bool {
	return s.SilentMS+s.PausedStreams+s.KeyframeRequests+s.Refusals == 0 && !s.noticeable() && !s.slowUplink() &&
		s.QueueDelayMS+s.PacerDelayMS < longQueueMS/2 && max(s.Loss, s.UplinkLoss) < heavyLoss
}

// MayTroubleOthers reports whether another member's incident can rest on the sample.
func (s Sample) MayTroubleOthers() bool { return isSilent(s) || Round(s.UplinkLoss) >= heavyLoss }

func (p Playback) noticeable() bool { return p.FrozenMS > 0 || p.ConcealedMS >= audibleMS }

func (s Sample) slowUplink() bool {
	return s.SendsVideo && s.UplinkEstimateBps > 0 && s.UplinkEstimateBps < slowUplinkBps
}

// during returns the member's samples that overlap a period.
func (m *Member) during(from, until time.Time) []Sample {
	first, _ := slices.BinarySearchFunc(m.Samples, from, func(s Sample, at time.Time) int { return s.Time.Compare(at) })
	end := first
	for end < len(m.Samples) && !m.Samples[end].Start().After(until) {
		end++
	}
	return m.Samples[first:end]
}

// Diagnose fills in each member's incidents, totals and diagnosis. It needs samples that have not been thinned.
func Diagnose(members []Member, maxAgeMS int) {
	var starts []time.Time
	for _, m := range members {
		for _, e := range m.Events {
			if e.Type == Joined || e.Type == Moved {
				starts = append(starts, e.Time)
			}
		}
	}
	slices.SortFunc(starts, time.Time.Compare)
	for i := range members {
		d := diagnosis{Member: &members[i], starts: starts, maxAgeMS: maxAgeMS}
		for j := range members {
			if j != i && members[j].Role != "observer" {
				d.publishers = append(d.publishers, &members[j])
			}
		}
		d.findIncidents()
		d.Totals = total(d.Samples)
		d.Diagnosis = d.summary()
	}
}

// diagnosis is that of one member.
type diagnosis struct {
	*Member
	publishers []*Member
	starts     []time.Time // everyone's joins and moves
	maxAgeMS   int
}

func (d *diagnosis) findIncidents() {
	d.Incidents = []Incident{}
	events := d.Events
	for i, s := range d.Samples {
		if i > 0 && s.Start().Sub(d.Samples[i-1].Time) > noticeableGap && !movedBy(events, s.Time) {
			d.note(absence(d.Samples[i-1], events), Period{d.Samples[i-1].Time, s.Start()}, 0)
		}
		for ; len(events) > 0 && !events[0].Time.After(s.Time); events = events[1:] {
			if events[0].Type != Failed || i == 0 || !isSilent(d.Samples[i-1]) { // a try within an outage says nothing of firewalls
				d.noteEvent(events[0])
			}
		}
		d.note(append(s.deviceFindings(), d.causes(s)...), s.period(), s.Loss)
		if s.noticeable() && s.duration() < 2*SampleEvery || s.FrozenMS > 0 { // a merged sample only adds up what nobody heard
			d.notePlayback(s)
		}
	}
	for _, e := range events {
		d.noteEvent(e)
	}
	slices.SortStableFunc(d.Incidents, func(a, b Incident) int { return a.From.Compare(b.From) })
}

// absence explains a gap, from the sample before it and the events after that.
func absence(last Sample, events []Event) []Incident {
	if len(events) > 0 && events[0].Type == Left && events[0].Reason == "" && !isSilent(last) {
		return []Incident{{Cause: "away", Text: "They had left, and came back.", chosen: true}}
	}
	return finding("away", "Not connected.")
}

// movedBy explains a gap, since a relay that dies takes its last samples with it.
func movedBy(events []Event, until time.Time) bool {
	return len(events) > 0 && events[0].Type == Moved && !events[0].Time.After(until)
}

func (d *diagnosis) noteEvent(e Event) { d.note(e.explain(), Period{e.Time, e.Time}, 0) }

// note begins an incident for each finding, or prolongs a recent one with that cause. The latest ends up last.
func (d *diagnosis) note(findings []Incident, when Period, loss float64) {
	for _, found := range findings {
		found.Period, found.loss = when, loss
		for i, open := range slices.Backward(d.Incidents) {
			if when.From.Sub(open.Until) > noticeableGap {
				break
			}
			if open.Cause == found.Cause && open.Member == found.Member && (when.Until.After(when.From) || open.Text == found.Text) {
				if found.From, found.Playback = open.From, open.Playback; loss <= open.loss {
					found.Text, found.loss = open.Text, open.loss
				}
				d.Incidents = slices.Delete(d.Incidents, i, i+1)
				break
			}
		}
		d.Incidents = append(d.Incidents, found)
	}
}

// notePlayback puts what the browser counted down to a recent incident, or else looks for a cause.
func (d *diagnosis) notePlayback(s Sample) {
	if recent := d.explaining(s); recent != nil {
		recent.Playback = recent.Plus(s.Playback)
		return
	}
	worst := s
	for _, earlier := range slices.Backward(d.during(s.Time.Add(-playbackLag), s.Start().Add(-SampleEvery/2))) {
		worst = merge(earlier, worst)
	}
	found := d.failedRepair(worst)
	if found == nil {
		found = finding("device", "Playback stalled although the links were healthy. Their device, or the sender's, was probably too busy.")
	}
	d.note(found, s.period(), worst.Loss)
	last := &d.Incidents[len(d.Incidents)-1]
	last.Playback = last.Plus(s.Playback)
}

// explaining prefers an outage during a freeze, however long ago that began: a browser that is cut off reports only afterwards.
func (d *diagnosis) explaining(s Sample) (found *Incident) {
	lately := s.Time.Add(-playbackLag)
	began := lately.Add(-time.Duration(s.FrozenMS) * time.Millisecond)
	for i := len(d.Incidents) - 1; i >= 0 && !d.Incidents[i].Until.Before(began); i-- {
		switch incident := &d.Incidents[i]; incident.Cause {
		case "silent", "other_silent", "moved":
			return incident
		case "uplink", "refused", "failed", "device", "microphone", "camera", "sound":
		default:
			if found == nil && !incident.Until.Before(lately) {
				found = incident
			}
		}
	}
	return found
}

func isSilent(s Sample) bool { return s.SilentMS > 0 }

func (d *diagnosis) causes(s Sample) (found []Incident) {
	if isSilent(s) {
		return finding("silent", "Nothing came from them: their link was down, or their device had stopped.")
	}
	middle := s.Time.Add(-s.duration() / 2)
	margin := max(0, s.duration()-SampleEvery) / 2
	for _, other := range d.publishers {
		for _, theirs := range other.during(middle.Add(-margin), middle.Add(margin)) {
			if isSilent(theirs) && !theirs.NotSentTo.has(d.ID) { // theirs has the finer times
				d.note(blame(other, "other_silent", "Nothing came from %s, whose picture and sound stopped. It was not this link."), theirs.period(), 0)
			}
		}
	}
	// What waited for a link that was down looks like a queue, and lowers its estimates, also in the next sample.
	// So it does in the one before, since the relay counts a silence only once it has lasted a while.
	if slices.ContainsFunc(d.during(s.Start().Add(-SampleEvery/2), s.Time.Add(SampleEvery/2)), isSilent) {
		return nil
	}
	if s.slowUplink() {
		found = finding("uplink", "They could send only %s, so others saw them blurred or jerky.", rate(s.UplinkEstimateBps))
	}
	return append(found, d.receiving(s)...)
}

func (d *diagnosis) receiving(s Sample) []Incident {
	// Every join asks for keyframes, and a viewer may start on one that has waited already.
	next, _ := slices.BinarySearchFunc(d.starts, s.Start().Add(-SampleEvery), time.Time.Compare)
	switch queue := s.QueueDelayMS + s.PacerDelayMS; {
	case s.PausedStreams > 0:
		return finding("paused", "Their link carried only %s, so video was paused to keep the sound.", rate(s.EstimateBps))
	case next < len(d.starts) && !d.starts[next].After(s.Time):
		return nil
	case queue >= longQueueMS:
		return finding("queue", "Their link was full: packets waited %d ms.", queue)
	case s.KeyframeRequests > 0:
		return d.failedRepair(s)
	}
	return nil
}

// failedRepair returns nil if no link explains a keyframe or a stall. It claims no freeze, since the small encoding usually fills in.
func (d *diagnosis) failedRepair(s Sample) []Incident {
	if s.Refusals > 0 && s.TokenBytes < emptyBucketBytes {
		return finding("budget", "%s loss used up the repair budget. A higher ratio or burst would help.", percent(s.Loss))
	}
	if s.Loss > 0 && 2*s.RTTMS > d.maxAgeMS {
		return finding("far", "Packets were lost, and a round trip of %d ms leaves little time for repair within %d ms.", s.RTTMS, d.maxAgeMS)
	}
	for _, other := range d.publishers {
		if slices.ContainsFunc(other.during(s.Start(), s.Time), func(theirs Sample) bool {
			return theirs.UplinkLoss >= max(heavyLoss, 2*s.Loss) && !theirs.NotSentTo.has(d.ID)
		}) {
			return blame(other, "other_loss", "Packets were lost on the way from %s. It was not this link.")
		}
	}
	if s.Loss >= heavyLoss || s.Refusals > 0 {
		return finding("loss", "Their link lost up to %s of packets, and not all were repaired in time.", percent(s.Loss))
	}
	return nil
}
