package media

import (
	"time"

	"github.com/brightbay/brightrelay/internal/media/bottleneck"
)

// LinkReport must be called once in each bottleneck.Round. If the report is due, the caller names the
// peer and its network in it, and has that network's keeper hear it.
func (p *Peer) LinkReport(now time.Duration) (report bottleneck.Report, due bool) {
	report.Samples[bottleneck.Down], report.Samples[bottleneck.Up] = p.down.estimator.TakeSample(), p.up.estimator.TakeSample()
	down := &report.Samples[bottleneck.Down]
	down.Rate = max(0, down.Rate-p.down.allocator.FurtherSound())
	before := p.reporter.Shares()
	if report.Shares, due = p.reporter.Next(report.Samples); p.reporter.Shares() != before {
		p.obeyShares(now)
	}
	return report, due
}

// OnVerdict takes the keeper's answer.
func (p *Peer) OnVerdict(now time.Duration, verdict bottleneck.Verdict) {
	p.reporter.OnVerdict(verdict)
	p.obeyShares(now)
}

func (p *Peer) obeyShares(now time.Duration) {
	shares := p.reporter.Shares()
	if down := &shares[bottleneck.Down]; down.Rate > 0 {
		down.Rate += p.down.allocator.FurtherSound() // No share slows sound, so a class would pay for its own with its pictures.
	}
	p.down.estimator.SetShare(now, shares[bottleneck.Down])
	p.up.estimator.SetShare(now, shares[bottleneck.Up])
	p.down.reconsider()
}
