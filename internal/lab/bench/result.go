package bench

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/cast"
	"github.com/brightbay/brightrelay/internal/lab/link"
	"github.com/brightbay/brightrelay/internal/lab/plot"
	"github.com/brightbay/brightrelay/internal/lab/report"
	"github.com/brightbay/brightrelay/internal/lab/scenario"
)

// partVersion changes with any change to what a Part's fields mean.
const partVersion = 5

// Result is a judged run.
type Result struct {
	Report   *report.Report
	Timeline *plot.Timeline // nil unless Options.Plot was set
	Part     *Part
}

// Part is the raw result of one machine's rooms. Percentiles cannot be merged, so
// machines hand over these and not their reports.
type Part struct {
	Version     int
	Scenario    string
	Seed        uint64
	Part, Parts int

	Score       cast.Score
	Shared      map[string]report.Shared // only in a scenario of one part
	Competition link.Competition
	Cost        Cost
	Moves       int
	LastMove    time.Duration // in the measured time
	Split       int           // lessons of which some people were turned away, and others got in
	Acks        []time.Duration
	Refusals    map[string]int  // people, by what they were told
	RefusedIn   []time.Duration // how long those refusals took
	Lag         histogram       // of the worst thread
	RoundTrips  histogram       // over the real network, if there is one
	Transit     time.Duration   // that the age check allowed
	Appealed    Appealed
	SocketDrops uint64
	People      int
	Joined      []Joined   // of one machine, so a merge has none
	Presences   []Presence // likewise

	Notes, Troubles, Crashes []string
}

// Joined is how many people had got in, or been turned away, so long after the start of the measured time.
type Joined struct {
	At     time.Duration
	People int
}

func (r *run) result(start time.Duration, cost Cost) *Result {
	part := &Part{
		Version: partVersion, Scenario: r.scenario.Name, Seed: r.scenario.Seed, Parts: 1,
		Cost: cost, Refusals: map[string]int{}, Acks: r.log.acks, Notes: r.log.notes, Troubles: r.log.troubles,
	}
	part.People = len(r.people)
	for _, j := range r.log.joined {
		part.Joined = append(part.Joined, Joined{j.At - start, j.People})
	}
	if attach := r.options.Attach; attach != nil {
		part.Part, part.Parts = attach.Part, max(1, attach.Parts)
		if !attach.witnessed() {
			part.Transit = attach.Transit
		}
	} else {
		for _, node := range r.relays.own.Nodes {
			if err := node.Crash(); err != nil {
				part.Crashes = append(part.Crashes, err.Error())
			}
		}
	}
	var mu sync.Mutex
	r.eachWorker(func(w *worker) {
		mu.Lock()
		defer mu.Unlock()
		part.Lag.keepWorse(w.lag)
		if r.options.Attach != nil {
			part.RoundTrips.merge(w.roundTrips)
		}
		part.SocketDrops += w.sockets.drops()
		for _, l := range w.lessons {
			part.Appealed.merge(l.judgeAppeals())
			part.Score.Merge(l.score())
			part.Moves, part.LastMove = part.Moves+l.moves, max(part.LastMove, l.movedAt)
			if refused, admitted := l.admissions(); refused > 0 && admitted > 0 {
				part.Split++
			}
			for _, p := range l.people {
				part.Presences = append(part.Presences, p.present())
				if p.refusal != nil && !p.removal.asked {
					part.Refusals[p.refusal.Error()]++
				}
				if p.turnedAway() {
					part.RefusedIn = append(part.RefusedIn, p.refusedAfter.Round(time.Millisecond))
				}
			}
		}
	})
	part.Shared, part.Competition = part.Score.SharedLinks(r.network, start), r.network.Competition()
	return &Result{Report: part.judge(r.scenario), Timeline: r.timeline, Part: part}
}

