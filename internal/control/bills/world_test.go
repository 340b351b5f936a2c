package bills

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

const tick = 500 * time.Millisecond

// world runs one room on three relays with real Keepers, in virtual time. It keeps its own list of the packets.
type world struct {
	*testing.T
	random     *rand.Rand
	start, now time.Time
	log        []string

	stored      room.Room
	pages       []room.Page
	books       map[string]room.Book
	revisions   map[string]int64
	heartbeats  room.Heartbeats
	backlog     []room.Batch
	remains     []*room.Remains
	storeBackAt time.Time
	// gone says that the store has no such room.
	gone bool

	// received has the first bill of each ID, and delivered those that the store's history has seen taken.
	received       map[string]room.Batch
	delivered      map[string]bool
	receiverBackAt time.Time

	// keepsDisks spares those in crashes, and calm leaves all faults to the script.
	keepsDisks, calm bool
	// checksEvery, unless zero, is how often a standby hears a member, in milliseconds.
	checksEvery room.Millis
	// barred has the members who have been sent to wait.
	barred map[string]bool

	// doubtful is what keepers have shown as such, and mayDoubt says that the script gives them cause.
	doubtful []room.Span
	mayDoubt bool

	relays []*relay
	pupils []*pupil
	// heard has every packet that any relay heard, and owed those of a member who counted, at a serving owner, that a surviving book has.
	heard, owed map[string][]room.Millis
}

type relay struct {
	*world
	name           string
	upAt, healsAt  time.Time
	started        time.Time
	keeper         *Keeper // nil while it is down
	record         room.Room
	hearing        room.Hearing
	served         map[string][]room.Millis // by this process
	disk           disk
	tried          map[string]bool // the bills, by this process
	saved, inStore room.Millis     // when its book last got there
	listened       room.Millis
}

type pupil struct {
	id, client string // the client is empty while they are away
	at         *relay
	silent     bool
	changeAt   time.Time
}

func newWorld(t *testing.T, seed uint64) *world {
	start := time.Unix(1_900_000_000, 0)
	w := &world{
		T: t, random: rand.New(rand.NewPCG(seed, 2)), start: start, now: start, stored: room.New("maths", start),
		received: map[string]room.Batch{}, delivered: map[string]bool{}, barred: map[string]bool{},
		heartbeats: room.Heartbeats{}, books: map[string]room.Book{}, revisions: map[string]int64{}, heard: map[string][]room.Millis{}, owed: map[string][]room.Millis{},
	}
	for _, id := range []string{"ann", "bob"} {
		_ = w.stored.SetMember(id, "", room.Student)
		w.pupils = append(w.pupils, &pupil{id: id})
	}
	for _, name := range []string{"a", "b", "c"} {
		w.relays = append(w.relays, &relay{world: w, name: name})
	}
	return w
}

func (w *world) ms() room.Millis { return room.MillisOf(w.now) }

func (w *world) note(what ...any) {
	w.log = append(w.log, fmt.Sprint(w.now.Sub(w.start).Seconds(), what))
}

func (w *world) relay(name string) *relay {
	if i := slices.IndexFunc(w.relays, func(r *relay) bool { return r.name == name }); i >= 0 {
		return w.relays[i]
	}
	return &relay{world: w}
}

// write is store.Store's planEdit.
func (w *world) write(change store.Change) error {
	before, after := w.stored, w.stored.Clone()
	known := room.Known{Stays: room.StaysIn(w.pages)}
	for _, name := range slices.Sorted(maps.Keys(w.books)) {
		if relay, _, _ := strings.Cut(name, "/"); slices.Contains(before.Bookkeepers(), relay) {
			known.Entries = append(known.Entries, w.books[name]...)
		}
	}
	after.Outbox.On, after.Attendance.Named = true, true
	after.Consult(known)
	after.Suspend(w.heartbeats.Since(0).Until, w.ms())
	if err := change(&after); err != nil {
		return err
	}
	after.Track(&before, w.now)
	w.pages, after.Attendance.NewPages = append(slices.Clip(w.pages[:after.Attendance.Pages-len(after.Attendance.NewPages)]), after.Attendance.NewPages...), nil
	if after.Attendance.Remains != nil {
		w.remains, after.Attendance.Remains = append(w.remains, after.Attendance.Remains), nil
	}
	w.stored = after
	w.stored.Revision++
	return nil
}

