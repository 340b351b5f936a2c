package scenario

import (
	"math"
	"slices"
	"strings"
)

// The kinds of figure that their names do not show. Times end in _ms, and rates in _kbps.
var (
	// shares are from 0 to 1.
	shares = []string{
		"late_frames", "late_frames_250", "late_frames_worst", "late_tutor_frames", "late_audio", "frozen", "frozen_on_screen",
		"shown_low", "shown_late", "withheld_audio", "fairness", "queue_drops", "up_queue_drops",
	}
	// smallRatios can pass 1, but a writer who says so more likely means percent.
	smallRatios = []string{"resent_ratio", "uplink_resent_ratio", "rate_floor"}
	// loads are near 1.
	loads  = []string{"peak_load", "imbalance"}
	counts = []string{"failed_joins", "refused_joins", "video_streams", "late_nacks", "rooms_moved", "socket_drops"}
)

const (
	// highestLoad is far above any link's or relay's, and far below a percentage.
	highestLoad = 10
	// No stream's rate is outside these, so a bound that is was meant in Mbit/s or in bit/s.
	lowestKbps, highestKbps = 10, 100_000
)

// readBound reads a min or a max, and refuses one that was surely meant in another unit.
func readBound(v value, field string) *float64 {
	var n float64
	number(&n, 0, 1e15)(v)
	text := v.text()
	percent, whole := strings.HasSuffix(text, "%"), n == math.Trunc(n)
	is := func(kind []string) bool { return slices.Contains(kind, field) }
	switch {
	case is(shares) && n > 1 && percent:
		v.fail("%s is a share, and cannot be over 100%%", field)
	case is(shares) && n > 1:
		v.fail("%s is a share from 0 to 1, so %s would be %g%%; write %[2]s%% or %[4]g", field, text, n*100, n/100)
	case !percent && (is(smallRatios) && n > 1 || is(loads) && n > highestLoad):
		v.fail("%s is a ratio, so %s would be %g%%; write %[2]s%%, or %[3]g%% if you mean that", field, text, n*100)
	case percent && !is(shares) && !is(smallRatios) && !is(loads):
		v.fail("%s is no share of anything, so it cannot be bounded in percent", field)
	case is(counts) && !whole:
		v.fail("%s is a count, so give a whole number", field)
	case field == "video_kbps" && (n < lowestKbps && !whole || n >= highestKbps):
		v.fail("%s is in kbit/s, and no video has %s of them", field, text)
	}
	return &n
}

// checkCanMiss refuses bounds that every run would meet.
func checkCanMiss(v value, field string, low, high *float64, highText string) {
	floor := 0.0
	if field == "imbalance" {
		floor = 1 // the busiest relay has at least the mean
	}
	switch {
	case low != nil && *low > floor:
	case high == nil:
		v.fail("%s is never below %g, so no run could miss this; give a higher min, or a max", field, floor)
	case *high == 1 && slices.Contains(shares, field):
		v.fail("%s is a share from 0 to 1, so no run could miss a max of %s; for one percent, write 1%%", field, highText)
	case highText == "1" && slices.Contains(smallRatios, field):
		v.fail("%s is a ratio, so 1 would be 100%%; write 1%%, or 100%% if you mean that", field)
	}
}
