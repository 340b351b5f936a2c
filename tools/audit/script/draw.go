package script

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

// Times here are in seconds.
const (
	// Longest bounds the sum of a round's waits.
	Longest = 40.0
	// outlast is long enough for a late resume to show before the fault ends.
	outlast = 3.5
	// long outlasts any timer by which a cluster might give a node up.
	long = 30.0
	// settling is about what `whole` takes, which a round's length allows for.
	settling = 2.0
)

// drawing is a script in the making. It is a row of episodes, each of which ends with every fault cured.
type drawing struct {
	Script
	random *rand.Rand
	left   float64
	// Each round has its own shares, so that some pile up one kind of trouble: of faults that are cuts between nodes,
	// of episodes that cut some clients off too, and of cuts and pauses that flap.
	partings, divided, flapping float64
	// events are those of the present episode, in any order.
	events []event
	// badDisks is how many more disks the episode may spoil.
	badDisks int
}

type event struct {
	at   float64
	step string
}

// Draw gives the round of a seed.
func Draw(seed uint64) Script {
	d := &drawing{random: rand.New(rand.NewPCG(seed, 0))}
	d.Nodes, d.Members = pick(d, 3, 3, 3, 4, 4, 5, 5, 6), 3
	if d.Nodes >= 5 && d.chance(0.5) {
		d.Members = 5
	}
	d.left = pick(d, Longest/2, Longest, Longest)
	d.partings, d.divided, d.flapping = pick(d, 0.15, 0.4, 0.9), pick(d, 0, 0.5, 1), pick(d, 0, 0, 0.25, 0.7)
	overlapping := pick(d, 0, 0, 0.5, 1) // The share of episodes. Half of the rounds have one fault at a time.
	if d.chance(0.4) {
		d.givePast()
	}
	for d.left > 2*outlast {
		switch d.badDisks = 1; {
		case d.left > long && d.chance(0.4):
			d.strand(overlapping)
		case d.chance(0.1 * overlapping):
			d.rebuild()
		case d.chance(overlapping):
			d.overlap()
		default:
			d.single()
		}
		d.endEpisode()
	}
	if !slices.ContainsFunc(d.Steps, func(s Step) bool { return slices.Contains([]string{"chg", "remove", "remake", "restore"}, s.Word()) }) {
		d.add("chg")
	}
	return d.Script
}

func pick[T any](d *drawing, choices ...T) T { return choices[d.random.IntN(len(choices))] }

func (d *drawing) chance(share float64) bool { return d.random.Float64() < share }

func (d *drawing) between(low, high float64) float64 { return low + d.random.Float64()*(high-low) }

func (d *drawing) add(steps ...string) {
	for _, step := range steps {
		d.Steps = append(d.Steps, strings.Fields(step))
	}
}

func (d *drawing) at(when float64, steps ...string) {
	for _, step := range steps {
		d.events = append(d.events, event{when, step})
	}
}

func (d *drawing) wait(length float64) {
	if length = float64(int(min(length, d.left)*100)) / 100; length > 0 {
		d.add(fmt.Sprint("w ", length))
		d.left -= length
	}
}

// endEpisode writes the events out in their order, and draws what comes before the next.
func (d *drawing) endEpisode() {
	slices.SortStableFunc(d.events, func(a, b event) int { return cmp.Compare(a.at, b.at) })
	for i, e := range d.events {
		if i > 0 {
			d.wait(e.at - d.events[i-1].at)
		}
		d.add(e.step)
	}
	d.events = nil
	if d.chance(0.2) { // The next fault gives clients no time to prepare.
		d.add("ready", "aim")
		return
	}
	d.add("whole")
	if d.left -= settling; d.left > 3*outlast && d.chance(0.5) { // The next meets rooms whose ids have a past.
		d.add(pick(d, "remake", "remake", "restore"))
		d.wait(d.between(1, 3))
		d.add("whole")
	}
	d.add("aim")
}

// length is that of an episode: over during the takeover, past the time to resume, or past every timer.
func (d *drawing) length() float64 {
	if d.left > long && d.chance(0.15) {
		return d.left - 1
	}
	medium := d.between(outlast, 2*outlast)
	return min(d.left-1, pick(d, d.between(0.05, 1), medium, medium, medium, d.between(2*outlast, 16)))
}

// givePast moves some rooms, and then makes rooms again. So what follows meets ids whose counters have started over.
func (d *drawing) givePast() {
	for range pick(d, 1, 2) {
		f := pick(d, fault{begin: []string{"stop R"}, cure: "cont R"}, cuts("cut R c"), cuts("cut R *"))
		d.add(f.begin...)
		d.wait(d.between(1, 2))
		d.add(f.cure, "whole", "aim")
	}
	d.add(pick(d, "remake", "remake", "remake", "restore"))
	d.wait(1)
	d.add("whole", "aim")
}

// strand parts relays from the others for the rest of the round, with people who can reach only them. A cluster that gives
// a relay up after some time, and acknowledges a change, is wrong only then.
func (d *drawing) strand(overlapping float64) {
	side, others, length := pick(d, "R", "R", "R", "L", "A"), "*", d.left-1
	switch {
	case d.Nodes > d.Members && d.chance(0.6):
		// Relays outside the store keep some of its members, but not its quorum.
		members := d.random.Perm(d.Members)
		side, others = "123456"[d.Members:d.Nodes], ""
		for _, member := range members[:d.Members/2+1] {
			others += fmt.Sprint(member + 1)
		}
		if d.chance(0.5) {
			side += fmt.Sprint(members[d.Members-1] + 1)
		}
	case d.chance(overlapping):
		side = d.half()
	case d.chance(0.2):
		others = d.someOthers(side)
	}
	d.at(0, "side "+side+" "+d.mixes("bbbb", "bbbb", "bbbb", "ffbb", "ffbb", "nnbb", "fbbb"))
	d.at(length, "unside")
	d.inflict(cuts(pick(d, "cut "+side+" "+others, d.sever(side, others)+d.traffic())), 0, length)
	d.at(d.between(0, 3), pick(d, "chg", "remove"))
	d.operate(length)
}