func (w *world) edit(change func(*room.Room)) {
	_ = w.write(func(r *room.Room) error { change(r); return nil })
}

func (r *relay) hasStore() bool {
	return r.keeper != nil && !r.now.Before(r.storeBackAt) && !r.now.Before(r.healsAt)
}

func (r *relay) owns() bool { return r.keeper != nil && r.record.Owner == r.name }

func (r *relay) boot() {
	dir := ""
	if len(r.disk.book) > 0 {
		dir = r.TempDir()
		if err := os.WriteFile(filepath.Join(dir, bookFile), r.disk.book.Encode(), 0o600); err != nil {
			r.Fatal(err)
		}
	}
	r.started, r.record, r.hearing, r.listened, r.served = r.now, r.stored.Clone(), room.Hearing{}, r.ms(), map[string][]room.Millis{}
	r.keeper = New(Config{
		Relay: r.name, Process: fmt.Sprint(r.ms()), Dir: dir, Store: r, HasStore: r.hasStore,
		Now: func() time.Time { return r.now }, Sweeps: func(context.Context) bool { return r.hasStore() },
		Alive: func(_ context.Context, names []string) []string {
			return slices.DeleteFunc(names, func(name string) bool { return r.relay(name).keeper == nil })
		},
		Doubted: func(e room.Entry) { r.doubtful = append(r.doubtful, e.Spans...) },
		Heard:   func(string) room.Hearing { return r.hearing.Clone() },
		Rooms: func() []room.Room {
			return slices.DeleteFunc([]room.Room{r.record}, func(held room.Room) bool { return !slices.Contains(held.Relays(), r.name) })
		},
	})
	r.keeper.beat, r.keeper.ledger, r.tried = r.disk.beat, &r.disk, map[string]bool{}
	r.keeper.Start(r.Context())
}

// crash leaves owed what the process had served by the time that its book last got somewhere safe.
func (r *relay) crash(keepsDisk bool, away time.Duration) {
	safe := r.inStore
	if keepsDisk {
		safe = r.saved
	} else if r.disk = (disk{}); safe < room.MillisOf(r.started) { // what it had recalled is lost too
		clear(r.owed)
	}
	r.owe(safe)
	r.keeper, r.upAt = nil, r.now.Add(away)
}

func (r *relay) owe(until room.Millis) {
	for member, packets := range r.served {
		r.owed[member] = append(r.owed[member], slices.DeleteFunc(packets, func(at room.Millis) bool { return at > until })...)
	}
}

// follow applies the stored record.
func (r *relay) follow() {
	if r.record.Revision == r.stored.Revision {
		return
	}
	if r.owns() && r.record.Tenure() != r.stored.Tenure() {
		r.keeper.Lose(r.record, r.stored)
	}
	for _, p := range r.pupils {
		if r.record.HasLetIn(p.id) && !r.stored.HasLetIn(p.id) {
			r.end(p)
		}
	}
	if !r.record.IsSame(r.stored) {
		r.hearing = room.Hearing{}
	}
	r.record = r.stored.Clone()
}

func (r *relay) end(p *pupil) {
	for _, s := range slices.Backward(r.hearing.Spans) {
		if s.Member == p.id {
			if !s.Ended {
				s.Listened, s.Ended = r.ms(), true
				r.hearing.Hear(s)
			}
			return
		}
	}
}

func (r *relay) hear(p *pupil) {
	if r.keeper != nil && r.record.HasLetIn(p.id) {
		member, _ := r.record.Member(p.id)
		r.hearing.Hear(room.Span{Member: p.id, Role: member.Role, From: r.ms(), Until: r.ms(), Listened: r.ms()})
		if r.heard[p.id] = append(r.heard[p.id], r.ms()); r.owns() && r.stored.HasLetIn(p.id) {
			r.served[p.id] = append(r.served[p.id], r.ms())
		}
	}
}

