package cast

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/check"
	"github.com/brightbay/brightrelay/internal/lab/link"
	"github.com/brightbay/brightrelay/internal/lab/report"
	"github.com/brightbay/brightrelay/internal/lab/standin"
)

// Score is the raw result of some lessons. It survives JSON, and merging those
// of several machines or seeds gives the figures of all their lessons together.
type Score struct {
	Rooms    map[string]*Group
	Promises report.Promises

	behind map[string][]*standin.Person // by shared link
}

// Group is the raw result of one entry of a scenario's rooms.
type Group struct {
	standin.Tally
	Bytes         check.Bytes
	ReportsTracks bool
}

// Checked is what the promise checker saw of a lesson. The bytes are those of the measured time.
type Checked struct {
	Promises report.Promises
	Bytes    check.Bytes
}

// Finish ends the lesson, and returns its score. Call it once.
func (l *Lesson) Finish(now time.Duration, checked Checked) *Score {
	score := &Score{
		Rooms:    map[string]*Group{l.Rooms.Name: {*l.Room.Finish(now), checked.Bytes, l.reportsTracks}},
		Promises: checked.Promises,
		behind:   map[string][]*standin.Person{},
	}
	for seat, p := range l.People {
		if p.Via != "" {
			score.behind[p.Via] = append(score.behind[p.Via], l.Standins[seat])
		}
	}
	return score
}

// Merge adds another score to s, which may be the zero Score.
func (s *Score) Merge(o *Score) {
	if s.Rooms == nil {
		s.Rooms = map[string]*Group{}
	}
	if s.behind == nil {
		s.behind = map[string][]*standin.Person{}
	}
	for name, group := range o.Rooms {
		s.Rooms[name] = cmp.Or(s.Rooms[name], &Group{})
		s.Rooms[name].merge(group)
	}
	for name, people := range o.behind {
		s.behind[name] = append(s.behind[name], people...)
	}
	s.Promises.Add(o.Promises)
}

func (g *Group) merge(o *Group) {
	g.Merge(&o.Tally)
	g.Bytes = g.Bytes.Plus(o.Bytes)
	g.ReportsTracks = g.ReportsTracks || o.ReportsTracks
}

// Fill sets a report's promises, rooms and total.
func (s *Score) Fill(r *report.Report) {
	var total Group
	r.Promises, r.Rooms = s.Promises, map[string]report.Calls{}
	for _, name := range slices.Sorted(maps.Keys(s.Rooms)) {
		r.Rooms[name] = s.Rooms[name].calls()
		r.NothingToCount(name, s.Rooms[name].uncounted()...)
		total.merge(s.Rooms[name])
	}
	r.Total = total.calls()
	r.NothingToCount(report.ScopeTotal, total.uncounted()...)
}

// FillLinks sets a report's shared links and competing rate, after Fill. The
// score must be of one run on that network, measured from start.
func (s *Score) FillLinks(r *report.Report, network *link.Network, start time.Duration) {
	r.Shared, r.Total.CompetingKbps = s.SharedLinks(network, start), network.Competition().Kbps()
}

// SharedLinks gives the figures of each shared link that someone was behind.
func (s *Score) SharedLinks(network *link.Network, start time.Duration) map[string]report.Shared {
	links := map[string]report.Shared{}
	for name, people := range s.behind {
		shared, outageEnd := network.SharedReport(name), network.LastOutageEnd(name)
		if outageEnd > 0 {
			shared.RecoveryMS = milliseconds(standin.Recovery(people, start+outageEnd))
		}
		shared.RateFloor = standin.RateFloor(people, start+outageEnd)
		links[name] = shared
	}
	return links
}

func (g *Group) calls() report.Calls {
	all := g.All()
	lateShares := make([]float64, len(g.Viewers))
	for i, viewer := range g.Viewers {
		lateShares[i] = viewer.Frames.Value()
	}
	calls := report.Calls{
		LateFrames: all.Frames.Value(), LateFrames250: g.Frames250.Value(), LateFramesWorst: quantile(lateShares, 0.99),
		LateTutorFrames: g.TutorFrames.Value(), Frozen: g.Frozen.Value(), FrozenOnScreen: g.FrozenOnScreen.Value(),
		LateAudio: g.Audio.Value(), LongestFreezeMS: milliseconds(g.LongestFreeze),
		FrameDelayP50MS: milliseconds(g.FrameDelay.Quantile(0.5)), FrameDelayP99MS: milliseconds(g.FrameDelay.Quantile(0.99)),
		RepairP50MS: milliseconds(g.RepairDelay.Quantile(0.5)), RepairP99MS: milliseconds(g.RepairDelay.Quantile(0.99)),
		ResentRatio: float64(g.Bytes.Resent) / float64(max(1, g.Bytes.Media)),
		VideoKbps:   all.Kbps(), Fairness: g.Fairness(),
		JoinP99MS: milliseconds(quantile(g.Joins, 0.99)), FailedJoins: g.FailedJoins, RefusedJoins: g.RefusedJoins,
		ResumeP50MS: milliseconds(quantile(g.Resumes, 0.5)), ResumeMaxMS: milliseconds(quantile(g.Resumes, 1)),
	}
	if g.Published > 0 {
		calls.KeyframesPerMin = float64(g.KeyframeRequests) / g.Published.Minutes()
		calls.KeyframesMadePerMin = float64(g.Keyframes) / g.Published.Minutes()
	}
	if g.ReportsTracks {
		calls.PageP99MS, calls.ShownLow = new(milliseconds(quantile(g.Pages, 0.99))), new(g.ShownLow.Value())
		calls.ShownLate, calls.WithheldAudio = new(g.ShownLate.Value()), new(g.Withheld.Value())
		calls.UplinkResentRatio = new(float64(g.Bytes.ResentUp) / float64(max(1, g.Bytes.VideoUp)))
	}
	return calls
}

// quantile is the least value that the share q of the values do not exceed, or zero.
func quantile[T cmp.Ordered](values []T, q float64) (value T) {
	if len(values) == 0 {
		return value
	}
	return slices.Sorted(slices.Values(values))[int(math.Ceil(q*float64(len(values))))-1]
}

func milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }
