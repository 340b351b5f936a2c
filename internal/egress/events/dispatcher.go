// Package events feeds the sender of webhooks from the store. A room's owner delivers the events in its record.
// One node delivers the backlog: those that were left when a room lost its owner. See journal/attendance.md.
package events

import (
	"cmp"
	"context"
	"encoding/json"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/control/quality"
	"github.com/brightbay/brightrelay/internal/egress/webhook"
	"github.com/brightbay/brightrelay/internal/platform/wait"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// reviewEvery is how often refused events are offered again, and those of rooms that have moved are withdrawn.
const reviewEvery = time.Second

// Sources is where a Dispatcher finds events.
type Sources struct {
	// Owned returns this relay's rooms that hold any.
	Owned func() []room.Room
	// Leads reports whether this node should deliver the backlog. Two that both think so only cause repeats.
	Leads func(context.Context) bool
	Store Backlog
	// Tell, unless nil, passes the Receipts of this relay's rooms to the nodes that may take over their events. It must not wait.
	Tell func(_ context.Context, byRoom map[string][]string)
}

// Backlog is the store's.
type Backlog interface {
	Backlog(ctx context.Context, from string, limit int) (store.BacklogPage, error)
	CountBacklog(ctx context.Context) (int, error)
	RebillBatch(ctx context.Context, key string) error
	DropFromBacklog(ctx context.Context, keys []string) error
}

// Dispatcher is safe for concurrent use.
type Dispatcher struct {
	sender     *webhook.Sender
	log        *slog.Logger
	maxOffered int // events of the backlog

	stored  atomic.Int64  // batches, if this node leads
	dropped atomic.Uint64 // events

	mu       sync.Mutex
	rooms    map[string]*outbox // by name
	batches  map[string]*batch  // by key
	turns    []*batch           // the same, in the order in which they were offered
	awaited  map[eventID]*batch
	endings  map[endingID]ending
	receipts receipts
}

// outbox is what has been offered of a room's events: all up to a number, of which some are not yet done.
type outbox struct {
	room    string
	offered uint64
	waiting map[uint64]string // their receipts, by number
	missed  bool              // by the last review
}

type eventID struct {
	outbox string
	number uint64
}

// New returns a Dispatcher that delivers nothing until Run. It sets config.Done.
func New(config webhook.Config) (d *Dispatcher, err error) {
	d = &Dispatcher{
		log: cmp.Or(config.Log, slog.New(slog.DiscardHandler)), maxOffered: maxOffered,
		rooms: map[string]*outbox{}, batches: map[string]*batch{}, awaited: map[eventID]*batch{}, endings: map[endingID]ending{},
	}
	config.Done, d.receipts = d.done, receipts{untold: map[string][]string{}, due: make(chan struct{}, 1)}
	d.sender, err = webhook.New(config)
	return d, err
}

// Run delivers until ctx ends.
func (d *Dispatcher) Run(ctx context.Context, from Sources) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { d.sender.Run(ctx) })
	tasks.Go(func() { d.drainBacklog(ctx, from) })
	tasks.Go(func() { d.tellReceipts(ctx, from.Tell) })
	for wait.Sleep(ctx, reviewEvery) {
		d.review(from.Owned())
	}
}

// Offer takes a stored record of a room that this relay owns. It never waits.
func (d *Dispatcher) Offer(r room.Room) {
	if len(r.Outbox.Events) == 0 {
		return
	}
	name := r.OutboxName()
	d.mu.Lock()
	defer d.mu.Unlock()
	o := d.rooms[name]
	if o == nil {
		o = &outbox{room: r.ID, waiting: map[uint64]string{}}
		d.rooms[name] = o
	}
	o.missed = false
	for _, e := range r.Outbox.Events {
		if e.Number <= o.offered {
			continue
		}
		if receipt := receiptOf(name, e); !d.receipts.has(receipt) {
			if d.sender.Offer(render(r.ID, name, r.PastMetadata.Of(e, r.Metadata), e)) != nil {
				return
			}
			o.waiting[e.Number] = receipt
		}
		o.offered = e.Number
	}
}

// review withdraws an outbox only when it is missed twice, since the list may be older than an Offer.
func (d *Dispatcher) review(owned []room.Room) {
	for _, r := range owned {
		d.Offer(r)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for name, o := range d.rooms {
		if o.missed {
			delete(d.rooms, name)
			for number := range o.waiting {
				if d.awaited[eventID{name, number}] == nil {
					d.sender.Withdraw(name, number)
				}
			}
		}
		o.missed = true
	}
}

// Reaches is false while this node cannot connect to the receiver.
func (d *Dispatcher) Reaches() bool { return d.sender.Reaches() }

// Delivered reports whether a room's record may drop an event.
func (d *Dispatcher) Delivered(name string, number uint64) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	o := d.rooms[name]
	return o != nil && number <= o.offered && o.waiting[number] == ""
}

func (d *Dispatcher) done(name string, number uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if o := d.rooms[name]; o != nil && o.waiting[number] != "" {
		d.receipts.issue(o.room, o.waiting[number])
		delete(o.waiting, number)
	}
	d.settle(eventID{name, number})
}

// render gives a bill its room.Batch as Source.
func render(roomID, outbox, metadata string, e room.Event) webhook.Event {
	data := apiclient.EventData{Room: roomID, Lesson: apiclient.LessonIDOf(roomID, e.Lesson), Member: e.Member, Location: e.Location, Missing: e.Missing, Further: e.Further}
	data.Metadata = json.RawMessage(metadata)
	if e.Started != 0 {
		data.Started = e.Started.Time()
	}
	var source any
	switch {
	case e.Type == room.LessonEnded:
		data.Attendance = new(apiclient.AttendanceOf(roomID, e.Stays))
		source = room.Batch{Room: roomID, Outbox: outbox, Events: []room.Event{e}, Metadata: metadata}
	case e.Type == room.ReportReady:
		if data.Location = apiclient.ReportPath(roomID, quality.Around(e.Started.Time(), e.At.Time())); e.Lesson != 0 {
			data.Location += "&lesson=" + data.Lesson
		} else if e.OfLesson {
			data.Location += "&lesson=true"
		}
	case len(e.Stays) > 0:
		data.Stay = new(apiclient.StayOf(roomID, e.Stays[0]))
	}
	encoded, _ := json.Marshal(data) // it has only plain fields
	return webhook.Event{Outbox: outbox, Number: e.Number, Name: e.Name, Source: source, Type: string(e.Type), Timestamp: e.At.Time(), Data: encoded}
}
