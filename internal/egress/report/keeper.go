// Package report keeps each lesson's samples and events, and puts its report together. Only erasures go through the store.
//
// A relay collects a part for each room, and writes it to the archive or else to its own disk. Meanwhile it sends
// each entry to one partner, which writes what the relay does not live to. A reader asks every relay and
// the archive, and drops what it gets twice. See journal/reports.md.
package report

import (
	"cmp"
	"context"
	"crypto/rand"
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
	// Place, unless nil, returns the ID of Archive's, if that is known. DiskPath is Disk's.
	Place    func() string
	DiskPath string
	// Draft, unless empty, is the file that keeps what is still to be written.
	Draft string
	// With no DiskBytes, Disk and Draft are only read and emptied.
	DiskBytes int64
	// Leaves says that the relay takes itself off the list when it stops, so its disk may never be seen again.
	Leaves bool
	Keep   time.Duration
	Now    func() time.Time
	Log    *slog.Logger
}

// Cluster is what a Keeper needs of the other relays.
type Cluster interface {
	// Partners lists them, the best to hold this relay's copies first.
	Partners() []string
	// Zones has each relay's, and this one's too.
	Zones() map[string]string
	// Living divides them into those that are alive and the others.
	Living(ctx context.Context) (alive, dead []string, err error)
	// AskKeeper passes a request to a relay's Keeper.Answer.
	AskKeeper(ctx context.Context, relay string, r Request) (Reply, error)
	// Sweeps reports whether this node should expire the archive's reports.
	Sweeps(ctx context.Context) bool
	// Processes changes whenever a relay comes, goes or restarts.
	Processes(ctx context.Context) string
	// Draining reports whether this relay is.
	Draining() bool
	// KnowsTime is false while the time of day rests on one clock that others could check.
	KnowsTime() bool
	// ProvenTime has passed, even if the only clock was set forward within the span.
	ProvenTime(span time.Duration) time.Time
}

// Registry is the store's list of jobs and holders. store.Store documents its methods.
type Registry interface {
	archive.Registry
	JobsAfter(ctx context.Context, cursor room.JobNumber) (room.Work, error)
	DraftKey(ctx context.Context) (key string, counter room.JobNumber, err error)
	RaiseCounter(ctx context.Context, to room.JobCounter) (room.JobCounter, error)
	OtherPlaces(ctx context.Context, kind room.HolderKind, places []string) ([]string, error)
	ForgetDisk(ctx context.Context, id, heir string, generation room.Millis) error
	EachErasure(ctx context.Context, visit func(room.Erasure) error) error
	DropErasures(ctx context.Context, before time.Time) error
}

// Keeper is one node's share of the reports. It is safe for concurrent use.
type Keeper struct {
	// Cluster and Registry must be set before any use but Add.
	Cluster  Cluster
	Registry Registry

	config  Config
	process string // tells this run of the relay from its others
	// Anybody can be refused, and must not fill the log or the disk by that.
	refusals, strangers *rate.Limiter
	eachRefused         *perkey.Limiter[refused] // so that none uses up the others' share
	reading             chan struct{}
	// namedSince, once it is known, is the Since of the jobs' counter.
	namedSince atomic.Int64

	warn, warnErasing       rate.Sometimes
	dropped, failed         atomic.Uint64
	partner                 partner          // for copy alone
	daySizes                map[string]int64 // for sweep alone
	notesSweptAt            time.Time        // for sweep alone
	uploadFailed            bool             // for sweep alone
	reshuffled              atomic.Bool      // replicas have come or gone, so daySizes is out of date
	diskUsed                atomic.Int64
	measured                atomic.Bool // diskUsed includes what earlier processes wrote
	toArchive, toDisk       *archive.Guard
	expiring, learning      archive.Turns
	stopping, emptied       atomic.Bool
	counter                 atomic.Int64 // as in Counter; it changes under mu
	archiveListed           atomic.Bool  // as a holder
	diskChore, archiveChore archive.Chore

	listing    archive.Turns // guards the next two
	diskID     string
	generation *archive.Generation // under that ID
	listed     bool                // the disk, as a holder

	mu        sync.Mutex
	open      map[source]*part
	sealed    []*part // these no longer change, and wait to be written
	unsent    Copy
	undrafted []draftEntry
	drafted   draftState
	holder    string               // the process that took the last Copy
	uncopied  bool                 // some entries were too many to wait in unsent
	unshared  []*part              // sealed ones that no other relay has
	spent     []begun              // the notes of parts that have been written
	heard     map[string]time.Time // when each other process last sent a Copy, if that was within silentFor
	jobs      map[string][]learned // those that the store keeps, by room
	dated     map[string]time.Time // likewise, the erasures of earlier releases
	writing   map[*writing]bool
	// These are from the store's counter: its first value in this process, and its last Dropped.
	firstCounter, droppedJobs room.JobNumber
	moves                     map[memberOf]quality.Entry // those since an erasure, of members who have yet to be heard
}

type source struct {
	room, relay, process string
	placeless            bool // as in Copy
	lesson               room.Millis
	erasure              room.JobNumber // of a partner's copy
}

type memberOf struct{ room, member string }

type refused struct{ room, member, reason string }

