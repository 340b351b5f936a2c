package main

import (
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
	"github.com/brightbay/brightrelay/internal/textfile"
)

type restoreCommand struct {
	Admin admin  `embed:""`
	File  string `arg:"" type:"existingfile" help:"A file that the backup command wrote."`
}

func (c *restoreCommand) Run() error {
	sound, unreadable, err := readBackup(c.File)
	if err != nil {
		return fmt.Errorf("%s is not a usable backup: %w", c.File, err)
	}
	var total api.RestoreResult
	var pending error
	for rooms := range slices.Chunk(sound, api.MaxRestoreRooms) {
		result, err := c.restorePage(rooms)
		if api.CodeOf(err) == api.CodePending { // one relay must not keep the other pages from the store
			pending = api.JoinPending(pending, err)
		} else if err != nil {
			return fmt.Errorf("stopped after %d rooms, and safe to run again: %w", total.Restored+total.Kept, err)
		}
		total.Restored, total.Kept = total.Restored+result.Restored, total.Kept+result.Kept
		total.Unreadable = append(total.Unreadable, result.Unreadable...)
	}
	if len(total.Unreadable) > 0 {
		unreadable = errors.Join(unreadable, fmt.Errorf(
			"the rooms %q were not restored, because their records in the store cannot be read: delete them, and restore again", total.Unreadable))
	}
	return errors.Join(pending, unreadable, show(&c.Admin, total, func(w io.Writer, total api.RestoreResult) {
		fmt.Fprintf(w, "restored %d rooms, whose members need new tokens; kept %d that exist\n", total.Restored, total.Kept)
	}))
}

// restorePage counts a room as restored whichever of its tries stored it.
func (c *restoreCommand) restorePage(rooms []room.Room) (api.RestoreResult, error) {
	page := api.BackupPage{Rooms: rooms, Run: rand.Text()}
	var stored api.RestoreResult
	return ask(&c.Admin, func(ctx context.Context, client *api.Client) (api.RestoreResult, error) {
		result, err := client.Restore(ctx, page)
		if pending, ok := errors.AsType[*api.Error](err); ok && pending.Stored != nil && !page.Stored {
			stored, page.Stored = *pending.Stored, true
		}
		if page.Stored {
			result = stored
		}
		return result, err
	})
}

// readBackup returns the rooms that can be restored, and says why each other cannot.
func readBackup(path string) (sound []room.Room, unreadable, err error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, nil, err
	}
	if data, err = textfile.UTF8(data); err != nil {
		return nil, nil, err
	}
	if !utf8.Valid(data) { // the decoder would silently replace the bytes
		return nil, nil, errors.New("it is not UTF-8; was it saved by an editor in another encoding?")
	}
	var backup backupFile[json.RawMessage]
	if err := json.Unmarshal(data, &backup); err != nil {
		return nil, nil, err
	}
	if backup.Version != backupVersion {
		return nil, nil, fmt.Errorf("it has version %d, and this program reads version %d", backup.Version, backupVersion)
	}
	var problems []error
	for i, record := range backup.Rooms {
		var r room.Room
		err := json.Unmarshal(record, &r)
		if err := cmp.Or(err, r.Validate()); err != nil {
			var named struct{ ID string }
			_ = json.Unmarshal(record, &named) // its place in the file will do
			problems = append(problems, fmt.Errorf("room %d of the backup, %q, was not restored: %w", i+1, named.ID, err))
		} else {
			sound = append(sound, r)
		}
	}
	return sound, errors.Join(problems...), nil
}
