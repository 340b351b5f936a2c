package bottleneck

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"
)

// Keeper judges the networks that it is sent reports on. All that it knows comes back
// within seconds, so any relay can take its place.
type Keeper struct {
	networks map[uint64]*network
	sweptIn  int
	random   *rand.Rand
}

// NewKeeper returns one whose choices follow from the seed.
func NewKeeper(seed uint64) *Keeper {
	return &Keeper{networks: map[uint64]*network{}, random: rand.New(rand.NewPCG(seed, 0))} //nolint:gosec // It must follow the seed.
}

// network is the people behind one address prefix.
type network struct {
	round  int
	comers uint8 // counted round and round
	byID   map[uint64]*person
	people []*person // in the order of coming
	ways   [directions]way
}

type person struct {
	id      uint64
	heardIn int
	members [directions]member
}

// Hear takes a report, and answers it as of the round before.
func (k *Keeper) Hear(timeOfDay time.Duration, r *Report) (v Verdict) {
	round := int((timeOfDay + Round/4) / Round) // A relay's clock may be a little ahead.
	k.sweep(round)
	n := k.networks[r.Network]
	if n == nil {
		n = &network{round: round, byID: map[uint64]*person{}}
		k.networks[r.Network] = n
	}
	if round != n.round {
		n.endRound(k.random)
		n.round = round
	}
	p, known := n.byID[r.Person]
	if !known {
		p = n.add(r.Person)
	}
	for d := range p.members {
		switch m := &p.members[d]; {
		case r.Shares[d].Rate > 0 && !m.held() && (!known || round-p.heardIn > leastRounds):
			n.ways[d].restore(m, r.Shares[d])
		case !known:
			n.ways[d].welcome(m)
		}
		v.Shares[d] = p.members[d].hear(r.Samples[d])
	}
	p.heardIn, v.Company = round, len(n.people) > 1
	return v
}

func (n *network) add(id uint64) *person {
	p := &person{id: id}
	n.byID[id], n.people, n.comers = p, append(n.people, p), n.comers+1
	for d := range p.members {
		p.members[d].rank = float64(bits.Reverse8(n.comers))/128 - 1 // Any run of comers is spread evenly.
	}
	return p
}

// gone reports whether a census has been missed. The time of day may also be set back.
func gone(heardIn, round int) bool { return max(round-heardIn, heardIn-round) > census+window }

func (k *Keeper) sweep(round int) {
	if !gone(k.sweptIn, round) {
		return
	}
	k.sweptIn = round
	for id, n := range k.networks {
		if gone(n.round, round) {
			delete(k.networks, id)
		}
	}
}

func (n *network) endRound(random *rand.Rand) {
	n.people = slices.DeleteFunc(n.people, func(p *person) bool {
		// A member with a share is reported in every round.
		left := gone(p.heardIn, n.round) || n.round-p.heardIn > window && (p.members[Down].held() || p.members[Up].held())
		if left {
			delete(n.byID, p.id)
		}
		return left
	})
	for d := range n.ways {
		w := &n.ways[d]
		w.members = w.members[:0]
		for _, p := range n.people {
			w.members = append(w.members, &p.members[d])
		}
		w.endRound(random)
	}
}
