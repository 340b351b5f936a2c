package sim

import (
	"cmp"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/brightbay/brightrelay/internal/lab/scenario"
	"github.com/brightbay/brightrelay/internal/media/bottleneck"
)

// linkReport is on its way to the cluster's keeper.
type linkReport struct {
	bottleneck.Report
	from *connection
}

// address is empty for someone who has one of their own.
func address(p scenario.Person) string { return cmp.Or(p.Address, p.Via) }

// sampleLinks makes the reports that are due, by the relay's own time of day. Someone with an address of their own would learn nothing by one.
func (l *lesson) sampleLinks() {
	round := (l.now + l.dayError) / bottleneck.Round
	if round == l.round {
		return
	}
	l.round = round
	for _, p := range l.people {
		if c := p.connection; c != nil && address(p.Person) != "" {
			if report, due := c.peer.LinkReport(l.relayNow()); due {
				report.Network, report.Person = xxhash.Sum64String(address(p.Person)), uint64(p.Index)<<32|uint64(c.serial)
				l.linkReports = append(l.linkReports, linkReport{report, c})
			}
		}
	}
}

func (l *lesson) askKeeper(keeper *bottleneck.Keeper, timeOfDay time.Duration) {
	for i := range l.linkReports {
		r := &l.linkReports[i]
		r.from.peer.OnVerdict(l.relayNow(), keeper.Hear(timeOfDay, &r.Report))
	}
	l.linkReports = l.linkReports[:0]
}
