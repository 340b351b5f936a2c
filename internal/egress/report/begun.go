package report

import (
	"context"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/brightbay/brightrelay/internal/control/quality"
	"github.com/brightbay/brightrelay/internal/egress/archive"
)

// A part is in memory for minutes, so two crashes can take all of it. An empty file therefore notes that it has begun.
// A reader who finds a note, and no part of that relay at its time, knows that one is lost.

const (
	// begunPrefix keeps earlier releases from taking a note for a part.
	begunPrefix = "begun."
	// begunAfter a part's first entry, a partner has that. So one crash leaves no note without its part.
	begunAfter = 2 * copyEvery
)

// begun is a note, and where it is.
type begun struct {
	place archive.Archive
	name  string
	from  time.Time // its part's, which a partner's copy can change
}

func (p *part) begunName() string {
	from := p.From.UnixMilli()
	return fmt.Sprintf("%s%s%d-%[3]d-0-%s", folderIn(root+p.From.UTC().Format(time.DateOnly)+"/", p.Room), begunPrefix, from, p.author())
}

func isBegun(name string) bool { return strings.HasPrefix(path.Base(name), begunPrefix) }

// unnoted returns the names of the notes that open parts lack. A partner makes those of a relay that can write none.
func (k *Keeper) unnoted() map[source]string {
	k.mu.Lock()
	defer k.mu.Unlock()
	names, due := map[source]string{}, k.config.Now().Add(-begunAfter)
	for key, p := range k.open {
		if (key.process == k.process || key.placeless) && !p.From.After(due) && !p.begun.from.Equal(p.From) && slices.ContainsFunc(p.Members, func(m quality.Member) bool { return len(m.Samples) > 0 }) {
			names[key] = p.begunName()
		}
	}
	return names
}

// noteBegun gives up a place for the round at its first failure. The write of the part itself raises the alert.
func (k *Keeper) noteBegun(ctx context.Context) {
	for _, place := range k.places() {
		writing, cancel := context.WithTimeout(ctx, writeWithin)
		writes, writing := errgroup.WithContext(writing)
		writes.SetLimit(atOnce)
		for key, name := range k.unnoted() {
			writes.Go(func() error {
				err := k.keep(writing, place, key.room, func(ctx context.Context) error { return archive.Ensure(ctx, place, name, nil) })
				if err == nil {
					k.noted(key, begun{place: place, name: name})
				}
				return err
			})
		}
		_ = writes.Wait()
		cancel()
	}
}

func (k *Keeper) noted(key source, note begun) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if p := k.open[key]; p != nil && p.begunName() == note.name {
		note.from = p.From
		p.begun = note
	}
}

// dropSpent tries once, since a note beside its part does no harm and expires with it.
func (k *Keeper) dropSpent(ctx context.Context) {
	k.mu.Lock()
	spent := k.spent
	k.spent = nil
	k.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, writeWithin)
	defer cancel()
	var removals errgroup.Group
	removals.SetLimit(atOnce)
	for _, note := range spent {
		removals.Go(func() error {
			return k.change(ctx, note.place, func(ctx context.Context) error { return note.place.Withdraw(ctx, note.name) })
		})
	}
	_ = removals.Wait()
}

// lostParts describes those that began within a period, with the most that each can have covered. A relay that has not answered may still have its own.
func (g *gathered) lostParts(within quality.Period, wanted selection) map[string]quality.Period {
	lost := map[string]quality.Period{}
	for _, note := range g.Names {
		began, _, _ := parseName(note)
		relay := relayOf(note)
		if !isBegun(note) || !began.Within(within) || g.takesAll(note) || slices.Contains(g.missing, relay) || wanted.excludes(note) {
			continue
		}
		most, found := quality.Period{From: began.From, Until: began.From.Add(partLasts)}, false
		for _, name := range g.Names {
			if covers, _, isPart := parseName(name); isPart {
				if found = found || relayOf(name) == relay && covers.Overlaps(began); covers.From.After(most.From) && covers.From.Before(most.Until) {
					most.Until = covers.From
				}
			}
		}
		if !found {
			lost[fmt.Sprintf("what %s held from %s", relay, began.From.Format(time.RFC3339))] = most
		}
	}
	return lost
}
