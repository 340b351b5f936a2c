package check

import (
	"testing"
	"time"
)

func TestTheBudgetIsJudgedByWhenPacketsReallyLeft(t *testing.T) {
	const otherClock = time.Hour
	for left, violations := range map[time.Duration]uint64{99 * ms: 0, 101 * ms: 1} {
		c, tight := newCall(roomy), Budget{Ratio: 0.1, BurstBytes: 500, MaxAge: 400 * ms}
		var marks uint64
		c.Mark = func() uint64 { marks++; return marks }
		c.forward(10*ms, 1)
		c.BudgetRequested(50*ms, tight)
		c.BudgetAcknowledged(100*ms, tight)
		c.resend(200*ms, 1, 1000)
		c.expect(t, 0, 1, 0)
		c.Retime(func(mark uint64) []time.Duration {
			return map[uint64][]time.Duration{1: {otherClock + 10*ms}, 2: {otherClock + left}}[mark]
		})
		c.expect(t, 0, violations, 0)
	}
}
