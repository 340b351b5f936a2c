package capacity

import (
	"bytes"
	"io/fs"
	"strconv"
	"strings"
	"time"
)

const (
	// leastShare of its cores is taken to be a relay's, since those who have the rest may yield to its shards.
	leastShare = 0.25
	// clockTick is the unit of /proc/stat on every architecture that Go supports.
	clockTick = 10 * time.Millisecond
	// Its columns have the time of work with a positive nice value, idle time, and idle time while a disk works.
	nicedColumn, idleColumn, diskColumn = 2, 4, 5
)

// Left is how many of its cores other processes leave to one that uses so many, while so many are idle.
func Left(cores, used, idle float64) float64 { return min(max(used+idle, leastShare*cores), cores) }

// Idle is the total time for which the processors that this process may use have been idle, or have run work that yields to it.
// Root is the file system from "/". Known is false where the kernel does not say.
func Idle(root fs.FS) (idle time.Duration, known bool) {
	status, _ := fs.ReadFile(root, "proc/self/status") // a missing file names no processor
	stat, _ := fs.ReadFile(root, "proc/stat")
	_, allowed, _ := strings.Cut(string(status), "Cpus_allowed_list:")
	allowed, _, _ = strings.Cut(allowed, "\n")
	columns := []int{idleColumn, diskColumn}
	if outranksNicedWork(root) {
		columns = append(columns, nicedColumn)
	}
	for line := range strings.Lines(string(stat)) {
		if !strings.HasPrefix(line, "cpu") {
			break
		}
		fields := strings.Fields(line)
		cpu, err := strconv.Atoi(strings.TrimPrefix(fields[0], "cpu"))
		if err != nil || len(fields) <= diskColumn || !listed(allowed, cpu) {
			continue
		}
		for _, column := range columns {
			ticks, _ := strconv.ParseInt(fields[column], 10, 64)
			idle += time.Duration(ticks) * clockTick
		}
	}
	return idle, idle > 0
}

// outranksNicedWork reports whether this process has no positive nice value. If it has, such work may be its own or an equal's.
func outranksNicedWork(root fs.FS) bool {
	const niceField = 16 // after the program's name, which may hold spaces and brackets
	stat, _ := fs.ReadFile(root, "proc/self/stat")
	fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))
	if len(fields) <= niceField {
		return false
	}
	nice, err := strconv.Atoi(fields[niceField])
	return err == nil && nice <= 0
}

// listed reports whether a list such as "0-3,8" has a number.
func listed(list string, n int) bool {
	for span := range strings.SplitSeq(strings.TrimSpace(list), ",") {
		first, last, _ := strings.Cut(span, "-")
		from, err := strconv.Atoi(first)
		to, _ := strconv.Atoi(last)
		if err == nil && from <= n && n <= max(from, to) {
			return true
		}
	}
	return false
}
