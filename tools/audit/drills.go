package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/brightbay/brightrelay/tools/audit/judge"
	"github.com/brightbay/brightrelay/tools/audit/lab"
	"github.com/brightbay/brightrelay/tools/audit/peer"
	"github.com/brightbay/brightrelay/tools/audit/record"
)

const (
	drillRooms = 8
	// longAbsence outlasts the time for which a change may be pending, so that it is not the relay's return that ends it.
	longAbsence = judge.PendingLimit + 5*time.Second
	// afterglow is how long a drill's people stay once all is acknowledged and the cluster is whole.
	afterglow = time.Second
)

// drills are the faults that race with removals and budget changes, in rooms made for them.
var drills = []plan{
	{fault{"changes in a takeover", false, raceTakeover(nil)}, aimAtDrill(casts)},
	{fault{"changes in a takeover, slow store", false, raceTakeover(slowStore)}, aimAtDrill(casts)},
	{fault{"changes in a takeover, stuck store", false, raceTakeover(stuckStore)}, aimAtDrill(casts)},
	{fault{"changes that a standby misses", false, (*saboteur).staleStandby}, aimAtDrill(casts[:1])},
	{fault{"dead for long", false, keepAway(killed)}, aimAtDrill(casts)},
	{fault{"paused for long", false, keepAway(paused)}, aimAtDrill(casts)},
	{fault{"paused until changes are acknowledged", false, (*saboteur).wakeLate}, aimAtDrill(casts[1:2])},
	{fault{"cut off for long", false, keepAway(marooned[0], marooned[0], marooned[1], marooned[2])}, aimAtDrill(casts)},
	{fault{"away for long, and a drain", false, (*saboteur).drainWhileAway}, aimAtDrill(casts)},
}

// partial are the drills with a long cut that lets something through.
var partial = []plan{
	{fault{"no TCP for long", false, partlyAway(partTCP)}, aimAtDrill(casts)},
	{fault{"no UDP or store for long", false, partlyAway(partUDP)}, aimAtDrill(casts)},
	{fault{"one peer and no store for long", false, partlyAway(partAllButOne)}, aimAtDrill(casts)},
	{fault{"cut off for long, with blips", false, (*saboteur).awayWithBlips}, aimAtDrill(casts)},
}

// role is what becomes of someone when their owner fails.
type role int

const (
	follows     role = iota
	stays            // Reaches only the old owner.
	followsLate      // Reaches only the old owner for some seconds.
	vanishes         // Loses their link for good, a little before the fault.
	returns          // Vanishes, and joins again from another device after the fault.
	arrives          // First joins after the fault.
	doubles          // Stays, and also joins from another device after the fault.
	rushes           // Joins in the last moment before the fault, and stays.
	leaves           // Ends the stay as the fault begins.
)

// cast gives the roles in one room. The first person is the one who is removed.
type cast struct {
	name     string
	roles    []role
	deserted bool
}

var casts = []cast{
	{"all follow", []role{follows, follows, follows}, true},
	{"two stay", []role{stays, stays, follows}, true},
	{"one vanishes", []role{follows, vanishes, follows}, true},
	{"all stay", []role{stays, stays, stays}, false},
	{"all stay, one arrives", []role{stays, stays, arrives}, false},
	{"two stay, one returns", []role{stays, stays, returns}, false},
	{"two stay, one follows late", []role{stays, stays, followsLate}, false},
	{"all vanish", []role{vanishes, vanishes, vanishes}, false},
	{"all stay, one doubles", []role{stays, stays, doubles}, false},
	{"two rush in and stay", []role{rushes, rushes, follows}, true},
	{"two stay, one leaves", []role{stays, stays, leaves}, false},
}

// drill is the rooms that were made for one fault.
type drill struct {
	stay    context.Context
	rooms   []*drillRoom
	changes sync.WaitGroup
}

type drillRoom struct {
	cast
	id     string
	people []*peer.Client
	// spare is the other device of the last person.
	spare *peer.Client
	// dismiss ends the stay of the last person who is in from the start.
	dismiss context.CancelFunc
}

// standing is that of the first person who knows of an owner.
func (r *drillRoom) standing() peer.Standing {
	for _, person := range r.people {
		if now := person.Standing(); now.Owner != "" {
			return now
		}
	}
	return peer.Standing{}
}

