package bench

import (
	"testing"

	"github.com/brightbay/brightrelay/internal/lab/harness"
	"github.com/brightbay/brightrelay/internal/lab/timed"
)

// The links lose more than the budget repairs, so an old owner and a new one both spend all that they may.
func TestTheBudgetHoldsThroughAZonesFault(t *testing.T) {
	timed.Test(t)
	t.Parallel()
	r := play(t, parse(t, thinMedia+`
name: zone
relays: 6
warmup: 3s
duration: 27s
rooms:
  - {name: pairs, count: 6, people: [{link: clean}, {link: wifi8}]}
events:
  - {at: 0s, set_budget: pairs, to: {ratio: 0.03, burst_bytes: 4000}}
  - {at: 2s, pause: busiest, for: 4s}
  - {at: 10s, cut_off: busiest, from: cluster, for: 7s}
  - {at: 21s, kill: busiest}
`), Options{Cluster: harness.Config{Zones: 3}}).Report
	budget := r.Promises.Budget
	t.Logf("%d resends were checked, and %d rooms moved", budget.Checked, r.Relay.RoomsMoved)
	if budget.Violations > 0 {
		t.Errorf("violations: %q", budget.Examples)
	}
	if budget.Checked > 0 && r.Relay.RoomsMoved > 0 {
		return
	}
	if r.Harness.LagP99MS > stalledMS {
		timed.Missed(t, "the budget went unchecked, and the load generator fell %.0f ms behind", r.Harness.LagP99MS)
		return
	}
	t.Error("the budget went unchecked")
}
