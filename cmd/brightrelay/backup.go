package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/control/bills"
	"github.com/brightbay/brightrelay/internal/control/recovery"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/compat"
)

// incompleteSuffix names the file that takes the other rooms when a record cannot be read.
// The last complete backup may be the only sound copy of that record.
const incompleteSuffix = ".incomplete"

type backupCommand struct {
	Admin    admin      `embed:""`
	File     outputFile `arg:"" help:"The file to write. An earlier one is replaced only by a complete backup."`
	FromDisk string     `type:"path" placeholder:"DIR" help:"Read a stopped node's --data-dir, for when the store's quorum is lost for good."`
	Book     []string   `type:"path" sep:"none" placeholder:"FILE" help:"With --from-disk: the file 'book' from another relay's --data-dir, so that its lessons are billed to their end. Repeat it for each."`
}

func (c *backupCommand) Run() error {
	if len(c.Book) > 0 && c.FromDisk == "" {
		return errors.New("--book needs --from-disk: a running relay stores its own book")
	}
	taken := time.Now().UTC()
	found, err := c.read()
	if err != nil {
		return err
	}
	path := string(c.File)
	var incomplete error
	if len(found.Unreadable) > 0 {
		incomplete = fmt.Errorf("%s was not written: the records under %q cannot be read or are half restored, so their rooms may be missing from %s, or out of date: "+
			"a removed member or a deleted room may be back",
			c.File, found.Unreadable, path+incompleteSuffix)
	}
	if incomplete != nil {
		path += incompleteSuffix
	}
	backup := recovery.File[json.RawMessage]{Version: recovery.Version, Taken: taken, Origin: found.Origin, Rooms: found.Rooms, Backlog: found.Backlog}
	backup.Erasures, backup.Archives, backup.Names = found.Erasures, found.Archives, found.Names
	backup.Jobs, backup.Holders, backup.Counter = found.Jobs, found.Holders, found.Counter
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
func (c *backupCommand) read() (all api.RawBackupPage, _ error) {
	all.Version = compat.Newest
	for more := true; more; more = all.Next != "" {
		page, err := c.readPage(all.Next)
		if err != nil {
			return all, err
		} else if page.Version < compat.Floor {
			return all, fmt.Errorf("%s was not written: the node runs release 0.5 or earlier, which leaves out bills: give --url an upgraded node", c.File)
		}
		all.Version, all.Origin, all.Next = min(all.Version, page.Version), page.Origin, page.Next
		all.Rooms, all.Backlog = append(all.Rooms, page.Rooms...), append(all.Backlog, page.Backlog...)
		all.Erasures, all.Archives = append(all.Erasures, page.Erasures...), append(all.Archives, page.Archives...)
		all.Names = append(all.Names, page.Names...)
		all.Jobs, all.Holders, all.Counter = append(all.Jobs, page.Jobs...), append(all.Holders, page.Holders...), page.Counter
		all.Unreadable, all.Marks = append(all.Unreadable, page.Unreadable...), append(all.Marks, page.Marks...)
	}
	if all.Version < compat.Newest {
		return all, c.checkNoNewerRelay(all.Version)
	}
	return all, nil
}

// checkNoNewerRelay comes last, since a relay may be upgraded meanwhile.
func (c *backupCommand) checkNoNewerRelay(than compat.Version) error {
	list, err := ask(&c.Admin, func(ctx context.Context, client *api.Client) (api.RelayList, error) { return client.RelayList(ctx) })
	for _, relay := range list.Relays {
		if relay.NewestVersion > than {
			return fmt.Errorf("%s was not written: the node runs an earlier release than %s, and leaves out its erasures: give --url an upgraded node", c.File, relay.Name)
		}
	}
	return err
}

// readPage gives a disk as one page.
func (c *backupCommand) readPage(next string) (page api.RawBackupPage, _ error) {
	if c.FromDisk == "" {
		return ask(&c.Admin, func(ctx context.Context, client *api.Client) (api.RawBackupPage, error) {
			return client.RawBackup(ctx, next)
		})
	}
	heard, err := bills.Saved(c.FromDisk)
	if err != nil {
		fmt.Fprintf(os.Stderr, "visits may end where the store stopped: %v\n", err)
	}
	for _, path := range c.Book {
		b, err := bills.ReadBook(path)
		if err != nil {
			return page, err
		}
		heard = append(heard, b...)
	}
	found, err := store.Salvage(context.Background(), c.FromDisk, heard...)
	if err != nil {
		return page, err
	}
	return api.PageOf(found).Raw()
}