// aimAtDrill starts rooms with these casts, lets those vanish or rush in who are to, and chooses the owner of the most.
func aimAtDrill(casts []cast) func(*saboteur) (*lab.Node, string, error) {
	return func(s *saboteur) (*lab.Node, string, error) {
		stay, end := context.WithCancel(s.ctx)
		s.drill = &drill{stay: stay}
		s.afterwards = func() {
			s.drill.changes.Wait()
			sleep(s.ctx, afterglow)
			end()
		}
		for _, number := range s.random.Perm(max(drillRooms, len(casts)))[:drillRooms] {
			if err := s.startDrillRoom(casts[number%len(casts)]); err != nil {
				return nil, "", err
			}
		}
		// Those on the worst links may not be in yet, which is a case too.
		await(s.ctx, judge.ResumeLimit, func() bool {
			return !slices.ContainsFunc(s.drill.rooms, func(room *drillRoom) bool { return !room.standing().Settled })
		})
		owned, target := map[string]int{}, ""
		for _, room := range s.drill.rooms {
			owner := room.standing().Owner
			if owned[owner]++; owned[owner] > owned[target] {
				target = owner
			}
			for i, person := range room.people {
				if room.roles[i] == vanishes || room.roles[i] == returns {
					person.Link.Vanish()
				}
			}
		}
		sleep(s.ctx, pick(s.random, 0, between(s.random, 0, 1000), between(s.random, 1000, 6000)))
		for _, room := range s.drill.rooms {
			for i, person := range room.people {
				if room.roles[i] == rushes {
					person.URLs = []string{s.named(room.standing().Owner).URL}
					s.school.work.Go(func() { person.Run(stay) })
				}
			}
		}
		s.wait(50, 400)
		return s.named(target), fmt.Sprintf("the owner of %d drills", owned[target]), nil
	}
}

func (s *saboteur) startDrillRoom(c cast) error {
	api, stay := s.school.api, s.drill.stay
	room := &drillRoom{cast: c, id: s.school.prefix + s.school.uniqueName("drill")}
	if err := api.createRoom(s.ctx, room.id); err != nil {
		return err
	}
	device := func(who record.Person, token string) *peer.Client {
		client := s.school.seat(s.ctx, lesson{videoBPS: 100_000}, s.random.IntN(4) == 0)(who)
		client.Token, client.Habits.Stubborn = token, 2*longAbsence
		client.Habits.Patient = slices.Contains(c.roles, stays) || slices.Contains(c.roles, rushes)
		return client
	}
	for number, role := range c.roles {
		who := record.Person{Room: room.id, Member: fmt.Sprint("m", number)}
		token := api.admit(s.ctx, who)
		if role == returns || role == arrives || role == doubles {
			room.spare = device(who, token)
			api.recorder.Edit(func(r *record.Record) { r.Doubled = append(r.Doubled, who) })
		}
		if role != arrives {
			room.people = append(room.people, device(who, token))
		}
		if role != arrives && role != rushes {
			person := room.people[number]
			own, dismiss := context.WithCancel(stay)
			room.dismiss = dismiss
			s.school.work.Go(func() { person.Run(own) })
		}
	}
	s.drill.rooms = append(s.drill.rooms, room)
	return nil
}

// play has everyone take their role, as node is about to fail. Changes begin within spread.
func (s *saboteur) play(node *lab.Node, spread time.Duration) {
	api, stay := s.school.api, s.drill.stay
	for _, room := range s.drill.rooms {
		owner := s.named(room.standing().Owner)
		if owner == node {
			fmt.Printf("%10s(%s: %s)\n", "", room.id, room.name)
			// The last person is the one who follows. If they are not in yet, the old owner loses nobody.
			deserted := room.deserted && room.people[len(room.people)-1].Standing().Settled
			api.recorder.Edit(func(r *record.Record) {
				r.Drills = append(r.Drills, record.Drill{Room: room.id, Cast: room.name, Deserted: deserted})
			})
		}
		for i, person := range room.people {
			if owner == node && slices.Contains([]role{stays, followsLate, doubles, rushes}, room.roles[i]) {
				person.Link.Confine(node.Address)
			}
			if room.roles[i] == leaves {
				time.AfterFunc(between(s.random, 0, 400), room.dismiss)
			}
			if room.roles[i] == followsLate {
				time.AfterFunc(between(s.random, 1000, 8000), func() { person.Link.Confine(netip.Addr{}) })
			}
		}
		if wait := between(s.random, 500, 3000); room.spare != nil {
			s.school.work.Go(func() {
				sleep(stay, wait)
				room.spare.Run(stay)
			})
		}
		// Without tokens, any resend after the acknowledgement shows.
		for key, value := range map[string]record.Value{"m0": {}, record.BudgetKey: {Budget: record.Budget{MaxAgeMS: defaultBudget.MaxAgeMS}}} {
			wait := pick(s.random, 0, between(s.random, 0, 20), between(s.random, 0, int(spread.Milliseconds())))
			s.drill.changes.Go(func() {
				sleep(s.ctx, wait)
				api.write(s.ctx, room.id, key, value)
			})
		}
	}
}

// raceTakeover makes changes from just before an owner fails until just after the takeover.
func raceTakeover(trouble storeTrouble) func(*saboteur, *lab.Node) error {
	return func(s *saboteur, node *lab.Node) error {
		end := func() {}
		if trouble != nil {
			s.entry.Hurried, end = true, s.troubleStore(trouble)
		}
		next := pick(s.random, append([]ailment{killed, paused, paused}, marooned...)...)
		s.play(node, time.Second)
		s.wait(0, 20)
		err := s.afflict(next, node)
		s.wait(1000, 3500)
		end() // What was held up now lands, while the old owner is still out.
		s.wait(2500, 3000)
		return errors.Join(err, s.bringBack(next, node))
	}
}

