package events

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/brightbay/brightrelay/internal/egress/webhook"
	"github.com/brightbay/brightrelay/internal/platform/wait"
	"github.com/brightbay/brightrelay/internal/store"
)

const (
	// MaxStored batches, about one for each lesson, take under 1.5 GB of the store. Past that the oldest are dropped.
	MaxStored = 1_000_000

	// A page each pollEvery is over 10,000 events a second.
	pageSize                 = 1000
	pollEvery, pollDownEvery = 500 * time.Millisecond, 5 * time.Second
	// countEvery is how often the backlog is counted and trimmed.
	countEvery = 5 * time.Second
	// followEvery is how often any other node looks whether it is to take over.
	followEvery = 2 * time.Second
	// recentFor spans the time from a lesson's end until its room is released.
	recentFor = 2 * time.Minute

	// These leave half of the sender to running lessons.
	maxOffered, maxOfferedBytes = webhook.MaxBacklog / 2, webhook.MaxBacklogBytes / 2
	// When that half is full, a batch gives way after shortTurn to one that has had no turn, and after longTurn to any.
	shortTurn, longTurn = 30 * time.Second, 10 * time.Minute
)

// batch is what remains to be delivered of a stored one.
type batch struct {
	key, outbox string
	waiting     []uint64
	offeredAt   time.Time
}

// rounds is a node's progress through the backlog, for as long as it leads.
type rounds struct {
	// Two rounds run at once: one through everything, and one through the recent end of a long backlog.
	next, nextRecent string
	// Each batch up to the revision seen has had a turn. The present round began at the revision began.
	seen, began int64
	countedAt   time.Time
}

// drainBacklog goes round and round the backlog, so that events which the receiver always refuses hold up no others.
func (d *Dispatcher) drainBacklog(ctx context.Context, from Sources) {
	var r rounds
	for began, pause := time.Now(), pollEvery; wait.Sleep(ctx, pause-time.Since(began)); { // a slow store's time counts towards the pause
		began = time.Now()
		if pause = pollEvery; d.sender.Stats().ReceiverDown && r.next == "" || !d.Reaches() {
			pause = pollDownEvery
		}
		if keys := d.finished(); from.Store.DropFromBacklog(ctx, keys) == nil {
			d.forget(keys...)
		}
		if !from.Leads(ctx) {
			d.forget(d.keys(func(*batch) bool { return true })...)
			d.stored.Store(0)
			r, pause = rounds{}, followEvery
			continue
		}
		if time.Since(r.countedAt) >= countEvery {
			r.countedAt = time.Now()
			d.trim(ctx, from.Store)
		}
		d.advance(ctx, from.Store, &r)
	}
}

// advance takes each round one page further.
func (d *Dispatcher) advance(ctx context.Context, backlog Backlog, r *rounds) {
	page, err := d.takePage(ctx, backlog, r.next, r.seen)
	if err != nil {
		return
	}
	if r.next == "" {
		r.began = page.Revision
	}
	if r.next = page.Next; r.next == "" {
		r.seen = r.began
	} else if page, err := d.takePage(ctx, backlog, max(r.nextRecent, store.BacklogFrom(time.Now().Add(-recentFor))), r.seen); err == nil {
		r.nextRecent = page.Next
	}
}

// takePage offers a page's batches as far as there is room. It ends the page early at one that must wait for its first turn.
func (d *Dispatcher) takePage(ctx context.Context, backlog Backlog, from string, seen int64) (store.BacklogPage, error) {
	page, err := backlog.Backlog(ctx, from, pageSize)
	for key, value := range page.Damaged {
		if backlog.RebillBatch(ctx, key) == nil { // or the next round tries again
			d.dropDamaged(key, value)
		}
	}
	for _, stored := range page.Batches {
		if stored.Revision <= seen {
			d.take(stored, longTurn)
		} else if !d.take(stored, shortTurn) {
			page.Next = stored.Key
			break
		}
	}
	return page, err
}

// take offers a batch or gives it up. It reports false if no other's turn has been long enough to make room for it.
func (d *Dispatcher) take(stored store.StoredBatch, turn time.Duration) bool {
	// Whatever its age, an event is not given up while the receiver may be up: the cluster may have been down.
	if stored.Age > webhook.GiveUpAfter && d.sender.Stats().ReceiverDown {
		d.giveUp(stored)
		return true
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.batches[stored.Key] == nil && !d.makeRoom(turn) {
		return false
	}
	b, events := d.remaining(stored)
	for _, event := range events {
		event.Kept = stored.Age
		d.awaited[eventID{b.outbox, event.Number}] = b // each time, since two restores can bring back one event
		_ = d.sender.Offer(event)                      // the next round offers it again
	}
	return true
}

func (d *Dispatcher) dropDamaged(key string, value []byte) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.batches[key] == nil { // or it was read while it was sound
		d.batches[key] = &batch{}
		d.dropped.Add(1)
		d.log.Error("dropped a damaged batch of events from the backlog", "key", key, "value", string(value))
	}
}

