package shard

import (
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/udp"
)

func TestEachChoreRunsOnceWhenItIsDue(t *testing.T) {
	var c chores
	var done []int
	for _, hours := range []int{2, 0, 1} {
		c.after(time.Duration(hours)*time.Hour, func() { done = append(done, hours) })
	}
	for hours, want := range [][]int{{0}, {0, 1}, {0, 1, 2}, {0, 1, 2}} {
		if c.run(udp.Now() + time.Duration(hours)*time.Hour); !slices.Equal(done, want) {
			t.Errorf("after %d hours, %v have run", hours, done)
		}
	}
}
