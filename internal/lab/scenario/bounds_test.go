package scenario

import (
	"slices"
	"strings"
	"testing"

	"github.com/brightbay/brightrelay/internal/lab/report"
)

func TestABoundThatCannotMeanWhatWasMeantIsRefused(t *testing.T) {
	scenario, _, _ := strings.Cut(example, "expect:")
	for bound, want := range map[string]string{
		"total.late_frames: {max: 5}":          "is a share from 0 to 1, so 5 would be 500%; write 5% or 0.05",
		"total.late_audio: {max: 1}":           "for one percent, write 1%",
		"total.frozen: {min: 0, max: 100%}":    "no run could miss",
		"total.fairness: {min: 90}":            "write 90% or 0.9",
		"campus.queue_drops: {max: 150%}":      "cannot be over 100%",
		"total.resent_ratio: {max: 16}":        "write 16%, or 1600% if you mean that",
		"total.resent_ratio: {max: 1}":         "write 1%, or 100%",
		"campus.peak_load: {max: 120}":         "write 120%",
		"total.video_kbps: {min: 90%}":         "cannot be bounded in percent",
		"total.video_kbps: {min: 1.2}":         "is in kbit/s",
		"total.video_kbps: {max: 300000}":      "is in kbit/s",
		"total.video_kbps: {min: 0}":           "never below 0",
		"relay.imbalance: {min: 0.5}":          "never below 1",
		"total.failed_joins: {max: 0.05}":      "is a count",
		"total.late_frames: {max: 5%}":         "",
		"total.fairness: {min: 0.9, max: 1}":   "",
		"total.resent_ratio: {max: 150%}":      "",
		"campus.peak_load: {max: 1.2}":         "",
		"total.failed_joins: {min: 0, max: 1}": "",
	} {
		_, err := Parse([]byte(scenario + "expect:\n  " + bound))
		if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", bound, err, want)
		}
	}
}

func TestEachKindOfFigureNamesOnlyFiguresOfTheReport(t *testing.T) {
	all := slices.Concat(report.Fields(report.Calls{}), report.Fields(report.Shared{}), report.Fields(report.Relay{}), report.Fields(report.Harness{}))
	for _, field := range slices.Concat(shares, smallRatios, loads, counts) {
		if !slices.Contains(all, field) {
			t.Errorf("the report has no %s", field)
		}
	}
}
