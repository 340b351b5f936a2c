package control

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

var (
	zoneReads  = flag.Int("reads", 6000, "reads of rooms a second in BenchmarkZone, as by tickets and dials")
	zoneSpread = flag.Duration("spread", 2*time.Second, "the time over which the successions of BenchmarkZone begin")
)

// Every third relay is in the zone that is lost.
func isLost(relay int) bool { return relay%3 == 0 }

// standbyOf returns one of the next relays that are in another zone than these.
func standbyOf(nth int, taken ...int) int {
	for i := taken[0] + 1; ; i++ {
		if !slices.ContainsFunc(taken, func(relay int) bool { return relay%3 == i%*relays%3 }) {
			if nth--; nth < 0 {
				return i % *relays
			}
		}
	}
}

// zoneLoss is what the surviving relays hold, and the rooms that they have yet to get.
type zoneLoss struct {
	mu        sync.Mutex
	held      map[string]room.Room       // by their owners
	heirs     map[string]room.Succession // by room
	pairs     map[room.Succession]*zonePair
	records   []room.Room // as they were first stored
	takeovers timings
	welcomes  timings
	left      sync.WaitGroup
}

type zonePair struct {
	informed []string
	due      atomic.Pointer[time.Time]
	stored   atomic.Bool
}

// read checks that a room is on its heir once the succession is stored, and not before that has begun.
func (z *zoneLoss) read(b *testing.B, s *store.Store, record room.Room) error {
	pair := cmp.Or(z.pairs[record.Succession()], &zonePair{})
	moved := pair.stored.Load()
	r, err := s.Get(b.Context(), record.ID)
	if err == nil && (r.Owner != record.Owner || moved) && (r.Owner != record.Standby || pair.due.Load() == nil) {
		return fmt.Errorf("room %s is on %s", r.ID, r.Owner)
	}
	return err
}

// got has an heir read each room that it gets, as it does for its first welcome.
func (z *zoneLoss) got(b *testing.B, s *store.Store, relay string, rooms ...room.Room) {
	z.mu.Lock()
	defer z.mu.Unlock()
	for _, r := range rooms {
		if r.Owner != relay || r.Revision <= z.held[r.ID].Revision {
			continue
		}
		z.held[r.ID] = r
		if of := z.heirs[r.ID]; of.Heir == relay {
			delete(z.heirs, r.ID)
			due := *z.pairs[of].due.Load()
			z.takeovers.add(time.Since(due), nil)
			go func() {
				defer z.left.Done()
				read, err := s.Get(b.Context(), r.ID)
				if err == nil && read.Owner != relay {
					err = fmt.Errorf("room %s is back on %s", r.ID, read.Owner)
				}
				z.welcomes.add(time.Since(due), err)
			}()
		}
	}
}

