package judge

import (
	"testing"

	"github.com/brightbay/brightrelay/tools/audit/record"
)

func TestAWaitInVainFailsUnlessTheAuditWasBehindForMostOfIt(t *testing.T) {
	for name, c := range map[string]struct {
		waited  record.Time
		stall   record.Span
		violate bool
	}{
		"stalled for most of it": {4000 * ms, span(1500, 4000), false},
		"stalled for half":       {4000 * ms, span(2000, 4000), true},
		"stalled before it":      {1000 * ms, span(1000, 4000), true},
		"no wait, but a crash":   {0, span(1000, 6000), true},
	} {
		r := lesson()
		r.Stalls, r.Mishaps = []record.Span{c.stall}, []record.Mishap{{At: 5000 * ms, What: "mishap", Waited: c.waited}}
		if v := Judge(r); v.Violated() != c.violate || !c.violate && len(v.Doubts) == 0 {
			t.Errorf("%s:\n%v", name, v)
		}
	}
}
