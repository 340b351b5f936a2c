package link

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/scenario"
)

// sharedIDs keeps the shared links' random sources apart from the people's.
const sharedIDs = 1 << 40

// Network is every link of a scenario. Once Begin has been called, it plays the
// scenario's events on links by itself. It is safe for concurrent use.
type Network struct {
	scenario  *scenario.Scenario
	origin    atomic.Int64
	people    []*Access
	shared    map[string]*Access
	lookahead time.Duration
}

// NewNetwork builds the links of a scenario, from its seed.
func NewNetwork(s *scenario.Scenario) *Network {
	n := &Network{scenario: s, shared: map[string]*Access{}, lookahead: Never}
	n.origin.Store(int64(forever))
	var people []scenario.Person
	for _, lesson := range s.Lessons() {
		people = append(people, lesson.People...)
	}
	for i, name := range slices.Sorted(maps.Keys(s.Shared)) {
		var nominal scenario.Nominal
		for _, p := range people {
			if p.Via == name {
				nominal.Add(p.Nominal)
			}
		}
		shared := n.build(name, s.Shared[name], nominal, sharedIDs+uint64(i))
		shared.Down.plan.load = &loadMeter{duration: s.Duration}
		shared.Up.plan.load = &loadMeter{duration: s.Duration}
		n.shared[name], n.lookahead = shared, 0 // it must see everyone's packets in order of time
	}
	for _, p := range people {
		access := n.build(p.Link, s.Links[p.Link], p.Nominal, uint64(p.Index))
		if shared := n.shared[p.Via]; shared != nil {
			access.SharedDown, access.SharedUp = shared.Down, shared.Up
		}
		access.Down.dropIdlePlan()
		access.Up.dropIdlePlan()
		n.people = append(n.people, access)
	}
	return n
}

// Access returns a person's links.
func (n *Network) Access(p scenario.Person) *Access { return n.people[p.Index] }

// Lookahead is how long after its time a packet may be put in any pipe, and still come out on time.
func (n *Network) Lookahead() time.Duration { return n.lookahead }

// Begin says when the measured time starts, on the clock that packets are sent
// by. Call it once, at or before that time.
func (n *Network) Begin(at time.Duration) { n.origin.Store(int64(at)) }

func (n *Network) build(name string, base scenario.Link, nominal scenario.Nominal, id uint64) *Access {
	subscribed, published := nominal.Down(), nominal.Up()
	downConfig, upConfig := Resolve(base, subscribed, published)
	n.lookahead = min(n.lookahead, base.Delay)
	var moments []time.Duration
	if downConfig.Trace != nil || upConfig.Trace != nil { // It has its mean rate until the measured time.
		downConfig.Trace, upConfig.Trace, moments = nil, nil, []time.Duration{0}
	}
	access := NewAccess(downConfig, upConfig, n.scenario.Seed, id)
	down, up := &plan{origin: &n.origin}, &plan{origin: &n.origin}
	access.Down.plan, access.Up.plan = down, up

	for _, e := range n.scenario.Events {
		if !e.Kind.OnLink() || e.Target != name {
			continue
		}
		lasts := spanOf(e)
		switch e.Kind {
		case scenario.Outage:
			down.outages = append(down.outages, lasts)
			up.outages = down.outages
		case scenario.CrossTraffic:
			down.rivals = append(down.rivals, &crossTraffic{lasts, max(1, transmitTime(mtu, e.Rate.Of(subscribed)))})
		case scenario.CompetingFlow:
			for i := range e.Flows {
				down.rivals = append(down.rivals, &competingFlow{runs: lasts, rtt: e.RTT, now: lasts.from, control: newControl(e.Control, i)})
			}
		default:
			moments = append(moments, lasts.from, lasts.to)
		}
	}
	slices.Sort(moments)
	for _, at := range moments {
		downConfig, upConfig := Resolve(n.linkAt(name, base, at), subscribed, published)
		n.lookahead = min(n.lookahead, upConfig.Delay)
		down.changes = append(down.changes, change{at, downConfig})
		up.changes = append(up.changes, change{at, upConfig})
	}
	return access
}

// linkAt applies the set_link events in force, so that they may overlap.
func (n *Network) linkAt(name string, l scenario.Link, at time.Duration) scenario.Link {
	for _, e := range n.scenario.Events {
		if e.Kind == scenario.SetLink && e.Target == name && spanOf(e).contains(at) {
			l = e.ChangeLink(l)
		}
	}
	return l
}

func spanOf(e scenario.Event) span {
	if e.For == 0 {
		return span{e.At, forever}
	}
	return span{e.At, e.At + e.For}
}
