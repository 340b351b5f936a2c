package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
)

// Print writes a judged report as a table: warnings first, the verdict last.
func (r *Report) Print(out io.Writer) error {
	var text strings.Builder
	fmt.Fprintf(&text, "%s %s, seed %d, %g s\n", r.Mode, r.Scenario, r.Seed, r.DurationS)
	for _, trouble := range r.Harness.troubles() {
		fmt.Fprintf(&text, "WARNING: %s Do not trust the figures below.\n", trouble)
	}
	for _, note := range r.Notes {
		fmt.Fprintf(&text, "Note: %s\n", note)
	}
	for _, rows := range [][][]string{r.callRows(), r.sharedRows(), r.relayRows(), r.promiseRows(), r.expectationRows()} {
		writeTable(&text, rows)
	}
	for _, p := range r.Promises.each() {
		for _, example := range p.Examples {
			fmt.Fprintf(&text, "\n%s: %s", p.name, example)
		}
		if len(p.Examples) > 0 {
			text.WriteByte('\n')
		}
	}
	fmt.Fprintf(&text, "\n%s\n", strings.ToUpper(string(r.Verdict)))
	_, err := io.WriteString(out, text.String())
	return err
}

// writeTable leaves out a table that has only its heading.
func writeTable(text *strings.Builder, rows [][]string) {
	if len(rows) < 2 {
		return
	}
	text.WriteByte('\n')
	table := tabwriter.NewWriter(text, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		fmt.Fprintln(table, strings.Join(row, "\t"))
	}
	_ = table.Flush() // a strings.Builder cannot fail
}

func (r *Report) callRows() [][]string {
	heading := []string{"rooms", "late frames", "late audio", "frozen", "delay p50/p99", "resent", "kbit/s", "keyframes/min", "join p99"}
	faults := r.Total.ResumeMaxMS > 0
	if faults {
		heading = append(heading, "resume p50/max")
	}
	if r.Total.ShownLow != nil {
		heading = append(heading, "shown low", "shown late", "page p99", "resent up")
	}
	row := func(name string, c Calls) []string {
		join := fmt.Sprintf("%.0f ms", c.JoinP99MS)
		if c.FailedJoins > 0 {
			join += fmt.Sprintf(" (%d failed)", c.FailedJoins)
		}
		if c.RefusedJoins > 0 {
			join += fmt.Sprintf(" (%d refused)", c.RefusedJoins)
		}
		cells := []string{
			name, percent(c.LateFrames), percent(c.LateAudio), percent(c.Frozen),
			fmt.Sprintf("%.0f/%.0f ms", c.FrameDelayP50MS, c.FrameDelayP99MS), percent(c.ResentRatio),
			fmt.Sprintf("%.0f", c.VideoKbps), fmt.Sprintf("%.1f", c.KeyframesPerMin), join,
		}
		if faults {
			cells = append(cells, fmt.Sprintf("%.0f/%.0f ms", c.ResumeP50MS, c.ResumeMaxMS))
		}
		if c.ShownLow != nil {
			cells = append(cells, percent(*c.ShownLow), percent(*c.ShownLate), fmt.Sprintf("%.0f ms", *c.PageP99MS), percent(*c.UplinkResentRatio))
		}
		return cells
	}
	rows := [][]string{heading}
	for _, name := range slices.Sorted(maps.Keys(r.Rooms)) {
		rows = append(rows, row(name, r.Rooms[name]))
	}
	return append(rows, row(ScopeTotal, r.Total))
}

func (r *Report) sharedRows() [][]string {
	rows := [][]string{{"shared link", "peak load", "drops down", "drops up", "recovery", "rate floor"}}
	for _, name := range slices.Sorted(maps.Keys(r.Shared)) {
		s := r.Shared[name]
		rows = append(rows, []string{
			name, fmt.Sprintf("%.2fx", s.PeakLoad), percent(s.QueueDrops), percent(s.UpQueueDrops),
			fmt.Sprintf("%.0f ms", s.RecoveryMS), fmt.Sprintf("%.2f", s.RateFloor),
		})
	}
	return rows
}

func (r *Report) relayRows() [][]string {
	heading := []string{"video streams", "late NACKs", "rooms moved"}
	cells := []string{strconv.Itoa(r.Relay.VideoStreams), strconv.FormatUint(r.Relay.LateNacks, 10), strconv.Itoa(r.Relay.RoomsMoved)}
	if r.Relay.Cores > 0 {
		heading = append(heading, "cores", "streams/core", "memory", "harness lag p99")
		cells = append(cells, fmt.Sprintf("%.2f", r.Relay.Cores), fmt.Sprintf("%.0f", r.Relay.StreamsPerCore),
			fmt.Sprintf("%.0f MB", r.Relay.RSSMB), fmt.Sprintf("%.1f ms", r.Harness.LagP99MS))
	}
	if r.Relay.Imbalance > 1 {
		heading, cells = append(heading, "imbalance"), append(cells, fmt.Sprintf("%.2f", r.Relay.Imbalance))
	}
	if r.Total.CompetingKbps > 0 {
		heading = append(heading, "competing flow")
		cells = append(cells, fmt.Sprintf("%.0f kbit/s", r.Total.CompetingKbps))
	}
	return [][]string{heading, cells}
}

func (r *Report) promiseRows() [][]string {
	rows := [][]string{{"promise", "checked", "violations", "result"}}
	for _, p := range r.Promises.each() {
		result := "held"
		switch {
		case p.Violations > 0:
			result = "BROKEN"
		case p.Unjudged > 0:
			result = fmt.Sprint(p.Unjudged, " NOT CHECKED")
		case p.unchecked():
			result = "NOT CHECKED"
		case p.Checked == 0:
			result = "not exercised"
		}
		rows = append(rows, []string{p.name, strconv.FormatUint(p.Checked, 10), strconv.FormatUint(p.Violations, 10), result})
	}
	return rows
}

func (r *Report) expectationRows() [][]string {
	rows := [][]string{{"expectation", "value", "bound", "result"}}
	for _, o := range r.Expectations {
		var bounds []string
		if o.Min != nil {
			bounds = append(bounds, ">= "+number(*o.Min))
		}
		if o.Max != nil {
			bounds = append(bounds, "<= "+number(*o.Max))
		}
		result := "met"
		if !o.Met {
			result = "MISSED"
		}
		if o.Uncounted {
			result += ": nothing to count"
		}
		rows = append(rows, []string{o.Scope + "." + o.Field, number(o.Value), strings.Join(bounds, ", "), result})
	}
	return rows
}

// percent gives small shares a third decimal, since bounds go down to 0.02%.
func percent(share float64) string {
	if share > 0 && share < 0.001 {
		return fmt.Sprintf("%.3f%%", share*100)
	}
	return fmt.Sprintf("%.2f%%", share*100)
}

// number rounds to six decimals and never uses an exponent.
func number(value float64) string {
	decimals := 6
	if value >= 100 {
		decimals = 1
	}
	return strings.TrimSuffix(strings.TrimRight(strconv.FormatFloat(value, 'f', decimals, 64), "0"), ".")
}
