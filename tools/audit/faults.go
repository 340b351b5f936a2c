package main

import (
	"maps"
	"slices"

	"github.com/brightbay/brightrelay/tools/audit/lab"
	"github.com/brightbay/brightrelay/tools/audit/record"
	"github.com/brightbay/brightrelay/tools/audit/script"
)

// faults records what a script's steps amount to. Blows are one fault until all are cured and every node is ready.
// So which promises hold follows from what was done, and not from what the script's author meant.
type faults struct {
	recorder *record.Recorder
	members  int
	// present is nil while the cluster is whole.
	present *record.Fault
	// suspects are the nodes of which each alone would explain all its blows.
	suspects []*lab.Node
	inForce  map[ailment]bool
	drains   map[*lab.Node]record.Time
	// noQuorum is since when most of the store has been down, if it is.
	noQuorum record.Time
}

// ailment is a node, and the word that will cure it.
type ailment struct {
	cure string
	node *lab.Node
}

func newFaults(recorder *record.Recorder, members int) faults {
	return faults{recorder: recorder, members: members, inForce: map[ailment]bool{}, drains: map[*lab.Node]record.Time{}}
}

// blow is called just before a step breaks something.
func (f *faults) blow(step script.Step, cure string, hit, suspects []*lab.Node) {
	now := f.recorder.Now()
	// What overlapping faults or torn rooms have left behind takes until the cluster is whole.
	if before := f.present; before == nil || before.Ready != 0 && before.Overlap == 0 {
		f.end()
		f.present, f.suspects = &record.Fault{Span: record.Span{From: now}, Hurried: before != nil}, suspects
		if before != nil {
			f.present.Torn = slices.Clone(before.Torn)
		}
	}
	fault := f.present
	fault.Blows, fault.Cured, fault.Ready = append(fault.Blows, record.Blow{At: now, Step: step.String()}), 0, 0
	f.suspects = slices.DeleteFunc(slices.Clone(f.suspects), func(node *lab.Node) bool { return !slices.Contains(suspects, node) })
	if len(f.suspects) == 0 && fault.Overlap == 0 {
		fault.Overlap = now
	}
	if fault.Culprit = ""; len(f.suspects) == 1 {
		fault.Culprit = f.suspects[0].Name
	}
	for _, node := range hit {
		if f.inForce[ailment{cure, node}] = true; !fault.Hit(node.Name) {
			fault.Nodes = append(fault.Nodes, node.Name)
		}
	}
}

// cured is called after a cure of one node, or with nil of all.
func (f *faults) cured(cure string, node *lab.Node) {
	maps.DeleteFunc(f.inForce, func(a ailment, _ bool) bool { return a.cure == cure && (node == nil || a.node == node) })
	if f.present != nil && f.present.Cured == 0 && len(f.inForce) == 0 {
		f.present.Cured = f.recorder.Now()
	}
}

func (f *faults) ready() {
	if f.present != nil && f.present.Ready == 0 {
		f.present.Ready = f.recorder.Now()
	}
}

func (f *faults) end() {
	if f.present != nil {
		f.present.To = f.recorder.Now()
		f.recorder.Edit(func(r *record.Record) { r.Faults = append(r.Faults, *f.present) })
		f.present = nil
	}
}

// noteQuorum is called after nodes may have been killed.
func (f *faults) noteQuorum(nodes []*lab.Node) {
	running := slices.DeleteFunc(slices.Clone(nodes[:f.members]), func(node *lab.Node) bool { return !node.Running() })
	if f.noQuorum == 0 && len(running) <= f.members/2 {
		f.noQuorum = f.recorder.Now()
	}
}

// starting is called before a node starts.
func (f *faults) starting(node *lab.Node) {
	delete(f.drains, node)
	if span := (record.Span{From: f.noQuorum, To: f.recorder.Now()}); span.From != 0 {
		f.recorder.Edit(func(r *record.Record) { r.NoQuorum = append(r.NoQuorum, span) })
		f.noQuorum = 0
	}
}

func (f *faults) draining(node *lab.Node) { f.drains[node] = f.recorder.Now() }

// undrained is called before a drain is ended, and gives its length.
func (f *faults) undrained(node *lab.Node) record.Time {
	since, draining := f.drains[node]
	if !draining {
		return 0
	}
	delete(f.drains, node)
	spell := record.Spell{Node: node.Name, Span: record.Span{From: since, To: f.recorder.Now()}}
	f.recorder.Edit(func(r *record.Record) { r.Drains = append(r.Drains, spell) })
	return spell.To - spell.From
}
