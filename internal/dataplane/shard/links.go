package shard

import (
	"context"
	"math"

	"github.com/brightbay/brightrelay/internal/dataplane/udp"
	"github.com/brightbay/brightrelay/internal/media/bottleneck"
)

// LinkReport is a session's, for the keeper of its network.
type LinkReport struct {
	bottleneck.Report
	session *Session
}

// SampleLinks returns the reports that are due. Call it once in each bottleneck.Round. A shard that has not answered when ctx ends is left out.
func (e *Engine) SampleLinks(ctx context.Context) (reports []LinkReport) {
	answers, asked := make(chan []LinkReport, len(e.shards)), 0
	for _, s := range e.shards {
		if s.shared.sessions.Load() > 0 && s.commands.Defer(func() { answers <- s.sampleLinks() }) {
			asked++
		}
	}
	for range asked {
		select {
		case some := <-answers:
			reports = append(reports, some...)
		case <-ctx.Done():
			return reports
		}
	}
	return reports
}

func (s *shard) sampleLinks() (reports []LinkReport) {
	now := udp.Now()
	for i := range s.active {
		for _, session := range s.active[i].open {
			// Recorders that stall together are short of CPU, and must still get everything.
			if session.peer == nil || session.config.Records {
				continue
			}
			if report, due := session.peer.LinkReport(now); due {
				// The nanosecond of its opening tells it from the others on its network.
				report.Network, report.Person = session.network(), uint64(session.opened)&math.MaxUint32
				reports = append(reports, LinkReport{report, session})
			}
		}
	}
	return reports
}

func (s *Session) network() uint64 {
	if s.leg != nil {
		return bottleneck.NetworkOf(s.leg.Client())
	}
	return bottleneck.NetworkOf(s.path.Current().Addr())
}

// AnswerLinks gives each report's session its verdict. It does not wait.
func (*Engine) AnswerLinks(reports []LinkReport, verdicts []bottleneck.Verdict) {
	byShard := map[*shard][]int{}
	for i, r := range reports {
		byShard[r.session.shard] = append(byShard[r.session.shard], i)
	}
	for s, indexes := range byShard {
		s.chores.after(0, func() {
			now := udp.Now()
			for _, i := range indexes {
				if peer := reports[i].session.peer; peer != nil {
					peer.OnVerdict(now, verdicts[i])
				}
			}
		})
	}
}
