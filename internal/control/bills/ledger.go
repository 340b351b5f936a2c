package bills

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/brightbay/brightrelay/internal/platform/durable"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// Invariant: a disk forgets nothing that a snapshot may lack. A span leaves its book only for the ledger, and a bill enters that before it is sent.

const (
	ledgerDir = "ledger"
	// longestLesson bounds how long after a relay's death the lessons in its book are billed.
	longestLesson = 24 * time.Hour
	// noteWithin keeps a frozen disk from holding up bills.
	noteWithin = time.Second
	// maxUnwritten entries wait for a disk that fails. That is about half a day of a full relay's.
	maxUnwritten = 100_000
)

// ledger is only appended to, and read only once the store has gone back.
type ledger interface {
	append(at room.Millis, b room.Book) error
	// since returns what it can read, even with an error.
	since(at room.Millis) (room.Book, error)
	// hours lists the starts of those that it has.
	hours() []time.Time
	drop(hour time.Time)
}

// ledgerFiles is a directory with a file for each hour. Each line has a time and a book, whose checksum shows one that is torn.
type ledgerFiles string

func (dir ledgerFiles) path(hour time.Time) string {
	return filepath.Join(string(dir), fmt.Sprint(hour.Truncate(time.Hour).Unix()))
}

func (dir ledgerFiles) append(at room.Millis, b room.Book) error {
	if err := durable.MkdirPrivate(string(dir)); err != nil {
		return err
	}
	file, err := os.OpenFile(dir.path(at.Time()), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(file, "\n%d %s", at, base64.StdEncoding.EncodeToString(b.Encode())) // the break ends a torn line
	return errors.Join(err, file.Sync(), file.Close(), durable.SyncDirs(string(dir)))
}

func (dir ledgerFiles) since(at room.Millis) (all room.Book, failed error) {
	for _, hour := range dir.hours() {
		if hour.Add(time.Hour).Before(at.Time()) {
			continue
		}
		data, err := os.ReadFile(dir.path(hour))
		failed = errors.Join(failed, err)
		for line := range bytes.Lines(bytes.TrimSpace(data)) {
			stamp, text, _ := strings.Cut(string(line), " ")
			if written, err := strconv.ParseInt(stamp, 10, 64); err == nil && room.Millis(written) < at {
				continue
			}
			packed, _ := base64.StdEncoding.DecodeString(text) // what it gives up to an error fails the checksum
			b, err := room.DecodeBook(packed)
			if all = append(all, b...); err != nil {
				failed = errors.Join(failed, fmt.Errorf("a line of %s is damaged: %w", dir.path(hour), err))
			}
		}
	}
	return all, failed
}

func (dir ledgerFiles) hours() (hours []time.Time) {
	names, _ := fs.Glob(os.DirFS(string(dir)), "*") // the pattern is sound
	for _, name := range names {
		if start, err := strconv.ParseInt(name, 10, 64); err == nil {
			hours = append(hours, time.Unix(start, 0))
		}
	}
	return hours
}

func (dir ledgerFiles) drop(hour time.Time) { _ = os.Remove(dir.path(hour)) } // the next sweep tries again

// record adds to the ledger, with mu held.
func (k *Keeper) record(e room.Entry) {
	if k.ledger != nil {
		k.unwritten = append(k.unwritten[max(0, len(k.unwritten)+1-maxUnwritten):], e)
		k.owesBeat.Store(true)
	}
}

// writeLedger returns once all that was recorded is on disk.
func (k *Keeper) writeLedger() error {
	k.writing.Lock()
	defer k.writing.Unlock()
	now := room.MillisOf(k.config.Now())
	k.mu.Lock()
	b := k.unwritten
	k.unwritten = nil
	k.mu.Unlock()
	if len(b) == 0 {
		return nil
	}
	err := k.ledger.append(now, b)
	if err != nil {
		k.mu.Lock()
		defer k.mu.Unlock()
		k.unwritten = append(b, k.unwritten...)
	}
	return err
}

// NoteBill must come before a bill is sent. It returns once the disk has it, or is too slow.
func (k *Keeper) NoteBill(ctx context.Context, bill room.Batch) {
	if k.ledger == nil {
		return
	}
	select {
	case <-k.addBill(bill):
	case <-time.After(noteWithin):
	case <-ctx.Done():
	}
}

func (k *Keeper) addBill(bill room.Batch) (written <-chan struct{}) {
	_, identity, _ := strings.Cut(bill.Outbox, "/")
	k.mu.Lock()
	defer k.mu.Unlock()
	k.record(room.Entry{Room: bill.Room, Identity: identity, Bills: []room.Batch{bill}})
	k.ringLedger()
	return k.nextWrite
}

// writeBills lets those that leave together share a write. After a failure they leave to save, which tries again and warns.
func (k *Keeper) writeBills() {
	k.mu.Lock()
	defer close(k.nextWrite)
	k.nextWrite = make(chan struct{})
	k.mu.Unlock()
	if disk, _ := k.Unwritten(); disk < NoteEvery {
		_ = k.writeLedger()
	}
}

// pruneLedger keeps an old hour only for the book of a relay that has been down since. The ledger shows what of that book was billed.
func (k *Keeper) pruneLedger(all room.Heartbeats, listed []store.Relay) {
	for _, hour := range k.oldHours() {
		mayHaveBilled := func(r store.Relay) bool {
			last := all[r.Name].At.Time()
			return all[r.Name].HasBook && hour.After(last.Add(-longestLesson)) && hour.Before(last.Add(longestLesson))
		}
		if !slices.ContainsFunc(listed, mayHaveBilled) {
			k.ledger.drop(hour)
		}
	}
}

func (k *Keeper) oldHours() []time.Time {
	if k.ledger == nil {
		return nil
	}
	return slices.DeleteFunc(k.ledger.hours(), func(hour time.Time) bool { return k.config.Now().Sub(hour) < room.EvidenceLasts+time.Hour })
}
