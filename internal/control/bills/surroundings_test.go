package bills

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// These are the disk, the store and the receiver of a world's relay.

// disk is a relay's, and its ledger.
type disk struct {
	book  room.Book
	beat  room.Heartbeat
	lines []line
	full  bool
}

type line struct {
	at      room.Millis
	entries room.Book
}

func (d *disk) append(at room.Millis, b room.Book) error {
	if d.full {
		return syscall.ENOSPC
	}
	d.lines = append(slices.Clip(d.lines), line{at, b})
	return nil
}

func (d *disk) since(at room.Millis) (b room.Book, _ error) {
	for _, l := range d.lines {
		if l.at >= at {
			b = append(b, l.entries...)
		}
	}
	return b, nil
}

func (*disk) hours() []time.Time { return nil }
func (*disk) drop(time.Time)     {}

func (r *relay) Update(_ context.Context, _ string, change store.Change) (room.Room, error) {
	if !r.hasStore() {
		return room.Room{}, store.ErrUnavailable
	} else if r.gone {
		return room.Room{}, store.ErrNotFound
	}
	return room.Room{}, r.write(change)
}

func (r *relay) AddLateToDeleted(_ context.Context, e room.Entry) ([]room.Span, error) {
	for _, m := range r.remains {
		var late room.Batch
		late, e.Spans = m.AddLate(e)
		r.backlog = append(r.backlog, late)
	}
	return e.Spans, nil
}

func (r *relay) WriteBook(_ context.Context, name string, revision int64, b room.Book) (int64, bool, error) {
	if r.revisions[name] > revision {
		return r.revisions[name], false, nil
	}
	if r.books[name], r.revisions[name] = b, max(revision+1, int64(r.ms())); len(b) == 0 {
		delete(r.books, name)
		delete(r.revisions, name)
	}
	return r.revisions[name], true, nil
}

func (r *relay) Books(context.Context) (map[string]int64, error) { return maps.Clone(r.revisions), nil }

func (r *relay) Book(_ context.Context, name string) (room.Book, int64, error) {
	return r.books[name], r.revisions[name], nil
}

func (r *relay) DropBooks(_ context.Context, prefix string, _ int64) error {
	maps.DeleteFunc(r.books, func(name string, _ room.Book) bool { return strings.HasPrefix(name, prefix) })
	maps.DeleteFunc(r.revisions, func(name string, _ int64) bool { return strings.HasPrefix(name, prefix) })
	return nil
}

func (*relay) Identity() string { return "" }

func (r *relay) AddToBacklog(_ context.Context, b room.Batch) error {
	r.backlog = append(r.backlog, b)
	return nil
}

func (r *relay) WriteHeartbeat(_ context.Context, h room.Heartbeat) error {
	r.heartbeats[h.Relay] = h
	return nil
}

func (r *relay) Heartbeats(context.Context) (room.Heartbeats, error) {
	return maps.Clone(r.heartbeats), nil
}

func (r *relay) Relays(context.Context) (listed []store.Relay, _ error) {
	for _, each := range r.relays {
		listed = append(listed, store.Relay{Name: each.name, Started: each.started})
	}
	return listed, nil
}

// sendBills is the dispatcher's. The room's owner sends them, or else any relay.
func (r *relay) sendBills() {
	if owner := r.relay(r.stored.Owner); owner != r && owner.hasStore() {
		return
	}
	own := room.Batch{Room: r.stored.ID, Outbox: r.stored.OutboxName(), Events: r.stored.Outbox.Events, Metadata: r.stored.Metadata, PastMetadata: r.stored.PastMetadata}
	for _, b := range append(slices.Clone(r.backlog), own) {
		for _, e := range b.Events {
			key, id := fmt.Sprint(e.Number), cmp.Or(e.Name, fmt.Sprint(e.Number))
			if e.Type != room.LessonEnded || r.delivered[key] {
				continue
			}
			bill := room.Batch{Room: b.Room, Outbox: b.Outbox, Events: []room.Event{e}, Metadata: b.PastMetadata.Of(e, b.Metadata)}
			if !r.tried[key] {
				r.tried[key] = true
				r.keeper.addBill(bill)
				r.keeper.writeBills()
			}
			if r.now.Before(r.receiverBackAt) {
				continue
			}
			if r.delivered[key] = true; r.received[id].Room == "" {
				r.received[id] = bill
			}
		}
	}
}
