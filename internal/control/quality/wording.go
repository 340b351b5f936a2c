package quality

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/brightbay/brightrelay/internal/track"
)

// moveCauses says why a room left its relay.
var moveCauses = map[string]string{
	"dead": "had stopped answering", "deaf": "could not be reached by most of its clients", "complaint": "could not be reached by a member",
	"storeless": "was cut off from the store", "starved": "was overloaded", "drain": "was being drained",
	"uneven": "had more than its share of the load", "far": "was far from a member with a lossy link",
}

var errorCodes = map[string]string{
	"bad_token": "their token had expired", "removed": "they had been removed from the room", "no_room": "the room had been deleted",
	"replaced": "they had joined on another device", "full": "the cluster was full", "not_open": "the room was not open yet",
	"closed": "the room had closed", "unavailable": "the relay could not take them just then",
}

// explain returns nil for an event that is no trouble.
func (e Event) explain() []Incident {
	switch e.Type {
	case Moved:
		return finding("moved", "The lesson moved to %s from %s, which %s.", e.Relay, e.From, cmp.Or(moveCauses[e.Reason], "gave it up"))
	case Refused:
		return finding("refused", "A join was refused: %s.", cmp.Or(errorCodes[e.Reason], e.Reason))
	case Failed:
		return finding("failed", "They reached the relay, but their media did not connect. They gave up early, or their network blocks it.")
	default:
		return nil
	}
}

func total(samples []Sample) (t Totals) {
	ms, unknownMS := 0, 0
	for _, s := range samples {
		if s.LossUnknown {
			unknownMS += s.DurationMS
		}
		ms, t.Resends, t.Playback = ms+s.DurationMS, t.Resends+s.Resends, t.Plus(s.Playback)
		t.Sent = t.Sent.Plus(s.Sent)
		t.Loss, t.UplinkLoss = t.Loss+s.Loss*float64(s.DurationMS), t.UplinkLoss+s.UplinkLoss*float64(s.DurationMS)
	}
	t.Seconds, t.Loss, t.UplinkLoss = (ms+500)/1000, Round(t.Loss/float64(max(ms-unknownMS, 1))), Round(t.UplinkLoss/float64(max(ms, 1)))
	return t
}

func (m *Member) summary() string {
	if len(m.Samples) == 0 && len(m.Incidents) == 0 {
		return "They were not connected for long enough to measure."
	} else if len(m.Samples) == 0 {
		return m.Incidents[len(m.Incidents)-1].Text
	}
	var ways []string
	for _, s := range m.Samples {
		if way := strings.ToUpper(s.Transport); !slices.Contains(ways, way) {
			ways = append(ways, way)
		}
	}
	t := m.Totals
	loss := percent(t.Loss)
	if 2*m.secondsOfUnknownLoss() > t.Seconds {
		loss = "unknown"
	}
	text := fmt.Sprintf("Connected for %s over %s, with %s loss to them and %s from them.",
		length(1000*t.Seconds), strings.Join(ways, " and "), loss, percent(t.UplinkLoss))
	if t.Freezes == 1 {
		text += fmt.Sprintf(" A picture froze once, for %s.", length(t.FrozenMS))
	} else if t.Freezes > 1 {
		text += fmt.Sprintf(" Pictures froze %d times, for %s in all.", t.Freezes, length(t.FrozenMS))
	}
	if t.ConcealedMS >= audibleMS {
		text += fmt.Sprintf(" Their browser had to fill in %s of sound.", length(t.ConcealedMS))
	}
	return text + m.verdict()
}

// seconds sums the samples that count.
func (m *Member) seconds(counts func(Sample) bool) int {
	return total(slices.DeleteFunc(slices.Clone(m.Samples), func(s Sample) bool { return !counts(s) })).Seconds
}

