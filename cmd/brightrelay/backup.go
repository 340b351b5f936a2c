package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/api"
	"github.com/brightbay/brightrelay/internal/durable"
	"github.com/brightbay/brightrelay/internal/room"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/textfile"
)

const backupVersion = 1

// incompleteSuffix names the file that takes the other rooms when a record cannot be read.
// The last complete backup may be the only sound copy of that record.
const incompleteSuffix = ".incomplete"

// backupFile is one JSON value, so a file that was cut short does not parse.
type backupFile[Room any] struct {
	Version int           `json:"brightrelay_backup"`
	Taken   time.Time     `json:"taken"`
	Origin  *store.Origin `json:"origin,omitempty"`
	// Mark is known to the store from this backup on.
	Mark  string `json:"mark,omitempty"`
	Rooms []Room `json:"rooms"`
}

type backupCommand struct {
	Admin    admin      `embed:""`
	File     outputFile `arg:"" help:"The file to write. An earlier one is replaced only by a complete backup."`
	FromDisk string     `type:"path" placeholder:"DIR" help:"Read a stopped node's --data-dir, for when the store's quorum is lost for good."`
}

func (c *backupCommand) Run() error {
	taken := time.Now().UTC()
	found, err := c.read()
	if err != nil {
		return err
	}
	path := string(c.File)
	var incomplete error
	if len(found.Unreadable) > 0 {
		path += incompleteSuffix
		incomplete = fmt.Errorf("%s was not written: the records under %q cannot be read, so their rooms may be missing from %s, or out of date: "+
			"a removed member or a deleted room may be back",
			c.File, found.Unreadable, path)
	}
	backup := backupFile[room.Room]{Version: backupVersion, Taken: taken, Origin: found.Origin, Rooms: found.Rooms}
	if len(found.Marks) > 0 {
		backup.Mark = found.Marks[len(found.Marks)-1]
	}
	if err := keepUnlessSuperseded(path, found); err != nil {
		return errors.Join(incomplete, err)
	}
	if err := backup.write(path); err != nil {
		return errors.Join(incomplete, err)
	}
	return errors.Join(incomplete, show(&c.Admin, map[string]int{"saved": len(backup.Rooms), "unreadable": len(found.Unreadable)}, func(w io.Writer, _ map[string]int) {
		fmt.Fprintf(w, "saved %d rooms to %s\n", len(backup.Rooms), path)
	}))
}

// read returns all the pages as one.
func (c *backupCommand) read() (api.BackupPage, error) {
	if c.FromDisk != "" {
		found, badKeys, err := store.Salvage(context.Background(), c.FromDisk)
		return api.BackupPage{Rooms: found.Rooms, Origin: found.Origin, Unreadable: badKeys}, err
	}
	var all api.BackupPage
	for next, more := "", true; more; more = next != "" {
		page, err := ask(&c.Admin, func(ctx context.Context, client *api.Client) (api.BackupPage, error) {
			return client.Backup(ctx, next)
		})
		if err != nil {
			return api.BackupPage{}, err
		}
		all.Rooms, all.Origin, next = append(all.Rooms, page.Rooms...), page.Origin, page.Next
		all.Unreadable, all.Marks = append(all.Unreadable, page.Unreadable...), append(all.Marks, page.Marks...)
	}
	return all, nil
}

// roomKey tells a room from a later one with its ID. It takes any value, as a file may have been edited.
type roomKey struct {
	ID      any `json:"id"`
	Created any `json:"created"`
}

// supersedes reports whether a backup is of a later state of the earlier one's store.
// If neither has a mark, as with nodes of earlier releases, a room that is gone may have been lost as well as deleted.
func supersedes(backup api.BackupPage, earlier backupFile[roomKey]) bool {
	now, then := cmp.Or(backup.Origin, &store.Origin{}), cmp.Or(earlier.Origin, &store.Origin{})
	if now.Store != then.Store || now.Revision < then.Revision {
		return false
	}
	if earlier.Mark != "" || len(backup.Marks) > 0 {
		return slices.Contains(backup.Marks, earlier.Mark)
	}
	created := map[string]string{}
	for _, r := range backup.Rooms {
		created[r.ID] = r.Created.Format(time.RFC3339Nano)
	}
	return !slices.ContainsFunc(earlier.Rooms, func(r roomKey) bool { return created[fmt.Sprint(r.ID)] != fmt.Sprint(r.Created) })
}

// keepUnlessSuperseded copies a backup that is about to be replaced. A store that was
// founded after a loss is empty, and this file may be all that is left of the one before.
func keepUnlessSuperseded(path string, backup api.BackupPage) error {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return nil //nolint:nilerr // the write says what is wrong, if anything
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var earlier backupFile[roomKey]
	if text, err := textfile.UTF8(data); err != nil || json.Unmarshal(text, &earlier) != nil || len(earlier.Rooms) == 0 || supersedes(backup, earlier) {
		return nil //nolint:nilerr // nothing could be restored from it
	}
	aside := path + earlier.Taken.UTC().Format(".20060102T150405.000Z")
	fmt.Fprintf(os.Stderr, "%s may be of another store, or of one that has gone back since, so it is kept as %s\n", path, aside)
	return durable.WritePrivate(aside, data)
}

// write leaves a file that only its owner can read, since it holds children's names.
func (b backupFile[Room]) write(path string) error {
	data, err := json.Marshal(b)
	if err != nil {
		return err
	}
	return durable.WritePrivate(path, append(data, '\n'))
}
