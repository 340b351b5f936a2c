package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/google/renameio/v2"

	"github.com/brightbay/brightrelay/internal/api"
	"github.com/brightbay/brightrelay/internal/room"
	"github.com/brightbay/brightrelay/internal/store"
)

const backupVersion = 1

// backupFile is one JSON value, so a file that was cut short does not parse.
type backupFile struct {
	Version int         `json:"brightrelay_backup"`
	Taken   time.Time   `json:"taken"`
	Rooms   []room.Room `json:"rooms"`
}

type backupCommand struct {
	Admin    admin      `embed:""`
	File     outputFile `arg:"" help:"The file to write. An earlier one is replaced only by a complete backup."`
	FromDisk string     `type:"path" placeholder:"DIR" help:"Read a stopped node's --data-dir, for when the store's quorum is lost for good."`
}

func (c *backupCommand) Run() error {
	backup := backupFile{Version: backupVersion, Taken: time.Now().UTC()}
	var err error
	if backup.Rooms, err = c.read(); err != nil {
		return err
	}
	if err := backup.write(string(c.File)); err != nil {
		return err
	}
	return show(&c.Admin, map[string]int{"saved": len(backup.Rooms)}, func(w io.Writer, _ map[string]int) {
		fmt.Fprintf(w, "saved %d rooms to %s\n", len(backup.Rooms), c.File)
	})
}

func (c *backupCommand) read() ([]room.Room, error) {
	if c.FromDisk != "" {
		rooms, badKeys, err := store.Salvage(context.Background(), c.FromDisk)
		for _, key := range badKeys {
			fmt.Fprintf(os.Stderr, "the record under %q is damaged, so its room may be missing or out of date\n", key)
		}
		return rooms, err
	}
	var all api.BackupPage
	for more := true; more; more = all.Next != "" {
		page, err := ask(&c.Admin, func(ctx context.Context, client *api.Client) (api.BackupPage, error) {
			return client.Backup(ctx, all.Next)
		})
		if err != nil {
			return nil, err
		}
		all.Rooms, all.Next = append(all.Rooms, page.Rooms...), page.Next
	}
	return all.Rooms, nil
}

// write leaves a file that only its owner can read, since it holds children's names.
func (b backupFile) write(path string) error {
	if old, err := os.Stat(path); err == nil && !old.Mode().IsRegular() {
		return fmt.Errorf("%s is not a regular file, and a backup would replace it", path)
	}
	file, err := renameio.NewPendingFile(path, renameio.WithPermissions(0o600))
	if err != nil {
		return err
	}
	defer file.Cleanup() //nolint:errcheck // it only removes an incomplete file
	if err := json.NewEncoder(file).Encode(b); err != nil {
		return err
	}
	return file.CloseAtomicallyReplace()
}
