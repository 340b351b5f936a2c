// Package report is the result of playing a scenario: its figures, its verdict,
// and the table and JSON that show them.
package report

import (
	"encoding/json"
	"fmt"
	"os"
)

// Report is what bench and sim write. Fill in the figures, then call Judge.
type Report struct {
	Scenario  string  `json:"scenario"`
	Seed      uint64  `json:"seed"`
	Mode      string  `json:"mode"` // "bench" or "sim"
	DurationS float64 `json:"duration_s"`

	Promises Promises          `json:"promises"`
	Total    Calls             `json:"total"`
	Rooms    map[string]Calls  `json:"rooms"`
	Shared   map[string]Shared `json:"shared"`
	Relay    Relay             `json:"relay"`
	Harness  Harness           `json:"harness"`

	// Notes are printed above the figures, such as what a run left out.
	Notes []string `json:"notes,omitempty"`

	Expectations []Outcome `json:"expect"`
	Verdict      Verdict   `json:"verdict"`

	uncounted map[string]bool // see NothingToCount
}

// Promises holds what the checker saw of each of the five promises.
type Promises struct {
	Identical Promise `json:"identical"`
	Budget    Promise `json:"budget"`
	Age       Promise `json:"age"`
	Durable   Promise `json:"durable"`
	Resume    Promise `json:"resume"`
}

// Promise counts the checks of one promise.
type Promise struct {
	Checked    uint64 `json:"checked"`
	Violations uint64 `json:"violations"`
	// Unjudged counts what came too long after its publication to be checked. Any makes the run inconclusive.
	Unjudged uint64 `json:"unjudged,omitempty"`
	// Exercised says that the run put the promise to use. With nothing checked,
	// such a run is inconclusive.
	Exercised bool `json:"exercised"`
	// Examples describe the first few violations.
	Examples []string `json:"examples,omitempty"`
}

// maxExamples keeps a run with millions of violations readable.
const maxExamples = 5

// Violate counts a violation. The caller counts the check.
func (p *Promise) Violate(format string, args ...any) {
	p.Violations++
	if len(p.Examples) < maxExamples {
		p.Examples = append(p.Examples, fmt.Sprintf(format, args...))
	}
}

// Add merges another room's or another machine's counts into p.
func (p *Promise) Add(other Promise) {
	p.Checked += other.Checked
	p.Violations += other.Violations
	p.Unjudged += other.Unjudged
	p.Exercised = p.Exercised || other.Exercised
	room := min(len(other.Examples), max(0, maxExamples-len(p.Examples)))
	p.Examples = append(p.Examples, other.Examples[:room]...)
}

// Add merges each of other's promises into p.
func (p *Promises) Add(other Promises) {
	others := other.each()
	for i, promise := range p.each() {
		promise.Add(*others[i].Promise)
	}
}

type namedPromise struct {
	*Promise
	name string
}

func (p *Promises) each() []namedPromise {
	return []namedPromise{
		{&p.Identical, "identical"}, {&p.Budget, "budget"}, {&p.Age, "age"},
		{&p.Durable, "durable"}, {&p.Resume, "resume"},
	}
}

// Calls is what the people in some rooms saw. docs/report.md defines each field.
type Calls struct {
	LateFrames      float64 `json:"late_frames"`
	LateFrames250   float64 `json:"late_frames_250"`
	LateFramesWorst float64 `json:"late_frames_worst"`
	LateTutorFrames float64 `json:"late_tutor_frames"`
	Frozen          float64 `json:"frozen"`
	LateAudio       float64 `json:"late_audio"`
	FrameDelayP50MS float64 `json:"frame_delay_p50_ms"`
	FrameDelayP99MS float64 `json:"frame_delay_p99_ms"`
	RepairP50MS     float64 `json:"repair_p50_ms"`
	RepairP99MS     float64 `json:"repair_p99_ms"`
	ResentRatio     float64 `json:"resent_ratio"`
	VideoKbps       float64 `json:"video_kbps"`
	KeyframesPerMin float64 `json:"keyframes_per_min"`
	JoinP99MS       float64 `json:"join_p99_ms"`
	FailedJoins     int     `json:"failed_joins"`
	RefusedJoins    int     `json:"refused_joins"`
	ResumeP50MS     float64 `json:"resume_p50_ms"`
	ResumeMaxMS     float64 `json:"resume_max_ms"`
	// What a browser's own statistics would count.
	FrozenOnScreen      float64 `json:"frozen_on_screen"`
	LongestFreezeMS     float64 `json:"longest_freeze_ms"`
	KeyframesMadePerMin float64 `json:"keyframes_made_per_min"`
	// Fairness is Jain's index over the subscribers' decodable video rates: 1 if all are equal.
	Fairness float64 `json:"fairness"`
	// CompetingKbps is the mean rate of a competing_flow while it ran. Only Total has it.
	CompetingKbps float64 `json:"competing_kbps"`

	// These are the TrackFields.
	PageP99MS         *float64 `json:"page_p99_ms,omitempty"`
	ShownLow          *float64 `json:"shown_low,omitempty"`
	ShownLate         *float64 `json:"shown_late,omitempty"`
	WithheldAudio     *float64 `json:"withheld_audio,omitempty"`
	UplinkResentRatio *float64 `json:"uplink_resent_ratio,omitempty"`
}

// TrackFields are the figures that a report of plain clients with one video each leaves out.
var TrackFields = []string{"page_p99_ms", "shown_low", "shown_late", "withheld_audio", "uplink_resent_ratio"}

// Shared describes one shared link, downstream unless the name says otherwise.
type Shared struct {
	PeakLoad     float64 `json:"peak_load"`
	QueueDrops   float64 `json:"queue_drops"`
	UpQueueDrops float64 `json:"up_queue_drops"`
	RecoveryMS   float64 `json:"recovery_ms"`
	RateFloor    float64 `json:"rate_floor"`
}

// Relay is what the run cost the relays, and what they counted.
type Relay struct {
	VideoStreams   int     `json:"video_streams"`
	Cores          float64 `json:"cores"`
	StreamsPerCore float64 `json:"streams_per_core"`
	RSSMB          float64 `json:"rss_mb"`
	LateNacks      uint64  `json:"late_nacks"`
	RoomsMoved     int     `json:"rooms_moved"`
	UnmovedMS      float64 `json:"unmoved_ms"`
	Imbalance      float64 `json:"imbalance"`
	ChangeP99MS    float64 `json:"change_p99_ms"`
}

// Harness says whether the load generator kept up.
type Harness struct {
	LagP99MS    float64 `json:"lag_p99_ms"`
	SocketDrops uint64  `json:"socket_drops"`
}

// WriteJSON saves the report.
func (r *Report) WriteJSON(path string) error {
	out := *r
	if out.Shared == nil {
		out.Shared = map[string]Shared{}
	}
	text, err := json.MarshalIndent(out, "", "  ")
	if err != nil {
		return fmt.Errorf("encode the report: %w", err)
	}
	return os.WriteFile(path, append(text, '\n'), 0o644)
}
