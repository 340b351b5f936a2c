package main

import (
	"context"
	"errors"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/brightbay/brightrelay/tools/audit/judge"
	"github.com/brightbay/brightrelay/tools/audit/lab"
	"github.com/brightbay/brightrelay/tools/audit/link"
	"github.com/brightbay/brightrelay/tools/audit/record"
	"github.com/brightbay/brightrelay/tools/audit/script"
)

// cures gives the word that undoes each blow at a node.
var cures = map[string]string{
	"kill": "up", "term": "up", "drain": "undrain", "lose": "heal", "lag": "heal",
	"stop": "cont", "stopchild": "cont", "starve": "cont", "fill": "cont",
	"killchild": "killchild", // Its node starts it again at once.
}

// strike plays a step that breaks something, or cures it.
func (p *player) strike(step script.Step) (err error) {
	word, nodes := step.Word(), []*lab.Node(nil)
	if word != "cut" && word != "drop" {
		nodes = p.named(step.Arg(1), "")
	}
	switch word {
	case "cut", "drop":
		return p.sever(step)
	case "side":
		p.side(step, nodes)
		return nil
	case "rebuild":
		return p.rebuild(func() error { return p.replaceStore(step, nodes) }, len(nodes) == 0, p.awaitsOutdated, fork(p.random))
	case "heal":
		p.releaseCareless(true)
		defer p.faults.cured(word, nil)
		return p.network.Heal()
	case "unside":
		p.network.Unside()
		p.faults.cured(word, nil)
		return nil
	}
	if word == "stop" {
		defer p.prepareCareless(nodes, false)()
	}
	if cure, isBlow := cures[word]; isBlow {
		p.faults.blow(step, cure, nodes, sole(nodes))
	}
	for _, node := range nodes {
		err = errors.Join(err, p.strikeNode(step, node))
	}
	p.faults.noteQuorum(p.nodes)
	return err
}

func (p *player) strikeNode(step script.Step, node *lab.Node) error {
	word := step.Word()
	if cures[word] == "" || cures[word] == word {
		defer p.faults.cured(word, node)
	}
	switch word {
	case "up":
		if node.Running() {
			return nil
		}
		p.faults.starting(node)
		return node.Start(lab.Disk(step.Arg(2)))
	case "lose":
		return p.network.Impair(p.wires, node, p.nodes, link.Shape{Loss: float64(step.Number(2)) / 100})
	case "lag":
		return p.network.Impair(p.wires, node, p.nodes, link.Shape{Delay: time.Duration(step.Number(2)) * time.Millisecond})
	}
	if !node.Running() {
		return nil
	}
	if slices.Contains([]string{"cont", "starve", "kill", "term"}, word) && p.careless != nil && p.careless.url == node.URL {
		p.releaseCareless(false) // Each of these ends a pause.
	}
	switch word {
	case "kill":
		node.Stop(syscall.SIGKILL)
	case "term":
		node.Stop(syscall.SIGTERM)
	case "killchild":
		node.SignalMember(syscall.SIGKILL)
	case "stop":
		node.Pause()
	case "stopchild":
		node.SignalMember(syscall.SIGSTOP)
	case "starve":
		node.Starve(step.Number(2))
	case "fill":
		node.FillDisk(true)
	case "cont":
		node.Wake()
		node.FillDisk(false)
	case "drain":
		p.drain(node)
	case "undrain":
		p.undrain(node)
	}
	return nil
}

// sole gives the node whose fault this is, if it is only one's.
func sole(nodes []*lab.Node) []*lab.Node {
	if len(nodes) == 1 {
		return nodes
	}
	return nil
}

func (p *player) sever(step script.Step) (err error) {
	from, to := p.named(step.Arg(1), step.Arg(2)), p.named(step.Arg(2), step.Arg(1))
	traffic, bothWays := step.Arg(3), step.Word() == "cut"
	if step.Arg(1) == "c" || step.Arg(2) == "c" {
		nodes, inbound := slices.Concat(from, to), step.Arg(1) == "c"
		if (inbound || bothWays) && traffic != "udp" {
			defer p.prepareCareless(nodes, true)()
		}
		p.faults.blow(step, "heal", nodes, sole(nodes))
		for _, node := range nodes {
			if err = errors.Join(err, p.network.DropPeople(node, inbound, traffic)); bothWays {
				err = errors.Join(err, p.network.DropPeople(node, !inbound, traffic))
			}
		}
		return err
	}
	// A node that is cut from all others is the one at fault. Otherwise nobody can tell which end is.
	hit, suspects := slices.Concat(from, to), slices.Concat(sole(from), sole(to))
	if len(suspects) == 1 && !slices.ContainsFunc(p.nodes, func(node *lab.Node) bool { return !slices.Contains(hit, node) }) {
		hit = suspects
	}
	p.faults.blow(step, "heal", hit, suspects)
	return p.network.Drop(from, to, traffic, bothWays)
}

