package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"unicode/utf8"

	"github.com/brightbay/brightrelay/internal/api"
	"github.com/brightbay/brightrelay/internal/room"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/textfile"
)

// smallPageRooms are for a store too slow to take a full page in the time of one call.
const smallPageRooms = 50

type restoreCommand struct {
	Admin admin  `embed:""`
	File  string `arg:"" type:"existingfile" help:"A file that the backup command wrote."`

	EarlierNodesStopped bool `help:"Confirm that every node of the backup's cluster is stopped, or is now in this one. Until that is confirmed, a restore from another store leaves all changes pending."`
}

func (c *restoreCommand) Run() error {
	saved, unreadable, err := readBackup(c.File)
	if err != nil {
		return fmt.Errorf("%s is not a usable backup: %w", c.File, err)
	}
	var total api.RestoreResult
	var unconfirmed []pendingPage
	run := rand.Text()
	for done, size, more := 0, api.MaxRestoreRooms, true; more; {
		rooms := saved.Rooms[done:min(done+size, len(saved.Rooms))]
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

// readBackup returns the rooms that can be restored, and says why each other cannot.
func readBackup(path string) (saved api.BackupPage, unreadable, err error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return saved, nil, err
	}
	if data, err = textfile.UTF8(data); err != nil {
		return saved, nil, err
	}
	if !utf8.Valid(data) { // the decoder would silently replace the bytes
		return saved, nil, errors.New("it is not UTF-8; was it saved by an editor in another encoding?")
	}
	var backup backupFile[json.RawMessage]
	if err := json.Unmarshal(data, &backup); err != nil {
		return saved, nil, err
	}
	if backup.Version != backupVersion {
		return saved, nil, fmt.Errorf("it has version %d, and this program reads version %d", backup.Version, backupVersion)
	}
	if backup.Rooms == nil { // which is also how a backup of none is written
		if fieldsOf(data)["rooms"] == nil {
			return saved, nil, errors.New(`it has no "rooms"`)
		}
	}
	if saved.Rooms = []room.Room{}; backup.Mark != "" {
		saved.Marks = []string{backup.Mark}
	}
	var problems []error
	firsts := map[string]json.RawMessage{}
	for i, record := range backup.Rooms {
		var r room.Room
		err := json.Unmarshal(record, &r)
		fields := fieldsOf(record)
		err = cmp.Or(err, fields.need("ratio", "burst_bytes"), r.Validate()) // zero is a valid value of both
		if err == nil && len(r.Members) == 0 {
			err = fields.checkEmpty()
		}
		if first, twice := firsts[r.ID]; err == nil && twice && !bytes.Equal(first, record) {
			err = errors.New("an earlier room has the same ID")
		}
		if err != nil {
			var named struct{ ID string }
			_ = json.Unmarshal(record, &named) // its place in the file will do
			problems = append(problems, fmt.Errorf("room %d of the backup, %q, was not restored: %w", i+1, named.ID, err))
		} else {
			saved.Rooms, firsts[r.ID] = append(saved.Rooms, r), record
		}
	}
	saved.Origin = cmp.Or(backup.Origin, store.OriginOfRooms(saved.Rooms))
	return saved, errors.Join(problems...), nil
}

// jsonFields are those of an object, as the file spells them.
type jsonFields map[string]json.RawMessage

// fieldsOf has none for what is no object.
func fieldsOf(object []byte) (fields jsonFields) {
	_ = json.Unmarshal(object, &fields)
	return fields
}

// checkEmpty finds the members of a room that seems to have none. An empty room is written without
// the field, and a later release may add any other, so a misspelt one shows only by what it holds.
func (fields jsonFields) checkEmpty() error {
	if fields["members"] != nil {
		return nil
	}
	for name, value := range fields {
		var members []room.Member
		if json.Unmarshal(value, &members) == nil && len(members) > 0 && members[0].ID != "" && members[0].Role != "" && members[0].Incarnation != "" {
			return fmt.Errorf(`it has no "members", and lists some under %q: correct that name, or add "members": [] if the room is empty`, name)
		}
	}
	return nil
}

// need tells a field that was left out, misspelt or null from one that is zero.
func (fields jsonFields) need(names ...string) error {
	for _, name := range names {
		if value := fields[name]; value == nil || string(value) == "null" {
			return fmt.Errorf("it has no %q", name)
		}
	}
	return nil
}
