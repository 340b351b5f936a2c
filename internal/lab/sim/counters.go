package sim

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/brightbay/brightrelay/internal/media"
	"github.com/brightbay/brightrelay/internal/media/bwe"
	"github.com/brightbay/brightrelay/internal/media/counter"
)

// Counters are the counts of the measured time: the core's, at the index of each
// media.Counter, and after them what happened around it.
type Counters [counterCount]uint64

const (
	expiredAtSocket = media.NumCounters + iota
	undecryptable
	desynced
	downPackets
	downLost
	downQueueDrops
	upPackets
	upLost
	upQueueDrops
	// estimateChanges is the first of a row for each of changeKinds and each reason.
	estimateChanges
	sentHash     = estimateChanges + media.Counter(len(changeKinds))*reasons
	counterCount = sentHash + 1
	reasons      = media.Counter(bwe.NumReasons)
)

var changeKinds = [...]string{"downlink cut", "downlink raised", "uplink cut", "uplink raised"}

func counterName(c media.Counter) string {
	if c < media.NumCounters {
		return c.String()
	}
	if c == sentHash {
		return "hash of all sends"
	}
	if i := c - estimateChanges; i >= 0 {
		return fmt.Sprintf("%s: %s", changeKinds[i/reasons], bwe.Reason(i%reasons))
	}
	return [...]string{
		"socket: expired", "srtp: undecryptable", "srtp: reconnects",
		"downlink: packets", "downlink: lost", "downlink: queue drops",
		"uplink: packets", "uplink: lost", "uplink: queue drops",
	}[c-media.NumCounters]
}

// count returns the counts from the lesson's start.
func (l *lesson) count() Counters {
	counts := l.counts
	copy(counts[:], l.core.Counters[:])
	downward, upward := &l.core.DownEstimates, &l.core.UpEstimates
	copy(counts[estimateChanges:], slices.Concat(downward.Cuts[:], downward.Rises[:], upward.Cuts[:], upward.Rises[:]))
	for _, p := range l.people {
		down, up := p.access.Down.Stats(), p.access.Up.Stats()
		counts[downPackets] += down.Packets
		counts[downLost] += down.Lost + down.OutageLosses
		counts[downQueueDrops] += down.QueueDrops
		counts[upPackets] += up.Packets
		counts[upLost] += up.Lost + up.OutageLosses
		counts[upQueueDrops] += up.QueueDrops
	}
	return counts
}

func (c *Counters) subtract(o *Counters) {
	for i := range c {
		c[i] -= o[i]
	}
}

func (r *Result) count(rooms string, counts *Counters) {
	sum := cmp.Or(r.Counters[rooms], &Counters{})
	for i := range sum {
		sum[i] += counts[i]
	}
	r.Counters[rooms] = sum
	r.Report.Relay.LateNacks += counts[counter.RefusedLate]
}

// PrintCounters writes a column for each entry of rooms, and leaves out rows of zeros.
func (r *Result) PrintCounters(out io.Writer) error {
	names := slices.Sorted(maps.Keys(r.Counters))
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "counter\t%s\n", strings.Join(names, "\t"))
	for c := range counterCount {
		row, sum := counterName(c), uint64(0)
		for _, name := range names {
			row += fmt.Sprintf("\t%d", r.Counters[name][c])
			sum += r.Counters[name][c]
		}
		if sum > 0 {
			fmt.Fprintln(table, row)
		}
	}
	fmt.Fprintln(table)
	return table.Flush()
}
