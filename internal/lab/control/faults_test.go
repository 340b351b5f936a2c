package control

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/harness"
)

// nemesis makes one fault at a time, and mends it. At most one disk is bad at once.
type nemesis struct {
	cluster *harness.Cluster
	random  *rand.Rand
	// nodes is a fresh shuffle for each fault. The first leads the store half of the time.
	nodes []*harness.Node
}

var faults = map[string]func(*nemesis) error{
	"kill":       func(n *nemesis) error { return n.crash(harness.KeptDisk, n.nodes[0]) },
	"old disk":   func(n *nemesis) error { return n.crash(harness.OldDisk, n.nodes[0]) },
	"empty disk": func(n *nemesis) error { return n.crash(harness.EmptyDisk, n.nodes[0]) },
	"pause":      func(n *nemesis) error { return n.during(n.nodes[0].Pause()) },
	"cut":        func(n *nemesis) error { return n.during(n.nodes[0].Isolate()) },
	"one-way cut": func(n *nemesis) error {
		return n.during(n.cluster.Cut(harness.Route{From: n.nodes[1].Index, To: n.nodes[0].Index}))
	},
	"store members crash while a node is dead": func(n *nemesis) error {
		n.nodes[2].Kill()
		for _, node := range n.nodes[:1+n.random.IntN(2)] {
			node.KillStore()
		}
		n.linger()
		return n.crash(n.badDisk(), n.nodes[2])
	},
	"a second crash during a rejoin": func(n *nemesis) error {
		err := n.crash(n.badDisk(), n.nodes[0])
		time.Sleep(time.Duration(n.random.IntN(150)) * time.Millisecond)
		return errors.Join(err, n.nodes[n.random.IntN(2)].Restart(harness.KeptDisk))
	},
	// The one that is cut off lacks writes, which then rest on two disks, and one of those goes bad.
	"all crash, with a bad disk and a lagging one": func(n *nemesis) error {
		defer n.nodes[2].Isolate()()
		n.linger()
		return n.crash(n.badDisk(), n.nodes...)
	},
}

func (n *nemesis) strike(ctx context.Context, fault string) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	leader, err := n.cluster.StoreLeader(ctx)
	if err != nil {
		return err
	}
	n.nodes = nil
	for _, i := range n.random.Perm(len(n.cluster.Nodes)) {
		n.nodes = append(n.nodes, n.cluster.Nodes[i])
		if last := len(n.nodes) - 1; n.nodes[last] == leader && n.random.IntN(2) == 0 {
			n.nodes[0], n.nodes[last] = leader, n.nodes[0]
		}
	}
	if err := faults[fault](n); err != nil {
		return err
	}
	if err := n.cluster.AwaitReady(ctx); err != nil {
		return err
	}
	if n.random.IntN(3) == 0 { // so that old disks are of all ages
		return n.nodes[1].SaveDisk()
	}
	return nil
}

// linger is sometimes shorter than an election, and sometimes much longer.
func (n *nemesis) linger() { time.Sleep(time.Duration(200+n.random.IntN(1800)) * time.Millisecond) }

func (n *nemesis) during(mend func()) error {
	n.linger()
	mend()
	return nil
}

func (n *nemesis) badDisk() harness.Disk {
	return []harness.Disk{harness.OldDisk, harness.EmptyDisk}[n.random.IntN(2)]
}

// crash kills the nodes, and starts them again with the first on the given disk.
func (n *nemesis) crash(disk harness.Disk, nodes ...*harness.Node) (err error) {
	for _, node := range nodes {
		node.Kill()
	}
	n.linger()
	for _, node := range nodes {
		err, disk = errors.Join(err, node.Restart(disk)), harness.KeptDisk
	}
	return err
}
