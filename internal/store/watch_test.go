package store_test

import (
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/timed"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

// makeHistory writes more revisions than a watch replays, to another relay's rooms.
func makeHistory(t *testing.T, s *store.Store) {
	const writers = 32
	var all sync.WaitGroup
	for i := range writers {
		all.Go(func() {
			for j := range store.MostReplayed/writers + 2 {
				put(t, s, "other-"+strconv.Itoa(i), "other", "standby-"+strconv.Itoa(j))
			}
		})
	}
	all.Wait()
}

func TestAWatchThatIsFarBehindReadsItsSetAndReplaysNoHistory(t *testing.T) {
	timed.Test(t)
	t.Parallel()
	c := storetest.NewCluster(t, 1)
	f := &front{refuseWatches: make(chan struct{})}
	s := external(t, f.serve(t, c))
	m := watchRelay(t, s, "relay")
	m.await(t)
	missed := put(t, c.Stores[0], "missed", "relay", "")
	makeHistory(t, c.Stores[0])
	behind := time.Now()
	m.await(t, missed) // by a read, since no stream is let through yet
	if took := time.Since(behind); took > store.ProgressWithin*3/4 {
		timed.Missed(t, "it caught up after %v, though no stream could report progress", took)
	}
	close(f.refuseWatches)
	m.await(t, missed, put(t, c.Stores[0], "next", "relay", ""))
}

func TestAQuietWatchOutlivesAMemberWithoutReadingItsSetAgain(t *testing.T) {
	timed.Test(t)
	t.Parallel()
	c := storetest.NewCluster(t, 3)
	s := c.Client()
	m := watchRelay(t, s, "relay")
	m.await(t)
	makeHistory(t, c.Stores[0])
	before := s.Stats().WatchResets
	for i := range 2 { // one of them has a stream
		c.Stop(i)
		time.Sleep(2 * store.ProgressWithin)
		c.Start(i)
		c.AwaitReady()
	}
	m.await(t, put(t, s, "room", "relay", ""))
	if resets := s.Stats().WatchResets - before; resets != 0 {
		t.Errorf("%d more reads of the whole set", resets)
	}
}
