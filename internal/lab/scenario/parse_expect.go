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
	var maxText string
	v.read(fields{
		"min": func(v value) { e.Min = readBound(v, e.Field) },
		"max": func(v value) { e.Max, maxText = readBound(v, e.Field), v.text() },
	})
	switch {
	case e.Min == nil && e.Max == nil:
		v.fail("give min, max or both")
	case e.Min != nil && e.Max != nil && *e.Min > *e.Max:
		v.fail("min is above max")
	default:
		checkCanMiss(v, e.Field, e.Min, e.Max, maxText)
	}
	s.Expect = append(s.Expect, e)
}

// ReportsTracks says whether the report is to have report.TrackFields: if the file
// bounds one, or has more than plain clients with one large video each.
func (s *Scenario) ReportsTracks() bool {
	return slices.ContainsFunc(s.Expect, func(e report.Expectation) bool { return slices.Contains(report.TrackFields, e.Field) }) ||
		slices.ContainsFunc(s.Rooms, func(r Rooms) bool { return r.ByTracks() })
}

// ByTracks says whether the people need more of the protocol than a plain client has.
func (r *Rooms) ByTracks() bool {
	return r.Media.SmallBps > 0 || slices.ContainsFunc(r.Seats, func(seat Seat) bool { return seat.Screen != "" || seat.Tiles != "" })
}