// half names one side of a partition.
func (d *drawing) half() string { return "ABCDEF"[:d.Nodes/2+d.random.IntN(2)] }

// single is one node's fault. It may have two stages, such as a pause from which the node wakes into a cut.
func (d *drawing) single() {
	node, length := pick(d, "R", "R", "R", "L", "L", "S", "A"), d.length()
	if d.chance(0.1) {
		d.inflict(d.orderlyStop(node), 0, min(length, 2*outlast))
		d.operate(min(length, 2*outlast))
		return
	}
	d.divide(node, length)
	if d.chance(0.2) {
		turn := d.between(0, length)
		d.inflict(d.anyFault(node), 0, d.between(turn, length))
		d.inflict(d.anyFault(node), turn, length)
	} else {
		d.inflict(d.anyFault(node), 0, length)
	}
	d.operate(length)
}

// overlap is several faults at once.
func (d *drawing) overlap() {
	length := max(d.length(), outlast)
	switch d.random.IntN(9) {
	case 0, 1, 2:
		d.partition(length)
	case 3:
		d.restartMany(min(length, 2*outlast))
		length = min(length, 2*outlast)
	case 4:
		d.inflict(d.storeTrouble("*"), 0, d.between(length/2, length))
		d.inflict(d.anyFault(pick(d, "R", "A")), d.between(0, length/2), length)
	default:
		targets := pick(d, []string{"R", "S", "L", "A"}, []string{"A", "B", "C", "R"}, []string{"L", "R", "A", "B"})[:pick(d, 2, 2, 3, 4)]
		d.divide(targets[0], length)
		from := 0.0
		for _, node := range targets {
			d.inflict(d.anyFault(node), from, pick(d, length, d.between(from, length)))
			from = min(length, from+pick(d, 0, d.between(0.2, 1), d.between(0, length/2)))
		}
	}
	d.operate(length)
}

// partition splits the nodes in two.
func (d *drawing) partition(length float64) {
	side := d.half()
	d.divide(side, length)
	d.inflict(cuts("cut "+side+" *"+d.traffic()), 0, length)
}

// restartMany kills most nodes or all, or as many as the store can spare. A bad disk starts first, which is its best chance to win.
func (d *drawing) restartMany(length float64) {
	letters, spoilt := "ABCDEF"[:d.Nodes-d.random.IntN(2)], 1
	if d.Members == 5 && d.chance(0.3) {
		letters, spoilt = "AB", 2
	}
	d.at(0, "kill "+letters)
	d.at(length/2, "up "+letters[:spoilt]+d.disk())
	for _, node := range letters[spoilt:] {
		d.at(d.between(length/2, length), "up "+string(node))
	}
}

// rebuild plays the runbook for a lost quorum. A relay may be forgotten meanwhile, or a disk of the earlier store turn up later.
func (d *drawing) rebuild() {
	for range d.random.IntN(3) { // Elections put the earlier store's terms ahead.
		d.add("kill *", "up *", "ready")
	}
	d.add("whole")
	d.left -= 2 * settling
	if d.Nodes > d.Members && d.chance(0.5) {
		node := fmt.Sprint(d.Nodes)
		d.at(0, "side "+node+" bbbb,nnbb", "rebuild "+node)
		d.at(1, "chg")
		d.at(outlast, "heal", "unside")
		return
	}
	d.at(0, "rebuild")
	d.at(1, "chg")
	if member := fmt.Sprint(1 + d.random.IntN(d.Members)); d.chance(0.7) {
		d.at(2, "kill "+pick(d, "*", member+"A", member), "up "+member+" old", "up *")
	}
}

// divide may cut some clients from these nodes, and others from the rest.
func (d *drawing) divide(side string, length float64) {
	if d.chance(d.divided) {
		d.at(0, "side "+side+" "+d.mixes("ffbb", "nnbb", "fbbb", "bbbb", "nnnd", "nndd", "nnnf", "nfff", "ffff"))
		d.at(length, "unside")
	}
}

// mixes leaves one lesson in four whole, so that it is timed.
func (d *drawing) mixes(choices ...string) string {
	return strings.Join([]string{"nnnn", pick(d, choices...), pick(d, choices...), pick(d, choices...)}, ",")
}

// operate draws what the application and the people do, from just before an episode's first fault until its end.
func (d *drawing) operate(length float64) {
	if d.chance(0.25) {
		d.at(-d.between(0, 0.5), pick(d, "join", "join", "storm"))
	}
	if d.chance(0.6) { // What a stranded relay must not miss.
		d.at(d.between(0, min(length, 3)), pick(d, "chg", "remove", "remove")+pick(d, "", " 0-3"))
	}
	for range pick(d, 0, 1, 1, 2) {
		when := pick(d, -d.between(0, 0.05), d.between(0, min(length, 3)), d.between(0, min(length, 3)), d.between(0, length))
		spread := pick(d, "", " 0-1", " 0-3")
		d.at(when, pick(d, "chg"+spread, "remove"+spread, "budget"+spread,
			"remake"+spread, "restore", "join", "rejoin", "leave"))
	}
}
