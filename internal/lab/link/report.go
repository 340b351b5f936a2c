package link

import (
	"maps"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/report"
	"github.com/brightbay/brightrelay/internal/lab/scenario"
)

// SharedReport gives a shared link's load and drops in the measured time.
// RecoveryMS and RateFloor are for the caller to fill in from the playout.
func (n *Network) SharedReport(name string) report.Shared {
	var r report.Shared
	shared := n.shared[name]
	shared.Down.withPlan(func(p *plan) {
		r.PeakLoad, r.QueueDrops = slices.Max(append(p.load.loads(), 0)), p.load.dropShare()
	})
	shared.Up.withPlan(func(p *plan) { r.UpQueueDrops = p.load.dropShare() })
	return r
}

// SharedLoad gives a shared link's downstream load in each LoadWindow of the measured time.
func (n *Network) SharedLoad(name string) []float64 {
	var windows []float64
	n.shared[name].Down.withPlan(func(p *plan) {
		loads := p.load.loads()
		for i := stepsInWindow - 1; i < len(loads); i += stepsInWindow {
			windows = append(windows, loads[i])
		}
	})
	return windows
}

// LastOutageEnd is when, in the measured time, the last outage of a link or a
// shared link ends. It is zero if there is none.
func (n *Network) LastOutageEnd(name string) time.Duration {
	var end time.Duration
	for _, e := range n.scenario.Events {
		if e.Kind == scenario.Outage && e.Target == name {
			end = max(end, e.At+e.For)
		}
	}
	return end
}

// Competition sums what competing flows delivered, and for how long they ran.
type Competition struct{ Bytes, Seconds float64 }

// Add merges the flows of another machine's links into c.
func (c *Competition) Add(other Competition) {
	c.Bytes += other.Bytes
	c.Seconds += other.Seconds
}

// Kbps is the mean rate of one flow.
func (c Competition) Kbps() float64 {
	if c.Seconds == 0 {
		return 0
	}
	return c.Bytes * 8 / 1000 / c.Seconds
}

// Competition covers every link. Call it at the end of the measured time.
func (n *Network) Competition() (all Competition) {
	for _, access := range slices.AppendSeq(slices.Clone(n.people), maps.Values(n.shared)) {
		access.Down.withPlan(func(p *plan) {
			for _, r := range p.rivals {
				if flow, ok := r.(*competingFlow); ok {
					ran := min(flow.now, flow.runs.to) - flow.runs.from
					all.Add(Competition{Bytes: float64(flow.delivered), Seconds: ran.Seconds()})
				}
			}
		})
	}
	return all
}

func (l *Link) withPlan(read func(*plan)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.plan != nil {
		read(l.plan)
	}
}
