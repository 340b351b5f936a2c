package sim

import "time"

// fault is one kind of thing that can go wrong with a node.
type fault struct {
	name string
	// begin returns what ends it.
	begin func(n *node) (end func())
	// harmless says that it is no cause to move a room.
	harmless bool
}

// setting is a fault that consists of some flags.
func setting(name string, flags func(n *node) []*bool) fault {
	set := func(n *node, on bool) {
		for _, flag := range flags(n) {
			*flag = on
		}
	}
	return fault{name: name, begin: func(n *node) func() { set(n, true); return func() { set(n, false) } }}
}

var (
	crash = fault{name: "crash", begin: func(n *node) func() { n.kill(); return n.start }}
	pause = fault{name: "pause", begin: func(n *node) func() { n.paused = true; return n.process.wake }}
	stuck = fault{name: "stuck shard", begin: func(n *node) func() { n.stuckAt = n.w.now; return func() { n.stuckAt = 0 } }}
	drain = fault{name: "drain", begin: func(n *node) func() {
		n.w.store.setDraining(n, true)
		return func() { n.w.store.setDraining(n, false) }
	}}

	cutOff         = setting("cut from everyone", func(n *node) []*bool { return []*bool{&n.mute, &n.deaf, &n.shutAway} })
	cutFromCluster = setting("cut from the cluster", func(n *node) []*bool { return []*bool{&n.mute, &n.deaf} })
	cutOutwards    = setting("mute to the cluster", func(n *node) []*bool { return []*bool{&n.mute} })
	cutInwards     = setting("deaf to the cluster", func(n *node) []*bool { return []*bool{&n.deaf} })
	cutFromStore   = setting("cut from the store", func(n *node) []*bool { return []*bool{&n.storeless} })
	cutFromClients = setting("cut from its clients", func(n *node) []*bool { return []*bool{&n.shutAway} })
	starvation     = setting("starved", func(n *node) []*bool { return []*bool{&n.starved} })

	setApart    = fault{name: "partitioned", begin: func(n *node) func() { n.side = 1; return func() { n.side = 0 } }}
	cutFromPeer = fault{name: "cut from one peer", harmless: true, begin: func(n *node) func() {
		n.cutFrom = pick(n.w, n.w.nodes)
		return func() { n.cutFrom = nil }
	}}
	laggingWatch = fault{name: "lagging watch", harmless: true, begin: func(n *node) func() {
		before := n.watchLag
		n.watchLag = 2 * time.Second
		return func() { n.watchLag = before }
	}}

	allFaults = []fault{
		crash, pause, stuck, drain, cutOff, cutFromCluster, cutOutwards, cutInwards, cutFromStore, cutFromClients, starvation, cutFromPeer, laggingWatch,
	}
)

func (n *node) kill() { n.process = nil }

// inflict begins a fault, and returns what ends it.
func (w *world) inflict(f fault, n *node) (end func()) {
	w.log("FAULT %s: %s", n.name, f.name)
	if !f.harmless {
		n.faults++
	}
	undo := f.begin(n)
	return func() {
		w.log("HEALED %s: %s", n.name, f.name)
		undo()
		if !f.harmless {
			n.faults, n.faultEnded = n.faults-1, w.now
		}
	}
}