// NewKeeper returns one that writes and copies nothing until Run.
func NewKeeper(config Config) *Keeper {
	return &Keeper{
		config: config, refusals: rate.NewLimiter(200, 4000), strangers: rate.NewLimiter(1, 20), reading: make(chan struct{}, maxReading),
		warn: rate.Sometimes{Interval: time.Minute}, daySizes: map[string]int64{}, open: map[source]*part{},
		eachRefused: perkey.NewLimiter[refused](time.Second, 100), moves: map[memberOf]quality.Entry{},
		process: rand.Text(), toArchive: archive.NewGuard(config.Archive), toDisk: archive.NewGuard(config.Disk), expiring: make(archive.Turns, 1), heard: map[string]time.Time{},
		learning: make(archive.Turns, 1), listing: make(archive.Turns, 1), jobs: map[string][]learned{}, writing: map[*writing]bool{},
		diskChore: archive.NewChore(), archiveChore: archive.NewChore(), warnErasing: rate.Sometimes{Interval: time.Minute},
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
	if e.Event != nil && e.Event.Type == quality.Refused { // who refuses a join may not have the room's record
		e.Lesson = int64(k.lessonIn(e.Room))
	}
	if move, ok := k.passMove(e); ok {
		k.addOwn(move)
	}
	k.addOwn(e)
}

func (k *Keeper) addOwn(e quality.Entry) {
	if k.isErased(e) {
		return
	}
	from := source{room: e.Room, relay: k.config.Relay, process: k.process, lesson: room.Millis(e.Lesson)}
	if e.Erasure = int64(k.Counter()); k.open[from] != nil {
		e.Erasure = int64(k.open[from].Erasure)
	}
	k.noteForDraft(from, e)
	if k.add(from, e); len(k.unsent.Entries) >= maxUnsent {
		k.uncopied = true
	} else {
		k.unsent.Entries = append(k.unsent.Entries, e)
	}
}

// lessonIn returns the latest that this relay is reporting of a room, if any. It needs mu held.
func (k *Keeper) lessonIn(id string) (lesson room.Millis) {
	for from := range k.open {
		if from.room == id && from.process == k.process {
			lesson = max(lesson, from.lesson)
		}
	}
	return lesson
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

func (k *Keeper) add(from source, e quality.Entry) {
	if k.open[from] == nil {
		k.open[from] = &part{
			Version: formatVersion, Room: e.Room, Relay: from.relay, Lesson: from.lesson, Erasure: room.JobNumber(e.Erasure),
			Lasting: true, Heard: map[string]time.Time{}, packed: map[string]packed{},
		}
	}
	k.open[from].add(e)
}

// Run copies, writes and expires until ctx ends. Then it writes all that it holds, and sees that others have it.
func (k *Keeper) Run(ctx context.Context) {
	last, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	var tasks, writers sync.WaitGroup
	tasks.Go(func() {
		for wait.Sleep(ctx, copyEvery) {
			k.copy(ctx)
		}
		if k.config.Archive == nil {
			if k.copy(last); k.partner.name == "" && !k.writesDisk() { // its partner is stopping too
				k.noteHolder("")
				k.shareUnshared(last)
			}
		}
	})
	written := make(chan struct{})
	if k.config.Draft != "" {
		writers.Go(func() { k.keepDraft(ctx, written) })
	}
	writers.Go(func() {
		defer close(written)
		for wait.Sleep(ctx, writeEvery) {
			k.seal(k.isDue)
			k.writeSealed(ctx)
			k.shareUnshared(ctx)
		}
		k.stopping.Store(true)
		k.seal(func(*part) bool { return true })
		k.writeSealed(last)
	})
	writers.Go(func() {
		for wait.Sleep(ctx, writeEvery) {
			k.noteBegun(ctx)
			k.dropSpent(ctx)
		}
	})
	writers.Go(func() {
		if k.writesDisk() {
			_, _ = k.measureDisk(ctx) // each sweep tries again
		}
		for pause := time.Minute; k.awaitSweep(ctx, pause); pause = sweepEvery {
			k.sweep(ctx)
		}
	})
	if k.config.Archive == nil && k.config.Disk != nil {
		writers.Go(func() { k.tendReplicas(ctx) })
	}
	if k.config.Disk != nil {
		writers.Go(func() { k.chore(ctx, k.diskChore, followEvery, k.tendDisk) })
	}
	if k.config.Archive != nil {
		tasks.Go(func() { k.chore(ctx, k.archiveChore, followEvery, k.tendArchive) })
	}
	tasks.Go(func() { k.followJobs(ctx) })
	tasks.Go(func() { k.chore(ctx, archive.NewChore(), rereadEvery, k.followDated) })
	tasks.Go(func() { writers.Wait(); k.leaveDisk(last) })
	go func() { tasks.Wait(); cancel() }()
	<-ctx.Done()
	wait.Sleep(last, stopWithin) // a disk that hangs heeds no context
}

// leaveDisk sees that nothing is lost if this relay never returns.
func (k *Keeper) leaveDisk(ctx context.Context) {
	if k.config.Disk == nil {
		return
	}
	uploading, cancel := context.WithTimeout(ctx, stopWithin/4)
	defer cancel()
	_ = k.upload(uploading) // other relays get the rest
	if k.config.Leaves {
		for try := 0; try < 2 && !k.emptied.Load(); try++ { // a taker is given up at its first failure
			k.emptied.Store(k.handOver(ctx) == nil)
		}
	} else {
		_ = k.repair(ctx) // it stays listed, so readers will miss it
	}
	unlisting, cancel := context.WithTimeout(ctx, unlistWithin)
	defer cancel()
	_, _ = k.unlist(unlisting) // or else erasures wait for the disk until it returns or is forgotten
}

// LeftReports reports, once Run has returned, whether the disk of a relay that Leaves may still hold any.
func (k *Keeper) LeftReports() bool {
	return k.config.Leaves && k.config.Disk != nil && !k.emptied.Load()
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
