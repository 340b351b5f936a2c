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
	// movingStall is a stall that, with a link's own loss, can pass for a relay's fault.
	movingStall = 200 * time.Millisecond
)

// Check is the result of one check.
type Check struct {
	Name, Unit          string
	Checked, Violations int
	Examples            []string
	Note                string
	// Bug names the open bug, under journal/bugs, that its violations are. They fail a round all the same.
	Bug string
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
	open      openBugs
}

// Judge runs every check.
func Judge(r *record.Record) Verdict {
	t := &trial{Record: r, open: newOpenBugs()}
	t.indexPackets()
	t.nameRepairs()
	t.indexWrites()
	t.indexFeeds()
	t.indexMoves()
	results := []*Check{
		t.identical(), t.nonces(), t.budget(), t.age(), t.lateCounted(),
		t.stored(), t.voided(), t.held(), t.quorum(), t.removed(), t.muted(), t.waiting(), t.tokens(), t.attached(), t.pending(), t.admitted(), t.races(), t.oneOwner(),
		t.keyframeFirst(), t.fewMoves(), t.bystanders(), t.drained(), t.recovery(), t.messages(), Events(r),
	}
	if !t.Overlap {
		results = append(results, t.resume())
	}
	for _, result := range append(results, t.open.checks()...) {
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

// stallMayExplain reports whether the audit's clients stood still just before a move. Full cores explain nothing,
// since the relays may have filled them.
func (t *trial) stallMayExplain(m move) bool {
	return t.stalled(record.Span{From: m.at - time.Second, To: m.at}) >= movingStall
}

// failUnlessStalled is for what a stall of the audit would also cause.
func (t *trial) failUnlessStalled(c *Check, stalled bool, at record.Time, format string, args ...any) {
	if stalled {
		t.doubt(format+", but the audit was stalled", args...)
	} else {
		c.fail(at, format, args...)
	}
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

// OpenBugs names the open bugs that showed, and reports whether there was any other violation.
func (v Verdict) OpenBugs() (bugs []string, others bool) {
	for _, check := range v.Checks {
		if check.Violations > 0 && check.Bug != "" {
			bugs = append(bugs, check.Bug)
		} else if check.Violations > 0 {
			others = true
		}
	}
	return bugs, others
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
