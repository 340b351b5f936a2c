package cast

import (
	"slices"

	"github.com/brightbay/brightrelay/internal/lab/report"
	"github.com/brightbay/brightrelay/internal/lab/scenario"
)

// MarkUnplayed marks the figures that time or measure an event, a limit or a second relay which the scenario does not have.
func MarkUnplayed(r *report.Report, s *scenario.Scenario) {
	if !slices.ContainsFunc(s.Events, func(e scenario.Event) bool { return e.Kind == scenario.CompetingFlow }) {
		r.NothingToCount(report.ScopeTotal, "competing_kbps")
	}
	if s.Relays < 2 {
		r.NothingToCount(report.ScopeRelay, "rooms_moved", "unmoved_ms", "imbalance")
	}
	for name, link := range s.Shared {
		if link.Down == (scenario.Rate{}) {
			r.NothingToCount(name, "peak_load", "queue_drops")
		}
		if link.Up == (scenario.Rate{}) {
			r.NothingToCount(name, "up_queue_drops")
		}
		if !slices.ContainsFunc(s.Events, func(e scenario.Event) bool { return e.Kind == scenario.Outage && e.Target == name }) {
			r.NothingToCount(name, "recovery_ms")
		}
	}
}

// uncounted lists the figures of a report.Calls that these rooms gave nothing to count for.
func (g *Group) uncounted() (fields []string) {
	unless := func(counted bool, names ...string) {
		if !counted {
			fields = append(fields, names...)
		}
	}
	unless(g.All().Frames.All > 0, "late_frames", "late_frames_250", "late_frames_worst")
	unless(g.All().Watched > 0, "video_kbps", "fairness")
	unless(g.ShownLow.All > 0, "shown_low")
	unless(g.ShownLate.All > 0, "shown_late")
	unless(g.Withheld.All > 0, "withheld_audio")
	unless(len(g.Pages) > 0, "page_p99_ms")
	unless(g.Bytes.VideoUp > 0, "uplink_resent_ratio")
	unless(g.TutorFrames.All > 0, "late_tutor_frames")
	unless(g.Frozen.All > 0, "frozen", "frozen_on_screen", "longest_freeze_ms")
	unless(g.Audio.All > 0, "late_audio")
	unless(len(g.FrameDelay) > 0, "frame_delay_p50_ms", "frame_delay_p99_ms")
	unless(len(g.RepairDelay) > 0, "repair_p50_ms", "repair_p99_ms")
	unless(g.Bytes.Media > 0, "resent_ratio")
	unless(g.Published > 0, "keyframes_per_min", "keyframes_made_per_min")
	unless(len(g.Joins) > 0, "join_p99_ms")
	unless(len(g.Resumes) > 0, "resume_p50_ms", "resume_max_ms")
	return fields
}
