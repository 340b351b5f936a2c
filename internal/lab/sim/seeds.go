package sim

import (
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/brightbay/brightrelay/internal/lab/cast"
	"github.com/brightbay/brightrelay/internal/lab/report"
	"github.com/brightbay/brightrelay/internal/lab/scenario"
)

// Pool is the outcome of one scenario on several seeds.
type Pool struct {
	// Result has the figures of all the seeds' rooms taken together, the means of
	// their shared links, and the first seed's Timeline. Its verdict is a pass
	// only if every seed's is.
	Result
	Seeds []*report.Report
}

// RunSeeds plays a scenario on its own seed and on those that follow it.
func RunSeeds(s *scenario.Scenario, count int, options Options) (*Pool, error) {
	results, errs := make([]*Result, count), make([]error, count)
	// A run with many lessons fills the processors, and the memory, by itself.
	const leastAtOnce = 3
	atOnce := max(leastAtOnce, runtime.GOMAXPROCS(0)/max(1, len(s.Lessons())))
	inParallel(count, atOnce, func(i int) {
		seeded, options := *s, options
		seeded.Seed += uint64(i)
		options.Plot = options.Plot && i == 0
		results[i], errs[i] = Run(&seeded, options)
	})
	if errors.Join(errs...) != nil {
		return nil, errs[0]
	}

	first := results[0].Report
	pool := &Pool{Result: Result{
		Report: &report.Report{
			Scenario: s.Name, Seed: s.Seed, Mode: first.Mode, DurationS: first.DurationS,
			Relay: report.Relay{VideoStreams: first.Relay.VideoStreams}, Shared: map[string]report.Shared{},
			Notes: []string{fmt.Sprintf("%d seeds are pooled, %d to %d.", count, s.Seed, s.Seed+uint64(count)-1)},
		},
		Counters: map[string]*Counters{}, Timeline: results[0].Timeline, score: &cast.Score{},
	}}
	for _, r := range results {
		pool.Seeds = append(pool.Seeds, r.Report)
		pool.score.Merge(r.score)
		for rooms, counts := range r.Counters {
			pool.count(rooms, counts)
		}
	}
	pool.score.Fill(pool.Report)
	pool.average()
	pool.judge(s)
	for _, seed := range pool.Seeds {
		if pool.Report.Verdict == report.Pass {
			pool.Report.Verdict = seed.Verdict
		}
	}
	return pool, nil
}

// average sets the figures that are of a whole run, and so cannot be pooled.
func (p *Pool) average() {
	n := float64(len(p.Seeds))
	p.Report.Relay.LateNacks = (p.Report.Relay.LateNacks + uint64(n) - 1) / uint64(n)
	for _, seed := range p.Seeds {
		p.Report.Total.CompetingKbps += seed.Total.CompetingKbps / n
		for name, s := range seed.Shared {
			mean := p.Report.Shared[name]
			mean.PeakLoad += s.PeakLoad / n
			mean.QueueDrops += s.QueueDrops / n
			mean.UpQueueDrops += s.UpQueueDrops / n
			mean.RecoveryMS += s.RecoveryMS / n
			mean.RateFloor += s.RateFloor / n
			p.Report.Shared[name] = mean
		}
	}
}

// PrintSeeds writes each expectation's range over the seeds, and those that missed it.
func (p *Pool) PrintSeeds(out io.Writer) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "by seed\tlowest\tmedian\thighest\tmet\tmissed on")
	for i, pooled := range p.Report.Expectations {
		var values []float64
		var missed []string
		for _, seed := range p.Seeds {
			values = append(values, seed.Expectations[i].Value)
			if !seed.Expectations[i].Met {
				missed = append(missed, fmt.Sprint(seed.Seed))
			}
		}
		slices.Sort(values)
		n := len(values)
		fmt.Fprintf(table, "%s.%s\t%.4g\t%.4g\t%.4g\t%d/%d\t%s\n",
			pooled.Scope, pooled.Field, values[0], values[n/2], values[n-1], n-len(missed), n, strings.Join(missed, " "))
	}
	fmt.Fprintln(table)
	return table.Flush()
}