// bringBack cures a node. One that was paused first runs for a while with what it knew before.
func (s *saboteur) bringBack(a ailment, node *lab.Node) error {
	if a != paused {
		return s.cure(a, node)
	}
	err := errors.Join(s.sever(node, marooned[0], lab.AnyPort), s.cure(a, node))
	s.wait(500, 2500)
	return errors.Join(err, s.network.Heal())
}

func keepAway(choices ...ailment) func(*saboteur, *lab.Node) error {
	return func(s *saboteur, node *lab.Node) error {
		next := pick(s.random, choices...)
		s.play(node, 2*time.Second)
		err := s.afflict(next, node)
		s.entry.Away = s.during(func() { sleep(s.ctx, longAbsence) })
		return errors.Join(err, s.bringBack(next, node))
	}
}

// wakeLate wakes an owner just after the others have stopped waiting for it, and before it would give its people up for their silence.
func (s *saboteur) wakeLate(node *lab.Node) error {
	s.play(node, 0)
	err := s.afflict(paused, node)
	s.wait(26000, 29500)
	return errors.Join(err, s.bringBack(paused, node))
}

// partlyAway leaves a node some signs of the cluster, so that it may not think itself cut off while the others do.
// part cuts it from one other node. That is called with the same spared node for each.
func partlyAway(part func(n *lab.Network, node, other, spared *lab.Node) error) func(*saboteur, *lab.Node) error {
	return func(s *saboteur, node *lab.Node) error {
		s.play(node, 2*time.Second)
		var err error
		spared := s.other(node)
		for _, other := range s.allBut(node) {
			err = errors.Join(err, part(s.network, node, other, spared))
		}
		s.entry.Away = s.during(func() { sleep(s.ctx, longAbsence) })
		return errors.Join(err, s.network.Heal())
	}
}

func partTCP(n *lab.Network, node, other, _ *lab.Node) error { return n.PartBy(node, other, "tcp") }

func partUDP(n *lab.Network, node, other, _ *lab.Node) error {
	return errors.Join(n.PartBy(node, other, "udp"), n.Part(node, other, lab.StorePort))
}

func partAllButOne(n *lab.Network, node, other, spared *lab.Node) error {
	if other == spared {
		return n.Part(node, other, lab.StorePort)
	}
	return n.Part(node, other, lab.AnyPort)
}

// awayWithBlips lets a heartbeat or two through now and then.
func (s *saboteur) awayWithBlips(node *lab.Node) error {
	s.play(node, 2*time.Second)
	var err error
	s.entry.Away = s.during(func() {
		for until := time.Now().Add(longAbsence); time.Now().Before(until) && s.ctx.Err() == nil; s.wait(50, 150) {
			err = errors.Join(err, s.sever(node, marooned[0], lab.AnyPort))
			sleep(s.ctx, min(between(s.random, 5000, 15000), time.Until(until)))
			err = errors.Join(err, s.network.Heal())
		}
	})
	return err
}

// drainWhileAway moves rooms again while they wait for their former owner. The next owner must neither forget that wait nor begin it anew.
func (s *saboteur) drainWhileAway(node *lab.Node) error {
	api, next := s.school.api, pick(s.random, killed, marooned[0])
	s.play(node, 2*time.Second)
	err := s.afflict(next, node)
	s.entry.Away = s.during(func() {
		until, drain := time.Now().Add(longAbsence), "relays/"+s.other(node).Name+"/drain"
		s.wait(4000, 18000)
		api.insist(s.ctx, http.MethodPut, drain, nil)
		s.wait(3500, 4000)
		api.insist(s.ctx, http.MethodDelete, drain, nil)
		sleep(s.ctx, time.Until(until))
	})
	return errors.Join(err, s.cure(next, node))
}

// staleStandby has changes acknowledged while a standby is out, and then kills the owner as that standby comes back.
func (s *saboteur) staleStandby(owner *lab.Node) error {
	standby := s.other(owner)
	for _, room := range s.drill.rooms {
		if now := room.standing(); now.Owner == owner.Name && now.Standby != "" {
			standby = s.named(now.Standby)
		}
	}
	s.entry.Node, s.entry.Moment = standby.Name, "a standby of "+owner.Name
	first := pick(s.random, append([]ailment{paused, paused}, marooned...)...)
	err := s.afflict(first, standby)
	s.play(owner, 200*time.Millisecond)
	sleep(s.ctx, pick(s.random, between(s.random, 30, 300), between(s.random, 300, 3000)))
	s.hurryOn(owner, "the owner as "+standby.Name+" comes back")
	err = errors.Join(err, s.afflict(killed, owner), s.cure(first, standby))
	s.wait(3500, 5000)
	return errors.Join(err, s.cure(killed, owner))
}
