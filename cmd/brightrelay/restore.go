package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/control/recovery"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// smallPageRooms are for a store too slow to take a full page in the time of one call.
const smallPageRooms = 50

// pageStays take under half of what a call may send.
const pageStays = 4 * room.MaxRestoredStays

type restoreCommand struct {
	Admin admin  `embed:""`
	File  string `arg:"" type:"existingfile" help:"A file that the backup command wrote."`

	EarlierNodesStopped bool `help:"Confirm that every node of the backup's cluster is stopped, or is now in this one. Until that is confirmed, a restore from another store leaves all changes pending."`
}

func (c *restoreCommand) Run() error {
	saved, unreadable, err := recovery.Read(c.File)
	if err != nil {
		return fmt.Errorf("%s is not a usable backup: %w", c.File, err)
	}
	var total api.RestoreResult
	var unconfirmed []pendingPage
	run := rand.Text()
	for done, size, more := 0, api.MaxRestoreRooms, true; more; {
		rooms := room.FitStays(saved.Rooms[done:min(done+size, len(saved.Rooms))], pageStays)
		page := api.BackupPage{
			Rooms: rooms, Origin: saved.Origin, Marks: saved.Marks, EarlierNodesStopped: c.EarlierNodesStopped,
			Run: fmt.Sprint(run, done/api.MaxRestoreRooms),
			// One lost relay must not keep the other pages from the store, so after one wait in vain the rest come later.
			NoWait: len(unconfirmed) > 0,
		}
		result, pending, err := c.storePage(page)
		if api.CodeOf(err) == api.CodeUnavailable && len(rooms) > smallPageRooms {
			size = smallPageRooms
			continue
		}
		if err != nil {
			return c.Admin.report(fmt.Errorf("stopped after %d rooms, and safe to run again: %w", total.Restored+total.Kept, err))
		}
		done += len(rooms)
		more = done < len(saved.Rooms)
		unconfirmed = append(unconfirmed, pending...)
		total.Restored, total.Kept = total.Restored+result.Restored, total.Kept+result.Kept
		total.Unreadable = append(total.Unreadable, result.Unreadable...)
	}
	pending := c.confirm(unconfirmed)
	if len(total.Unreadable) > 0 {
		unreadable = errors.Join(unreadable, fmt.Errorf(
			"the rooms %q were not restored, because their records in the store cannot be read: delete them, and restore again", total.Unreadable))
	}
	return errors.Join(pending, unreadable, show(&c.Admin, total, func(w io.Writer, total api.RestoreResult) {
		fmt.Fprintf(w, "restored %d rooms, whose members need new tokens; kept %d that exist\n", total.Restored, total.Kept)
	}))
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
