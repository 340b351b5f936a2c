package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"syscall"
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
	// careless has connections open to the node that is about to fail.
	careless *careless
}

// fault breaks a node and mends it again.
type fault struct {
	name   string
	double bool
	inject func(s *saboteur, node *lab.Node) error
}

var storePort = "port " + strconv.Itoa(lab.StorePort)

var faults = []fault{
	{"kill, kept disk", false, restart(syscall.SIGKILL, lab.Kept)},
	{"kill, old disk", false, restart(syscall.SIGKILL, lab.Old)},
	{"kill, empty disk", false, restart(syscall.SIGKILL, lab.Empty)},
	{"kill, back at once", false, (*saboteur).bounce},
	{"kill, again as it rejoins", false, (*saboteur).killTwice},
	{"SIGTERM", false, restart(syscall.SIGTERM, lab.Kept)},
	{"drain", false, (*saboteur).drain},
	{"pause", false, pause(3500, 6000)},
	{"pause, wake in the takeover", false, pause(250, 900)},
	{"starve", false, (*saboteur).starve},
	{"cut from all", false, cut(true, true, "", (*saboteur).outage)},
	{"cut from the cluster", false, cut(true, false, "", (*saboteur).outage)},
	{"cut from people", false, cut(false, true, "", (*saboteur).outage)},
	{"cut from the store", false, cut(true, false, storePort, (*saboteur).outage)},
	// Its connections outlive this one, and deliver late what they hold.
	{"cut from the store, briefly", false, cut(true, false, storePort, func(s *saboteur) { s.wait(900, 3000) })},
	{"cut from one peer", false, (*saboteur).cutPair},
	{"kill, then another in the takeover", true, (*saboteur).killInTakeover},
	{"kill, then another as it rejoins", true, (*saboteur).killInRejoin},
	{"kill all, one disk bad", true, (*saboteur).killAll},
}

// run deals the faults in shuffled rounds until the time is up.
func (s *saboteur) run(until time.Time) error {
	for _, node := range s.nodes {
		node.Signal(syscall.SIGSTOP)
		err := node.KeepOldDisk()
		node.Signal(syscall.SIGCONT)
		if err != nil {
			return err
		}
		s.school.awaitWhole(s.ctx, "a copy of the disk")
	}
	for {
		for _, index := range s.random.Perm(len(faults)) {
			if time.Now().After(until) || s.ctx.Err() != nil {
				return nil
			}
			if whole, err := s.strike(faults[index]); err != nil || !whole {
				return err
			}
		}
	}
}

func (s *saboteur) strike(f fault) (whole bool, err error) {
	recorder := s.school.api.recorder
	if f.double { // It would prolong a gap that the last fault must answer for.
		sleep(s.ctx, judge.ResumeLimit)
	}
	// Each fault draws from a source of its own, so that timing cannot change the seed's later faults.
	one := *s
	one.random = rand.New(rand.NewPCG(s.random.Uint64(), 0))
	one.careless = s.school.newCareless(s.ctx)
	defer one.careless.finish()
	node, moment := one.aim()
	entry := record.Fault{Kind: f.name, Moment: moment, Node: node.Name, Double: f.double}
	entry.From = recorder.Now()
	fmt.Printf("%7.2fs  %s: %s, %s\n", entry.From.Seconds(), node.Name, f.name, moment)
	if err := f.inject(&one, node); err != nil {
		return false, err
	}
	whole = s.school.awaitWhole(s.ctx, f.name)
	entry.To = recorder.Now()
	recorder.Edit(func(r *record.Record) { r.Faults = append(r.Faults, entry) })
	return whole, nil
}

// aim chooses a node, and returns at a bad moment for it to fail.
func (s *saboteur) aim() (*lab.Node, string) {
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
		return target, whose + " in a storm"
	case 1:
		select {
		case room := <-s.school.removals:
			return s.named(owners[room]), "the owner as a removal is acknowledged"
		case <-time.After(callTimeout):
		}
	}
	api.write(s.ctx, s.school.rooms[len(s.school.rooms)-1], "last", record.Value{Name: namePrefix + strconv.Itoa(s.random.Int())})
	return target, whose + " as a change is acknowledged"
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

func (s *saboteur) wait(lowMS, highMS int) { sleep(s.ctx, between(s.random, lowMS, highMS)) }

// outage is either over during the takeover, or outlasts the 3 s in which people must resume.
func (s *saboteur) outage() {
	if s.random.IntN(4) == 0 {
		s.wait(0, 900)
	} else {
		s.wait(3500, 6000)
	}
}

func (s *saboteur) badDisk() lab.Disk { return pick(s.random, lab.Old, lab.Empty) }

