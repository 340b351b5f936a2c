package main

import (
	"testing"

	"github.com/brightbay/brightrelay/tools/audit/lab"
	"github.com/brightbay/brightrelay/tools/audit/record"
	"github.com/brightbay/brightrelay/tools/audit/script"
)

func TestBlowsAreOneFaultWhileOneNodeExplainsThem(t *testing.T) {
	a, b, c := &lab.Node{Name: "a"}, &lab.Node{Name: "b"}, &lab.Node{Name: "c"}
	strike := func(f *faults, suspects ...*lab.Node) { f.blow(script.Step{"cut"}, "heal", suspects, suspects) }
	type outcome struct {
		faults           int
		overlap, hurried bool // Of the last.
	}
	for name, test := range map[string]struct {
		play func(*faults)
		want outcome
	}{
		"two cuts that share an end":   {func(f *faults) { strike(f, a, b); strike(f, b, c) }, outcome{1, false, false}},
		"three cuts that share none":   {func(f *faults) { strike(f, a, b); strike(f, b, c); strike(f, a, c) }, outcome{1, true, false}},
		"another before all are ready": {func(f *faults) { strike(f, a); f.cured("heal", nil); strike(f, b) }, outcome{1, true, false}},
		"another once all are ready":   {func(f *faults) { strike(f, a); f.ready(); strike(f, b) }, outcome{2, false, true}},
		"another once all is whole":    {func(f *faults) { strike(f, a); f.ready(); f.end(); strike(f, b) }, outcome{2, false, false}},
		"another just after two":       {func(f *faults) { strike(f, a); strike(f, b); f.ready(); strike(f, c) }, outcome{1, true, false}},
	} {
		recorder := record.NewRecorder(0)
		f := newFaults(recorder, 3)
		test.play(&f)
		f.end()
		recorder.Edit(func(r *record.Record) {
			last := r.Faults[len(r.Faults)-1]
			if got := (outcome{len(r.Faults), last.Overlap != 0, last.Hurried}); got != test.want {
				t.Errorf("%s: got %+v, want %+v", name, got, test.want)
			}
		})
	}
}
