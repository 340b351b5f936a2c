package lab

import (
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// ShareCores deals this process's cores out, so that rounds which are played at once cannot starve each other.
func ShareCores(count int) ([]unix.CPUSet, error) {
	var all unix.CPUSet
	if err := unix.SchedGetaffinity(0, &all); err != nil {
		return nil, err
	}
	if count > all.Count() {
		return nil, fmt.Errorf("%d cores are too few for %d rounds at once", all.Count(), count)
	}
	shares := make([]unix.CPUSet, count)
	for core, dealt := 0, 0; dealt < all.Count(); core++ {
		if all.IsSet(core) {
			shares[dealt*count/all.Count()].Set(core)
			dealt++
		}
	}
	return shares, nil
}

// IdleSeconds is how long this process's cores have had nothing to do, in all.
func IdleSeconds() (float64, error) {
	const ticksPerSecond = 100 // USER_HZ.
	var ours unix.CPUSet
	if err := unix.SchedGetaffinity(0, &ours); err != nil {
		return 0, err
	}
	stat, err := os.ReadFile("/proc/stat")
	total := 0
	for line := range strings.Lines(string(stat)) {
		var core, busy, idle, waiting int
		if _, err := fmt.Sscanf(line, "cpu%d %d %d %d %d %d", &core, &busy, &busy, &busy, &idle, &waiting); err == nil && line[3] != ' ' && ours.IsSet(core) {
			total += idle + waiting
		}
	}
	return float64(total) / ticksPerSecond, err
}
