package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/control/recovery"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// incompleteSuffix names the file that takes the other rooms when a record cannot be read.
// The last complete backup may be the only sound copy of that record.
const incompleteSuffix = ".incomplete"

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
	backup := recovery.File[room.Room]{Version: recovery.Version, Taken: taken, Origin: found.Origin, Rooms: found.Rooms}
	if len(found.Marks) > 0 {
		backup.Mark = found.Marks[len(found.Marks)-1]
	}
	if aside, err := recovery.KeepUnlessSuperseded(path, found); err != nil {
		return errors.Join(incomplete, err)
	} else if aside != "" {
		fmt.Fprintf(os.Stderr, "%s may be of another store, or of one that has gone back since, so it is kept as %s\n", path, aside)
	}
	if err := backup.Write(path); err != nil {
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
