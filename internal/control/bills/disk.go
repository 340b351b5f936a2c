package bills

import (
	"encoding/json"
	"errors"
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
	if k.config.Dir == "" || len(b) == 0 && !k.onDisk {
		return
	}
	if err := durable.WritePrivate(filepath.Join(k.config.Dir, bookFile), b.Encode()); err != nil {
		k.warning.Do(func() { k.config.Log.Warn("the book of attendance is not on disk", "error", err) })
		return
	}
	k.onDisk = len(b) > 0
	for _, name := range []string{unbilledFile, pulseFile} {
		_ = os.Remove(filepath.Join(k.config.Dir, name)) // reading it again would bill nothing twice
	}
}

// recall returns what the process before has saved.
func (k *Keeper) recall() (b room.Book) {
	if k.config.Dir == "" {
		return nil
	}
	for name, decode := range map[string]func([]byte) (room.Book, error){bookFile: room.DecodeBook, unbilledFile: decodeUnbilled} {
		data, err := os.ReadFile(filepath.Join(k.config.Dir, name))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		saved, damage := decode(data)
		if err := errors.Join(err, damage); err != nil {
			k.config.Log.Error("the book of attendance on disk cannot be read, so bills go by the store's copy", "file", name, "error", err)
		}
		b, k.onDisk = append(b, saved...), true
	}
	return b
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
