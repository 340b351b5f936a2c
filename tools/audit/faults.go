package main

import (
	"errors"
	"fmt"
	"net/http"
	"syscall"
	"time"

	"github.com/brightbay/brightrelay/tools/audit/lab"
)

// fault breaks a node and mends it again.
type fault struct {
	name   string
	double bool
	inject func(s *saboteur, node *lab.Node) error
}

// openers follow atNewStandby in each round. They draw from another source than faults, so that a new one changes no seed's other faults.
var openers = []fault{
	{"kill, damaged disk", false, restart(syscall.SIGKILL, lab.Damaged)},
	{"kill all but one", true, (*saboteur).killOthers},
	{"kill all, one disk damaged", true, killAll(func(*saboteur) lab.Disk { return lab.Damaged })},
	{"kill, flipped bits", false, restart(syscall.SIGKILL, lab.Flipped)},
	{"kill all, one disk with flipped bits", true, killAll(func(*saboteur) lab.Disk { return lab.Flipped })},
}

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
	{"cut from all", false, cut(true, true, lab.AnyPort, (*saboteur).outage)},
	{"cut from the cluster", false, cut(true, false, lab.AnyPort, (*saboteur).outage)},
	{"cut from people", false, cut(false, true, lab.AnyPort, (*saboteur).outage)},
	{"cut from the store", false, cut(true, false, lab.StorePort, (*saboteur).outage)},
	// Its connections outlive this one, and deliver late what they hold.
	{"cut from the store, briefly", false, cut(true, false, lab.StorePort, func(s *saboteur) { s.wait(900, 3000) })},
	{"cut from one peer", false, (*saboteur).cutPair},
	{"kill, then another in the takeover", true, (*saboteur).killInTakeover},
	{"kill, then another as it rejoins", true, (*saboteur).killInRejoin},
	{"kill all, one disk bad", true, killAll((*saboteur).badDisk)},
}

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
func cut(cluster, people bool, port int, last func(*saboteur)) func(*saboteur, *lab.Node) error {
	return func(s *saboteur, node *lab.Node) error {
		ways := pick(s.random, "in", "out", "both", "both")
		fmt.Printf("%10s(%s)\n", "", ways)
		in, out := ways != "out", ways != "in"
		err := s.sever(node, ailment{cluster: cluster, people: people, in: in, out: out}, port)
		release := func() {}
		if people && in {
			release = s.careless.send(node.URL, true)
		}
		last(s)
		release()
		return errors.Join(err, s.network.Heal())
	}
}

func (s *saboteur) sever(node *lab.Node, a ailment, port int) error {
	var err error
	if a.people {
		s.network.CutPeople(node, a.in, a.out)
	}
	if a.people && a.in {
		err = s.network.CutApplication(node)
	}
	for _, peer := range s.allBut(node) {
		if a.cluster && a.in {
			err = errors.Join(err, s.network.Cut(peer, node, port))
		}
		if a.cluster && a.out {
			err = errors.Join(err, s.network.Cut(node, peer, port))
		}
	}
	return err
}

func (s *saboteur) cutPair(node *lab.Node) error {
	err := s.network.Part(node, s.other(node), lab.AnyPort)
	s.wait(3500, 6000)
	return errors.Join(err, s.network.Heal())
}

func (s *saboteur) drain(node *lab.Node) error {
	s.school.api.insist(s.ctx, http.MethodPut, "relays/"+node.Name+"/drain", nil)
	s.entry.Draining = s.during(func() {
		s.wait(3500, 4000)
		for _, room := range s.school.liveRooms {
			s.school.api.read(s.ctx, node.URL, room)
		}
		if status, _ := s.school.api.call(s.ctx, http.MethodGet, node.URL+"/readyz", nil); status == http.StatusOK {
			s.school.api.recorder.Mishap("%s is ready while it drains", node.Name)
		}
	})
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

func (s *saboteur) killOthers(spared *lab.Node) error {
	s.entry.Node, s.entry.Spared = "", spared.Name
	for _, node := range s.allBut(spared) {
		node.Stop(syscall.SIGKILL)
	}
	s.entry.NoQuorum = s.during(func() { s.wait(4000, 6000) })
	var err error
	for _, node := range s.allBut(spared) {
		err = errors.Join(err, node.Start(lab.Kept))
	}
	return err
}

func killAll(bad func(*saboteur) lab.Disk) func(*saboteur, *lab.Node) error {
	return func(s *saboteur, first *lab.Node) error {
		for _, node := range s.nodes {
			node.Stop(syscall.SIGKILL)
		}
		// The bad disk gets a head start, and so its best chance to win.
		err := first.Start(bad(s))
		for _, node := range s.allBut(first) {
			s.wait(0, 1500)
			err = errors.Join(err, node.Start(lab.Kept))
		}
		return err
	}
}
