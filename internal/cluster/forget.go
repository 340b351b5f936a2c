package cluster

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/brightbay/brightrelay/internal/api"
	"github.com/brightbay/brightrelay/internal/cluster/plan"
	"github.com/brightbay/brightrelay/internal/room"
	"github.com/brightbay/brightrelay/internal/store"
)

// Changes may wait for good for a relay that never returns. This file shows that, and lets an operator end it.

const (
	// listenFor spans many pings on a lossy network, and a TLS handshake.
	listenFor = time.Second
	// awaitedAfter is well past a takeover, and the wait for the packets of the clients that followed it.
	awaitedAfter = 10 * time.Second
	// forgetPasses are for rooms that change meanwhile. Each pass has fewer.
	forgetPasses = 5
)

// Awaited counts, by relay, the rooms whose changes wait for a peer that has long been silent. Its own count is zero.
func (c *Cluster) Awaited() map[string]int {
	c.mu.Lock()
	defer c.mu.Unlock()
	counts := map[string]int{c.name: 0}
	maps.Copy(counts, c.awaited)
	return counts
}

// countAwaited asks the store, because a room that has emptied names no relay that runs.
func (c *Cluster) countAwaited(ctx context.Context) {
	silent := ask(c, func(p *plan.Planner, now time.Duration) []string {
		return slices.DeleteFunc(p.Peers.Watched(), func(name string) bool { return p.Peers.Silence(now, name) < awaitedAfter })
	})
	carriers, leftOut := c.unregistered(ctx)
	silent = slices.Compact(slices.Sorted(slices.Values(slices.Concat(silent, carriers, leftOut))))
	everyRelay := ask(c, func(p *plan.Planner, _ time.Duration) bool { return p.AwaitsEveryRelay() })
	counts := map[string]int{}
	for _, relay := range silent {
		rooms, err := c.config.Store.Assigned(ctx, relay)
		if err != nil {
			return
		}
		for _, r := range rooms {
			if len(plan.Unconfirmed(r, func(name string) bool { return name != relay })) > 0 {
				counts[relay]++
			}
		}
		if everyRelay || slices.Contains(leftOut, relay) { // then rooms that do not name it wait too, and nothing counts those
			counts[relay] = max(counts[relay], 1)
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.awaited = counts
}

// unregistered lists the relays that only a restored room names, or a backup. Nobody pings those, so the first of the live relays by name counts for them.
func (c *Cluster) unregistered(ctx context.Context) (carriers, leftOut []string) {
	if slices.ContainsFunc(ask(c, (*plan.Planner).LivePeers), func(name string) bool { return name < c.name }) {
		return nil, nil
	}
	var registered []string
	for _, relay := range ask(c, func(p *plan.Planner, _ time.Duration) []store.Relay { return p.Relays() }) {
		registered = append(registered, relay.Name)
	}
	carriers, _ = c.config.Store.AssignedToOthers(ctx, registered) // the next round asks again
	leftOut, _ = api.LeftOut(ctx, c.config.Store, c)
	return carriers, leftOut
}

// Forget implements api.Cluster. It takes the operator's word that a relay's process has ended, unless
// it can still be heard. A relay that embeds a member stays one of the store's, and may be replaced later.
func (c *Cluster) Forget(ctx context.Context, relay string, started time.Time) error {
	entries, err := c.config.Store.Relays(ctx)
	if err != nil {
		return err
	}
	entry := entryOf(entries, relay)
	leftOut, urls, err := c.config.Store.LeftOut(ctx)
	if err != nil {
		return err
	}
	if entry.URL == "" && !slices.Contains(leftOut, relay) {
		if err := c.expectTrace(ctx, relay); err != nil {
			return err
		}
	}
	if !c.hasJoined() {
		return errStarting
	}
	if err := errors.Join(c.expectSilence(ctx, entry, urls[relay]), ctx.Err()); err != nil {
		return err
	}
	if started.IsZero() {
		err = c.refuseIfMeantForEarlier(ctx, entry)
	} else {
		err = sameProcess(store.Relay{Started: started}, entry)
	}
	if err != nil {
		return err
	}
	if err := c.config.Store.StopAwaiting(ctx, relay); err != nil {
		return err
	}
	for range forgetPasses {
		if done, err := c.dropFromRooms(ctx, entry); err != nil {
			return err
		} else if done {
			return c.config.Store.DeleteRelayIf(ctx, relay, func(now store.Relay) error { return sameProcess(entry, now) })
		}
	}
	return store.ErrUnavailable
}

// dropFromRooms takes a relay's ended process out of its rooms. This node may have been paused since it listened, and the
// relay's next process may carry lessons. So it changes a room only as that was before the registry last showed the ended one.
func (c *Cluster) dropFromRooms(ctx context.Context, ended store.Relay) (done bool, _ error) {
	rooms, err := c.config.Store.Assigned(ctx, ended.Name)
	if err != nil {
		return false, err
	}
	entries, err := c.config.Store.Relays(ctx)
	if err != nil {
		return false, err
	}
	if err := sameProcess(ended, entryOf(entries, ended.Name)); err != nil {
		return false, err
	}
	var ids []string
	var latest int64
	for _, r := range rooms {
		ids, latest = append(ids, r.ID), max(latest, r.Revision)
	}
	done = true
	failed := c.write(ctx, ids, func(r *room.Room) {
		if r.Revision > latest {
			done = false
			return
		}
		plan.Forget(r, ended.Name, c.config.Clock.Now())
	})
	if failed > 0 {
		return false, store.ErrUnavailable
	}
	return done, nil
}

// entryOf has only the name of a relay that is not registered.
func entryOf(entries []store.Relay, name string) store.Relay {
	if i := slices.IndexFunc(entries, func(entry store.Relay) bool { return entry.Name == name }); i >= 0 {
		return entries[i]
	}
	return store.Relay{Name: name}
}

func sameProcess(ended, now store.Relay) error {
	if !now.Started.IsZero() && !now.Started.Equal(ended.Started) {
		return api.RelayAlive("it has started again")
	}
	return nil
}

// expectTrace returns ErrNoRelay unless a room names the relay, or it has an entry that cannot be read. It writes nothing.
func (c *Cluster) expectTrace(ctx context.Context, relay string) error {
	if rooms, err := c.config.Store.Assigned(ctx, relay); err != nil || len(rooms) > 0 {
		return err
	}
	_, err := c.config.Store.UpdateRelay(ctx, relay, func(*store.Relay) error { return api.ErrNoRelay })
	if errors.Is(err, store.ErrUnreadable) {
		return nil
	}
	return err
}

// expectSilence listens for a relay in every way that this node can, and says how it was heard.
// One that is only cut off from the cluster looks dead to its peers, and still serves its clients.
func (c *Cluster) expectSilence(ctx context.Context, relay store.Relay, backupsURL string) error {
	ctx, cancel := context.WithTimeout(ctx, listenFor)
	defer cancel()
	signs := map[string]func() bool{
		"it answers heartbeats":           func() bool { return c.answersPeers(ctx, relay.Name) },
		"its member of the store answers": func() bool { return c.config.Store.MemberAnswers(ctx, relay.Name) },
	}
	for _, url := range []string{relay.URL, backupsURL} {
		signs["it answers at "+url] = func() bool { return c.answersClients(ctx, relay.Name, url) }
	}
	var ways sync.WaitGroup
	var isDeaf bool
	ways.Go(func() { isDeaf = c.isDeaf(ctx) })
	names := slices.Sorted(maps.Keys(signs))
	for i, name := range names {
		ways.Go(func() {
			if !signs[name]() {
				names[i] = ""
			}
		})
	}
	ways.Wait()
	if heard := slices.DeleteFunc(names, func(name string) bool { return name == "" }); len(heard) > 0 {
		return api.RelayAlive(strings.Join(heard, ", and "))
	}
	if isDeaf {
		return errDeaf
	}
	return nil
}

var errDeaf error = store.UnavailableError("this node hears none of the others, which may hear the relay; ask another node")

// isDeaf reports whether no peer is heard until ctx ends, though one's member of the store answers.
func (c *Cluster) isDeaf(ctx context.Context) bool {
	began := c.now()
	peers := ask(c, func(p *plan.Planner, _ time.Duration) []store.Relay { return slices.Clone(p.Relays()) })
	peers = slices.DeleteFunc(peers, func(peer store.Relay) bool { return peer.Name == c.name })
	var asking sync.WaitGroup
	var oneRuns atomic.Bool
	for _, peer := range peers {
		asking.Go(func() { oneRuns.CompareAndSwap(false, c.config.Store.MemberAnswers(ctx, peer.Name)) })
	}
	hearsOne := until(ctx, func() bool {
		return ask(c, func(p *plan.Planner, _ time.Duration) bool {
			return slices.ContainsFunc(peers, func(peer store.Relay) bool { return p.Peers.HeardSince(began, peer.Name) })
		})
	})
	asking.Wait()
	return oneRuns.Load() && !hearsOne
}

// answersPeers does not count a heartbeat from before the call, which may be the last of a relay that has just stopped.
func (c *Cluster) answersPeers(ctx context.Context, relay string) bool {
	began := c.now()
	return relay == c.name || until(ctx, func() bool {
		c.probe(relay)
		return ask(c, func(p *plan.Planner, _ time.Duration) bool { return p.Peers.HeardSince(began, relay) })
	})
}
