package control

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/brightbay/brightrelay/internal/platform/pki"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

var (
	relays        = flag.Int("relays", 40, "simulated relays in BenchmarkStore")
	remoteMembers = flag.String("store-members", "", "with -keys: use this running store in BenchmarkStore")
)

// standbys is how many relays share one relay's rooms, as in the cluster.
const standbys = 16

// simulatedRelays have each their own connections to the store and their own
// watch, and make the writes that real relays make. They have no clients.
type simulatedRelays struct {
	stores  []*store.Store
	members []*store.Store // unless they are remote
	lag     timings        // from a join's write being planned until a watch has it
}

func relayName(i int) string { return fmt.Sprint("simulated-", i%*relays) }

// BenchmarkStore loads the store as a full cluster does, with every room in a lesson.
func BenchmarkStore(b *testing.B) {
	r, ctx := connectRelays(b), b.Context()
	repeat(b, "fill the store", 1, func(int) error { return r.fill(ctx) })
	repeat(b, "all relays read their rooms at once", 1, func(int) error { r.watch(b, *relays); return nil })
	atRate(b, "store a join", int(cmp.Or(*duration, time.Minute).Seconds())**rate, func(i int) error {
		id := i * 7919 % *rooms
		_, err := r.stores[id%*relays].Update(ctx, lessonID(id), func(record *room.Room) error {
			record.Used = time.Now()
			return nil
		})
		return err
	})
	r.lag.print(b, "a join reaches a watch")
	repeat(b, "take over a dead relay's rooms", 5, func(dead int) error { return r.takeOver(ctx, dead) })
}

func connectRelays(b *testing.B) *simulatedRelays {
	config, r := withEvents(), &simulatedRelays{}
	if *remoteMembers == "" {
		local := storetest.NewCluster(b, 3)
		config.Members, config.Keys, r.members = local.Members, local.Keys, local.Stores
	} else {
		keys, err := pki.Load(*remoteKeys)
		must(b, err)
		config.Members, config.Keys = map[string]string{}, keys
		for entry := range strings.SplitSeq(*remoteMembers, ",") {
			name, address, _ := strings.Cut(entry, "=")
			config.Members[name] = address
		}
	}
	for range *relays {
		s, err := store.Open(config)
		must(b, err)
		b.Cleanup(s.Close)
		r.stores = append(r.stores, s)
	}
	return r
}

// membersCPU is the time that they have used in all, or zero if that is not known.
func (r *simulatedRelays) membersCPU() (total time.Duration) {
	for _, member := range r.members {
		if process, err := procfs.NewProc(member.Stats().PID); err == nil {
			stat, _ := process.Stat()
			total += time.Duration(stat.CPUTime() * float64(time.Second))
		}
	}
	return total
}

func (r *simulatedRelays) fill(ctx context.Context) error {
	index := map[string]int{}
	var ids []string
	for i := range *rooms {
		ids, index[lessonID(i)] = append(ids, lessonID(i)), i
	}
	var filling errgroup.Group
	filling.SetLimit(3)
	for batch := range slices.Chunk(ids, 500) {
		filling.Go(func() error {
			return firstError(r.stores[0].UpsertMany(ctx, batch, func(record *room.Room) (err error) {
				i := index[record.ID]
				record.Owner, record.Standby, record.Clients = relayName(i), relayName(i+1 + i / *relays % standbys), nil
				for _, m := range class(i) {
					err = cmp.Or(err, record.SetMember(m.ID, m.Name, m.Role))
					record.Clients = append(record.Clients, room.ClientKey(m.ID, "0123456789abcdef"))
				}
				return err
			}))
		})
	}
	return filling.Wait()
}

// watch returns once every relay has its first batch. So many start together.
func (r *simulatedRelays) watch(b *testing.B, together int) {
	var caughtUp sync.WaitGroup
	for i, s := range r.stores {
		if i%together == 0 {
			caughtUp.Wait()
		}
		caughtUp.Add(1)
		done := sync.OnceFunc(caughtUp.Done)
		go s.WatchAssigned(b.Context(), relayName(i), func(batch store.Batch[room.Room]) {
			for _, record := range batch.Put {
				if !batch.Reset && len(record.Former) == 0 {
					r.lag.add(time.Since(record.Used), nil)
				}
			}
			done()
		})
	}
	caughtUp.Wait()
}

// takeOver has all the standbys of one relay take their shares at once.
func (r *simulatedRelays) takeOver(ctx context.Context, dead int) error {
	shares := make([][]string, standbys)
	for i := dead; i < *rooms; i += *relays {
		shares[i / *relays % standbys] = append(shares[i / *relays % standbys], lessonID(i))
	}
	failures := make([]error, standbys)
	var all sync.WaitGroup
	for i, ids := range shares {
		heir := (dead + 1 + i) % *relays
		all.Go(func() {
			failures[i] = firstError(r.stores[heir].UpdateMany(ctx, ids, func(record *room.Room) error {
				record.Promote(relayName(heir), record.Epoch+1)
				return nil
			}))
		})
	}
	all.Wait()
	return cmp.Or(failures...)
}

func firstError(results []store.Result) (err error) {
	for _, result := range results {
		err = cmp.Or(err, result.Err)
	}
	return err
}
