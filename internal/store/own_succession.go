package store

import (
	"context"
	"errors"
	"iter"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/brightbay/brightrelay/internal/platform/wait"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// A record names the one succession that can apply to it, so the call that reads the record cannot ask for that too.
// A node therefore keeps a table of all. While new ones arrive the table is behind, and a read asks for its own alone.
// See journal/reads-beside-successions.md.

// tablePause is the least time between a node's reads of all successions.
const tablePause = time.Second

// knownSuccessions saves a read its second call, for which a slow store leaves no time.
type knownSuccessions struct {
	table       atomic.Pointer[successionTable]
	tableWanted chan struct{}
	// last is the revision of the latest that this node has heard of.
	last atomic.Int64
	// noticed maps each succession that the relay's own watch has brought to its revision. So an heir's reads need no table.
	noticed sync.Map
}

// successionTable holds all that there were at a revision.
type successionTable struct {
	*successions
	readAt int64
}

// roomOf gives the room of a record that has been read.
func (s *Store) roomOf(ctx context.Context, record room.Room, stored storedRoom) (_ room.Room, err error) {
	known := stored.successions
	if known == nil {
		if known, err = s.successionsOf(ctx, stored, func(yield func(room.Room) bool) { yield(record) }); err != nil {
			return room.Room{}, err
		}
	}
	return known.roomOf(record), nil
}

// shareSuccessions makes one call for the rooms of one read. If that fails, roomOf makes its own.
func (s *Store) shareSuccessions(ctx context.Context, rooms []storedRoom) {
	known, _ := s.successionsOf(ctx, rooms[0], func(yield func(room.Room) bool) {
		for _, stored := range rooms {
			if stored.record == nil {
				continue
			}
			if record, err := decodeRoom(stored.record); err == nil && !yield(record) {
				return
			}
		}
	})
	for i := range rooms {
		rooms[i].successions = known
	}
}

// successionsOf gives at least those that apply to some records of one read.
func (s *Store) successionsOf(ctx context.Context, read storedRoom, records iter.Seq[room.Room]) (*successions, error) {
	last, known := read.lastSuccession.GetModRevision(), successionsIn(nil)
	if raise(&s.successions.last, last); last == 0 {
		return known, nil
	}
	if table := s.successions.table.Load(); table == nil || table.last < last {
		select {
		case s.successions.tableWanted <- struct{}{}:
		default:
		}
	} else if table.readAt <= read.readAt { // a later table may lack one that has been swept since
		return table.successions, nil
	}
	unknown := map[room.Succession]bool{}
	for record := range records {
		if record.Standby == "" || record.Revision > last {
			continue
		}
		of := record.Succession()
		if at, ok := s.successions.noticed.Load(of); ok && record.Revision < at.(int64) && at.(int64) <= last {
			known.at[of] = max(known.at[of], at.(int64))
		} else {
			unknown[of] = true
		}
	}
	if len(unknown) == 0 {
		return known, nil
	}
	found, err := s.readSuccessions(ctx, unknown, read.readAt)
	if err != nil {
		return nil, err
	}
	for _, kv := range foundIn(found) {
		if kv != nil {
			known.at[successionIn(kv.Key)] = kv.ModRevision
		}
	}
	return known, nil
}

// readSuccessions reads some as of a revision. Any member that has got so far can answer, with no quorum.
func (s *Store) readSuccessions(ctx context.Context, wanted map[room.Succession]bool, revision int64) (*pb.TxnResponse, error) {
	request := func(serializable bool) *pb.TxnRequest {
		var reads []*pb.RequestOp
		for of := range wanted {
			read := keysOnly(getOp(successionKey(of)))
			read.GetRequestRange().Revision, read.GetRequestRange().Serializable = revision, serializable
			reads = append(reads, read)
		}
		return &pb.TxnRequest{Success: reads}
	}
	found, err := s.sendLabelled(ctx, request(true), noFloor, false)
	if errors.Is(err, ErrCompacted) { // or that member has yet to get there
		return s.transact(ctx, request(false))
	}
	return found, err
}

// notice takes a batch of the relay's own watch.
func (k *knownSuccessions) notice(batch Batch[assignment]) {
	if batch.Reset {
		k.noticed.Clear()
	}
	for _, a := range batch.Put {
		if a.succession.Heir != "" {
			k.noticed.Store(a.succession, a.record.Revision)
			raise(&k.last, a.record.Revision)
		}
	}
}

// keepTable reads all successions whenever a read has shown a new one.
func (s *Store) keepTable(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.successions.tableWanted:
		}
		if found, err := s.read(ctx, allSuccessionsOp().GetRequestRange()); err == nil {
			s.successions.table.Store(&successionTable{successionsIn(found.Kvs), found.Header.Revision})
		}
		wait.Sleep(ctx, tablePause)
	}
}
