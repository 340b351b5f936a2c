package bills

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/brightbay/brightrelay/internal/platform/durable"
	"github.com/brightbay/brightrelay/internal/store/room"
)

const (
	bookFile = "book"
	// Release 0.6 wrote these while it had no store. The second has nothing that the first lacks.
	unbilledFile, pulseFile = "unbilled", "pulse"
)

// save includes the rooms for which the relay stands by. It may get them after a restart, and their owners may have no disk.
func (k *Keeper) save() {
	b := k.book(func(*entry) bool { return true })
	k.toDisk.begin()
	err := k.writeLedger() // first, since it has what the book no longer does
	if err = errors.Join(err, k.saveBook(b)); err != nil {
		k.diskWarning.Do(func() { k.config.Log.Warn("the book of attendance is not on disk", "error", err) })
		return
	}
	k.toDisk.end()
}

func (k *Keeper) saveBook(b room.Book) error {
	if k.config.Dir == "" || len(b) == 0 && !k.onDisk {
		return nil
	}
	if err := durable.WritePrivate(filepath.Join(k.config.Dir, bookFile), b.Encode()); err != nil {
		return err
	}
	k.onDisk = len(b) > 0
	for _, name := range []string{unbilledFile, pulseFile} {
		_ = os.Remove(filepath.Join(k.config.Dir, name)) // reading it again would bill nothing twice
	}
	return nil
}

// recall returns what the process before has saved.
func (k *Keeper) recall() room.Book {
	if k.config.Dir == "" {
		return nil
	}
	b, err := Saved(k.config.Dir)
	if err != nil {
		k.config.Log.Error("the book of attendance on disk cannot be read, so bills go by the store's copy", "error", err)
	}
	k.onDisk = len(b) > 0 || err != nil
	return b
}

// Saved returns the book in a data directory, if it has one. With an error, it returns what it could read.
func Saved(dir string) (b room.Book, failed error) {
	for name, decode := range map[string]func([]byte) (room.Book, error){bookFile: room.DecodeBook, unbilledFile: decodeUnbilled} {
		saved, err := read(filepath.Join(dir, name), decode)
		if !errors.Is(err, fs.ErrNotExist) {
			b, failed = append(b, saved...), errors.Join(failed, err)
		}
	}
	return b, failed
}

// ReadBook returns the book in a file that was taken from a data directory.
func ReadBook(path string) (room.Book, error) { return read(path, room.DecodeBook) }

func read(path string, decode func([]byte) (room.Book, error)) (room.Book, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	b, err := decode(data)
	if err != nil {
		return nil, fmt.Errorf("%s is damaged, or is no book of attendance: %w", path, err)
	}
	return b, nil
}

func decodeUnbilled(data []byte) (b room.Book, _ error) {
	var saved []struct {
		room.Entry
		Standby bool `json:"standby"`
	}
	err := json.Unmarshal(data, &saved)
	for _, e := range saved {
		for _, s := range e.Spans {
			if !e.Standby {
				e.Own(s.From, s.Until)
			}
		}
		b = append(b, e.Entry)
	}
	return b, err
}
