package line

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightbay/brightrelay/internal/client/failover"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/platform/wait"
)

// rush is tools/rush in virtual time: the real lines and the clients' real machines, before a model of the store with that rig's prices.
type rush struct {
	unit, stall time.Duration
	apart       bool
	deaf        bool // the clients do not know `queued`, as those of 0.6
	// door is how long node 0 takes to accept a dial, as behind a full network.
	door time.Duration

	lines []*Line[*owner]
	busy  sync.WaitGroup

	mu                             sync.Mutex
	busyUntil                      time.Time
	rooms                          map[string]record
	dials, calls, writes, refusals int
	longest                        time.Duration // of the calls
	work                           float64       // in units
	waits                          []time.Duration
}

type record struct {
	owner    *owner
	revision int
}

// owner is where a dial learns which node has its room.
type owner struct{ node int }

const rushNodes, rushRate, rushLasts = 6, 30, 15 * time.Second

func (r *rush) pay(units float64) {
	r.mu.Lock()
	r.busyUntil = time.Now().Add(max(time.Until(r.busyUntil), 0) + time.Duration(units*float64(r.unit)))
	wait := time.Until(r.busyUntil)
	r.calls++
	r.work += units
	r.longest = max(r.longest, wait)
	r.mu.Unlock()
	time.Sleep(wait)
}

func (r *rush) record(room string) record {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.rooms[room]
}

// call reads, or writes the rooms that are the node's own or nobody's.
func (r *rush) call(node int, parties []*Party[*owner]) Outcome {
	if parties[0].Reads {
		r.pay(1 + 0.1*float64(len(parties)))
		for _, p := range parties {
			switch at := r.record(p.Room).owner; {
			case at == nil:
				p.Next(First)
			case at.node == node:
				p.Next(Owned)
			default:
				answer(p, at.node)
			}
		}
		return Read
	}
	for len(parties) > 0 {
		read, moved := map[*Party[*owner]]record{}, map[*Party[*owner]]int{}
		for _, p := range parties {
			if found := r.record(p.Room); found.owner == nil || found.owner.node == node {
				read[p] = found
			} else {
				moved[p] = found.owner.node // its swap loses, and reads the record
			}
		}
		parties = nil
		r.pay(1.5 + 2*float64(len(read)) + 0.2*float64(len(moved)))
		for p, to := range moved {
			answer(p, to)
		}
		for p, was := range read {
			r.mu.Lock()
			won := r.rooms[p.Room].revision == was.revision
			if r.writes++; won {
				r.rooms[p.Room] = record{&owner{node}, was.revision + 1}
			}
			if r.mu.Unlock(); won {
				answer(p, node)
			} else {
				parties = append(parties, p)
			}
		}
	}
	return Wrote
}

func answer(p *Party[*owner], node int) {
	for _, d := range p.Dials {
		d.node = node
	}
	p.Done()
}

func relayOf(node int) protocol.Relay {
	return protocol.Relay{ID: fmt.Sprint(node), URL: fmt.Sprint(node)}
}

// serve is a node's part in a dial.
func (r *rush) serve(client context.Context, node int, room string, say func(failover.Event)) {
	if r.count(&r.dials); node == 0 && !wait.Sleep(client, r.door) {
		return
	}
	ctx, stop := Hold(client, func() bool { say(failover.Event{Kind: failover.Queued}); return true })
	rank, found := Unread, &owner{}
	if at := r.record(room).owner; at != nil && at.node == node {
		rank = Owned
	}
	err := r.lines[node].Wait(ctx, room, rank, found)
	if stop(); client.Err() != nil {
		return
	} else if err != nil {
		r.count(&r.refusals)
		say(failover.Event{Kind: failover.Refused, Code: protocol.CodeUnavailable})
		return
	}
	if say(failover.Event{Kind: failover.Routed, Route: protocol.Route{Epoch: 1, Revision: 1, Owner: relayOf(found.node)}}); found.node == node {
		say(failover.Event{Kind: failover.Welcomed, Relay: fmt.Sprint(node), Connection: "c"})
	} else {
		say(failover.Event{Kind: failover.Refused, Code: protocol.CodeElsewhere})
	}
}

func (r *rush) count(counter *int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	*counter++
}

