// Package judge checks a record against the promises. It reads nothing else.
package judge

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/brightbay/brightrelay/tools/audit/record"
)

const (
	examples = 8 // Violations shown for each check.
	// stallShare is how much of the run the audit may have been stalled for.
	stallShare = 0.02
	// crowdedShare is for how much of it the cores may have been full, as they are when everyone joins at once.
	crowdedShare = 0.25
)

// Check is the result of one check.
type Check struct {
	Name, Unit          string
	Checked, Violations int
	Examples            []string
	Note                string
	// optional says that a round need not exercise it. All others must have something to check.
	optional bool
}

func (c *Check) fail(at record.Time, format string, args ...any) {
	if c.Violations++; len(c.Examples) < examples {
		c.Examples = append(c.Examples, fmt.Sprintf("%.3fs ", at.Seconds())+fmt.Sprintf(format, args...))
	}
}

// Verdict is the result of all checks.
type Verdict struct {
	Checks []*Check
	// Doubts are the reasons why a run without violations is still no pass.
	Doubts []string
}

// trial is a record, indexed for the checks.
type trial struct {
	*record.Record
	Verdict
	published map[record.ID]*original
	streams   [][]*original
	sources   map[uint32]*record.Session
	writes    map[register][]record.Write
	feeds     map[feed][]showing
	moves     map[string][]move
	epochs    *Check
}

// Judge runs every check.
func Judge(r *record.Record) Verdict {
	t := &trial{Record: r}
	t.indexPackets()
	t.indexWrites()
	t.indexFeeds()
	t.indexMoves()
	results := []*Check{
		t.identical(), t.nonces(), t.budget(), t.age(), t.lateCounted(),
		t.stored(), t.voided(), t.held(), t.quorum(), t.removed(), t.tokens(), t.attached(), t.pending(), t.admitted(), t.oneOwner(),
		t.keyframeFirst(), t.fewMoves(), t.bystanders(), t.drained(), t.recovery(),
	}
	if !t.Overlap {
		results = append(results, t.resume("resume", false), t.resume("direct", true))
	}
	for _, result := range results {
		if result.Checked == 0 && result.Violations == 0 && result.optional {
			continue
		}
		if t.Checks = append(t.Checks, result); result.Checked == 0 {
			t.doubt("%s had nothing to check", result.Name)
		}
	}
	if stalled := t.stalled(r.Measured); stalled.Seconds() > stallShare*(r.Measured.To-r.Measured.From).Seconds() {
		t.doubt("the audit itself was stalled for %v", stalled.Round(time.Millisecond))
	}
	if crowded := within(t.Crowded, r.Measured); crowded.Seconds() > crowdedShare*(r.Measured.To-r.Measured.From).Seconds() {
		t.doubt("the audit's cores were full for %v", crowded.Round(time.Second))
	}
	return t.Verdict
}

func (t *trial) doubt(format string, args ...any) {
	t.Doubts = append(t.Doubts, fmt.Sprintf(format, args...))
}

func (t *trial) behind(span record.Span) bool {
	return t.stalled(span) > 0 || within(t.Crowded, span) > 0
}

// failUnlessBehind is for what a machine that is too small would also cause.
func (t *trial) failUnlessBehind(c *Check, span record.Span, format string, args ...any) {
	if t.behind(span) {
		t.doubt(format+", but the audit's machine fell behind", args...)
	} else {
		c.fail(span.From, format, args...)
	}
}

// outdated reports whether a relay, given by name or URL, could not yet know that its store had been replaced.
func (t *trial) outdated(relay string, at record.Time) bool {
	return slices.ContainsFunc(t.Outdated, func(s record.Spell) bool { return (s.Node == relay || s.URL == relay) && s.From <= at && at <= s.To })
}

// stalled is how long the audit did not run within span.
func (t *trial) stalled(span record.Span) time.Duration { return within(t.Stalls, span) }

// within is how much of span the parts cover. They may overlap.
func within(parts []record.Span, span record.Span) (total time.Duration) {
	for _, part := range slices.SortedFunc(slices.Values(parts), func(a, b record.Span) int { return cmp.Compare(a.From, b.From) }) {
		total += max(0, min(part.To, span.To)-max(part.From, span.From))
		span.From = max(span.From, part.To)
	}
	return total
}

// Violated reports whether any promise was broken.
func (v Verdict) Violated() bool {
	for _, check := range v.Checks {
		if check.Violations > 0 {
			return true
		}
	}
	return false
}

func (v Verdict) String() string {
	var text strings.Builder
	for _, c := range v.Checks {
		fmt.Fprintf(&text, "%-10s %5d violations in %8d %s%s\n", c.Name, c.Violations, c.Checked, c.Unit, c.Note)
		for _, example := range c.Examples {
			fmt.Fprintf(&text, "    %s\n", example)
		}
	}
	for _, doubt := range v.Doubts[:min(len(v.Doubts), examples)] {
		fmt.Fprintf(&text, "doubt: %s\n", doubt)
	}
	switch {
	case v.Violated():
		text.WriteString("FAIL\n")
	case len(v.Doubts) > 0:
		text.WriteString("INCONCLUSIVE\n")
	default:
		text.WriteString("PASS\n")
	}
	return text.String()
}
