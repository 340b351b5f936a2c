package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/control/recovery"
	"github.com/brightbay/brightrelay/internal/store/compat"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// smallPageRooms are for a store too slow to take a full page in the time of one call.
const smallPageRooms = 50

// pageBytes of attendance and events take under half of what a call may send.
const pageBytes = 4 * room.RestoreBytes

type restoreCommand struct {
	Admin admin  `embed:""`
	File  string `arg:"" type:"existingfile" help:"A file that the backup command wrote."`

	EarlierNodesStopped bool `help:"Confirm that every node of the backup's cluster is stopped, or is now in this one. Until that is confirmed, a restore from another store leaves all changes pending."`
}

func (c *restoreCommand) Run() error {
	saved, err := recovery.Open(c.File)
	if err != nil {
		return fmt.Errorf("%s is not a usable backup: %w", c.File, err)
	}
	var total api.RestoreResult
	var unconfirmed []pendingPage
	var unreadable error
	rest := newPager(saved.Head)
	rest.source = saved.Take
	for more := true; more; {
		page := rest.next()
		// One lost relay must not keep the other pages from the store, so after one wait in vain the rest come later.
		page.EarlierNodesStopped, page.NoWait = c.EarlierNodesStopped, len(unconfirmed) > 0
		result, pending, err := c.storePage(page)
		if api.CodeOf(err) == api.CodeUnavailable && rest.shrink(page) {
			continue
		}
		if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.Stored != nil { // of some rooms, and the others are yet to be confirmed
			result, pending, unreadable = *refusal.Stored, []pendingPage{{BackupPage: page}}, errors.Join(unreadable, err)
		} else if err != nil {
			return c.Admin.report(fmt.Errorf("stopped after %d rooms, and safe to run again: %w", total.Restored+total.Kept, err))
		}
		more = rest.pass(page)
		unconfirmed = append(unconfirmed, pending...)
		total.Restored, total.Kept = total.Restored+result.Restored, total.Kept+result.Kept
		total.Unreadable, total.Displaced = slices.Compact(append(total.Unreadable, result.Unreadable...)), append(total.Displaced, result.Displaced...)
	}
	pending := c.confirm(unconfirmed)
	unreadable = errors.Join(saved.Unreadable(), unreadable)
	if len(total.Unreadable) > 0 {
		unreadable = errors.Join(unreadable, fmt.Errorf(
			"the rooms %q were not restored, because their records in the store cannot be read: delete them, and restore again", total.Unreadable))
	}
	if len(total.Displaced) > 0 {
		unreadable = errors.Join(unreadable, fmt.Errorf(
			"the rooms %q were not restored, because other rooms now have those IDs: delete them and restore again, or give the saved ones other IDs", total.Displaced))
	}
	c.warnOfUnknownHolders()
	return errors.Join(pending, unreadable, show(&c.Admin, total, func(w io.Writer, total api.RestoreResult) {
		fmt.Fprintf(w, "restored %d rooms, whose members need new tokens; kept %d that exist\n", total.Restored, total.Kept)
	}))
}

// warnOfUnknownHolders says nothing if it cannot tell, since each erasure says it too.
func (c *restoreCommand) warnOfUnknownHolders() {
	flags := c.Admin
	flags.Wait = 0
	list, _ := askQuietly(&flags, func(ctx context.Context, client *apiclient.Client) (apiclient.HolderList, error) {
		return client.Holders(ctx)
	})
	if slices.ContainsFunc(list.Holders, func(h room.Holder) bool { return h.ID == room.UnknownHolders.ID }) {
		fmt.Fprintf(os.Stderr, "Erasures are applied, but stay pending for %s.\n", room.UnknownHolders.Place)
	}
}

// pager cuts a backup into the pages of a restore: its rooms in parts, and then its backlog. The first has the archives and the holders, and each has some erasures.
type pager struct {
	rest api.BackupPage
	// source, unless nil, gives the rooms that follow those.
	source func(most int) []room.Room
	run    string
	done   int // parts
	// These bound a page.
	rooms, bytes int
}

func newPager(saved api.BackupPage) *pager {
	saved.Rooms = partsOf(saved.Rooms)
	return &pager{rest: saved, run: rand.Text(), rooms: api.MaxRestoreRooms, bytes: pageBytes}
}

func partsOf(rooms []room.Room) (parts []room.Room) {
	for _, r := range rooms {
		parts = append(parts, r.Parts()...)
	}
	return parts
}

