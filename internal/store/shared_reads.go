package store

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/brightbay/brightrelay/internal/store/layout"
)

const (
	// So many reads of rooms go to the store at once. Those that come meanwhile share the next call.
	unsharedReads = 2
	// shareWithin is the longest that they wait for it while answers are prompt, so a call that is stuck in an election holds up no later one.
	shareWithin = minHedgeDelay / 2
)

// sharedReads makes the calls of a node's reads of rooms grow with the time, and not with the crowd.
//
// Invariant: a read is answered by a call that began after it came.
type sharedReads struct {
	// noWaitAt is a revision at which a change found no restore's wait open. It stands for the reads of all changes up to it.
	noWaitAt atomic.Int64

	mu       sync.Mutex
	underWay int
	next     *sharedRead // that has not begun
}

type sharedRead struct {
	rooms   map[string]storedRoom
	waiting int
	ctx     context.Context // ends once nobody waits
	cancel  context.CancelFunc
	done    chan struct{}
	err     error
}

// readRoom gives what Get needs of a room.
func (s *Store) readRoom(ctx context.Context, id string) (storedRoom, error) {
	read := s.joinRead(id)
	defer func() {
		s.reads.mu.Lock()
		defer s.reads.mu.Unlock()
		if read.waiting--; read.waiting == 0 {
			if read.cancel(); s.reads.next == read {
				s.reads.next = nil
			}
		}
	}()
	select {
	case <-read.done:
		return read.rooms[id], read.err
	case <-ctx.Done():
		return storedRoom{}, s.giveUp()
	}
}

func (s *Store) joinRead(id string) *sharedRead {
	s.reads.mu.Lock()
	defer s.reads.mu.Unlock()
	read := s.reads.next
	if read == nil {
		read = &sharedRead{rooms: map[string]storedRoom{}, done: make(chan struct{})}
		read.ctx, read.cancel = context.WithCancel(context.Background())
		s.reads.next = read
	}
	read.rooms[id] = storedRoom{}
	if read.waiting++; s.reads.underWay < unsharedReads || len(read.rooms) == maxOps/2 {
		s.beginRead()
	} else if read.waiting == 1 {
		time.AfterFunc(s.shareWait(), func() {
			s.reads.mu.Lock()
			defer s.reads.mu.Unlock()
			if s.reads.next == read {
				s.beginRead()
			}
		})
	}
	return read
}

// shareWait grows with the time that answers take. So a node has about four calls under way at a slow store, and does not slow it further.
func (s *Store) shareWait() time.Duration { return max(shareWithin, time.Duration(s.latency.Load())/4) }

// beginRead needs the lock held.
func (s *Store) beginRead() {
	read := s.reads.next
	s.reads.next = nil
	s.reads.underWay++
	go func() {
		ids, keys := slices.Collect(maps.Keys(read.rooms)), []string(nil)
		for _, id := range ids {
			keys = append(keys, layout.Rooms+id, layout.Handovers+id)
		}
		var found []*mvccpb.KeyValue
		var readAt int64
		if found, readAt, read.err = readKeys(read.ctx, append(keys, layout.LastSuccession), s.transact); read.err == nil {
			rooms := make([]storedRoom, len(ids))
			for i := range ids {
				rooms[i] = storedRoom{record: found[2*i], handover: found[2*i+1], lastSuccession: found[len(keys)], readAt: readAt}
			}
			s.shareSuccessions(read.ctx, rooms)
			for i, id := range ids {
				read.rooms[id] = rooms[i]
			}
		}
		s.reads.mu.Lock()
		defer s.reads.mu.Unlock()
		close(read.done)
		if s.reads.underWay--; s.reads.next != nil && s.reads.underWay < unsharedReads {
			s.beginRead()
		}
	}()
}
