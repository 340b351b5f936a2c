package bills_test

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/compat"
	"github.com/brightbay/brightrelay/internal/store/layout"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// A school is one permanent room in virtual time, with a backend that makes every changing call of the API while relays fail.
// The API, the store, the lessons and the keepers are the product's. The model has etcd, the network, the clients and the cluster's choice of relays.
// See journal/model-of-bills.md.

var (
	schools     = flag.Uint64("schools", 12, "how many seeds of the school to play")
	firstSchool = flag.Uint64("first-school", 0, "the first of those")
)

const (
	roomID = "maths"
	tick   = 500 * time.Millisecond
	// Things happen for busyFor, and then settle.
	busyFor, settlesFor = 4 * time.Minute, 4 * time.Minute
)

type school struct {
	*testing.T
	random *rand.Rand
	start  time.Time
	step   int
	log    []string

	// These are drawn for each seed.
	faulty     bool
	storeEvery int // steps, for a book
	callsEvery int // steps, on average
	// slack is for the clocks, and for the milliseconds between a write and the school's note of it.
	slack time.Duration
	// raiseAt, unless zero, is the step until which the cluster has version 3, and mirror calls have no stamps. At rebuildAt the store is lost.
	raiseAt, rebuildAt int

	etcd        *etcd
	store       *store.Store
	storeBackAt time.Time
	// acting is the node whose turn it is. The store goes by its clock and its deliveries.
	acting atomic.Pointer[node]
	// states has all that the room has been.
	states []*state

	api     http.Handler
	backend backend
	nodes   []*node
	people  []*person
	// late has what is on its way.
	late []delayed

	truth    truth
	received []received
}

// state is a stored record, or the lack of one.
type state struct {
	room.Room
	exists bool
	life   int // by the school's own count
	at     time.Time
	index  int
}

type delayed struct {
	at time.Time
	do func()
}

func TestEveryBillIsRightWhateverTheBackendDoes(t *testing.T) {
	for seed := *firstSchool; seed < *firstSchool+*schools; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				s := newSchool(t, seed)
				defer func() { s.store.Close() }()
				s.play()
				if wrong := s.judge(); len(wrong) > 0 {
					t.Errorf("seed %d: %s\n%s", seed, strings.Join(wrong, "; "), strings.Join(s.log, "\n"))
				}
			})
		})
	}
}

func newSchool(t *testing.T, seed uint64) *school {
	time.Sleep(30 * 365 * 24 * time.Hour) // virtual time begins in 2000
	s := &school{T: t, random: rand.New(rand.NewPCG(seed, 3)), start: time.Now(), faulty: seed%4 > 0, storeEvery: []int{20, 20, 4}[seed%3]}
	s.callsEvery = pick(s, 12, 30, 60)
	switch someStep := 100 + s.random.IntN(300); seed % 7 {
	case 5:
		s.raiseAt = someStep
	case 6:
		s.rebuildAt = someStep
	}
	s.states = []*state{{Room: room.Room{ID: roomID}, at: s.start}}
	for _, name := range []string{"a", "b", "c"} {
		n := &node{school: s, name: name}
		if seed%5 == 4 {
			n.skew = s.between(0, mostSkew)
		}
		s.nodes, s.slack = append(s.nodes, n), max(s.slack, n.skew+20*time.Millisecond)
	}
	for _, id := range memberIDs {
		s.people = append(s.people, &person{school: s, id: id})
	}
	s.people = append(s.people, &person{school: s, id: room.RecorderID})
	s.acting.Store(s.nodes[0])
	s.openStore()
	return s
}

// openStore begins with an empty one.
func (s *school) openStore() {
	var err error
	s.etcd = newEtcd()
	s.store, err = store.Open(store.Config{
		External: []string{"etcd:2379"}, Simulated: s.etcd.answer, Now: s.timeOfDay,
		Delivered: func(outbox string, number uint64) bool { return s.acting.Load().delivered[eventNumber{outbox, number}] },
	})
	s.must(err)
	synctest.Wait()
	s.api = s.newAPI()
}

func (s *school) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatalf("%v\n%s", err, strings.Join(s.log, "\n"))
	}
}

func (s *school) timeOfDay() time.Time { return s.acting.Load().timeOfDay() }

func (s *school) second(at room.Millis) float64 { return at.Time().Sub(s.start).Seconds() }

func (s *school) note(what ...any) {
	s.log = append(s.log, fmt.Sprintf("%7.3f %s", time.Since(s.start).Seconds(), strings.TrimSpace(fmt.Sprintln(what...))))
}

func (s *school) oneIn(n int) bool { return s.random.IntN(n) == 0 }

func (s *school) between(least, most time.Duration) time.Duration {
	return least + time.Duration(s.random.Int64N(int64(most-least)/1e6))*time.Millisecond
}

func pick[T any](s *school, among ...T) T { return among[s.random.IntN(len(among))] }

// gap is clearly shorter or longer than a leave.
func (s *school) gap() time.Duration {
	return time.Duration(pick(s, 1, 2, 5, 10, 20, 25, 70)) * time.Second
}

func (s *school) after(delay time.Duration, do func()) {
	s.late = append(s.late, delayed{time.Now().Add(delay), do})
}

