package cluster

import (
	"strings"
	"testing"
)

func TestReadinessDoesNotWaitBehindJoins(t *testing.T) {
	c := nodeBeside(t)
	close(c.joined)
	c.planner.Stop(c.now())
	_ = c.Ready(t.Context())
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.Ready(t.Context()); err == nil || !strings.Contains(err.Error(), "draining") {
		t.Errorf("while the planner is busy, a draining relay says: %v", err)
	}
}