// side gives each lesson a mix in turn. Its last letter is for the last person, who is the next to be removed.
func (p *player) side(step script.Step, side []*lab.Node) {
	p.faults.blow(step, "unside", side, sole(side))
	others, mixes := p.named("*", step.Arg(1)), strings.Split(step.Arg(2), ",")
	places := map[*lesson]int{}
	for place, number := range p.random.Perm(len(p.lessons)) {
		places[p.lessons[number]] = place
	}
	for place, l := range p.moderated {
		places[l] = place + 1 // A drawn step's first mix divides nobody.
	}
	for l, place := range places {
		seats := l.present()
		mix := strings.Repeat(mixes[place%len(mixes)][:1], len(seats)) + mixes[place%len(mixes)]
		mix = mix[len(mix)-len(seats):]
		for i, taken := range seats {
			switch mix[i] {
			case 'b':
				p.network.Side(taken.Dialer.Local, others, "")
			case 'f':
				p.network.Side(taken.Dialer.Local, side, "")
			case 'd':
				p.network.Side(taken.Dialer.Local, p.nodes, "tcp")
			}
		}
		p.trace("side", l.room+" "+mix)
		// It takes two members to move a room at any time, and one of those may yet be removed or leave.
		if far := strings.Count(mix, "f"); strings.ContainsAny(mix, "bd") || far > 0 && far < min(3, len(mix)) {
			p.faults.present.Torn = append(p.faults.present.Torn, l.room)
		}
	}
}

func (p *player) drain(node *lab.Node) {
	if p.setDrain(http.MethodPut, node) {
		p.faults.draining(node)
	}
}

func (p *player) undrain(node *lab.Node) {
	if !p.faults.inForce[ailment{"undrain", node}] {
		return
	}
	if lasted := p.faults.undrained(node); lasted > time.Second && p.faults.present.Overlap == 0 {
		if status, _ := p.api.call(p.ctx, http.MethodGet, node.URL+"/readyz", nil); status == http.StatusOK {
			p.api.recorder.Mishap("%s is ready while it drains", node.Name)
		}
	}
	p.setDrain(http.MethodDelete, node)
}

func (p *player) setDrain(method string, node *lab.Node) bool {
	ctx, cancel := context.WithTimeout(p.ctx, recoveryLimit)
	defer cancel()
	answer, _ := p.api.insist(ctx, method, "relays/"+node.Name+"/drain", nil)
	return answer != nil
}

// replaceStore stops every node, moves each store aside, and starts them again. A relay that is spared is cut off instead.
func (p *player) replaceStore(step script.Step, spared []*lab.Node) error {
	p.faults.blow(step, "up", p.nodes, nil)
	err := p.network.Drop(spared, p.nodes, "", true)
	for _, node := range spared {
		p.faults.blow(step, "heal", spared, nil)
		node.AllowExit()
		p.outdated = &record.Spell{Node: node.Name, URL: node.URL, Span: record.Span{From: p.api.recorder.Now()}}
	}
	rest := p.named("*", step.Arg(1))
	for _, node := range rest {
		node.Stop(syscall.SIGKILL)
	}
	for _, node := range rest {
		err = errors.Join(err, node.KeepOldDisk(), node.Start(lab.Empty))
	}
	for _, node := range p.nodes {
		p.faults.cured("up", node)
	}
	return err
}

var restoresWait = regexp.MustCompile(`relays forget (unknown-relays[\w-]*)`)

// awaitsOutdated reports whether a restore stored every room, and said that it waits for the relays of the earlier store.
func (p *player) awaitsOutdated(output string) bool {
	if found := restoresWait.FindStringSubmatch(output); found != nil && p.outdated != nil && strings.Contains(output, "need new tokens") {
		p.awaited = found[1]
	}
	return p.awaited != ""
}

// restartOutdated gives a relay that has just met a new store the time to notice. It may exit, and is then started again.
func (p *player) restartOutdated() error {
	if p.outdated == nil {
		return nil
	}
	spell, node := *p.outdated, p.called(p.outdated.Node)
	exited := await(p.ctx, judge.PendingLimit, func() bool { return !node.Running() })
	spell.To, p.outdated = p.api.recorder.Now(), nil
	p.api.recorder.Edit(func(r *record.Record) {
		if r.Outdated = append(r.Outdated, spell); p.awaited != "" {
			r.Awaited = append(r.Awaited, spell)
		}
	})
	wait := p.awaited
	if p.awaited = ""; exited {
		p.earlierStopped.Store(true)
		if wait != "" { // as the operator does, now that the last relay of the earlier store has stopped
			p.commandUntil(func(output string) bool { return strings.Contains(output, "no such") }, "relays", "forget", wait)
		}
		return node.Start(lab.Kept)
	}
	return nil
}

// prepareCareless opens connections to a node that is about to fail alone, and returns what sends changes on them.
func (p *player) prepareCareless(nodes []*lab.Node, cut bool) (send func()) {
	if p.faults.present != nil || len(nodes) != 1 {
		return func() {}
	}
	p.careless = p.newCareless(nodes[0].URL, cut)
	return p.careless.send
}

func (p *player) releaseCareless(cut bool) {
	if p.careless != nil && p.careless.cut == cut {
		p.careless.release()
		p.careless = nil
	}
}
