package bwe

import "github.com/brightbay/brightrelay/internal/media/unit"

// Reason names the rule that has changed an estimate.
type Reason uint8

// The reasons. docs/scenarios.md says what each means.
const (
	byStart Reason = iota
	byInheritance
	byGrowth
	byProbe
	byQueue
	byStuckQueue
	byOverflow
	byFall
	byLoss
	byFloor
	byOverfill
	byRoute
	byLinkRate
	byPolicer
	byCeiling
	byShare

	NumReasons
)

func (r Reason) String() string {
	return [NumReasons]string{
		byStart: "start", byInheritance: "inherited", byGrowth: "growth", byProbe: "probe", byQueue: "queue", byStuckQueue: "stuck queue",
		byOverflow: "overflow", byFall: "fall", byLoss: "loss", byFloor: "floor", byOverfill: "overfill",
		byRoute: "route", byLinkRate: "link's rate", byPolicer: "policer", byCeiling: "ceiling", byShare: "share",
	}[r]
}

// Changes counts how often each Reason has moved the estimates of one direction.
type Changes struct{ Cuts, Rises [NumReasons]uint64 }

// set is the estimate's only writer.
func (c *controller) set(to unit.Rate, why Reason) {
	switch {
	case to < c.estimate:
		c.changes.Cuts[why]++
		c.cutBy = why
	case to > c.estimate:
		c.changes.Rises[why]++
	}
	c.estimate = to
}

func (c *controller) raise(to unit.Rate, why Reason) { c.set(max(c.estimate, to), why) }

// CutBy is the reason of the last cut.
func (c *controller) CutBy() Reason { return c.cutBy }
