package failover

import (
	"testing"

	"github.com/brightbay/brightrelay/internal/control/protocol"
)

// A client that is told busy asks a standby for no ticket, and may need one if its owner fails just after the join.
func TestAWelcomeEndsTheWordThatTheClusterIsBusy(t *testing.T) {
	m := New(0, []string{"a"}, func() float64 { return 0 })
	for i, step := range []struct {
		event Event
		busy  bool
	}{
		{Event{Kind: Tick}, false},
		{Event{Kind: Queued, URL: "a"}, true},
		{Event{Kind: Routed, URL: "a", Route: protocol.Route{Epoch: 1, Owner: protocol.Relay{ID: "A", URL: "a"}}}, true},
		{Event{Kind: Welcomed, URL: "a", Relay: "A", Connection: "1"}, false},
		{Event{Kind: Refused, URL: "a", Code: protocol.CodeUnavailable}, true},
	} {
		if m.Step(0, step.event); m.ToldBusy() != step.busy {
			t.Errorf("after step %d, %s, it is told busy: %t", i, step.event.Kind, !step.busy)
		}
	}
}