func (p *Part) figures(s *scenario.Scenario) *report.Report {
	r := &report.Report{Scenario: s.Name, Seed: p.Seed, Mode: "bench", DurationS: s.Duration.Seconds()}
	p.Score.Fill(r)
	r.Shared, r.Total.CompetingKbps = p.Shared, p.Competition.Kbps()
	var watched time.Duration
	for _, group := range p.Score.Rooms {
		watched += group.Streamed
	}
	streams := watched.Seconds() / s.Duration.Seconds()
	r.Relay = report.Relay{
		VideoStreams: int(streams + 0.5), Cores: p.Cost.CPUSeconds / s.Duration.Seconds(), RSSMB: p.Cost.PeakRSS / 1e6,
		LateNacks: uint64(p.Cost.LateNacks), RoomsMoved: p.Moves, Imbalance: imbalance(p.Cost.Streams),
		UnmovedMS: float64(max(0, s.Duration-p.LastMove).Milliseconds()),
	}
	if r.Relay.Cores > 0 {
		r.Relay.StreamsPerCore = streams / r.Relay.Cores
	}
	r.Harness = report.Harness{LagP99MS: float64(p.Lag.percentile(99)), SocketDrops: p.SocketDrops}
	r.Notes = slices.Concat(p.Crashes, p.Troubles, p.Notes)
	for _, refusal := range slices.Sorted(maps.Keys(p.Refusals)) {
		r.Notes = append(r.Notes, fmt.Sprintf("%d people were turned away with %q.", p.Refusals[refusal], refusal))
	}
	if waits := slices.Sorted(slices.Values(p.RefusedIn)); len(waits) > 0 {
		r.Notes = append(r.Notes, fmt.Sprintf("A refusal took %v (median) and %v (longest).", waits[len(waits)/2], waits[len(waits)-1]))
	}
	if p.Split > 0 {
		r.Notes = append(r.Notes, fmt.Sprintf("%d lessons were refused only in part, which fails the run.", p.Split))
	}
	if r.Promises.Age.Violations > 0 {
		r.Notes = append(r.Notes, fmt.Sprintf("The relays counted %.0f resends that expired inside their system call.", p.Cost.InGap))
	}
	if trips := p.RoundTrips; len(trips) > 0 {
		r.Notes = append(r.Notes, fmt.Sprintf("Checks took %d ms (median), %d ms (p99) and %d ms (p99.9) to the relays and back. "+
			"The age check allows for %v.", trips.percentile(50), trips.percentile(99), trips.percentile(99.9), p.Transit))
	}
	if a := p.Appealed; a.Count > 0 {
		r.Notes = append(r.Notes, fmt.Sprintf("Witnesses timed %d resends that came too old. The oldest had left at the age of %v.",
			a.Count, a.Oldest.Round(time.Microsecond)))
	}
	if a := p.Appealed; a.LostStarts+a.DelayedMedia > 0 {
		r.Notes = append(r.Notes, fmt.Sprintf("Witnesses showed that the network lost the start of %d streams, and held media past %d removals.",
			a.LostStarts, a.DelayedMedia))
	}
	if acks := slices.Sorted(slices.Values(p.Acks)); len(acks) > 0 {
		at := func(percent int) time.Duration { return acks[(len(acks)*percent+99)/100-1].Round(time.Millisecond) }
		r.Relay.ChangeP99MS = float64(at(99).Milliseconds())
		r.Notes = append(r.Notes, fmt.Sprintf("%d API changes were acknowledged after %v (median), %v (p99) and %v (longest).",
			len(acks), at(50), at(99), at(100)))
	}
	return r
}

// imbalance is the busiest relay's streams over the mean, or zero if there are none.
func imbalance(streams []float64) float64 {
	var sum float64
	for _, n := range streams {
		sum += n
	}
	if sum == 0 {
		return 0
	}
	return slices.Max(streams) * float64(len(streams)) / sum
}

// judge goes by the part alone, so that a saved one gives the same report.
func (p *Part) judge(s *scenario.Scenario) *report.Report {
	r := p.figures(s)
	if cast.MarkUnplayed(r, s); len(p.Acks) == 0 {
		r.NothingToCount(report.ScopeRelay, "change_p99_ms")
	}
	if r.Relay.Imbalance == 0 {
		r.NothingToCount(report.ScopeRelay, "imbalance")
	}
	r.Judge(s.Expect)
	costUnknown := p.Cost.PeakRSS == 0 && slices.ContainsFunc(s.Expect, boundsCost)
	switch {
	case len(p.Crashes) > 0 || p.Split > 0:
		r.Verdict = report.Fail
	case r.Verdict == report.Pass && (len(p.Troubles) > 0 || costUnknown):
		r.Verdict = report.Inconclusive
	}
	return r
}

// boundsCost reports whether an expectation would be met by relays that were never measured.
func boundsCost(e report.Expectation) bool {
	return e.Scope == report.ScopeRelay && slices.Contains([]string{"cores", "rss_mb", "late_nacks", "imbalance"}, e.Field)
}
