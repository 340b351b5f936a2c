package main

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/brightbay/brightrelay/tools/audit/judge"
	"github.com/brightbay/brightrelay/tools/audit/lab"
	"github.com/brightbay/brightrelay/tools/audit/record"
	"github.com/brightbay/brightrelay/tools/audit/script"
)

const (
	stormLength = 300 * time.Millisecond
	// recoveryLimit is how long a healed cluster may take to be ready, and then to be whole. The docs give no figure.
	recoveryLimit = 25 * time.Second
	// quickJoin is how long `join` waits for a newcomer to play.
	quickJoin = 2 * time.Second
)

// player plays a script on a cluster.
type player struct {
	*school
	network *lab.Network
	nodes   []*lab.Node
	random  *rand.Rand
	// letters are A to F, and those of L, R and S that have been used since the last `aim`.
	letters map[rune]*lab.Node
	faults  faults
	// careless is an application whose calls a node's fault is holding up.
	careless *careless
	// outdated is a relay that a rebuild left running, and awaited names the wait that the restore was pending on.
	outdated *record.Spell
	awaited  string
}

// errBroken ends a round early. Why is on record.
var errBroken = errors.New("the cluster did not recover")

// play ends by curing everything, and by waiting for every change.
func (p *player) play(round script.Script) error {
	p.letters, p.faults = map[rune]*lab.Node{}, newFaults(p.api.recorder, round.Members)
	for place, number := range p.random.Perm(len(p.nodes)) {
		p.letters[rune('A'+place)] = p.nodes[number]
	}
	defer p.faults.end()
	for _, step := range round.Steps {
		if err := p.do(step); err != nil {
			return err
		}
	}
	if err := p.do(script.Step{"whole"}); err != nil {
		return err
	}
	whole := time.Now()
	if !await(p.ctx, 2*judge.PendingLimit, func() bool { return p.unfinished.Load() == 0 }) {
		p.api.recorder.Mishap("%d operations have not ended %v after the cluster was whole", p.unfinished.Load(), 2*judge.PendingLimit)
	}
	// What has not resumed by then is late, and what was just removed has had time to show itself.
	sleep(p.ctx, max(lingering, judge.ResumeLimit+noticeTime-time.Since(whole)))
	return nil
}

func (p *player) do(step script.Step) error {
	if step.Word() == "w" {
		sleep(p.ctx, step.Seconds(p.random))
		return p.ctx.Err()
	}
	fmt.Printf("%7.2fs  %v\n", p.api.recorder.Now().Seconds(), step)
	defer func() { p.troubled.Store(len(p.faults.inForce) > 0) }()
	switch step.Word() {
	case "aim":
		for _, letter := range "LRS" {
			delete(p.letters, letter)
		}
	case "ready":
		return p.awaitReady()
	case "whole":
		if err := p.awaitReady(); err != nil {
			return err
		}
		if !p.awaitWhole() {
			return errBroken
		}
		p.faults.end()
	case "storm":
		p.storm(stormLength)
	case "restore":
		own := fork(p.random)
		p.begin(func() { p.restore(own) })
	case "join":
		p.awaitNewcomer(step)
	default:
		if operations[step.Word()] == nil {
			return p.strike(step)
		}
		p.operate(step, p.random)
	}
	return nil
}

// awaitNewcomer returns as the first newcomer plays, which is a bad moment for a fault. Under a fault it does not wait.
func (p *player) awaitNewcomer(step script.Step) {
	since := p.api.recorder.Now()
	p.operate(step, p.random)
	playing := func(taken *seat) bool { return taken.Since > since && taken.Standing().Playing }
	if len(p.faults.inForce) == 0 {
		await(p.ctx, quickJoin, func() bool {
			return slices.ContainsFunc(p.lessons, func(l *lesson) bool { return slices.ContainsFunc(l.present(), playing) })
		})
	}
}

// awaitReady first cures whatever is still in force.
func (p *player) awaitReady() error {
	if len(p.faults.inForce) > 0 {
		for _, cure := range []script.Step{{"heal"}, {"unside"}, {"cont", "*"}, {"up", "*"}, {"undrain", "*"}} {
			if err := p.strike(cure); err != nil {
				return err
			}
		}
	}
	p.troubled.Store(false)
	if err := p.restartOutdated(); err != nil {
		return err
	}
	var why string
	if !await(p.ctx, recoveryLimit, func() bool { why = p.api.unready(p.ctx); return why == "" }) {
		p.api.recorder.Mishap("not ready %v after every fault had ended: %s", recoveryLimit, why)
		return errBroken
	}
	p.faults.ready()
	return nil
}

// named gives the nodes of an argument. A star is all but those of the other argument.
func (p *player) named(argument, other string) (nodes []*lab.Node) {
	if argument == "*" {
		except := p.named(strings.Trim(other, "*"), "")
		return slices.DeleteFunc(slices.Clone(p.nodes), func(node *lab.Node) bool { return slices.Contains(except, node) })
	}
	for _, letter := range strings.Trim(argument, "c") {
		if node := p.node(letter); !slices.Contains(nodes, node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func (p *player) node(letter rune) *lab.Node {
	if letter >= '1' && letter <= '9' {
		return p.nodes[letter-'1']
	}
	if p.letters[letter] == nil {
		owner, standby := p.busiest()
		name := map[rune]string{'R': owner, 'S': standby, 'M': p.moderatedOwner()}[letter]
		if letter == 'L' {
			name = p.leader()
		}
		p.letters[letter] = cmp.Or(p.called(name), p.letters['A'])
		fmt.Printf("%10s(%c is %s)\n", "", letter, p.letters[letter].Name)
	}
	return p.letters[letter]
}

func (p *player) called(name string) *lab.Node {
	if place := slices.IndexFunc(p.nodes, func(node *lab.Node) bool { return node.Name == name }); place >= 0 {
		return p.nodes[place]
	}
	return nil
}

// busiest gives the owner of the most lessons, unless R is already chosen, and the first standby of one of those lessons.
func (p *player) busiest() (owner, standby string) {
	owned, standbys := map[string]int{}, map[string]string{}
	for _, l := range p.lessons {
		if seats := l.present(); len(seats) > 0 {
			now := seats[0].Standing()
			standbys[now.Owner] = cmp.Or(standbys[now.Owner], now.Standby)
			if owned[now.Owner]++; now.Owner != "" && owned[now.Owner] > owned[owner] || owner == "" {
				owner = now.Owner
			}
		}
	}
	if chosen := p.letters['R']; chosen != nil {
		owner = chosen.Name
	}
	return owner, standbys[owner]
}

// moderatedOwner gives the owner of the first moderated lesson, if there is one.
func (p *player) moderatedOwner() string {
	for _, l := range p.moderated {
		if seats := l.present(); len(seats) > 0 {
			return seats[0].Standing().Owner
		}
	}
	return ""
}

// leader asks each node once, since there may be none.
func (p *player) leader() string {
	for _, url := range p.api.urls {
		_, answer := p.api.within(hastyTimeout).call(p.ctx, http.MethodGet, url+"/v1/relays", nil)
		for _, relay := range parseRelays(answer) {
			if relay.StoreLeader {
				return relay.Name
			}
		}
	}
	return ""
}
