package capacity

import (
	"time"

	"github.com/prometheus/procfs"
)

// leastShare of its cores is taken to be a relay's, since those who have the rest may yield to its shards.
const leastShare = 0.25

// Left is how many of its cores other processes leave to one that uses so many, while so many are idle.
func Left(cores, used, idle float64) float64 { return min(max(used+idle, leastShare*cores), cores) }

// Idle is the total time for which the processors that this process may use have been idle, or have run work that yields to it.
// Known is false where the proc file system at mount does not say.
func Idle(mount string) (idle time.Duration, known bool) {
	proc, err := procfs.NewFS(mount)
	if err != nil {
		return 0, false
	}
	self, err := proc.Self()
	if err != nil {
		return 0, false
	}
	status, _ := self.NewStatus() // a missing file names no processor
	machine, _ := proc.Stat()
	// If this process has a positive nice value, such work may be its own or an equal's.
	own, err := self.Stat()
	outranksNicedWork := err == nil && own.Nice <= 0
	var seconds float64
	for _, number := range status.CpusAllowedList {
		cpu := machine.CPU[int64(number)]
		seconds += cpu.Idle + cpu.Iowait
		if outranksNicedWork {
			seconds += cpu.Nice
		}
	}
	idle = time.Duration(seconds * float64(time.Second)).Round(time.Millisecond)
	return idle, idle > 0
}