// secondsOfUnknownLoss leaves out silences, which are incidents, and a lone sample whose report the next one has.
func (m *Member) secondsOfUnknownLoss() int {
	var unknown []Sample
	for i, s := range m.Samples {
		lone := s.duration() < SampleEvery*3/2 && (i == 0 || !m.Samples[i-1].LossUnknown)
		reportedNext := i+1 < len(m.Samples) && !m.Samples[i+1].LossUnknown && m.Samples[i+1].MediaBps > 0
		if s.LossUnknown && !isSilent(s) && (!lone || !reportedNext) {
			unknown = append(unknown, s)
		}
	}
	return total(unknown).Seconds
}

func (m *Member) verdict() (text string) {
	waits := slices.DeleteFunc(slices.Clone(m.Samples), func(s Sample) bool { return !s.Waiting })
	keptOut := len(waits) == len(m.Samples)
	if keptOut {
		text = " They spent all of it in the waiting room, and were not let in."
	} else if len(waits) > 0 {
		text = fmt.Sprintf(" They spent %s of it in the waiting room.", length(1000*total(waits).Seconds))
	}
	unmeasured := m.seconds(func(s Sample) bool { return s.Unmeasured && !s.Waiting })
	if unmeasured > 0 {
		text += fmt.Sprintf(" Their playback was not measured for %s.", length(1000*unmeasured))
	}
	unknown := m.secondsOfUnknownLoss()
	if unknown > 0 {
		text += fmt.Sprintf(" Their client did not report its loss for %s.", length(1000*unknown))
	}
	unproven := m.seconds(func(s Sample) bool { return s.Faults&track.MicrophoneUnproven != 0 && !s.Waiting })
	if unproven > 0 {
		text += fmt.Sprintf(" Nothing showed that their microphone worked for %s: they were quiet, or it was dead.", length(1000*unproven))
	}
	if troubles := slices.DeleteFunc(slices.Clone(m.Incidents), func(i Incident) bool { return i.chosen }); len(troubles) > 0 {
		return text + " The main trouble: " + worst(troubles).Text
	} else if keptOut {
		return text
	} else if unmeasured+unknown+unproven > 0 {
		return text + " What was measured shows no trouble."
	}
	return text + " Nothing went wrong."
}

// harm is about how much of the lesson an incident took. Most of a lossy stretch is repaired, so there the browser's count decides.
func (i Incident) harm() time.Duration {
	lasted := i.Until.Sub(i.From)
	switch i.Cause {
	case "silent", "other_silent", "away", "microphone", "sound":
	case "paused", "queue", "uplink", "camera":
		lasted /= 10
	default:
		lasted /= 100
	}
	return max(lasted, time.Duration(max(i.FrozenMS, i.ConcealedMS))*time.Millisecond)
}

// worst returns the gravest incident of the cause that did most harm. Where its text gives a loss, that is the highest.
func worst(incidents []Incident) Incident {
	byCause := map[string]time.Duration{}
	for _, i := range incidents {
		byCause[i.Cause] += i.harm()
	}
	return slices.MaxFunc(incidents, func(a, b Incident) int {
		if a.Cause == b.Cause && (a.Cause == "loss" || a.Cause == "budget") {
			return cmp.Compare(a.loss, b.loss)
		}
		return cmp.Or(cmp.Compare(byCause[a.Cause], byCause[b.Cause]), cmp.Compare(a.harm(), b.harm()))
	})
}

// Round drops the digits of a share that would only make reports larger.
func Round(share float64) float64 { return math.Round(share*1e4) / 1e4 }

func percent(share float64) string { return fmt.Sprintf("%.1f%%", 100*share) }

func rate(bps int) string {
	if bps < 1e6 {
		return fmt.Sprintf("%d kbit/s", (bps+500)/1000)
	}
	return fmt.Sprintf("%.1f Mbit/s", float64(bps)/1e6)
}

func length(ms int) string {
	switch d := time.Duration(ms) * time.Millisecond; {
	case d < 10*time.Second:
		return fmt.Sprintf("%.1f s", d.Seconds())
	case d < 2*time.Minute:
		return fmt.Sprintf("%.0f s", d.Seconds())
	default:
		return fmt.Sprintf("%.0f minutes", d.Minutes())
	}
}