func restart(signal syscall.Signal, disk lab.Disk) func(*saboteur, *lab.Node) error {
	return func(s *saboteur, node *lab.Node) error {
		node.Stop(signal)
		if disk == lab.Kept {
			if err := node.KeepOldDisk(); err != nil {
				return err
			}
		}
		s.outage()
		return node.Start(disk)
	}
}

func pause(lowMS, highMS int) func(*saboteur, *lab.Node) error {
	return func(s *saboteur, node *lab.Node) error {
		node.Signal(syscall.SIGSTOP)
		release := s.careless.send(node.URL, false)
		s.wait(lowMS, highMS)
		release()
		node.Signal(syscall.SIGCONT)
		return nil
	}
}

// starve lets a node run for a small share of the time, in pauses too short to be taken for its death.
func (s *saboteur) starve(node *lab.Node) error {
	const period = 100 * time.Millisecond
	percent := pick(s.random, 2, 5, 10)
	fmt.Printf("%10s(%d%%)\n", "", percent)
	running := period * time.Duration(percent) / 100
	for range between(s.random, 3500, 6000) / period {
		node.Signal(syscall.SIGSTOP)
		time.Sleep(period - running)
		node.Signal(syscall.SIGCONT)
		time.Sleep(running)
	}
	return nil
}

// cut drops one direction or both. A port narrows the cut from the cluster to connections with that port.
func cut(cluster, people bool, port string, last func(*saboteur)) func(*saboteur, *lab.Node) error {
	selectors := []string{""}
	if port != "" {
		selectors = []string{"s" + port, "d" + port}
	}
	return func(s *saboteur, node *lab.Node) error {
		ways := pick(s.random, "in", "out", "both", "both")
		fmt.Printf("%10s(%s)\n", "", ways)
		var err error
		if people {
			s.network.CutPeople(node, ways != "out", ways != "in")
		}
		if people && ways != "out" {
			err = s.network.CutApplication(node)
		}
		for _, peer := range s.nodes {
			for _, selector := range selectors {
				if cluster && peer != node && ways != "out" {
					err = errors.Join(err, s.network.Cut(peer, node, selector))
				}
				if cluster && peer != node && ways != "in" {
					err = errors.Join(err, s.network.Cut(node, peer, selector))
				}
			}
		}
		release := func() {}
		if people && ways != "out" {
			release = s.careless.send(node.URL, true)
		}
		last(s)
		release()
		return errors.Join(err, s.network.Heal())
	}
}

func (s *saboteur) cutPair(node *lab.Node) error {
	peer := s.other(node)
	err := errors.Join(s.network.Cut(node, peer, ""), s.network.Cut(peer, node, ""))
	s.wait(3500, 6000)
	return errors.Join(err, s.network.Heal())
}

func (s *saboteur) drain(node *lab.Node) error {
	s.school.api.insist(s.ctx, http.MethodPut, "relays/"+node.Name+"/drain", nil)
	s.wait(3500, 4000)
	s.school.api.insist(s.ctx, http.MethodDelete, "relays/"+node.Name+"/drain", nil)
	return nil
}

// bounce has a node back before the others can miss it.
func (s *saboteur) bounce(node *lab.Node) error {
	node.Stop(syscall.SIGKILL)
	return node.Start(pick(s.random, lab.Kept, lab.Empty))
}

func (s *saboteur) killTwice(node *lab.Node) error {
	if err := restart(syscall.SIGKILL, s.badDisk())(s, node); err != nil {
		return err
	}
	s.wait(30, 600)
	node.Stop(syscall.SIGKILL)
	return node.Start(lab.Kept)
}

func (s *saboteur) killInTakeover(node *lab.Node) error {
	second := s.other(node)
	node.Stop(syscall.SIGKILL)
	s.wait(300, 700)
	second.Stop(syscall.SIGKILL)
	s.outage()
	return errors.Join(node.Start(s.badDisk()), second.Start(lab.Kept))
}

func (s *saboteur) killInRejoin(node *lab.Node) error {
	if err := restart(syscall.SIGKILL, s.badDisk())(s, node); err != nil {
		return err
	}
	s.wait(30, 600)
	return restart(syscall.SIGKILL, lab.Kept)(s, s.other(node))
}

func (s *saboteur) killAll(first *lab.Node) error {
	for _, node := range s.nodes {
		node.Stop(syscall.SIGKILL)
	}
	// The bad disk gets a head start, and so its best chance to win.
	err := first.Start(s.badDisk())
	for _, node := range s.nodes {
		if node != first {
			s.wait(0, 1500)
			err = errors.Join(err, node.Start(lab.Kept))
		}
	}
	return err
}
