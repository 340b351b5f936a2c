package bills

import (
	"context"
	"fmt"
	"os"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

func idle(dir string) *Keeper {
	return New(Config{Dir: dir, Now: time.Now, Rooms: func() []room.Room { return nil }, HasStore: func() bool { return false }, Relays: func() int { return 1 }})
}

func billOf(id string) room.Batch {
	stays := []room.Stay{{Member: "tutor-" + id, From: 1, Until: 2}, {Member: "student-" + id, From: 1, Until: 2}}
	return room.Batch{Room: id, Outbox: id + "/0123456789abcdef", Events: []room.Event{{Type: room.LessonEnded, Stays: stays}}}
}

func roomsOf(b room.Book) (ids []string) {
	for _, e := range b {
		ids = append(ids, e.Room)
	}
	return ids
}

func TestABillWaitsForTheLedgerButNotForAFrozenDisk(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		k, began := idle(dir), time.Now()
		if k.NoteBill(t.Context(), billOf("art")); time.Since(began) != noteWithin { // nothing writes yet
			t.Errorf("it waited for %v", time.Since(began))
		}
		go k.Run(t.Context())
		now := time.Now()
		k.NoteBill(t.Context(), billOf("maths"))
		if got, err := idle(dir).ledger.since(0); !slices.Equal(roomsOf(got), []string{"art", "maths"}) || err != nil || time.Since(now) > 0 {
			t.Errorf("after %v, the next process finds %+v, %v", time.Since(now), got, err)
		}
	})
}

func TestATornLineOfTheLedgerCostsOnlyItself(t *testing.T) {
	files := ledgerFiles(t.TempDir())
	for at, id := range []string{"early", "sound", "torn", "later"} {
		if err := files.append(room.Millis(at), room.Book{{Room: id}}); err != nil {
			t.Fatal(err)
		}
		if written, _ := os.ReadFile(files.path(time.Unix(0, 0))); id == "torn" {
			_ = os.WriteFile(files.path(time.Unix(0, 0)), written[:len(written)-5], 0o600)
		}
	}
	if got, err := files.since(1); !slices.Equal(roomsOf(got), []string{"sound", "later"}) || err == nil {
		t.Errorf("it has %+v, %v", got, err)
	}
}

func TestALedgerKeepsThreeDaysAndWhatADeadRelaysBookNeeds(t *testing.T) {
	k := idle(t.TempDir())
	daysAgo := func(days int) room.Millis { return room.MillisOf(time.Now().Add(time.Duration(-24*days) * time.Hour)) }
	for _, days := range []int{30, 20, 10, 4, 2} {
		if err := k.ledger.append(daysAgo(days), room.Book{{Room: fmt.Sprint(days)}}); err != nil {
			t.Fatal(err)
		}
	}
	all := room.Heartbeats{"forgotten": {At: daysAgo(30), HasBook: true}, "dead": {At: daysAgo(20), HasBook: true}, "idle": {At: daysAgo(10)}}
	k.pruneLedger(all, []store.Relay{{Name: "dead"}, {Name: "idle"}})
	if got, _ := k.ledger.since(0); !slices.Equal(roomsOf(got), []string{"20", "2"}) {
		t.Errorf("it keeps %q", roomsOf(got))
	}
}

// BenchmarkNoteBill times the wait of bills that leave one node at a steady rate.
func BenchmarkNoteBill(b *testing.B) {
	for _, perSecond := range []int{20, 810} { // one of 40 relays at the peak, and all of the peak
		b.Run(fmt.Sprint(perSecond, " a second"), func(b *testing.B) {
			k := idle(b.TempDir())
			ctx, stop := context.WithCancel(b.Context())
			var running, bills sync.WaitGroup
			running.Go(func() { k.Run(ctx) })
			waits, due := make([]time.Duration, b.N), time.Tick(time.Second/time.Duration(perSecond))
			for i := range b.N {
				<-due
				bills.Go(func() {
					began := time.Now()
					k.NoteBill(ctx, billOf(fmt.Sprintf("lesson-%08d", i)))
					waits[i] = time.Since(began)
				})
			}
			bills.Wait()
			stop()
			running.Wait()
			slices.Sort(waits)
			b.ReportMetric(waits[b.N/2].Seconds()*1000, "median-ms")
			b.ReportMetric(waits[b.N*99/100].Seconds()*1000, "p99-ms")
		})
	}
}