// BenchmarkZone times a zone's takeovers on a store that has lost a member and has a leader, beside -rate joins and -reads a second.
func BenchmarkZone(b *testing.B) {
	local, config, r := storetest.NewCluster(b, 3), withEvents(), &simulatedRelays{}
	config.Members, config.Keys = local.Members, local.Keys
	for range *relays {
		s, err := store.Open(config)
		must(b, err)
		b.Cleanup(s.Close)
		r.stores = append(r.stores, s)
	}
	r.turnOnEvents(b)
	z := &zoneLoss{held: map[string]room.Room{}, heirs: map[string]room.Succession{}, pairs: map[room.Succession]*zonePair{}, records: r.fillZones(b)}
	for _, record := range z.records {
		if of := record.Succession(); isLost(indexOf(of.Owner)) {
			z.heirs[record.ID], z.pairs[of] = of, cmp.Or(z.pairs[of], &zonePair{})
			if pair := z.pairs[of]; !slices.Contains(pair.informed, record.SecondStandby) {
				pair.informed = append(pair.informed, record.SecondStandby)
			}
		}
	}
	z.left.Add(len(z.heirs))
	local.Stop(0)
	r.members = local.Stores[1:]
	for i, s := range r.stores {
		if isLost(i) {
			s.Close()
			continue
		}
		caughtUp := make(chan struct{})
		done := sync.OnceFunc(func() { close(caughtUp) })
		go s.WatchAssigned(b.Context(), relayName(i), func(batch store.Batch[room.Room]) { z.got(b, s, relayName(i), batch.Put...); done() })
		<-caughtUp
	}

	const before, after = 3, 5 // seconds of joins
	var joins, reads, successions timings
	var all sync.WaitGroup
	all.Go(func() { r.rush(b, z, before+after, &joins) })
	all.Go(func() {
		paced((before+after)**zoneReads, (before+after)*time.Second, func(_ int, due time.Time) {
			relay := rand.N(*relays)
			for isLost(relay) {
				relay = rand.N(*relays)
			}
			err := z.read(b, r.stores[relay], z.records[rand.N(1+rand.N(*rooms))]) // some rooms are far busier than others
			reads.add(time.Since(due), err)
		})
	})
	time.Sleep(before * time.Second)
	fmt.Println("the zone is lost")
	used, order := r.membersCPU(), slices.Collect(maps.Keys(z.pairs))
	paced(len(order), *zoneSpread, func(i int, due time.Time) {
		of, pair := order[i], z.pairs[order[i]]
		pair.due.Store(&due)
		_, err := r.stores[indexOf(of.Heir)].Succeed(b.Context(), of, pair.informed)
		pair.stored.Store(err == nil)
		successions.add(time.Since(due), err)
	})
	all.Wait()
	used = r.membersCPU() - used
	if successions.print(b, "store a succession"); successions.failures == 0 {
		z.left.Wait()
	}
	z.takeovers.print(b, "an heir has a room")
	z.welcomes.print(b, "it has read it too")
	reads.print(b, "read a room")
	joins.print(b, "store a join")
	fmt.Println("members' CPU from the loss on:", used)
}

func indexOf(relay string) (i int) {
	_, _ = fmt.Sscanf(relay, "simulated-%d", &i)
	return i
}

func (r *simulatedRelays) fillZones(b *testing.B) (stored []room.Room) {
	index, ids := map[string]int{}, []string{}
	for i := range *rooms {
		ids, index[lessonID(i)] = append(ids, lessonID(i)), i
	}
	for batch := range slices.Chunk(ids, 500) {
		for _, result := range r.stores[0].UpsertMany(b.Context(), batch, func(record *room.Room) (err error) {
			i := index[record.ID]
			owner, nth := i%*relays, i / *relays
			first := standbyOf(nth%standbys, owner)
			record.Owner, record.Standby, record.SecondStandby = relayName(owner), relayName(first), relayName(standbyOf(nth/standbys%(standbys/2), owner, first))
			for _, m := range class(i) {
				err = cmp.Or(err, record.SetMember(m.ID, m.Name, m.Role))
				record.AddClients([]string{room.ClientKey(m.ID, "0123456789abcdef")})
			}
			return err
		}) {
			must(b, result.Err)
			stored = append(stored, result.Room)
		}
	}
	return stored
}

// rush writes each join by itself, to the rooms of the relays that survive.
func (r *simulatedRelays) rush(b *testing.B, z *zoneLoss, seconds int, joins *timings) {
	paced(seconds**rate, time.Duration(seconds)*time.Second, func(i int, due time.Time) {
		id := i * 7919 % *rooms
		for isLost(id % *relays) {
			id = rand.N(*rooms)
		}
		z.mu.Lock()
		known := z.held[lessonID(id)]
		z.mu.Unlock()
		_, err := r.stores[id%*relays].UpdateFrom(b.Context(), known, func(record *room.Room) error { record.Attend(time.Now()); return nil })
		joins.add(time.Since(due), err)
	})
}
