package report

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
)

// Verdict is the judgement of a run.
type Verdict string

// The verdicts.
const (
	Pass         Verdict = "pass"
	Fail         Verdict = "fail"
	Inconclusive Verdict = "inconclusive"
)

// The exit codes of bench and sim.
const (
	ExitPass         = 0
	ExitFail         = 1
	ExitBadScenario  = 2
	ExitInconclusive = 3
)

// ExitCode is the process's exit code for a verdict.
func (v Verdict) ExitCode() int {
	switch v {
	case Pass:
		return ExitPass
	case Inconclusive:
		return ExitInconclusive
	default:
		return ExitFail
	}
}

// The scopes of an expectation, beside the names of rooms and shared links.
const (
	ScopeTotal   = "total"
	ScopeRelay   = "relay"
	ScopeHarness = "harness"
)

// maxLagMS is how late the harness may run before it, and not the relay, decides
// which frames are late: a tenth of the deadline of a frame.
const maxLagMS = 50

// Expectation bounds one field of a report. A nil bound is open.
type Expectation struct {
	Scope string   `json:"scope"`
	Field string   `json:"field"`
	Min   *float64 `json:"min,omitempty"`
	Max   *float64 `json:"max,omitempty"`
}

// Outcome is an Expectation beside the figure that it bounds.
type Outcome struct {
	Expectation
	Value float64 `json:"value"`
	Met   bool    `json:"met"`
	// Uncounted says that the figure had nothing to count, which misses any bound.
	Uncounted bool `json:"uncounted,omitempty"`
}

// NothingToCount marks figures that are zero only because the run gave them nothing to count.
func (r *Report) NothingToCount(scope string, fields ...string) {
	if r.uncounted == nil {
		r.uncounted = map[string]bool{}
	}
	for _, field := range fields {
		r.uncounted[scope+"."+field] = true
	}
}

// Judge sets Expectations and Verdict from the figures.
func (r *Report) Judge(expectations []Expectation) {
	r.Expectations = make([]Outcome, 0, len(expectations))
	for _, e := range slices.Concat(expectations, r.unboundedRefusals(expectations)) {
		value, found := r.Value(e.Scope, e.Field)
		counted := found && !r.uncounted[e.Scope+"."+e.Field]
		met := counted && (e.Min == nil || value >= *e.Min) && (e.Max == nil || value <= *e.Max)
		r.Expectations = append(r.Expectations, Outcome{Expectation: e, Value: value, Met: met, Uncounted: !counted})
	}
	violated := slices.ContainsFunc(r.Promises.each(), func(p namedPromise) bool { return p.Violations > 0 })
	missed := slices.ContainsFunc(r.Expectations, func(o Outcome) bool { return !o.Met })
	switch {
	// A packet that the harness dropped can look like a violation or a miss.
	case len(r.Harness.troubles()) > 0:
		r.Verdict = Inconclusive
	case violated || missed:
		r.Verdict = Fail
	case slices.ContainsFunc(r.Promises.each(), namedPromise.unchecked):
		r.Verdict = Inconclusive
	default:
		r.Verdict = Pass
	}
}

// unboundedRefusals forbids the refusals that no expectation allows for.
func (r *Report) unboundedRefusals(expectations []Expectation) (implied []Expectation) {
	const field = "refused_joins"
	for _, name := range slices.Sorted(maps.Keys(r.Rooms)) {
		bounded := slices.ContainsFunc(expectations, func(e Expectation) bool {
			return e.Field == field && (e.Scope == name || e.Scope == ScopeTotal)
		})
		if r.Rooms[name].RefusedJoins > 0 && !bounded {
			implied = append(implied, Expectation{Scope: name, Field: field, Max: new(0.0)})
		}
	}
	return implied
}

func (p namedPromise) unchecked() bool { return p.Exercised && p.Checked == 0 || p.Unjudged > 0 }

func (h Harness) troubles() []string {
	var troubles []string
	if h.LagP99MS > maxLagMS {
		troubles = append(troubles, fmt.Sprintf("The load generator fell behind by %.0f ms (p99).", h.LagP99MS))
	}
	if h.SocketDrops > 0 {
		troubles = append(troubles, fmt.Sprintf("The load generator's sockets dropped %d packets.", h.SocketDrops))
	}
	return troubles
}

// Value looks a figure up by its scope and its JSON name.
func (r *Report) Value(scope, field string) (value float64, found bool) {
	section := r.section(scope)
	if section == nil {
		return 0, false
	}
	i := slices.Index(Fields(section), field)
	if i < 0 {
		return 0, false
	}
	figure := reflect.Indirect(reflect.ValueOf(section).Field(i))
	if !figure.IsValid() {
		return 0, false
	}
	return figure.Convert(reflect.TypeFor[float64]()).Float(), true
}

func (r *Report) section(scope string) any {
	switch scope {
	case ScopeTotal:
		return r.Total
	case ScopeRelay:
		return r.Relay
	case ScopeHarness:
		return r.Harness
	}
	if calls, ok := r.Rooms[scope]; ok {
		return calls
	}
	if shared, ok := r.Shared[scope]; ok {
		return shared
	}
	return nil
}

// Fields lists the JSON names of a Calls, Shared, Relay or Harness.
func Fields(section any) []string {
	var names []string
	for field := range reflect.TypeOf(section).Fields() {
		name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		names = append(names, name)
	}
	return names
}
