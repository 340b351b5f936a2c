package cluster

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/store"
)

func TestAChoreGoesToTheFirstRelayThatCanDoIt(t *testing.T) {
	ring := []store.Relay{{Name: "dead"}, {Name: "cut from the store"}, {Name: "cut from the receiver"}, {Name: "sound"}}
	reports := func(string) map[string]detect.Report {
		return map[string]detect.Report{"cut from the store": {Storeless: 4 * time.Second, Delivers: true}, "cut from the receiver": {}, "sound": {Delivers: true}}
	}
	if sweeps, delivers := firstAble(ring, canSweep, reports), firstAble(ring, canDeliver, reports); sweeps != "cut from the receiver" || delivers != "sound" {
		t.Errorf("%q sweeps, and %q delivers", sweeps, delivers)
	}
}
