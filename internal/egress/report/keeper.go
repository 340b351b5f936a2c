// Package report keeps each lesson's samples and events, and puts its report together. It never uses the store.
//
// A relay collects a part for each room, and writes it to the archive or else to its own disk. Meanwhile it sends
// each entry to one partner, which writes what the relay does not live to. A reader asks every relay and
// the archive, and drops what it gets twice. See journal/reports.md.
package report

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/brightbay/brightrelay/internal/control/quality"
	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/platform/perkey"
	"github.com/brightbay/brightrelay/internal/platform/wait"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// Config is what a Keeper needs.
type Config struct {
	Relay string
	// Archive is the cluster's, and Disk this node's own. Either may be nil.
	Archive, Disk archive.Archive
	DiskBytes     int64
	Keep          time.Duration
	Now           func() time.Time
	Log           *slog.Logger
}

// Cluster is what a Keeper needs of the other relays.
type Cluster interface {
	// Partners lists them, the best to hold this relay's copies first.
	Partners() []string
	// Living divides them into those that are alive and the others.
	Living(ctx context.Context) (alive, dead []string, err error)
	// AskKeeper passes a request to a relay's Keeper.Answer.
	AskKeeper(ctx context.Context, relay string, r Request) (Reply, error)
	// Sweeps reports whether this node should expire the archive's reports.
	Sweeps(ctx context.Context) bool
}

// Keeper is one node's share of the reports. It is safe for concurrent use.
type Keeper struct {
	// Cluster must be set before any use but Add.
	Cluster Cluster

	config Config
	// Anybody can be refused, and must not fill the log or the disk by that.
	refusals, strangers *rate.Limiter
	eachRefused         *perkey.Limiter[refused] // so that none uses up the others' share
	reading             chan struct{}
	warn                rate.Sometimes
	dropped, failed     atomic.Uint64
	partner             partner          // for copy alone
	daySizes            map[string]int64 // for sweep alone

	mu     sync.Mutex
	open   map[source]*part
	sealed []*part // these no longer change, and wait to be written
	unsent Copy
}

type source struct{ room, relay string }

type refused struct{ room, member, reason string }

// NewKeeper returns one that writes and copies nothing until Run.
func NewKeeper(config Config) *Keeper {
	return &Keeper{
		config: config, refusals: rate.NewLimiter(200, 4000), strangers: rate.NewLimiter(1, 20), reading: make(chan struct{}, maxReading),
		warn: rate.Sometimes{Interval: time.Minute}, daySizes: map[string]int64{}, open: map[source]*part{},
		eachRefused: perkey.NewLimiter[refused](time.Second, 100),
	}
}

// Add takes an entry of this relay's, dates it, and logs it if it is an event. It never waits.
func (k *Keeper) Add(e quality.Entry) {
	now := k.config.Now().UTC().Truncate(time.Millisecond)
	if s := e.Sample; s != nil {
		s.Time, s.Relay, s.Loss, s.UplinkLoss = now, k.config.Relay, quality.Round(s.Loss), quality.Round(s.UplinkLoss)
	} else if e.Room == "" && !k.strangers.Allow() || e.Event.Type == quality.Refused && !k.notesRefusal(e) {
		return
	} else {
		e.Event.Time, e.Event.Relay = now, cmp.Or(e.Event.Relay, k.config.Relay)
		k.log(e)
	}
	if e.Room == "" || e.Person.ID == room.RecorderID {
		return
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.add(k.config.Relay, e)
	if len(k.unsent.Entries) < maxUnsent {
		k.unsent.Entries = append(k.unsent.Entries, e)
	}
}

func (k *Keeper) notesRefusal(e quality.Entry) bool {
	return (e.Room == "" || k.eachRefused.Allow(refused{e.Room, e.Person.ID, e.Event.Reason})) && k.refusals.Allow()
}

var messages = map[quality.EventType]string{
	quality.Joined: "member joined", quality.Left: "member left", quality.Refused: "join refused", quality.Failed: "join failed", quality.Moved: "member moved",
}

func (k *Keeper) log(e quality.Entry) {
	var attrs []slog.Attr
	for _, field := range [][2]string{{"room", e.Room}, {"member", e.Person.ID}, {"from", e.Event.From}, {"reason", e.Event.Reason}} {
		if field[1] != "" {
			attrs = append(attrs, slog.String(field[0], field[1]))
		}
	}
	k.config.Log.LogAttrs(context.Background(), slog.LevelInfo, messages[e.Event.Type], attrs...)
}

func (k *Keeper) add(relay string, e quality.Entry) {
	p := k.open[source{e.Room, relay}]
	if p == nil {
		p = &part{Version: formatVersion, Room: e.Room, Relay: relay, packed: map[string]packed{}}
		k.open[source{e.Room, relay}] = p
	}
	p.add(e)
}

// Run copies, writes and expires until ctx ends. Then it writes all that it holds.
func (k *Keeper) Run(ctx context.Context) {
	last, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	var tasks sync.WaitGroup
	tasks.Go(func() {
		for wait.Sleep(ctx, copyEvery) {
			k.copy(ctx)
		}
		if k.config.Archive == nil {
			k.copy(last)
		}
	})
	tasks.Go(func() {
		for wait.Sleep(ctx, writeEvery) {
			k.seal(k.isDue)
			k.writeSealed(ctx)
		}
		k.seal(func(*part) bool { return true })
		k.writeSealed(last)
	})
	tasks.Go(func() {
		for pause := time.Minute; wait.Sleep(ctx, pause); pause = sweepEvery {
			k.sweep(ctx)
		}
	})
	go func() { tasks.Wait(); cancel() }()
	<-ctx.Done()
	wait.Sleep(last, stopWithin) // a network file system heeds no context
}

// Describe makes the Keeper a Prometheus collector.
func (k *Keeper) Describe(ch chan<- *prometheus.Desc) { prometheus.DescribeByCollect(k, ch) }

// Collect gives its metrics.
func (k *Keeper) Collect(ch chan<- prometheus.Metric) {
	counter := func(name, help string, value *atomic.Uint64) {
		ch <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, nil), prometheus.CounterValue, float64(value.Load()))
	}
	counter("brightrelay_report_writes_failed_total", "Writes of a report's part that the archive or the disk did not take.", &k.failed)
	counter("brightrelay_report_parts_dropped_total", "Parts of reports that were dropped before their time, for lack of memory or disk.", &k.dropped)
}
