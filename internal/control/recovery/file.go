package recovery

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/platform/durable"
	"github.com/brightbay/brightrelay/internal/platform/textfile"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// Version is that of the file's form.
const Version = 1

// versionWithBacklog is written only where it is needed. It keeps out the earlier releases, which would drop those events.
const versionWithBacklog = 2

// versionWithJobs does the same for erasures, and for the lessons of a cluster that has had version 4.
const versionWithJobs = 3

// File is one JSON value, so a file that was cut short does not parse.
type File[Room any] struct {
	Version int           `json:"brightrelay_backup"`
	Taken   time.Time     `json:"taken"`
	Origin  *store.Origin `json:"origin,omitempty"`
	// Mark is known to the store from this backup on.
	Mark     string             `json:"mark,omitempty"`
	Backlog  []room.Batch       `json:"backlog,omitempty"`
	Erasures []room.Erasure     `json:"erasures,omitempty"`
	Archives []room.Archive     `json:"archives,omitempty"`
	Names    []room.ArchiveName `json:"archive_names,omitempty"`
	Jobs     room.Jobs          `json:"jobs,omitempty"`
	Holders  []room.Holder      `json:"holders,omitempty"`
	Counter  room.JobCounter    `json:"counter,omitzero"`
	// Rooms must come last, for Write.
	Rooms []Room `json:"rooms"`
}

// Write leaves a file that only its owner can read, since it holds children's names.
func (b File[Room]) Write(path string) error {
	if len(b.Jobs) > 0 || b.Counter.Since != 0 {
		b.Version = versionWithJobs
	} else if len(b.Backlog) > 0 {
		b.Version = versionWithBacklog
	}
	rooms := b.Rooms // they may take gigabytes, so they are not joined in memory
	b.Rooms = []Room{}
	head, err := json.Marshal(b)
	if err != nil {
		return err
	}
	const tail = "]}"
	pieces := [][]byte{bytes.TrimSuffix(head, []byte(tail))}
	for i, r := range rooms {
		encoded, isEncoded := any(r).(json.RawMessage)
		if !isEncoded {
			if encoded, err = json.Marshal(r); err != nil {
				return err
			}
		}
		if i > 0 {
			pieces = append(pieces, []byte(","))
		}
		pieces = append(pieces, encoded)
	}
	return durable.WritePrivate(path, append(pieces, []byte(tail+"\n"))...)
}

// roomKey tells a room from a later one with its ID. It takes any value, as a file may have been edited.
type roomKey struct {
	ID      any `json:"id"`
	Created any `json:"created"`
}

// supersedes reports whether a backup is of a later state of the earlier one's store.
// If neither has a mark, as with nodes of earlier releases, a room that is gone may have been lost as well as deleted.
func supersedes(backup api.RawBackupPage, earlier File[roomKey]) bool {
	now, then := cmp.Or(backup.Origin, &store.Origin{}), cmp.Or(earlier.Origin, &store.Origin{})
	if now.Store != then.Store || now.Revision < then.Revision {
		return false
	}
	if earlier.Mark != "" || len(backup.Marks) > 0 {
		return slices.Contains(backup.Marks, earlier.Mark)
	}
	present := map[string]bool{}
	for _, record := range backup.Rooms {
		var r roomKey
		_ = json.Unmarshal(record, &r) // or it counts as gone
		present[fmt.Sprint(r)] = true
	}
	return !slices.ContainsFunc(earlier.Rooms, func(r roomKey) bool { return !present[fmt.Sprint(r)] })
}

// KeepUnlessSuperseded copies a backup that is about to be replaced. A store that was
// founded after a loss is empty, and this file may be all that is left of the one before.
// It returns the path of the copy, if it made one.
func KeepUnlessSuperseded(path string, backup api.RawBackupPage) (aside string, _ error) {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return "", nil //nolint:nilerr // the write says what is wrong, if anything
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	var earlier File[roomKey]
	if text, err := textfile.UTF8(data); err != nil || json.Unmarshal(text, &earlier) != nil || len(earlier.Rooms)+len(earlier.Backlog)+len(earlier.Erasures)+len(earlier.Jobs)+len(earlier.Archives) == 0 || supersedes(backup, earlier) {
		return "", nil //nolint:nilerr // nothing could be restored from it
	}
	aside = path + earlier.Taken.UTC().Format(".20060102T150405.000Z")
	return aside, durable.WritePrivate(aside, data)
}
