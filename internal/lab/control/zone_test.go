package control

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/store/storetest"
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
	held      map[string]room.Room // by their owners
	heirs     map[string]string    // by room
	began     time.Time
	takeovers timings
	left      sync.WaitGroup
}

func (z *zoneLoss) got(relay string, rooms ...room.Room) {
	z.mu.Lock()
	defer z.mu.Unlock()
	for _, r := range rooms {
		if r.Owner != relay || r.Revision <= z.held[r.ID].Revision {
			continue
		}
		if z.held[r.ID] = r; z.heirs[r.ID] == relay {
			delete(z.heirs, r.ID)
			z.takeovers.add(time.Since(z.began), nil)
			z.left.Done()
		}
	}
}

// BenchmarkZone times a zone's takeovers on a store that has lost a member and has a leader, beside -rate joins a second.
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
	z, informed := &zoneLoss{held: map[string]room.Room{}, heirs: map[string]string{}}, map[room.Succession][]string{}
	for _, record := range r.fillZones(b) {
		if isLost(indexOf(record.Owner)) {
			z.heirs[record.ID] = record.Standby
			if of := record.Succession(); !slices.Contains(informed[of], record.SecondStandby) {
				informed[of] = append(informed[of], record.SecondStandby)
			}
		}
	}
	z.left.Add(len(z.heirs))
	local.Stop(0)
	for i, s := range r.stores {
		if isLost(i) {
			s.Close()
			continue
		}
		caughtUp := make(chan struct{})
		done := sync.OnceFunc(func() { close(caughtUp) })
		go s.WatchAssigned(b.Context(), relayName(i), func(batch store.Batch[room.Room]) { z.got(relayName(i), batch.Put...); done() })
		<-caughtUp
	}

	const before, after = 3, 3 // seconds of joins
	var joins, successions timings
	var all sync.WaitGroup
	all.Go(func() { r.rush(b, z, (before+after)**rate, &joins) })
	time.Sleep(before * time.Second)
	z.mu.Lock()
	z.began = time.Now()
	z.mu.Unlock()
	for of, others := range informed {
		all.Go(func() {
			_, err := r.stores[indexOf(of.Heir)].Succeed(b.Context(), of, others)
			successions.add(time.Since(z.began), err)
		})
	}
	all.Wait()
	if successions.print(b, "store a succession"); successions.failures == 0 {
		z.left.Wait()
	}
	z.takeovers.print(b, "an heir has a room")
	joins.print(b, "store a join")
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
func (r *simulatedRelays) rush(b *testing.B, z *zoneLoss, count int, joins *timings) {
	var joining sync.WaitGroup
	defer joining.Wait()
	for n, i, start := 0, 0, time.Now(); n < count; i++ {
		id := i * 7919 % *rooms
		if isLost(id % *relays) {
			continue
		}
		due := start.Add(time.Duration(n) * time.Second / time.Duration(*rate))
		time.Sleep(time.Until(due))
		n++
		joining.Go(func() {
			z.mu.Lock()
			known := z.held[lessonID(id)]
			z.mu.Unlock()
			_, err := r.stores[id%*relays].UpdateFrom(b.Context(), known, func(record *room.Room) error { record.Attend(time.Now()); return nil })
			joins.add(time.Since(due), err)
		})
	}
}