// trim counts the backlog, and gives up the oldest batches past its limit.
func (d *Dispatcher) trim(ctx context.Context, backlog Backlog) {
	count, err := backlog.CountBacklog(ctx)
	if err != nil {
		return
	}
	d.stored.Store(int64(count))
	for from := ""; count > MaxStored; count -= pageSize {
		page, _ := backlog.Backlog(ctx, from, min(count-MaxStored, pageSize)) // the next count tries again
		for _, stored := range page.Batches {
			d.giveUp(stored)
		}
		if from = page.Next; from == "" {
			return
		}
	}
}

// makeRoom ends turns that have lasted so long, until the sender can take another batch. It reports whether it can.
func (d *Dispatcher) makeRoom(turn time.Duration) bool {
	for len(d.awaited) >= d.maxOffered || len(d.turns) > 0 && d.sender.Stats().BacklogBytes >= maxOfferedBytes {
		if len(d.turns) == 0 || time.Since(d.turns[0].offeredAt) < turn {
			return false
		}
		if b := d.turns[0]; len(b.waiting) > 0 {
			d.withdraw(b)
			delete(d.batches, b.key)
		}
		d.turns = d.turns[1:]
	}
	return true
}

// remaining returns what is known of a stored batch, and its events that are not done.
func (d *Dispatcher) remaining(stored store.StoredBatch) (b *batch, events []webhook.Event) {
	if b = d.batches[stored.Key]; b == nil {
		b = &batch{key: stored.Key, outbox: stored.Outbox, offeredAt: time.Now()}
		d.batches[b.key], d.turns = b, append(d.turns, b)
		for _, e := range stored.Events {
			b.waiting = append(b.waiting, e.Number)
		}
	}
	for _, e := range stored.Events {
		switch {
		case !slices.Contains(b.waiting, e.Number):
		case d.receipts.has(receiptOf(b.outbox, e)) || d.outdone(b.outbox, e):
			b.skip(e.Number)
		default:
			events = append(events, render(stored.Room, b.outbox, stored.PastMetadata.Of(e, stored.Metadata), e))
		}
	}
	return b, events
}

func (d *Dispatcher) giveUp(stored store.StoredBatch) {
	d.mu.Lock()
	defer d.mu.Unlock()
	b, events := d.remaining(stored)
	for _, event := range events {
		d.dropped.Add(1)
		d.log.Error("dropped an event from the backlog", "id", event.ID(), "type", event.Type, "timestamp", event.Timestamp, "data", string(event.Data))
	}
	d.withdraw(b)
}

func (d *Dispatcher) withdraw(b *batch) {
	for _, number := range b.waiting {
		delete(d.awaited, eventID{b.outbox, number})
		d.sender.Withdraw(b.outbox, number)
	}
	b.waiting = nil
}

func (d *Dispatcher) finished() []string {
	return d.keys(func(b *batch) bool { return len(b.waiting) == 0 })
}

func (d *Dispatcher) keys(test func(*batch) bool) (keys []string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for key, b := range d.batches {
		if test(b) {
			keys = append(keys, key)
		}
	}
	return keys
}

func (d *Dispatcher) forget(keys ...string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, key := range keys {
		d.withdraw(d.batches[key])
		delete(d.batches, key)
	}
	maps.DeleteFunc(d.endings, func(id endingID, e ending) bool { return d.awaited[eventID{id.outbox, e.number}] == nil })
	d.turns = slices.DeleteFunc(d.turns, func(b *batch) bool { return len(b.waiting) == 0 })
}

// Unused gives the metrics of a node that sends no events, so that every node serves the same ones.
func Unused() prometheus.Collector { return &Dispatcher{sender: &webhook.Sender{}} }

// Describe makes the Dispatcher a Prometheus collector.
func (d *Dispatcher) Describe(ch chan<- *prometheus.Desc) { prometheus.DescribeByCollect(d, ch) }

// Collect gives its metrics, and the sender's.
func (d *Dispatcher) Collect(ch chan<- prometheus.Metric) {
	d.sender.Collect(ch)
	ch <- prometheus.MustNewConstMetric(prometheus.NewDesc("brightrelay_webhook_stored_batches",
		"Batches of events that wait in the store, about one for each past lesson. One node reports them.", nil, nil), prometheus.GaugeValue, float64(d.stored.Load()))
	ch <- prometheus.MustNewConstMetric(prometheus.NewDesc("brightrelay_webhook_dropped_total",
		"Events that were dropped from the store as too old or too many.", nil, nil), prometheus.CounterValue, float64(d.dropped.Load()))
}
