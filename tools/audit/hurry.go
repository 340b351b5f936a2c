package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"syscall"
	"time"

	"github.com/brightbay/brightrelay/tools/audit/judge"
	"github.com/brightbay/brightrelay/tools/audit/lab"
	"github.com/brightbay/brightrelay/tools/audit/peer"
	"github.com/brightbay/brightrelay/tools/audit/record"
)

// hurried are the faults that give clients no time to prepare.
var hurried = []plan{
	{fault{"after a join", false, (*saboteur).anyFault}, (*saboteur).aimAtJoin},
	{fault{"after a takeover", false, (*saboteur).afterTakeover}, (*saboteur).aimAtLossy},
	{fault{"in turn", false, (*saboteur).inTurn}, (*saboteur).aimAtLossy},
	{fault{"one-way cut of a lossy lesson", false, func(s *saboteur, node *lab.Node) error {
		return s.suffer(pick(s.random, deaf, dumb), node)
	}}, (*saboteur).aimAtLossy},
	{fault{"cut from people and the first standby", false, func(s *saboteur, node *lab.Node) error {
		s.entry.Hurried = true // A direct client has no session with the second standby.
		err := s.network.Part(node, s.named(s.watched.Standing().Standby), lab.AnyPort)
		return errors.Join(err, s.suffer(pick(s.random, deaf, dumb), node))
	}}, (*saboteur).aimAtLossy},
	{fault{"slow store", false, withStore(slowStore)}, (*saboteur).aimAtLossy},
	{fault{"stuck store", false, withStore(stuckStore)}, (*saboteur).aimAtLossy},
	{fault{"full disks", false, withStore(fullDisks)}, (*saboteur).aimAtLossy},
}

// ailment is a fault that lasts until it is cured, so that longer ones can be built from it.
type ailment struct {
	name string
	// A signal, or else cuts.
	signal                   syscall.Signal
	cluster, people, in, out bool
}

var (
	killed = ailment{name: "kill", signal: syscall.SIGKILL}
	paused = ailment{name: "pause", signal: syscall.SIGSTOP}
	deaf   = ailment{name: "cut from people, in", people: true, in: true}
	dumb   = ailment{name: "cut from people, out", people: true, out: true}
	// marooned relays still reach their people.
	marooned = []ailment{
		{name: "cut from the cluster", cluster: true, in: true, out: true},
		{name: "cut from the cluster, in", cluster: true, in: true},
		{name: "cut from the cluster, out", cluster: true, out: true},
	}
	ailments = append([]ailment{
		killed, killed, paused, deaf, dumb,
		{name: "cut from people", people: true, in: true, out: true},
		{name: "cut from all", cluster: true, people: true, in: true, out: true},
	}, marooned...)
)

func (s *saboteur) afflict(a ailment, node *lab.Node) error {
	fmt.Printf("%10s(%s)\n", "", a.name)
	s.entry.Kind += ": " + a.name
	switch a.signal {
	case syscall.SIGKILL:
		node.Stop(a.signal)
	case syscall.SIGSTOP:
		node.Signal(a.signal)
	default:
		return s.sever(node, a, lab.AnyPort)
	}
	return nil
}

func (s *saboteur) cure(a ailment, node *lab.Node) error {
	switch a.signal {
	case syscall.SIGKILL:
		return node.Start(lab.Kept)
	case syscall.SIGSTOP:
		node.Signal(syscall.SIGCONT)
		return nil
	}
	return s.network.Heal()
}

// suffer keeps a node out for longer than people may take to resume.
func (s *saboteur) suffer(a ailment, node *lab.Node) error {
	err := s.afflict(a, node)
	s.wait(3500, 5000)
	return errors.Join(err, s.cure(a, node))
}

func (s *saboteur) anyFault(node *lab.Node) error { return s.suffer(pick(s.random, ailments...), node) }

func (s *saboteur) aimAtLossy() (*lab.Node, string, error) {
	s.watched = pick(s.random, s.school.lossy...)
	return s.named(s.watched.Standing().Owner), "the owner of " + s.watched.Room, nil
}

// afterTakeover hits the new owner as soon as someone plays from it. The old one is cured at that
// moment, unless the store has five members: then it may be dead, and stay so.
func (s *saboteur) afterTakeover(node *lab.Node) error {
	first := pick(s.random, slices.DeleteFunc(slices.Clone(ailments), func(a ailment) bool { return a == killed && len(s.nodes) < 5 })...)
	err := s.afflict(first, node)
	moved := s.soon(judge.ResumeLimit+time.Second, func() bool {
		return slices.ContainsFunc(s.school.lossy, func(client *peer.Client) bool {
			now := client.Standing()
			if client.Room == s.watched.Room && now.Owner != node.Name && now.Playing {
				s.watched = client
				return true
			}
			return false
		})
	})
	sleep(s.ctx, pick(s.random, 0, between(s.random, 0, 500)))
	if first != killed {
		err = errors.Join(err, s.cure(first, node))
	}
	if next := s.named(s.watched.Standing().Owner); moved && next != node {
		s.hurryOn(next, "the new owner")
		err = errors.Join(err, s.anyFault(next))
	}
	if first == killed {
		err = errors.Join(err, s.cure(first, node))
	}
	return err
}