func (r *relay) presence() room.Presence {
	present := room.Presence{Hearing: r.hearing}
	for _, p := range r.pupils {
		if p.at == r {
			present.Clients = append(present.Clients, p.client)
		}
	}
	return present
}

// upkeep is the cluster's. Books go to the store every 2 s or every 10.
func (r *relay) upkeep(step, storeEvery int) {
	if r.owns() {
		r.hearing.Watch(r.listened, r.ms())
		if standby := r.relay(r.record.Standby); standby.keeper != nil && standby.hasStore() == r.hasStore() && step%5 == 0 {
			standby.hearing.Merge(r.hearing)
		}
	}
	r.listened = r.ms()
	r.hearing.DropStored(r.record.Attendance)
	if step%4 == 0 {
		r.keeper.note()
		if !r.disk.full && r.keeper.writeLedger() == nil {
			r.disk.book, r.disk.beat, r.saved = r.keeper.book(func(*entry) bool { return true }), r.keeper.beat, r.ms()
		}
	}
	if !r.hasStore() {
		return
	}
	if step%storeEvery == 0 {
		r.keeper.store(r.Context())
		r.inStore = r.ms()
	}
	if step%int(sweepEvery/tick) == 0 {
		r.keeper.sweep(r.Context())
		r.keeper.Resume(r.Context(), []room.Room{r.stored})
	}
	r.sendBills()
	r.keeper.BillLate(r.Context())
	present, isFormer := r.presence(), func(f room.Former) bool { return f.Relay == r.name }
	if r.owns() && r.stored.Owner == r.name && (!slices.Equal(r.stored.Clients, present.Clients) || r.stored.NeedsObserving(present, r.now)) {
		r.edit(func(rec *room.Room) {
			rec.Clients = present.Clients
			rec.Observe(r.keeper.Complete(*rec, present), r.now)
		})
	} else if !r.owns() && r.stored.IsFormer(r.name) {
		r.edit(func(rec *room.Room) { rec.Former = slices.DeleteFunc(rec.Former, isFormer) })
	}
}

// gap is clearly shorter or longer than a leave.
func (w *world) gap() time.Duration {
	return time.Duration([]int{1, 2, 5, 10, 20, 25, 70}[w.random.IntN(7)]) * time.Second
}

func (w *world) disturb() {
	r, p := w.relays[w.random.IntN(len(w.relays))], w.pupils[w.random.IntN(len(w.pupils))]
	if w.random.IntN(2) == 0 && w.stored.Owner != "" {
		r = w.relay(w.stored.Owner)
	}
	keepsDisk, away := w.random.IntN(3) > 0 || w.keepsDisks, w.gap()
	switch dice := w.random.IntN(400); {
	case r.keeper == nil:
	case dice < 4:
		w.note("crash", r.name, keepsDisk, away)
		r.crash(keepsDisk, away)
	case dice < 5:
		w.note("all crash", keepsDisk, away)
		for _, r := range w.relays {
			if r.keeper != nil {
				r.crash(keepsDisk, away+time.Duration(w.random.IntN(3))*time.Second)
			}
		}
	case dice < 8:
		w.note("cut", r.name, away)
		r.healsAt = w.now.Add(away)
	case dice < 10:
		w.note("outage", away)
		w.storeBackAt = w.now.Add(away)
	case dice < 13 && r.hasStore():
		w.note("waiting", p.id, w.stored.HasLetIn(p.id))
		member, _ := w.stored.Member(p.id)
		member.Waiting, w.barred[p.id] = !member.Waiting, true
		w.edit(func(rec *room.Room) { _ = rec.PutMember(member) })
	}
}

