package report

import (
	"context"
	"fmt"
	"maps"
	"path"
	"slices"
	"sync"
	"time"

	"github.com/brightbay/brightrelay/internal/control/quality"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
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
	holders, missing, archives []string
	// removed describes the days that disks were too full to keep.
	removed map[string]quality.Period
}

func (g *gathered) add(from string, reply Reply, err error) {
	if err != nil {
		g.missing = append(g.missing, from)
	}
	if reply.Archive != "" && !slices.Contains(g.archives, reply.Archive) {
		g.archives = append(g.archives, reply.Archive)
	}
	for _, name := range reply.Removed {
		began, _ := dayOf(name)
		g.removed[fmt.Sprintf("what %s removed of %s, for lack of disk", from, path.Base(name))] = quality.Period{From: began.Add(-partLasts), Until: began.Add(day)}
	}
	if len(reply.Names) > 0 && from != theArchive {
		g.holders = append(g.holders, from)
	}
	g.Names, g.Erased = append(g.Names, reply.Names...), g.and(reply.Erased)
	for name, data := range reply.Parts {
		g.Parts[from+": "+name] = data
	}
}

// noteUnread names the parts that were listed and then not found, as when a relay has just handed them over.
func (g *gathered) noteUnread(period quality.Period) {
	if len(g.missing) > 0 {
		return
	}
	read := map[string][]quality.Period{}
	for name := range g.Parts {
		covers, _, _ := parseName(name)
		read[relayOf(name)] = append(read[relayOf(name)], covers)
	}
	for _, name := range g.Names {
		if covers, _, _ := parseName(name); covers.Within(period) && !slices.ContainsFunc(read[relayOf(name)], covers.Overlaps) {
			g.missing = append(g.missing, name)
		}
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
	g := &gathered{Reply: Reply{Parts: map[string][]byte{}}, missing: dead, removed: map[string]quality.Period{}}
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

// noteOtherPlaces names the archives that may have parts, and that no relay has any more.
func (k *Keeper) noteOtherPlaces(ctx context.Context, g *gathered) {
	ctx, cancel := context.WithTimeout(ctx, askWithin)
	defer cancel()
	if k.config.Archive == nil { // it reads none of those either
		g.archives = nil
	}
	others, err := k.Registry.OtherPlaces(ctx, room.ReportsArchive, g.archives)
	if g.missing = append(g.missing, others...); err != nil {
		g.missing = append(g.missing, "any former archive")
	}
}

// Report returns a room's report for a period or, if that is zero, for its latest lesson. A room of which nothing is kept has no Lessons.
func (k *Keeper) Report(ctx context.Context, room string, period quality.Period) (quality.Report, error) {
	return k.report(ctx, room, selection{period: period})
}

// LessonReport is Report for one lesson. What names no lesson, as from an earlier release, goes by the period: one that quality.Around gave, or zero.
func (k *Keeper) LessonReport(ctx context.Context, id room.LessonID, period quality.Period) (quality.Report, error) {
	return k.report(ctx, id.Room, selection{period, id.Started})
}

func (k *Keeper) report(ctx context.Context, room string, wanted selection) (quality.Report, error) {
	report := quality.Report{Room: room, Members: []quality.Member{}}
	asked := k.config.Now()
	request := Request{Room: room}
	if since := k.namedSince.Load(); since != 0 && int64(wanted.lesson) >= since { // an earlier release's parts may have begun long before
		request.From = wanted.cover(nil).From
	}
	g, err := k.askEveryRelay(ctx, request)
	if err != nil {
		return report, err
	}
	k.askArchive(ctx, g, func(ctx context.Context) (Reply, error) { return k.listIn(ctx, k.config.Archive, request) })
	k.noteOtherPlaces(ctx, g)
	gone := func(name string) bool {
		covers, _, ok := parseName(name)
		return !ok || g.takesAll(name) || k.config.Now().Sub(covers.Until) > k.config.Keep
	}
	var period quality.Period
	lost := g.lostParts(quality.Period{From: asked.Add(-k.config.Keep), Until: asked}, wanted)
	g.Names = slices.DeleteFunc(g.Names, gone)
	whole := wanted.cover(g.Names)
	if wanted.lesson != 0 && wanted.period.From.IsZero() {
		wanted.period = whole
	}
	if report.Lessons, period = choose(g.Names, g.Until, whole); len(report.Lessons) > 0 {
		request.Read = &period
		k.askRelays(ctx, g, g.holders, request)
		k.askArchive(ctx, g, func(ctx context.Context) (Reply, error) { return k.readIn(ctx, k.config.Archive, request) })
		g.Names = slices.DeleteFunc(g.Names, wanted.excludes)
		g.noteUnread(period)
		maps.DeleteFunc(g.Parts, func(name string, _ []byte) bool { return gone(name) || wanted.excludes(name) })
		select {
		case k.reading <- struct{}{}:
			defer func() { <-k.reading }()
		case <-ctx.Done():
			return report, store.UnavailableError("this node is busy with other reports")
		}
		var unreadable []string
		report.From, report.Until = period.From, period.Until
		report.Members, unreadable = assemble(g.Parts, period, wanted, g.Erased)
		report.Sent = quality.SentTo(report.Members)
		g.missing = append(g.missing, unreadable...)
	}
	maps.DeleteFunc(g.removed, func(_ string, removed quality.Period) bool { return asked.Sub(removed.Until) > k.config.Keep })
	maps.Copy(lost, g.removed)
	for name, most := range lost {
		// With no period asked for, what follows the latest lesson that is left may be a later one.
		if !most.Until.Before(period.From) && (wanted.period.From.IsZero() || most.Overlaps(wanted.period)) {
			g.missing = append(g.missing, name)
		}
	}
	report.Missing = slices.Compact(slices.Sorted(slices.Values(g.missing)))
	return report, nil
}
