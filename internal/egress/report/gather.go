package report

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/brightbay/brightrelay/internal/control/quality"
	"github.com/brightbay/brightrelay/internal/store"
)

const (
	// maxReading reports are put together at once, so that readers cannot take the media's cores.
	maxReading = 2
	// askWithin is what a relay or the archive gets for each of a report's two rounds.
	askWithin = 1500 * time.Millisecond
	// theArchive stands among the names of relays, which have no spaces.
	theArchive = "the archive"
)

// gathered is the sum of several replies.
type gathered struct {
	Reply
	holders, missing []string
}

func (g *gathered) add(from string, reply Reply, err error) {
	if err != nil {
		g.missing = append(g.missing, from)
	}
	if len(reply.Names) > 0 && from != theArchive {
		g.holders = append(g.holders, from)
	}
	if g.Names = append(g.Names, reply.Names...); reply.Erased.After(g.Erased) {
		g.Erased = reply.Erased
	}
	for name, data := range reply.Parts {
		g.Parts[from+": "+name] = data
	}
}

func (k *Keeper) askRelays(ctx context.Context, g *gathered, relays []string, r Request) {
	ctx, cancel := context.WithTimeout(ctx, askWithin)
	defer cancel()
	var mu sync.Mutex
	var calls sync.WaitGroup
	defer calls.Wait()
	for _, relay := range relays {
		calls.Go(func() {
			reply, err := k.ask(ctx, relay, r)
			mu.Lock()
			defer mu.Unlock()
			g.add(relay, reply, err)
		})
	}
}

func (k *Keeper) ask(ctx context.Context, relay string, r Request) (Reply, error) {
	if relay == k.config.Relay {
		return k.Answer(ctx, r)
	}
	return k.Cluster.AskKeeper(ctx, relay, r)
}

func (k *Keeper) askEveryRelay(ctx context.Context, r Request) (*gathered, error) {
	alive, dead, err := k.Cluster.Living(ctx)
	if err != nil {
		return nil, err
	}
	g := &gathered{Reply: Reply{Parts: map[string][]byte{}}, missing: dead}
	k.askRelays(ctx, g, append(alive, k.config.Relay), r)
	return g, nil
}

func (k *Keeper) askArchive(ctx context.Context, g *gathered, ask func(context.Context) (Reply, error)) {
	if k.config.Archive != nil && !slices.Contains(g.missing, theArchive) {
		ctx, cancel := context.WithTimeout(ctx, 2*askWithin)
		defer cancel()
		reply, err := ask(ctx)
		g.add(theArchive, reply, err)
	}
}

// Report returns a room's report for a period or, if that is zero, for its latest lesson. A room of which nothing is kept has no Lessons.
func (k *Keeper) Report(ctx context.Context, room string, period quality.Period) (quality.Report, error) {
	report := quality.Report{Room: room, Members: []quality.Member{}}
	g, err := k.askEveryRelay(ctx, Request{Room: room})
	if err != nil {
		return report, err
	}
	k.askArchive(ctx, g, func(ctx context.Context) (reply Reply, err error) {
		reply.Names, reply.Erased, err = list(ctx, k.config.Archive, room)
		return reply, err
	})
	gone := func(name string) bool {
		covers, _, ok := parseName(name)
		return !ok || erasedBy(name, g.Erased) || k.config.Now().Sub(covers.Until) > k.config.Keep
	}
	if report.Lessons, period = choose(slices.DeleteFunc(g.Names, gone), period); len(report.Lessons) > 0 {
		k.askRelays(ctx, g, g.holders, Request{Room: room, Read: &period})
		k.askArchive(ctx, g, func(ctx context.Context) (Reply, error) { return read(ctx, k.config.Archive, room, period) })
		maps.DeleteFunc(g.Parts, func(name string, _ []byte) bool { return gone(name) })
		select {
		case k.reading <- struct{}{}:
			defer func() { <-k.reading }()
		case <-ctx.Done():
			return report, store.UnavailableError("this node is busy with other reports")
		}
		var unreadable []string
		report.From, report.Until = period.From, period.Until
		report.Members, unreadable = assemble(g.Parts, period)
		g.missing = append(g.missing, unreadable...)
	}
	report.Missing = slices.Compact(slices.Sorted(slices.Values(g.missing)))
	return report, nil
}

// Erase removes a room's reports from every relay and the archive. It does what it can, and fails if any of them did not answer.
func (k *Keeper) Erase(ctx context.Context, room string) error {
	now := k.config.Now()
	g, err := k.askEveryRelay(ctx, Request{Room: room, Erase: now})
	if err != nil {
		return err
	}
	if len(g.missing) > 0 {
		err = fmt.Errorf("%s did not answer", strings.Join(slices.Sorted(slices.Values(g.missing)), ", "))
	}
	if k.config.Archive != nil {
		_, failed := Erase(ctx, k.config.Archive, room, now)
		err = errors.Join(err, failed)
	}
	if err != nil {
		return store.UnavailableError(fmt.Sprintf("some of the room's reports may be left: %v", err))
	}
	return nil
}