// pause keeps two things from sharing a millisecond.
func (*school) pause() {
	time.Sleep(time.Millisecond)
	synctest.Wait()
}

func (s *school) isBusy() bool { return s.step < int(busyFor/tick) }

// stored returns the room's present state.
func (s *school) stored() *state {
	last := s.states[len(s.states)-1]
	revision := s.etcd.lastWrite(layout.Rooms + roomID)
	if revision == last.Revision {
		return last
	}
	record, err := s.store.Get(s.Context(), roomID)
	next := &state{Room: record, exists: err == nil, life: last.life, at: time.Now(), index: len(s.states)}
	if !errors.Is(err, store.ErrNotFound) {
		s.must(err)
	}
	if next.ID, next.Revision = roomID, revision; next.isOpen() && !last.isOpen() {
		next.life++
	}
	s.states = append(s.states, next)
	return next
}

func (st *state) isOpen() bool { return st.exists && !st.Closed }

func (s *school) node(name string) *node {
	if i := slices.IndexFunc(s.nodes, func(n *node) bool { return n.name == name }); i >= 0 {
		return s.nodes[i]
	}
	return &node{school: s}
}

// anyNode returns one that has the store, or nil.
func (s *school) anyNode() *node {
	if able := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return !n.hasStore() }); len(able) > 0 {
		return pick(s, able...)
	}
	return nil
}

func (s *school) play() {
	for s.step = range int((busyFor + settlesFor) / tick) {
		time.Sleep(time.Until(s.start.Add(time.Duration(s.step) * tick)))
		if s.pause(); s.step == s.rebuildAt && s.step > 0 {
			s.rebuild()
		}
		for _, n := range s.nodes {
			n.wake()
		}
		due := s.late
		s.late = nil
		for _, each := range due {
			if time.Now().Before(each.at) {
				s.late = append(s.late, each)
			} else {
				s.pause()
				each.do()
			}
		}
		if s.isBusy() {
			s.disturb()
			s.useAPI()
		}
		s.lead()
		for _, p := range s.people {
			s.pause()
			p.act()
		}
		for _, n := range s.nodes {
			s.pause()
			n.upkeep()
		}
	}
	for _, n := range s.nodes {
		n.owe(time.Now())
	}
}

// rebuild stops every node, and restores a backup into an empty store before anyone uses that. What only the lost store had is owed no more.
func (s *school) rebuild() {
	if s.oneIn(2) { // as from a member's disk
		s.backend.takeBackup()
	}
	for _, n := range s.nodes {
		n.crash(true, 0)
		n.upAt, n.healsAt, n.storeAt = time.Time{}, time.Time{}, time.Time{}
	}
	s.note("rebuild")
	s.store.Close()
	s.truth.owed, s.late = nil, nil
	s.states = append(s.states, &state{Room: room.Room{ID: roomID}, life: s.states[len(s.states)-1].life, at: time.Now(), index: len(s.states)})
	s.openStore()
	for _, n := range s.nodes {
		s.pause()
		n.wake()
	}
	s.backend.restore()
}

// isOlder reports whether the cluster is yet to be raised to version 4.
func (s *school) isOlder() bool { return s.raiseAt > 0 && s.store.Version() < compat.Newest }

func (s *school) disturb() {
	n, away := cmp.Or(pick(s, nil, s.node(s.stored().Owner)), pick(s, s.nodes...)), s.gap()
	switch dice := s.random.IntN(400); {
	case !s.faulty || n.keeper == nil:
	case dice < 3:
		n.crash(!s.oneIn(3), away)
	case dice < 4:
		keepsDisk := !s.oneIn(3)
		for _, n := range s.nodes {
			n.crash(keepsDisk, away+s.between(0, 3*time.Second))
		}
	case dice < 8:
		n.healsAt, n.keepsClass = time.Now().Add(away), s.oneIn(2)
		s.note("cut", n.name, "for", away, "with its class:", n.keepsClass)
	case dice < 10:
		s.storeBackAt = time.Now().Add(away)
		for _, n := range s.nodes {
			n.storeAt = s.storeBackAt.Add(pick(s, 0, s.between(0, 6*time.Second)))
		}
		s.note("outage for", away)
		s.after(away+s.between(0, 8*time.Second), pick(s, s.backend.endLesson, s.backend.deleteRoom, s.backend.anyCall)) // a call that has waited
	case dice < 14:
		n.lagsUntil = time.Now().Add(s.between(time.Second, 5*time.Second))
		s.note("the watch of", n.name, "lags for", time.Until(n.lagsUntil))
	}
}

// lead replaces a lost owner and a lost standby, a second or two late.
func (s *school) lead() {
	r := s.stored()
	owner, standby := s.node(r.Owner), s.node(r.Standby)
	switch {
	case !s.oneIn(3):
	case standby.hasStore() && (!owner.hasStore() || owner.draining && !standby.draining):
		s.note("takeover by", standby.name)
		standby.write(room.Handover{From: r.Tenure(), To: standby.name}.Apply)
	case owner.hasStore() && !standby.hasStore():
		if next := s.anyNode(); next != owner && !r.IsFormer(next.name) {
			owner.write(func(r *room.Room) { r.SetStandbys([]string{next.name}) })
		}
	}
}
