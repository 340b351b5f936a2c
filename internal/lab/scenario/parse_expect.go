package scenario

import (
	"slices"
	"strings"

	"github.com/brightbay/brightrelay/internal/lab/report"
)

// fieldsOf lists what the report has under a name, or nil if it has no such name.
func (s *Scenario) fieldsOf(scope string) []string {
	_, shared := s.Shared[scope]
	switch {
	case scope == report.ScopeTotal || s.hasRooms(scope):
		return report.Fields(report.Calls{})
	case scope == report.ScopeRelay:
		return report.Fields(report.Relay{})
	case scope == report.ScopeHarness:
		return report.Fields(report.Harness{})
	case shared:
		return report.Fields(report.Shared{})
	}
	return nil
}

func (s *Scenario) readExpectation(v value) {
	var e report.Expectation
	e.Scope, e.Field, _ = strings.Cut(v.name, ".")
	if known := s.fieldsOf(e.Scope); known == nil {
		v.fail("%q is not total, relay, harness, or the name of rooms or of a shared link", e.Scope)
	} else if !slices.Contains(known, e.Field) {
		v.fail("unknown field; %s has %s", e.Scope, strings.Join(known, ", "))
	} else if e.Field == "competing_kbps" && e.Scope != report.ScopeTotal {
		v.fail("only total has this field")
	}
	v.read(fields{
		"min": func(v value) { e.Min = new(float64); number(e.Min, 0, 1e15)(v) },
		"max": func(v value) { e.Max = new(float64); number(e.Max, 0, 1e15)(v) },
	})
	if e.Min == nil && e.Max == nil {
		v.fail("give min, max or both")
	} else if e.Min != nil && e.Max != nil && *e.Min > *e.Max {
		v.fail("min is above max")
	}
	s.Expect = append(s.Expect, e)
}
