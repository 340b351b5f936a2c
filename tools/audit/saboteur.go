package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/tools/audit/judge"
	"github.com/brightbay/brightrelay/tools/audit/lab"
	"github.com/brightbay/brightrelay/tools/audit/peer"
	"github.com/brightbay/brightrelay/tools/audit/record"
)

const (
	stormLength = 300 * time.Millisecond
	// recoveryLimit is how long a healed cluster may take to be whole again. The docs give no figure.
	recoveryLimit = 25 * time.Second
)

// saboteur injects one fault after another.
type saboteur struct {
	ctx     context.Context
	school  *school
	network *lab.Network
	nodes   []*lab.Node
	random  *rand.Rand
	// only names the faults to make. None means all.
	only []string
	// careless has connections open to the node that is about to fail.
	careless *careless
	// entry is the record of the present fault.
	entry record.Fault
	// name is that of the blow, which may be several faults.
	name string
	// An aim may leave a client to follow, a drill, and something to do once the cluster is whole.
	watched    *peer.Client
	drill      *drill
	afterwards func()
}

// plan is a fault with its aim.
type plan struct {
	fault
	aim func(*saboteur) (target *lab.Node, moment string, err error)
}

// families name several faults at once.
var families = map[string][]plan{"hurried": hurried, "drills": drills, "partial": partial}

// blow is a plan that draws from a source of its own, so that timing cannot change the seed's later faults.
type blow struct {
	plan
	random *rand.Rand
}

// run deals rounds of faults until the time is up.
func (s *saboteur) run(until time.Time) error {
	for _, node := range s.nodes {
		var err error
		pause := s.during(func() { err = node.KeepOldDiskLive() })
		if err != nil {
			return err
		}
		s.school.api.recorder.Edit(func(r *record.Record) { r.Copies = append(r.Copies, record.Copy{Span: pause, Node: node.Name}) })
		s.school.awaitWhole(s.ctx, "a copy of the disk")
	}
	for {
		for _, next := range s.round() {
			if time.Now().After(until) || s.ctx.Err() != nil {
				return nil
			}
			if whole, err := s.strike(next); err != nil || !whole {
				return err
			}
		}
	}
}

// round is the openers, and then the other faults in an order of the seed's.
func (s *saboteur) round() []blow {
	round := []blow{{plan{atNewStandby, aimAtNewStandby(0)}, fork(s.school.random)}}
	if slices.Contains(s.only, atStalledStandby.name) {
		round = append(round, blow{plan{atStalledStandby, aimAtNewStandby(tcpStall)}, fork(s.school.random)})
	}
	for _, f := range openers {
		round = append(round, blow{plan{f, (*saboteur).aim}, fork(s.school.random)})
	}
	rest := slices.Concat(hurried, drills, partial)
	for _, f := range faults {
		rest = append(rest, plan{f, (*saboteur).aim})
	}
	for _, index := range s.random.Perm(len(rest)) {
		round = append(round, blow{rest[index], fork(s.random)})
	}
	return slices.DeleteFunc(round, func(b blow) bool { return len(s.only) > 0 && !slices.Contains(s.only, b.name) })
}

func (s *saboteur) strike(b blow) (whole bool, err error) {
	if b.double { // It would prolong a gap that the last fault must answer for.
		sleep(s.ctx, judge.ResumeLimit)
	}
	one := *s
	one.random, one.careless = b.random, s.school.newCareless(s.ctx)
	defer one.careless.finish()
	node, moment, err := b.aim(&one)
	if err != nil {
		return false, err
	}
	one.name = b.name
	one.begin(record.Fault{Moment: moment, Node: node.Name, Double: b.double})
	if err := b.inject(&one, node); err != nil {
		return false, err
	}
	whole = s.school.awaitWhole(s.ctx, b.name)
	one.end()
	if one.afterwards != nil {
		one.afterwards()
	}
	return whole, nil
}

func (s *saboteur) begin(entry record.Fault) {
	entry.Kind, entry.From = s.name, s.school.api.recorder.Now()
	s.entry = entry
	fmt.Printf("%7.2fs  %s: %s, %s\n", entry.From.Seconds(), entry.Node, entry.Kind, entry.Moment)
}

func (s *saboteur) end() {
	s.entry.To = s.school.api.recorder.Now()
	s.school.api.recorder.Edit(func(r *record.Record) { r.Faults = append(r.Faults, s.entry) })
}

// hurryOn begins another fault without waiting for the cluster to be whole.
func (s *saboteur) hurryOn(node *lab.Node, moment string) {
	s.end()
	s.begin(record.Fault{Moment: moment, Node: node.Name, Hurried: true})
}

// aim chooses a node, and returns at a bad moment for it to fail.
func (s *saboteur) aim() (*lab.Node, string, error) {
	api := s.school.api
	owners := map[string]string{}
	for _, room := range s.school.liveRooms {
		state, _ := api.read(s.ctx, api.urls[0], room)
		owners[room] = state.Owner
	}
	target, whose := s.named(owners[pick(s.random, s.school.liveRooms...)]), "an owner"
	if s.random.IntN(3) == 0 {
		for _, relay := range api.relays(s.ctx) {
			if relay.StoreLeader {
				target, whose = s.named(relay.Name), "the store's leader"
			}
		}
	}
	switch s.random.IntN(3) {
	case 0:
		s.school.storm(stormLength)
		s.wait(200, 450)
		return target, whose + " in a storm", nil
	case 1:
		select {
		case room := <-s.school.removals:
			return s.named(owners[room]), "the owner as a removal is acknowledged", nil
		case <-time.After(callTimeout):
		}
	}
	api.write(s.ctx, s.school.rooms[len(s.school.rooms)-1], "last", numberedName(s.random.Int()))
	return target, whose + " as a change is acknowledged", nil
}

func (s *saboteur) named(name string) *lab.Node {
	for _, node := range s.nodes {
		if node.Name == name {
			return node
		}
	}
	return s.nodes[0]
}

func (s *saboteur) other(than *lab.Node) *lab.Node {
	for {
		if node := pick(s.random, s.nodes...); node != than {
			return node
		}
	}
}

func (s *saboteur) allBut(one *lab.Node) []*lab.Node {
	return slices.DeleteFunc(slices.Clone(s.nodes), func(node *lab.Node) bool { return node == one })
}

// during runs do, and returns when that was.
func (s *saboteur) during(do func()) record.Span {
	from := s.school.api.recorder.Now()
	do()
	return record.Span{From: from, To: s.school.api.recorder.Now()}
}

func (s *saboteur) wait(lowMS, highMS int) { sleep(s.ctx, between(s.random, lowMS, highMS)) }
