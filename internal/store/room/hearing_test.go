package room

import (
	"slices"
	"testing"
)

func TestSpansJoinOnlyUnderOneStamp(t *testing.T) {
	first := Span{Member: "ann", Role: Student, Term: 1, From: 1000, Until: 5000}
	for name, test := range map[string]struct {
		role  Role
		term  int64
		joins bool
	}{
		"the same":     {Student, 1, true},
		"release 0.6":  {"", 0, true},
		"release 0.7":  {Student, 0, true},
		"another role": {Tutor, 1, false},
		"a later term": {Student, 8, false},
	} {
		for _, from := range []Millis{4000, 9000} {
			second := Span{Member: "ann", Role: test.role, Term: test.term, From: from, Until: 12_000}
			want := []Span{first, second}
			if test.joins {
				want = []Span{{Member: "ann", Role: Student, Term: 1, From: 1000, Until: 12_000}}
			}
			for _, got := range [][]Span{addSpan([]Span{first}, second), addSpan([]Span{second}, first)} {
				if !slices.Equal(got, want) {
					t.Errorf("with one of %s: %+v", name, got)
				}
			}
		}
	}
}

func TestACutOutlastsALateCopyOfItsSpan(t *testing.T) {
	var h Hearing
	h.Hear(Span{Member: "ann", From: 1000, Until: 5000})
	h.Cut("ann", 8000)
	h.Hear(Span{Member: "ann", From: 1000, Until: 7000})
	h.Hear(Span{Member: "ann", From: 9000, Until: 9000})
	if want := []Span{{Member: "ann", From: 1000, Until: 7000, Cut: 8000}, {Member: "ann", From: 9000, Until: 9000}}; !slices.Equal(h.Spans, want) {
		t.Errorf("%+v", h.Spans)
	}
}