// inTurn follows one lesson, and hits each owner the moment that the last is cured, or ready if it was killed.
func (s *saboteur) inTurn(node *lab.Node) error {
	const turns = 4
	same := pick(s.random, ailments...)
	for turn := range turns {
		if turn > 0 {
			node = s.named(s.watched.Standing().Owner)
			s.hurryOn(node, "the next owner")
		}
		next := pick(s.random, same, same, pick(s.random, ailments...))
		if err := s.suffer(next, node); err != nil {
			return err
		}
		if next == killed {
			await(s.ctx, recoveryLimit, func() bool {
				status, _ := s.school.api.call(s.ctx, http.MethodGet, node.URL+"/readyz", nil)
				return status == http.StatusOK
			})
		}
	}
	return nil
}

// storeTrouble afflicts every member of the store until ctx ends.
type storeTrouble func(ctx context.Context, nodes []*lab.Node)

// slowStore stalls each member for as long as a write takes on a disk of 20 to 50 operations a second.
func slowStore(ctx context.Context, nodes []*lab.Node) {
	for ctx.Err() == nil {
		stalled, wake := context.WithTimeout(ctx, 200*time.Millisecond+rand.N(300*time.Millisecond))
		stuckStore(stalled, nodes)
		wake()
		sleep(ctx, 10*time.Millisecond)
	}
}

func stuckStore(ctx context.Context, nodes []*lab.Node) {
	for _, node := range nodes {
		node.SignalMember(syscall.SIGSTOP)
		defer node.SignalMember(syscall.SIGCONT)
	}
	<-ctx.Done()
}

func fullDisks(ctx context.Context, nodes []*lab.Node) {
	for _, node := range nodes {
		node.FillDisk(true)
		defer node.FillDisk(false)
	}
	<-ctx.Done()
}

// troubleStore starts trouble, and returns what ends it.
func (s *saboteur) troubleStore(trouble storeTrouble) (end func()) {
	ctx, cancel := context.WithCancel(s.ctx)
	over := make(chan struct{})
	go func() {
		defer close(over)
		trouble(ctx, s.nodes)
	}()
	return func() {
		cancel()
		<-over
	}
}

// withStore hits an owner while the whole store is in trouble.
func withStore(trouble storeTrouble) func(*saboteur, *lab.Node) error {
	return func(s *saboteur, _ *lab.Node) error {
		s.entry.Node = ""
		end := s.troubleStore(trouble)
		s.wait(100, 5000)
		node, next := s.named(s.watched.Standing().Owner), pick(s.random, killed, pick(s.random, ailments...))
		s.hurryOn(node, "the owner of "+s.watched.Room)
		err := s.afflict(next, node)
		s.wait(3500, 5000)
		end()
		return errors.Join(err, s.cure(next, node))
	}
}

// aimAtJoin sends someone into each lesson that has space, starts a new lesson too, and returns as one of them begins to play.
func (s *saboteur) aimAtJoin() (*lab.Node, string, error) {
	const newLesson = 3
	api, name := s.school.api, s.school.uniqueName("late")
	var people []record.Person
	for _, room := range s.school.openRooms {
		people = append(people, record.Person{Room: room, Member: name})
	}
	if err := api.createRoom(s.ctx, s.school.prefix+name); err != nil {
		return nil, "", err
	}
	for number := range newLesson {
		people = append(people, record.Person{Room: s.school.prefix + name, Member: fmt.Sprint("m", number)})
	}
	var joiners []*peer.Client
	for _, who := range people {
		joiner := s.school.seat(s.ctx, lesson{videoBPS: 300_000, lossy: s.random.IntN(2) == 0}, false)(who)
		joiner.Token = api.admit(s.ctx, who)
		joiners = append(joiners, joiner)
	}
	stay, end := context.WithCancel(s.ctx)
	for _, joiner := range joiners {
		s.school.work.Go(func() { joiner.Run(stay) })
	}
	target := pick(s.random, joiners...)
	if !s.soon(recoveryLimit, func() bool { return target.Standing().Playing }) && s.ctx.Err() == nil {
		api.recorder.Mishap("%v played nothing %v after joining", target.Person, recoveryLimit)
	}
	sleep(s.ctx, pick(s.random, 0, between(s.random, 0, 500)))
	var visits []record.Visit
	for _, joiner := range joiners {
		if now := joiner.Standing(); now.Playing {
			visits = append(visits, record.Visit{Person: joiner.Person, Relay: now.Owner, Span: record.Span{From: api.recorder.Now()}})
		}
	}
	s.afterwards = func() {
		for _, visit := range visits {
			visit.To = api.recorder.Now()
			api.recorder.Edit(func(r *record.Record) { r.Visits = append(r.Visits, visit) })
		}
		end()
		for _, who := range people {
			api.write(s.ctx, who.Room, who.Member, record.Value{})
		}
	}
	return s.named(target.Standing().Owner), fmt.Sprintf("the owner as %v plays", target.Person), nil
}

// soon is await for moments that must not be missed.
func (s *saboteur) soon(limit time.Duration, holds func() bool) bool {
	for deadline := time.Now().Add(limit); s.ctx.Err() == nil && time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		if holds() {
			return true
		}
	}
	return false
}
