package capacity

import (
	"io/fs"
	"math"
	"path"
	"slices"
	"strconv"
	"strings"
)

// Quota is the cores' worth of time that this process's cgroups allow it, or
// +Inf. Root is the file system from "/". Go's own count will not do, since it
// rounds a quota up, and to two at least.
func Quota(root fs.FS) float64 {
	read := func(name ...string) string {
		text, _ := fs.ReadFile(root, path.Join(name...)) // a missing file sets no limit
		return string(text)
	}
	least := math.Inf(1)
	for line := range strings.Lines(read("proc/self/cgroup")) {
		_, rest, _ := strings.Cut(strings.TrimSpace(line), ":")
		controllers, group, _ := strings.Cut(rest, ":")
		// Every ancestor binds. A container may see its own group as the root, under the host's name.
		for group = path.Join("/", group); ; group = path.Dir(group) {
			if controllers == "" {
				least = min(least, ratio(read("sys/fs/cgroup", group, "cpu.max")))
			} else if slices.Contains(strings.Split(controllers, ","), "cpu") {
				dir := path.Join("sys/fs/cgroup/cpu", group)
				least = min(least, ratio(read(dir, "cpu.cfs_quota_us")+" "+read(dir, "cpu.cfs_period_us")))
			}
			if group == "/" {
				break
			}
		}
	}
	return least
}

// ratio reads a quota and its period. No limit is written as "max" or -1.
func ratio(text string) float64 {
	if fields := strings.Fields(text); len(fields) == 2 {
		quota, _ := strconv.ParseFloat(fields[0], 64)
		period, _ := strconv.ParseFloat(fields[1], 64)
		if quota > 0 && period > 0 {
			return quota / period
		}
	}
	return math.Inf(1)
}