// lead replaces a lost owner and a lost standby, a second or two late.
func (w *world) lead() {
	if w.random.IntN(3) > 0 {
		return
	}
	owner, standby := w.relay(w.stored.Owner), w.relay(w.stored.Standby)
	if !owner.hasStore() && standby.hasStore() {
		w.note("takeover", standby.name)
		before := w.stored.Attendance
		w.edit(func(r *room.Room) { r.Promote(standby.name, r.Epoch+1) })
		if len(w.stored.Clients) > 0 && before.Suspended == w.stored.Attendance.Suspended && fmt.Sprint(before) != fmt.Sprint(w.stored.Attendance) {
			w.Errorf("a takeover has changed %+v to %+v", before, w.stored.Attendance)
		}
	} else if owner.hasStore() && !standby.hasStore() {
		for _, r := range w.relays {
			if r != owner && r.hasStore() && !w.stored.IsFormer(r.name) {
				w.edit(func(rec *room.Room) { rec.Standby = r.name })
			}
		}
	}
}

// join is the cluster's, at the room's owner or else at any relay.
func (w *world) join(p *pupil) {
	r := w.relay(w.stored.Owner)
	orphaned := !r.hasStore() && !w.relay(w.stored.Standby).hasStore()
	if orphaned {
		r = w.relays[w.random.IntN(len(w.relays))]
	}
	if !r.hasStore() {
		return
	}
	w.edit(func(rec *room.Room) {
		if r.keeper.BeforeJoin(rec); orphaned {
			rec.Release()
			rec.Owner = r.name
		} else {
			rec.Observe(r.keeper.Complete(*rec, r.presence()), w.now)
		}
		rec.AddClients([]string{p.client})
	})
	r.follow()
	p.at = r
}

func (w *world) act(p *pupil, mayCome bool) {
	switch here := p.client != "" && !p.silent; {
	case w.now.Before(p.changeAt) && mayCome:
	case !here && mayCome:
		p.client, p.silent, p.changeAt = cmp.Or(p.client, fmt.Sprint(p.id, "/", w.ms())), false, w.now.Add(4*time.Second+2*w.gap())
		w.note("comes", p.id)
	case mayCome && w.random.IntN(2) == 0:
		p.silent, p.changeAt = true, w.now.Add(w.gap())
		w.note("silent", p.id)
	case p.client != "":
		for _, r := range w.relays {
			r.end(p)
		}
		p.client, p.at, p.changeAt = "", nil, w.now.Add(w.gap())
		w.note("leaves", p.id)
	}
	owner := w.relay(w.stored.Owner)
	switch {
	case p.at == nil:
	case p.at.owns() && (p.at == owner || w.random.IntN(40) > 0): // they may stay long with an owner that is cut off
	case owner.owns() && owner != p.at && owner.name == p.at.record.Standby && slices.Contains(w.stored.Clients, p.client):
		p.at = owner
	default:
		p.at = nil
	}
	if p.client == "" || p.silent {
		return
	}
	if p.at == nil && w.random.IntN(3) == 0 {
		w.join(p)
	}
	if p.at != nil {
		p.at.hear(p)
		if standby := w.relay(p.at.record.Standby); standby.record.Owner == p.at.name && p.at.record.HasLetIn(p.id) && w.ms()%max(w.checksEvery, 1) == 0 {
			standby.hear(p)
		}
	}
}

// play has five minutes of faults, and then lets everything settle. Each step begins with the script's, if there is one.
func (w *world) play(storeEvery int, script func(step int)) {
	const faulty, all = int(5 * time.Minute / tick), int(10 * time.Minute / tick)
	for step := range all {
		w.now = w.now.Add(tick)
		if script != nil {
			script(step)
		}
		if step < faulty && !w.calm {
			w.disturb()
		}
		w.lead()
		for _, r := range w.relays {
			if r.keeper == nil && !w.now.Before(r.upAt) && !w.now.Before(w.storeBackAt) && !w.now.Before(r.healsAt) {
				r.boot()
			} else if r.hasStore() {
				r.follow()
			}
		}
		for _, p := range w.pupils {
			w.act(p, step < faulty)
		}
		for _, r := range w.relays {
			if r.hasStore() {
				r.follow()
			}
			if r.keeper != nil {
				r.upkeep(step, storeEvery)
			}
		}
	}
	for _, r := range w.relays {
		r.owe(w.ms())
	}
}
