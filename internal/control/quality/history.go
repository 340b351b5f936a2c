// Package quality keeps the history of a person's link, and explains it. It is pure.
package quality

import (
	"slices"
	"strings"
	"time"

	"github.com/brightbay/brightrelay/internal/track"
)

// SampleEvery is the time between two samples.
const SampleEvery = 2 * time.Second

// maxSamples costs about 24 KB for each person.
const maxSamples = 90

// Sample is the state of one person's link. Rates and counts cover DurationMS: the
// time since the sample before, less any in which the person was not connected.
// Fields without "uplink" are of the relay-to-person direction.
type Sample struct {
	Time              time.Time `json:"time"`
	DurationMS        int       `json:"duration_ms"`
	EstimateBps       int       `json:"estimate_bps"`
	UplinkEstimateBps int       `json:"uplink_estimate_bps"`
	MediaBps          int       `json:"media_bps"`
	ResentBps         int       `json:"resent_bps"`
	Loss              float64   `json:"loss"`
	UplinkLoss        float64   `json:"uplink_loss"`
	RTTMS             int       `json:"rtt_ms"`
	QueueDelayMS      int       `json:"queue_delay_ms"`
	PacerDelayMS      int       `json:"pacer_delay_ms"`
	TokenBytes        int       `json:"token_bytes"`
	Resends           int       `json:"resends"`
	Refusals          int       `json:"refusals"`
	KeyframeRequests  int       `json:"keyframe_requests"`
	PausedStreams     int       `json:"paused_streams"`
	Sent              Sent      `json:"sent_bytes,omitzero"`
	// SilentMS is the time in which nothing came from them, though something should have.
	SilentMS   int  `json:"silent_ms"`
	SendsVideo bool `json:"sends_video"`
	// Waiting says that they were in the waiting room.
	Waiting bool `json:"waiting,omitempty"`
	// Faults is what their page said was wrong with their devices.
	Faults track.Faults `json:"faults,omitzero"`
	// Unmeasured says that their client counted no freezes, or not those of every camera that it got.
	Unmeasured bool `json:"unmeasured,omitempty"`
	// LossUnknown says that their client reported on none of the packets that it was sent, so Loss says nothing.
	LossUnknown bool `json:"loss_unknown,omitempty"`
	// NotSentTo are the others who got no picture or sound of theirs anyway. It is set only if the sample MayTroubleOthers.
	NotSentTo IDs `json:"not_sent_to,omitempty"`
	// Transport is "udp" or "turn".
	Transport string `json:"transport,omitempty"`
	// Relay is set in a report.
	Relay string `json:"relay,omitempty"`
	Playback
}

// IDs holds those of some members, with spaces between them.
type IDs string

// With adds one.
func (ids IDs) With(id string) IDs { return IDs(strings.TrimSpace(string(ids) + " " + id)) }

func (ids IDs) has(id string) bool { return slices.Contains(strings.Fields(string(ids)), id) }

// Playback is what a person's own browser counted: the times in which any camera stood still, and the concealed sound of the worst voice.
type Playback struct {
	Freezes     int `json:"freezes"`
	FrozenMS    int `json:"frozen_ms"`
	ConcealedMS int `json:"concealed_ms"`
}

// Plus adds two counts.
func (p Playback) Plus(other Playback) Playback {
	return Playback{p.Freezes + other.Freezes, p.FrozenMS + other.FrozenMS, p.ConcealedMS + other.ConcealedMS}
}

// Bounded keeps a client's claim from being negative, or overflowing a sum.
func (p Playback) Bounded() Playback {
	const mostFreezes, mostMS = 1000, 600_000
	return Playback{min(max(p.Freezes, 0), mostFreezes), min(max(p.FrozenMS, 0), mostMS), min(max(p.ConcealedMS, 0), mostMS)}
}

func (s Sample) duration() time.Duration { return time.Duration(s.DurationMS) * time.Millisecond }

// Start is when the time that the sample covers began.
func (s Sample) Start() time.Time { return s.Time.Add(-s.duration()) }

// Since returns the share of the sample that follows a time before its end.
func (s Sample) Since(at time.Time) Sample {
	if ms := int(s.Time.Sub(at).Milliseconds()); ms < s.DurationMS {
		s.Sent = s.Sent.share(ms, s.DurationMS)
		s.Resends, s.ConcealedMS, s.DurationMS = s.Resends*ms/s.DurationMS, s.ConcealedMS*ms/s.DurationMS, ms
	}
	return s
}

