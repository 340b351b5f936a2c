package bills

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/brightbay/brightrelay/internal/store/room"
)

// These let the school take a Keeper's turns one at a time, so that a seed's run repeats.

// Disk is a relay's.
type Disk = disk

// SweepEvery is how often Sweep is due.
const SweepEvery = sweepEvery

// StartOn starts a Keeper with what a disk has.
func StartOn(t *testing.T, d *Disk, config Config) *Keeper {
	if len(d.book) > 0 {
		config.Dir = t.TempDir()
		if err := os.WriteFile(filepath.Join(config.Dir, bookFile), d.book.Encode(), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	k := New(config)
	k.beat, k.ledger = d.beat, d
	k.Start(t.Context())
	return k
}

// NoteOn brings the book up to date, and saves it.
func (k *Keeper) NoteOn(d *Disk) {
	k.note()
	_ = k.writeLedger() // the disk has space
	d.book, d.beat = k.Book(), k.beat
}

// Sending comes before a bill is sent.
func (k *Keeper) Sending(bill room.Batch) {
	k.addBill(bill)
	k.writeBills()
}

func (k *Keeper) Book() room.Book               { return k.book(func(*entry) bool { return true }) }
func (k *Keeper) StoreBook(ctx context.Context) { k.store(ctx) }
func (k *Keeper) Sweep(ctx context.Context)     { k.sweep(ctx) }
