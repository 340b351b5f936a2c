package control

import (
	"fmt"
	"testing"

	"github.com/anishathalye/porcupine"
)

// seats are the members that the workload uses: m0, m1 and m2.
const seats = 3

// state is all that the API shows of one room. Every write has a value of its
// own, as a member's name or the budget's burst, so a read shows which it follows.
type state struct {
	exists bool
	names  [seats]int // zero for an empty seat
	burst  int
}

type verb string

const (
	getRoom      verb = "get room"
	putRoom      verb = "put room" // with one member and a budget
	deleteRoom   verb = "delete room"
	putMember    verb = "put member"
	removeMember verb = "remove member"
	setBudget    verb = "set budget"
)

type input struct {
	verb        verb
	seat, value int
}

type outcome string

const (
	succeeded outcome = "ok"
	notFound  outcome = "not found"
	pending   outcome = "pending" // it has taken effect, with no other answer
	unknown   outcome = "unknown" // it may take effect at any later time, or never
)

type output struct {
	outcome outcome
	read    state // of a getRoom that succeeded
}

// step is what docs/api.md says of each call.
func step(s state, in input) (next state, found bool) {
	switch {
	case in.verb == deleteRoom:
		return state{}, true
	case in.verb == putRoom:
		s = state{exists: true, burst: in.value}
		s.names[in.seat] = in.value
	case !s.exists:
		return s, false
	case in.verb == putMember:
		s.names[in.seat] = in.value
	case in.verb == removeMember:
		s.names[in.seat] = 0
	case in.verb == setBudget:
		s.burst = in.value
	}
	return s, true
}

var roomModel = porcupine.Model{
	Init: func() any { return state{} },
	Step: func(s, in, out any) (bool, any) {
		next, found := step(s.(state), in.(input))
		switch out := out.(output); out.outcome {
		case succeeded:
			return found && (in.(input).verb != getRoom || out.read == next), next
		case notFound:
			return !found, next
		default:
			return true, next
		}
	},
	DescribeOperation: func(in, out any) string { return fmt.Sprintf("%v: %v", in, out) },
}

func TestTheModelRejectsWrongHistories(t *testing.T) {
	made := state{exists: true, names: [seats]int{1}, burst: 1}
	emptied := state{exists: true, burst: 1}
	type call struct {
		in  input
		out output
	}
	create, remove := call{input{putRoom, 0, 1}, output{outcome: succeeded}}, call{input{removeMember, 0, 0}, output{outcome: succeeded}}
	read := func(s state) call { return call{input{verb: getRoom}, output{succeeded, s}} }
	unanswered := call{create.in, output{outcome: unknown}}
	for name, c := range map[string]struct {
		calls []call
		right bool
	}{
		"in order":                {[]call{create, read(made), remove, read(emptied)}, true},
		"a late unanswered write": {[]call{unanswered, {input{verb: getRoom}, output{outcome: notFound}}, read(made)}, true},
		"a lost room":             {[]call{create, {input{verb: getRoom}, output{outcome: notFound}}}, false},
		"a lost removal":          {[]call{create, remove, read(emptied), read(made)}, false},
		"a lost pending removal":  {[]call{create, {remove.in, output{outcome: pending}}, read(made)}, false},
		"one write made twice":    {[]call{unanswered, read(made), remove, read(made)}, false},
	} {
		var history []porcupine.Operation
		for i, call := range c.calls {
			history = append(history, operation(call.in, call.out, int64(2*i), int64(2*i+1)))
		}
		if porcupine.CheckOperations(roomModel, history) != c.right {
			t.Errorf("%s: judged wrongly", name)
		}
	}
}
