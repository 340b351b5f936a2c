package bench

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/lab/harness"
	"github.com/brightbay/brightrelay/internal/lab/scenario"
)

var disks = map[scenario.Disk]harness.Disk{
	scenario.DiskKept: harness.KeptDisk, scenario.DiskEmpty: harness.EmptyDisk, scenario.DiskOld: harness.OldDisk,
}

// playFault hits the target's whole zone, if the relays have zones.
func (r *run) playFault(ctx context.Context, e scenario.Event) error {
	node, err := r.choose(ctx, e.Target, nil)
	if err != nil {
		return err
	}
	return inParallel(node.Zone(), func(n *harness.Node) error { return r.playFaultOn(ctx, e, n) })
}

func (r *run) playFaultOn(ctx context.Context, e scenario.Event, node *harness.Node) (err error) {
	var routes []harness.Route
	if e.Kind == scenario.CutOff {
		if routes, err = r.routesToCut(ctx, e, node); err != nil {
			return err
		}
	}
	r.say("%s %s", e.Kind, node.Name)
	// The workers hear of it before they can see its effect.
	began := client.Now()
	for _, w := range r.workers {
		w.mail.Post(func() { w.fault(began, node.Name) })
	}
	switch e.Kind {
	case scenario.Kill:
		node.Kill()
		if e.Restarts && sleepUntil(ctx, began+e.RestartAfter) {
			return node.Restart(disks[e.Disk])
		}
	case scenario.Pause:
		undoAfter(ctx, began, e.For, node.Pause())
	case scenario.Starve:
		undoAfter(ctx, began, e.For, node.Starve(e.CPU))
	case scenario.CutOff:
		undoAfter(ctx, began, e.For, r.relays.own.Cut(routes...))
	default:
		return tell(ctx, r.relays, func(ctx context.Context, c *api.Client) error { return c.Drain(ctx, node.Name, true) })
	}
	return nil
}

// undoAfter ends a fault. One with no length lasts until the cluster is closed.
func undoAfter(ctx context.Context, began, lasts time.Duration, undo func()) {
	if lasts > 0 && sleepUntil(ctx, began+lasts) {
		undo()
	}
}

func (w *worker) fault(at time.Duration, relay string) {
	for _, l := range w.lessons {
		if l.owner == relay {
			for _, p := range l.people {
				p.fault(at)
			}
		}
	}
}

func (r *run) routesToCut(ctx context.Context, e scenario.Event, node *harness.Node) ([]harness.Route, error) {
	var others []int
	switch e.From {
	case scenario.FromAll:
		others = append(node.Peers(), harness.Clients)
	case scenario.FromCluster:
		others = node.Peers()
	case scenario.FromClients:
		others = []int{harness.Clients}
	default:
		other, err := r.choose(ctx, e.From, node)
		if err != nil {
			return nil, err
		}
		others = []int{other.Index}
	}
	for _, near := range node.Zone() {
		others = slices.DeleteFunc(others, func(other int) bool { return other == near.Index })
	}
	in, out := node.Routes(others...)
	switch e.Direction {
	case scenario.In:
		return in, nil
	case scenario.Out:
		return out, nil
	default:
		return append(in, out...), nil
	}
}

// choose finds the relay that a name stands for at this moment. For the far side
// of a cut, a name that stands for the near side gives way to another relay.
func (r *run) choose(ctx context.Context, name string, but *harness.Node) (node *harness.Node, err error) {
	ctx, cancel := context.WithTimeout(ctx, apiPatience)
	defer cancel()
	cluster := r.relays.own
	switch name {
	case scenario.Busiest:
		node, _ = r.busiest()
	case scenario.StoreLeader:
		node, err = cluster.StoreLeader(ctx)
	case scenario.Standby:
		node, err = r.standbyOfBusiest(ctx)
	default:
		index, _ := scenario.RelayIndex(name)
		node = cluster.Nodes[index]
	}
	if err == nil && node == but {
		node = cluster.Nodes[node.Peers()[0]]
		r.log.note("Both sides of a cut were %s, so it was cut from %s.", but.Name, node.Name)
	}
	return node, err
}

// busiest goes by what the clients see, so that it needs no answer from the cluster.
func (r *run) busiest() (*harness.Node, []*lesson) {
	var mu sync.Mutex
	streams, lessons := map[string]int{}, map[string][]*lesson{}
	r.eachWorker(func(w *worker) {
		mu.Lock()
		defer mu.Unlock()
		for _, l := range w.lessons {
			if l.streams() > 0 {
				streams[l.owner] += l.streams()
				lessons[l.owner] = append(lessons[l.owner], l)
			}
		}
	})
	node := slices.MaxFunc(r.relays.own.Nodes, func(a, b *harness.Node) int { return streams[a.Name] - streams[b.Name] })
	return node, lessons[node.Name]
}

func (r *run) standbyOfBusiest(ctx context.Context) (*harness.Node, error) {
	_, lessons := r.busiest()
	var mu sync.Mutex
	rooms := map[string]int{}
	err := inParallel(lessons, func(l *lesson) error {
		room, err := ask(ctx, r.relays, func(ctx context.Context, c *api.Client) (api.Room, error) { return c.Room(ctx, l.id) })
		mu.Lock()
		defer mu.Unlock()
		rooms[room.Standby]++
		return err
	})
	delete(rooms, "")
	if err != nil || len(rooms) == 0 {
		return nil, errors.Join(errors.New("the busiest relay has no standby"), err)
	}
	return r.relays.named(slices.MaxFunc(slices.Sorted(maps.Keys(rooms)), func(a, b string) int { return rooms[a] - rooms[b] })), nil
}
