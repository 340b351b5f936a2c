package store

import (
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/brightbay/brightrelay/internal/store/layout"
)

// receiptLasts ends a receipt's use long before a sweep can drop it.
const receiptLasts = sweepInterval / 3

// receipt is a key that only one transaction at a time may write. So if it was
// written after that transaction's read, the transaction has succeeded.
type receipt struct {
	key      string
	made     time.Time
	answered int64 // its last transaction was over by this revision
}

// receipts keeps those that are free. A new key for each write would fill etcd's
// index, and deleting it would be a write again.
type receipts struct {
	mu   sync.Mutex
	free []receipt
}

// take returns a receipt that has not been written since the revision.
func (r *receipts) take(readAt int64) receipt {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.free = slices.DeleteFunc(r.free, func(free receipt) bool { return time.Since(free.made) > receiptLasts })
	for i, free := range r.free {
		if free.answered <= readAt {
			r.free = slices.Delete(r.free, i, i+1)
			return free
		}
	}
	return receipt{key: receiptsFrom(readAt) + "/" + rand.Text()[:16], made: time.Now()}
}

func (r *receipts) giveBack(used receipt, answered int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	used.answered = answered
	r.free = append(r.free, used)
}

// receiptsFrom sorts before the receipts that were made at the revision or later.
func receiptsFrom(revision int64) string { return fmt.Sprintf("%s%016x", layout.Receipts, revision) }
