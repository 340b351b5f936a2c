package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/brightbay/brightrelay/internal/api"
)

type restoreCommand struct {
	Admin admin  `embed:""`
	File  string `arg:"" type:"existingfile" help:"A file that the backup command wrote."`
}

func (c *restoreCommand) Run() error {
	backup, err := readBackup(c.File)
	if err != nil {
		return fmt.Errorf("%s is not a usable backup: %w", c.File, err)
	}
	var total api.RestoreResult
	for rooms := range slices.Chunk(backup.Rooms, api.MaxRestoreRooms) {
		result, err := ask(&c.Admin, func(ctx context.Context, client *api.Client) (api.RestoreResult, error) {
			return client.Restore(ctx, api.BackupPage{Rooms: rooms})
		})
		if err != nil {
			return fmt.Errorf("stopped after %d rooms, and safe to run again: %w", total.Restored+total.Kept, err)
		}
		total.Restored, total.Kept = total.Restored+result.Restored, total.Kept+result.Kept
	}
	return show(&c.Admin, total, func(w io.Writer, total api.RestoreResult) {
		fmt.Fprintf(w, "restored %d rooms, whose members need new tokens; kept %d that exist\n", total.Restored, total.Kept)
	})
}

// readBackup checks the whole file, so that a bad one restores nothing.
func readBackup(path string) (backupFile, error) {
	var backup backupFile
	data, err := os.ReadFile(path)
	if err != nil {
		return backup, err
	}
	if err := json.Unmarshal(data, &backup); err != nil {
		return backup, err
	}
	if backup.Version != backupVersion {
		return backup, fmt.Errorf("it has version %d, and this program reads version %d", backup.Version, backupVersion)
	}
	for _, r := range backup.Rooms {
		if err := r.Validate(); err != nil {
			return backup, fmt.Errorf("room %q: %w", r.ID, err)
		}
	}
	return backup, nil
}