// Until returns what Since leaves of the sample, so that the two add up.
func (s Sample) Until(at time.Time) Sample {
	if !at.Before(s.Time) {
		return s
	}
	rest := s.Since(at)
	later := rest.Sent.Causes()
	for i, bytes := range s.Sent.Causes() {
		*bytes -= *later[i]
	}
	s.Time, s.DurationMS, s.Resends, s.SilentMS = at, s.DurationMS-rest.DurationMS, s.Resends-rest.Resends, min(s.SilentMS, s.DurationMS-rest.DurationMS)
	s.Refusals, s.KeyframeRequests, s.Playback = 0, 0, Playback{ConcealedMS: s.ConcealedMS - rest.ConcealedMS}
	return s
}

func (s Sample) period() Period { return Period{s.Start(), s.Time} }

// History holds a whole lesson in bounded memory: the last minute sample by
// sample, and what came before in ever longer steps.
type History struct{ samples []Sample }

// Samples returns a copy, the oldest first.
func (h *History) Samples() []Sample { return slices.Clone(h.samples) }

// Add takes the latest sample.
func (h *History) Add(sample Sample) {
	const keptWhole = int(time.Minute / SampleEvery)
	if len(h.samples) == maxSamples {
		// A sample covers the time since the one before, so merging i and i+1
		// makes one that spans from i-1 to i+1. Make the shortest.
		span := func(i int) time.Duration { return h.samples[i+1].Time.Sub(h.samples[i-1].Time) }
		best := 1
		for i := 2; i+1 < maxSamples-keptWhole; i++ {
			if span(i) < span(best) {
				best = i
			}
		}
		h.samples[best+1] = merge(h.samples[best], h.samples[best+1])
		h.samples = slices.Delete(h.samples, best, best+1)
	}
	h.samples = append(h.samples, sample)
}

// merge keeps the worse of each level, so that an old freeze can still be found.
func merge(a, b Sample) Sample {
	duration := a.DurationMS + b.DurationMS
	mean := func(ofA, ofB int) int { return (ofA*a.DurationMS + ofB*b.DurationMS) / max(duration, 1) }
	uplinkBps := min(a.UplinkEstimateBps, b.UplinkEstimateBps)
	if a.SendsVideo && !b.SendsVideo { // A low estimate harms nobody while the camera is off.
		uplinkBps = a.UplinkEstimateBps
	} else if b.SendsVideo && !a.SendsVideo {
		uplinkBps = b.UplinkEstimateBps
	}
	return Sample{
		Time:              b.Time,
		DurationMS:        duration,
		EstimateBps:       min(a.EstimateBps, b.EstimateBps),
		UplinkEstimateBps: uplinkBps,
		MediaBps:          mean(a.MediaBps, b.MediaBps),
		ResentBps:         mean(a.ResentBps, b.ResentBps),
		Loss:              max(a.Loss, b.Loss),
		UplinkLoss:        max(a.UplinkLoss, b.UplinkLoss),
		RTTMS:             max(a.RTTMS, b.RTTMS),
		QueueDelayMS:      max(a.QueueDelayMS, b.QueueDelayMS),
		PacerDelayMS:      max(a.PacerDelayMS, b.PacerDelayMS),
		TokenBytes:        min(a.TokenBytes, b.TokenBytes),
		Resends:           a.Resends + b.Resends,
		Refusals:          a.Refusals + b.Refusals,
		KeyframeRequests:  a.KeyframeRequests + b.KeyframeRequests,
		PausedStreams:     max(a.PausedStreams, b.PausedStreams),
		Sent:              a.Sent.Plus(b.Sent),
		SilentMS:          a.SilentMS + b.SilentMS,
		SendsVideo:        a.SendsVideo || b.SendsVideo,
		Waiting:           b.Waiting,
		Faults:            a.Faults | b.Faults,
		LossUnknown:       a.LossUnknown || b.LossUnknown,
		Unmeasured:        a.Unmeasured || b.Unmeasured,
		Transport:         b.Transport,
		Relay:             b.Relay,
		Playback:          a.Plus(b.Playback),
	}
}
