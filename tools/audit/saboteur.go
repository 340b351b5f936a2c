package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/tools/audit/judge"
	"github.com/brightbay/brightrelay/tools/audit/lab"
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
}

// blow is a fault with its aim. It draws from a source of its own, so that timing cannot change the seed's later faults.
type blow struct {
	fault
	aim    func(*saboteur) (target *lab.Node, moment string, err error)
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
	round := []blow{{atNewStandby, aimAtNewStandby(0), fork(s.school.random)}}
	if slices.Contains(s.only, atStalledStandby.name) {
		round = append(round, blow{atStalledStandby, aimAtNewStandby(tcpStall), fork(s.school.random)})
	}
	for _, f := range openers {
		round = append(round, blow{f, (*saboteur).aim, fork(s.school.random)})
	}
	for _, index := range s.random.Perm(len(faults)) {
		round = append(round, blow{faults[index], (*saboteur).aim, fork(s.random)})
	}
	return slices.DeleteFunc(round, func(b blow) bool { return len(s.only) > 0 && !slices.Contains(s.only, b.name) })
}

func (s *saboteur) strike(b blow) (whole bool, err error) {
	recorder := s.school.api.recorder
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
	entry := &one.entry
	entry.Kind, entry.Moment, entry.Node, entry.Double, entry.From = b.name, moment, node.Name, b.double, recorder.Now()
	fmt.Printf("%7.2fs  %s: %s, %s\n", entry.From.Seconds(), node.Name, b.name, moment)
	if err := b.inject(&one, node); err != nil {
		return false, err
	}
	whole = s.school.awaitWhole(s.ctx, b.name)
	entry.To = recorder.Now()
	recorder.Edit(func(r *record.Record) { r.Faults = append(r.Faults, *entry) })
	return whole, nil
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
