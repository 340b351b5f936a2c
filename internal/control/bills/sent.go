package bills

import (
	"context"
	"errors"
	"maps"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// Invariant: of each bill that has left this node, its disk has a note, or a heartbeat so much later that no book of that lesson is believed.
// See journal/rollbacks.md.

const (
	// noteLasts is how far the heartbeat must be past a note for that.
	noteLasts = room.LeaveAfter + NoteEvery
	// noteWithin keeps a frozen disk from holding up bills.
	noteWithin = time.Second
)

// sentBill says that a room's time until some moment was billed, and when.
type sentBill struct {
	Until room.Millis `json:"until"`
	At    room.Millis `json:"at"`
}

// NoteBill must come before a bill of an outbox's time until some moment is sent. It returns once the disk has that, or is too slow.
func (k *Keeper) NoteBill(ctx context.Context, outbox string, until time.Time) {
	if k.config.Dir == "" {
		return
	}
	select {
	case <-k.addBill(outbox, room.MillisOf(until)):
	case <-time.After(noteWithin):
	case <-ctx.Done():
	}
}

func (k *Keeper) addBill(outbox string, until room.Millis) (saved <-chan struct{}) {
	now := room.MillisOf(k.config.Now())
	k.mu.Lock()
	defer k.mu.Unlock()
	k.sent[outbox] = sentBill{Until: max(until, k.sent[outbox].Until), At: now}
	k.ringHeartbeat()
	return k.nextSave
}

// forgetBills follows a heartbeat, with mu held.
func (k *Keeper) forgetBills() {
	maps.DeleteFunc(k.sent, func(_ string, b sentBill) bool { return b.At.Time().Add(noteLasts).Before(k.beat.At.Time()) })
}

// retell writes the notes of the process before into their rooms. It must come before the first heartbeat, which ends the wait for this relay.
func (k *Keeper) retell(ctx context.Context) error {
	k.mu.Lock()
	untold := maps.Clone(k.untold)
	k.mu.Unlock()
	var calls errgroup.Group
	calls.SetLimit(offersAtOnce)
	for outbox, b := range untold {
		calls.Go(func() error {
			id, _, _ := strings.Cut(outbox, "/")
			_, err := k.config.Store.Update(ctx, id, func(r *room.Room) error {
				if r.OutboxName() != outbox {
					return store.ErrNotFound
				}
				r.NoteSent(b.Until)
				return nil
			})
			if err != nil && !errors.Is(err, store.ErrNotFound) && !errors.Is(err, store.ErrUnreadable) {
				return err
			}
			k.mu.Lock()
			defer k.mu.Unlock()
			delete(k.untold, outbox)
			return nil
		})
	}
	return calls.Wait()
}
