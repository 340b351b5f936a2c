package bills

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/brightbay/brightrelay/internal/platform/durable"
	"github.com/brightbay/brightrelay/internal/store/room"
)

const (
	heartbeatFile = "heartbeat"
	// keptRollbacks bounds a heartbeat's size.
	keptRollbacks = 16
)

// savedHeartbeat is the file's content.
type savedHeartbeat struct {
	room.Heartbeat
	Sent map[string]sentBill `json:"sent,omitempty"` // by outbox
}

// recallHeartbeat reads the last one that the store took from the process before.
func (k *Keeper) recallHeartbeat() {
	if k.config.Dir == "" {
		return
	}
	data, err := os.ReadFile(filepath.Join(k.config.Dir, heartbeatFile))
	if err == nil {
		err = json.Unmarshal(data, &k.saved)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		k.config.Log.Warn("this disk cannot show whether the store has gone back", "error", err)
	}
	k.resume(k.saved)
}

func (k *Keeper) resume(from savedHeartbeat) {
	k.beat, k.untold = from.Heartbeat, maps.Clone(from.Sent)
	maps.Copy(k.sent, from.Sent)
}

func (k *Keeper) saveHeartbeat() {
	k.mu.Lock()
	h := savedHeartbeat{room.Heartbeat{Relay: k.beat.Relay, At: k.beat.At}, maps.Clone(k.sent)}
	defer close(k.nextSave)
	k.nextSave = make(chan struct{})
	k.mu.Unlock()
	if k.config.Dir == "" || h.At == k.saved.At && maps.Equal(h.Sent, k.saved.Sent) {
		return
	}
	data, _ := json.Marshal(h) // it has only plain fields
	if err := durable.WritePrivate(filepath.Join(k.config.Dir, heartbeatFile), data); err != nil {
		k.diskWarning.Do(func() { k.config.Log.Warn("the book of attendance is not on disk", "error", err) })
		return
	}
	k.saved = h
}

func (k *Keeper) beatIfOwed(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, callWithin)
	defer cancel()
	if k.config.HasStore() && k.owesBeat.Swap(false) && k.heartbeat(ctx) != nil {
		k.owesBeat.Store(true) // the book's own write warns
	}
}

// heartbeat writes one. A process's first also says what history the store has lost.
func (k *Keeper) heartbeat(ctx context.Context) error {
	k.mu.Lock()
	last, compared := k.beat, k.compared
	k.mu.Unlock()
	now := room.MillisOf(k.config.Now())
	next := room.Heartbeat{Relay: k.config.Relay, At: max(now, last.At+1), Rollbacks: last.Rollbacks}
	var all room.Heartbeats
	if !compared {
		err := k.retell(ctx)
		if err != nil {
			return err
		}
		if all, err = k.config.Store.Heartbeats(ctx); err != nil {
			return err
		}
		next.Rollbacks = all[next.Relay].Rollbacks
		if lost, isNews := all.Lost(last, now); isNews {
			k.config.Log.Warn("the store has lost history, whose lessons will not be billed again", "from", lost.From.Time(), "until", lost.Until.Time())
			next.Rollbacks = slices.Concat(next.Rollbacks[max(0, len(next.Rollbacks)+1-keptRollbacks):], []room.Rollback{lost})
		}
	}
	if err := k.config.Store.WriteHeartbeat(ctx, next); err != nil {
		return err
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.beat, k.compared = next, true; !compared {
		k.lost = slices.Concat(all.Rollbacks(), next.Rollbacks)
	}
	k.forgetBills()
	return nil
}

// rollbacks reads them, with the relays that each awaits. It answers one that awaits this relay.
func (k *Keeper) rollbacks(ctx context.Context) ([]room.Rollback, error) {
	k.mu.Lock()
	last := k.beat
	k.mu.Unlock()
	all, err := k.config.Store.Heartbeats(ctx)
	lost := all.Rollbacks()
	if own, isNews := all.Lost(last, room.MillisOf(k.config.Now())); isNews { // which it has yet to write
		lost = append(lost, own)
	}
	if len(lost) == 0 {
		return nil, err
	}
	relays, err := k.config.Store.Relays(ctx)
	for i, b := range lost {
		for _, relay := range relays {
			if all[relay.Name].At > b.Until {
				continue
			}
			if lost[i].Awaited = append(lost[i].Awaited, relay.Name); relay.Name == k.config.Relay {
				k.owesBeat.Store(true)
			}
		}
	}
	return lost, err
}

// endOutrunLessons must come before the book can lengthen them. Its spans stay in it, and are offered again.
func (k *Keeper) endOutrunLessons(ctx context.Context) {
	held := map[string]room.Room{}
	for _, r := range k.config.Rooms() {
		held[r.ID] = r
	}
	k.offer(ctx, k.book(func(e *entry) bool { return e.Outruns(held[e.Room]) }), func(int, []room.Span) {})
}

// warnOfWait names the relays for which some spans wait.
func (k *Keeper) warnOfWait(lost []room.Rollback, spans []room.Span) {
	for _, b := range lost {
		if len(b.Awaited) > 0 && slices.ContainsFunc(spans, b.Concerns) {
			k.waitWarning.Do(func() {
				k.config.Log.Warn("the store has gone back, so late bills wait until these relays start or are forgotten", "relays", b.Awaited)
			})
		}
	}
}

// doubts reports whether only AddLate may judge a span of an earlier process. It needs mu held.
func (k *Keeper) doubts(s room.Span) bool {
	return !k.compared && k.beat.At != 0 || slices.ContainsFunc(k.lost, func(b room.Rollback) bool { return b.Concerns(s) })
}
