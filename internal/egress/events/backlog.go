package events

import (
	"context"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/brightbay/brightrelay/internal/egress/webhook"
	"github.com/brightbay/brightrelay/internal/platform/wait"
	"github.com/brightbay/brightrelay/internal/store"
)

const (
	// MaxStored batches, about one for each lesson, take under 1 GB of the store. Past that the oldest are dropped.
	MaxStored = 1_000_000

	// A page each pollEvery is over 10,000 events a second. While the receiver is down, a read only counts and trims the backlog.
	pageSize                 = 1000
	pollEvery, pollDownEvery = 500 * time.Millisecond, 5 * time.Second
	// followEvery is how often any other node looks whether it is to take over.
	followEvery = 2 * time.Second
	// maxOffered leaves half of the sender to running lessons.
	maxOffered = webhook.MaxBacklog / 2
)

// batch is what remains to be delivered of a stored one.
type batch struct {
	outbox  string
	waiting []uint64
}

// drainBacklog goes round and round the backlog, so that events which the receiver always refuses hold up no others.
func (d *Dispatcher) drainBacklog(ctx context.Context, from Sources) {
	next := ""
	for pause := pollEvery; wait.Sleep(ctx, pause); {
		if pause = pollEvery; d.sender.Stats().ReceiverDown {
			pause = pollDownEvery
		}
		if keys := d.finished(); from.Store.DropFromBacklog(ctx, keys) == nil {
			d.forget(keys...)
		}
		if !from.Leads(ctx) {
			d.forget(d.keys(func(*batch) bool { return true })...)
			d.stored.Store(0)
			pause = followEvery
			continue
		}
		page, err := from.Store.Backlog(ctx, next, pageSize)
		if err != nil {
			continue
		}
		if next == "" {
			d.stored.Store(int64(page.Remaining))
		}
		next = page.Next
		for i, stored := range page.Batches {
			if !d.take(stored, page.Remaining-i > MaxStored) {
				next = ""
			}
		}
	}
}

// take offers a batch or gives it up, and reports false if there is no room for it.
func (d *Dispatcher) take(stored store.StoredBatch, excess bool) bool {
	// Whatever its age, an event is not given up while the receiver may be up: the cluster may have been down.
	hopeless := excess || d.sender.Stats().ReceiverDown && stored.Age > webhook.GiveUpAfter
	d.mu.Lock()
	defer d.mu.Unlock()
	b := d.batches[stored.Key]
	if b == nil {
		if len(d.awaited) >= maxOffered && !hopeless {
			return false
		}
		b = &batch{outbox: stored.Outbox}
		d.batches[stored.Key] = b
		for _, e := range stored.Events {
			b.waiting = append(b.waiting, e.Number)
		}
	}
	for _, e := range stored.Events {
		if !slices.Contains(b.waiting, e.Number) {
			continue
		}
		if event := render(stored.Room, b.outbox, e); hopeless {
			d.dropped.Add(1)
			d.log.Error("dropped an event from the backlog", "id", event.ID(), "type", event.Type, "timestamp", event.Timestamp, "data", string(event.Data))
		} else {
			event.Kept = stored.Age
			d.awaited[eventID{b.outbox, e.Number}] = b // each time, since two restores can bring back one event
			_ = d.sender.Offer(event)                  // the next round offers it again
		}
	}
	if hopeless {
		d.withdraw(b)
	}
	return true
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