// join plays a client until it is welcomed, and then its standby's socket.
func (r *rush) join(room int) {
	var urls []string
	for i := range 4 {
		urls = append(urls, fmt.Sprint((room+i)%rushNodes))
	}
	began, ticks, events, hangUps := time.Now(), time.Tick(50*time.Millisecond), make(chan failover.Event, 100), map[string]func(){}
	stay, leave := context.WithCancel(context.Background())
	defer leave()
	m := failover.New(0, urls, func() float64 { return 0.5 })
	for event := (failover.Event{Kind: failover.Tick}); ; {
		for _, a := range m.Step(time.Since(began), event) {
			var node int
			switch _, _ = fmt.Sscan(a.URL+a.Relay, &node); a.Kind {
			case failover.Dial:
				socket, hangUp := context.WithCancel(stay)
				hangUps[a.URL] = hangUp
				r.busy.Go(func() {
					r.serve(socket, node, fmt.Sprint(room), func(e failover.Event) {
						if e.URL = a.URL; !r.deaf || e.Kind != failover.Queued {
							events <- e
						}
					})
				})
			case failover.HangUp:
				hangUps[a.URL]()
			case failover.Use:
				r.mu.Lock()
				r.waits = append(r.waits, time.Since(began))
				r.mu.Unlock()
				leave()
				r.serve(context.Background(), (node+1)%rushNodes, fmt.Sprint(room), func(failover.Event) {})
				return
			default:
			}
		}
		select {
		case event = <-events:
		case <-ticks:
			event = failover.Event{Kind: failover.Tick}
		}
	}
}

// play brings pairs, and returns how many people got in.
func (r *rush) play() (in int) {
	if r.rooms == nil {
		r.rooms = map[string]record{}
	}
	for node := range rushNodes {
		r.lines = append(r.lines, New(func(parties []*Party[*owner]) Outcome { return r.call(node, parties) }))
		r.lines[node].NoteWrite(3 * r.unit) // its registration
	}
	const people = rushRate * int(rushLasts/time.Second)
	random := rand.New(rand.NewPCG(9, 0))
	rooms, order := random.Perm(people/2), random.Perm(people)
	for i := range people {
		place := i &^ 1
		if r.apart {
			place = order[i]
		}
		r.busy.Go(func() { time.Sleep(time.Duration(place) * time.Second / rushRate); r.join(rooms[i/2]) })
	}
	time.Sleep(3 * time.Second)
	r.pay(float64(r.stall) / float64(r.unit))
	r.busy.Wait()
	time.Sleep(time.Minute) // for the calls of dials that have gone
	return len(r.waits)
}

func TestARushOnASlowStoreCostsOnlyWaiting(t *testing.T) {
	const sixtyPercent = 11700 * time.Microsecond
	type costs struct{ dials, calls, writes, waitSeconds float64 }
	for name, c := range map[string]struct {
		rush *rush
		most costs
	}{
		"a store at 60%":  {&rush{unit: sixtyPercent}, costs{2, 1.6, 0.55, 0.3}},
		"roommates apart": {&rush{unit: sixtyPercent, apart: true}, costs{2, 0.9, 1, 1.3}},
		"a store at 30%":  {&rush{unit: 2 * sixtyPercent}, costs{2, 0.75, 0.6, 4}},
		"a stall":         {&rush{unit: sixtyPercent / 2, stall: 2 * time.Second}, costs{2, 2.3, 1, 0.6}},
		"older clients":   {&rush{unit: 2 * sixtyPercent, deaf: true}, costs{10, 1, 0.9, 9}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r, most := c.rush, c.most
				people, waited := float64(r.play()), 0.0
				for _, wait := range r.waits {
					waited += wait.Seconds()
				}
				got := costs{float64(r.dials) / people, float64(r.calls) / people, float64(r.writes) / people, waited / people}
				if r.longest > r.stall+time.Second {
					t.Errorf("a takeover would have waited %v for the store", r.longest)
				}
				if r.refusals > 0 || got.dials > most.dials || got.calls > most.calls || got.writes > most.writes || got.waitSeconds > most.waitSeconds {
					t.Errorf("%d refusals, and for each person %+.3v, where the bounds are %+v", r.refusals, got, most)
				}
			})
		})
	}
}

// A store at 60% is never idle, so the cheaper the calls are, the more of them it takes. What they may cost in all is bounded here.
func TestARushCostsASlowStoreLittleWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &rush{unit: 11700 * time.Microsecond}
		if people := float64(r.play()); r.work/people > 2.92 {
			t.Errorf("each person took %.3f units", r.work/people)
		}
	})
}

// One node of six has half of the rooms, and takes 4 s to accept a dial.
func TestWaitingForASlowOwnerCostsFewDials(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &rush{unit: 11700 * time.Microsecond, door: 4 * time.Second, rooms: map[string]record{}}
		for room := 0; room < rushRate*int(rushLasts/time.Second)/2; room += 2 {
			r.rooms[fmt.Sprint(room+1)] = record{&owner{0}, 1}
		}
		people := float64(r.play())
		if dials := float64(r.dials) / people; r.refusals > 0 || dials > 5 {
			t.Errorf("%d refusals, and %.2f dials for each person", r.refusals, dials)
		}
	})
}
