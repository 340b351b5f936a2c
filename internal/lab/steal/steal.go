// Package steal lets a test in real time allow for the time that a virtual machine's host takes from it, and for nothing else.
package steal

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/prometheus/procfs"
)

// Meter counts from its start. Unlike a late timer, it grows with no work of the product's.
type Meter struct {
	before time.Duration
	began  time.Time
}

// Start returns a meter that stands at zero.
func Start() Meter { return Meter{total(), time.Now()} }

// Stolen is the sum over the cores that this process may use, and so the most that it can have lost.
func (m Meter) Stolen() time.Duration { return total() - m.before }

// Share is the part of those cores' time that was stolen. An idle core has none.
func (m Meter) Share() float64 {
	return m.Stolen().Seconds() / time.Since(m.began).Seconds() / float64(runtime.NumCPU())
}

// Missed reports a check that a stall can spoil. It fails t, unless the host has stolen the least that would explain it:
// then a skipped subtest says that there is no verdict.
func (m Meter) Missed(t *testing.T, least time.Duration, what, format string, args ...any) {
	t.Helper()
	why, stolen := fmt.Sprintf(format, args...), m.Stolen().Round(time.Millisecond)
	if stolen <= 0 || stolen < least {
		t.Errorf("%s: %s, and the host stole %v", what, why, stolen)
		return
	}
	t.Run(what, func(t *testing.T) { t.Skipf("the host stole too much time to judge: %v, and %s", stolen, why) })
}

// total is zero on a system without /proc.
func total() (stolen time.Duration) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	self, _ := proc.Self()
	status, _ := self.NewStatus()
	stat, _ := proc.Stat()
	for _, core := range status.CpusAllowedList {
		stolen += time.Duration(stat.CPU[int64(core)].Steal * float64(time.Second))
	}
	return stolen
}
