// Package script is the language in which a round's faults are written, and draws rounds from a seed.
// tools/audit/README.md lists the words.
package script

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// Script is one round: the size of its cluster, and what happens to it.
type Script struct {
	// The first Members of the nodes embed the store.
	Nodes, Members int
	Steps          []Step
}

// Step is a word and its arguments.
type Step []string

// Word says what the step does.
func (s Step) Word() string { return s[0] }

// Arg counts from 1. An argument that was left out is empty.
func (s Step) Arg(place int) string {
	if place >= len(s) {
		return ""
	}
	return s[place]
}

// Number is an argument that the grammar holds to digits.
func (s Step) Number(place int) int {
	number, _ := strconv.Atoi(s.Arg(place))
	return number
}

// Seconds draws from the step's time, such as "2" or "0.5-3".
func (s Step) Seconds(random *rand.Rand) time.Duration {
	low, high, isRange := strings.Cut(s.Arg(1), "-")
	seconds, _ := strconv.ParseFloat(low, 64) // The grammar admits only numbers, or nothing.
	if most, _ := strconv.ParseFloat(high, 64); isRange {
		seconds += random.Float64() * (most - seconds)
	}
	return time.Duration(seconds * float64(time.Second))
}

func (s Step) String() string { return strings.Join(s, " ") }

func (s Script) String() string {
	parts := []string{fmt.Sprintf("nodes %d %d", s.Nodes, s.Members)}
	for _, step := range s.Steps {
		parts = append(parts, step.String())
	}
	return strings.Join(parts, "; ")
}

// argument is one kind of argument, as a pattern and as an error message names it.
type argument struct{ pattern, usage string }

var (
	nodes   = argument{` (\*|[1-6A-FLMRS]+)`, " NODES"}
	party   = argument{` (\*|c|[1-6A-FLMRS]+)`, " NODES|c"}
	seconds = argument{` \d+(\.\d+)?(-\d+(\.\d+)?)?`, " SECONDS"}
	percent = argument{` [1-9]\d?`, " PERCENT"}
	traffic = argument{` (tcp|udp|store|peer)`, " tcp|udp|store|peer"}
	disk    = argument{` (kept|old|empty|damaged|flipped)`, " kept|old|empty|damaged|flipped"}
	mixes   = argument{` [nbfd]+(,[nbfd]+)*`, " MIX,..."}
)

func optional(a argument) argument {
	return argument{"(" + a.pattern + ")?", " [" + a.usage[1:] + "]"}
}

var grammar = map[string][]argument{
	"w": {seconds}, "ready": {}, "whole": {}, "aim": {},

	"cut": {party, party, optional(traffic)}, "drop": {party, party, optional(traffic)},
	"lose": {nodes, percent}, "lag": {nodes, {` [1-9]\d{0,2}`, " MILLISECONDS"}}, "heal": {},
	"side": {nodes, mixes}, "unside": {}, "storm": {},

	"kill": {nodes}, "term": {nodes}, "up": {nodes, optional(disk)}, "killchild": {nodes},
	"stop": {nodes}, "stopchild": {nodes}, "starve": {nodes, percent}, "fill": {nodes}, "cont": {nodes},
	"drain": {nodes}, "undrain": {nodes},

	"chg": {optional(seconds)}, "remove": {optional(seconds)}, "budget": {optional(seconds)},
	"remake": {optional(seconds)}, "restore": {}, "rebuild": {optional(nodes)},
	"join": {}, "rejoin": {}, "leave": {},
}

var clusterSize = regexp.MustCompile(`^nodes ([34] 3|[56] [35])$`)

// Parse reads steps that are separated by semicolons. Without a first step `nodes`, there are three.
func Parse(text string) (Script, error) {
	script := Script{Nodes: 3, Members: 3}
	for place, part := range strings.Split(text, ";") {
		step := Step(strings.Fields(part))
		switch {
		case len(step) == 0:
		case place == 0 && step.Word() == "nodes":
			if !clusterSize.MatchString(step.String()) {
				return Script{}, fmt.Errorf("%q: give 3 to 6 nodes, and 3 or 5 of them as members of the store", step)
			}
			script.Nodes, script.Members = step.Number(1), step.Number(2)
		default:
			if err := script.check(step); err != nil {
				return Script{}, fmt.Errorf("%q: %w", step, err)
			}
			script.Steps = append(script.Steps, step)
		}
	}
	return script, nil
}

func (s Script) check(step Step) error {
	arguments, known := grammar[step.Word()]
	if !known {
		return fmt.Errorf("there is no word %q here", step.Word())
	}
	pattern, usage := step.Word(), step.Word()
	for _, a := range arguments {
		pattern, usage = pattern+a.pattern, usage+a.usage
	}
	if !regexp.MustCompile("^" + pattern + "$").MatchString(step.String()) {
		return fmt.Errorf("write it as: %s", usage)
	}
	for place, a := range arguments {
		if !strings.Contains(a.usage, "NODES") {
			continue
		}
		if at := strings.IndexAny(step.Arg(place+1), "123456"[s.Nodes:]+"ABCDEF"[s.Nodes:]); at >= 0 {
			return fmt.Errorf("%d nodes have no node %c", s.Nodes, step.Arg(place + 1)[at])
		}
	}
	if (step.Arg(1) == "c" || step.Arg(2) == "c") && (step.Arg(3) == "store" || step.Arg(3) == "peer") {
		return fmt.Errorf("clients have no %s port", step.Arg(3))
	}
	if step.Word() == "rebuild" && strings.Trim(step.Arg(1), "123456"[s.Members:s.Nodes]) != "" {
		return fmt.Errorf("only a node with a number above %d, and so outside the store, can be left running", s.Members)
	}
	return nil
}
