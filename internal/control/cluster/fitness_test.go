package cluster

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/shard"
)

func TestPortsAreAtFaultOnlyOnLastingAndCredibleWord(t *testing.T) {
	type round = map[string]knocked
	misses, blind := knocked{Silent: []int{1}, ReachesOthers: true}, knocked{Silent: []int{0, 1}}
	failed := round{"a": misses, "b": blind}
	for name, c := range map[string]struct {
		rounds      []round
		connectedAt time.Duration
		atFault     bool
	}{
		"three failed rounds":             {[]round{failed, failed, failed}, 0, true},
		"two":                             {[]round{failed, failed}, 0, false},
		"one witness gets through":        {[]round{failed, failed, {"a": misses, "b": {}}}, 0, false},
		"each shard answers some witness": {[]round{failed, failed, {"a": misses, "b": {Silent: []int{0}}}}, 0, false},
		"no witness reaches anybody":      {[]round{{"b": blind}, {"b": blind}, {"b": blind}}, 0, false},
		"a client connects meanwhile":     {[]round{failed, failed, failed, failed}, 1500 * time.Millisecond, false},
		"a client connected before":       {[]round{failed, failed, failed}, 500 * time.Millisecond, true},
		"one round is unanswered":         {[]round{failed, failed, failed, {}}, 0, true},
		"the witnesses have gone":         {[]round{failed, failed, failed, {}, {}, {}}, 0, false},
		"the third node dies":             {[]round{failed, failed, failed, {"b": blind}, {"b": blind}, {"b": blind}}, 0, true},
		"the port opens":                  {[]round{failed, failed, failed, {"a": {}}}, 0, false},
	} {
		var check portCheck
		var fault string
		for i, answers := range c.rounds {
			fault = check.judge(time.Duration(i+1)*time.Second, answers, []shard.Port{{}, {ConnectedAt: c.connectedAt}})
		}
		if (fault != "") != c.atFault {
			t.Errorf("%s: the fault is %q", name, fault)
		}
	}
}