// fill has a full page's parts at hand, or all that are left.
func (p *pager) fill() {
	for p.source != nil && len(p.rest.Rooms) < api.MaxRestoreRooms {
		rooms := p.source(api.MaxRestoreRooms - len(p.rest.Rooms))
		if p.rest.Rooms = append(p.rest.Rooms, partsOf(rooms)...); len(rooms) == 0 {
			p.source = nil
		}
	}
}

func (p *pager) next() api.BackupPage {
	p.fill()
	page := p.rest
	// A room's run goes by its place alone, so that a smaller page counts what a failed one has stored.
	page.Run = fmt.Sprint(p.run, p.done/api.MaxRestoreRooms)
	most := min(len(page.Rooms), p.rooms, api.MaxRestoreRooms-p.done%api.MaxRestoreRooms)
	page.Rooms, page.Backlog = append([]room.Room{}, room.FitParts(page.Rooms[:most], p.bytes)...), nil
	if most == 0 {
		page.Backlog = room.Fit(p.rest.Backlog, p.bytes, room.Batch.Bytes)
	}
	page.Erasures, page.Jobs = page.Erasures[:min(len(page.Erasures), p.rooms)], page.Jobs[:min(len(page.Jobs), p.rooms)]
	if page.HasBills() || len(page.Erasures)+len(page.Jobs)+len(page.Holders)+len(page.Archives)+len(page.Names) > 0 {
		page.Version = compat.Newest
	}
	return page
}

// shrink makes the pages small, and reports whether the next is then smaller than this one.
func (p *pager) shrink(page api.BackupPage) bool {
	p.rooms, p.bytes = smallPageRooms, room.RestoreBytes
	small := p.next()
	return len(small.Rooms)+len(small.Backlog)+len(small.Erasures)+len(small.Jobs) < len(page.Rooms)+len(page.Backlog)+len(page.Erasures)+len(page.Jobs)
}

// pass goes past a page that is stored, and reports whether another follows.
func (p *pager) pass(page api.BackupPage) bool {
	p.done += len(page.Rooms)
	p.rest.Rooms, p.rest.Backlog = p.rest.Rooms[len(page.Rooms):], p.rest.Backlog[len(page.Backlog):]
	p.rest.Erasures, p.rest.Archives, p.rest.Names = p.rest.Erasures[len(page.Erasures):], nil, nil
	p.rest.Jobs, p.rest.Holders = p.rest.Jobs[len(page.Jobs):], nil
	p.fill()
	return len(p.rest.Rooms)+len(p.rest.Backlog)+len(p.rest.Erasures)+len(p.rest.Jobs) > 0
}

// pendingPage is stored, and was answered as pending on some relays.
type pendingPage struct {
	api.BackupPage
	relays []string
}

// storePage returns once a page is stored, though relays may have yet to confirm it.
func (c *restoreCommand) storePage(page api.BackupPage) (_ api.RestoreResult, unconfirmed []pendingPage, _ error) {
	result, err := askQuietly(&c.Admin, func(ctx context.Context, client *api.Client) (api.RestoreResult, error) {
		result, err := client.Restore(ctx, page)
		if pending, ok := errors.AsType[*api.Error](err); ok && pending.Code == api.CodePending {
			unconfirmed = []pendingPage{{page, pending.Relays}}
			return *cmp.Or(pending.Stored, &result), nil
		}
		return result, err
	})
	return result, unconfirmed, err
}

// confirm waits until stored pages are in force. Once one has outlasted --wait,
// it gives one try to each page that may wait for yet another relay, so that it can name them all.
func (c *restoreCommand) confirm(pages []pendingPage) error {
	var pending error
	var named []string
	for _, page := range pages {
		if pending != nil && !slices.ContainsFunc(page.relays, func(relay string) bool { return !slices.Contains(named, relay) }) {
			continue
		}
		page.Stored, page.NoWait = true, false
		flags := c.Admin
		if pending != nil {
			flags.Wait = 0
		}
		_, err := askQuietly(&flags, func(ctx context.Context, client *api.Client) (api.RestoreResult, error) {
			return client.Restore(ctx, page.BackupPage)
		})
		if api.CodeOf(err) == api.CodePending {
			joined := api.JoinPending(pending, err)
			pending, named = joined, slices.Concat(named, joined.Relays, page.relays)
		} else if err != nil {
			return c.Admin.report(errors.Join(pending, err))
		}
	}
	return c.Admin.report(pending)
}
