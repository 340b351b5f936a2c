package member

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"google.golang.org/protobuf/proto"

	"github.com/brightbay/brightrelay/internal/store/layout"
)

// Label tells a store from every other, even one at the same addresses with the same keys.
type Label struct {
	ID string `json:"id"`
	// Given is by the members' clocks, so it never chooses a store. It only stops a later one from being overwritten.
	Given time.Time `json:"given,omitzero"`
}

// NewLabel returns the record for a store that has none.
func NewLabel() []byte { return labelAt(time.Now()) }

func labelAt(now time.Time) []byte {
	record, _ := json.Marshal(Label{rand.Text(), now.UTC()}) // it fails only after the year 9999
	return record
}

// ParseLabel returns the zero Label for no record, or a damaged one.
func ParseLabel(record []byte) (label Label) {
	_ = json.Unmarshal(record, &label)
	return label
}

// identity says which store a disk belongs to. Terms and positions mean nothing across stores.
type identity struct {
	// Cluster is drawn at the founding, and raft takes no message from another. It is zero on a blank
	// disk, and in the answers of released programs. The stores that those founded may share one.
	Cluster uint64 `json:"cluster,omitempty"`
	// Label is zero on a disk that has not got that far in the log.
	Label Label `json:"label,omitzero"`
	// These two tell apart most disks of releases that gave no label. Each is zero where a disk does not show it.
	FirstCall  uint64 `json:"first_call,omitempty"`  // etcd's ID for it, until the log is cut short
	FirstSweep int64  `json:"first_sweep,omitempty"` // its revision
}

func (i identity) sharesRaft(other identity) bool {
	return mayEqual(i.Cluster, other.Cluster)
}

// sharesMark reports whether two disks show that they are of one store.
func (i identity) sharesMark(other identity) bool {
	return i.FirstCall != 0 && i.FirstCall == other.FirstCall || i.FirstSweep != 0 && i.FirstSweep == other.FirstSweep
}

// mayEqual takes zero for unknown.
func mayEqual[T int64 | uint64](a, b T) bool { return a == b || a == 0 || b == 0 }

// mayPrecede reports whether a disk of this identity may hold an earlier state of the other's store.
func (i identity) mayPrecede(other identity) bool {
	return i.sharesRaft(other) && mayEqual(i.FirstCall, other.FirstCall) && mayEqual(i.FirstSweep, other.FirstSweep) &&
		(i.Label.ID == "" || i.Label.ID == other.Label.ID || other.Cluster == 0)
}

// isLaterThan reports whether this is another store, and a later one.
func (i identity) isLaterThan(other identity) bool {
	return !i.mayPrecede(other) && i.Label.Given.After(other.Label.Given)
}

// progress is how far a member has applied the log of a store.
type progress struct {
	Store   identity
	Applied uint64
}

// then adds a later report. A child that is starting, or replaying its log, takes nothing back.
func (p progress) then(next progress) progress {
	if next.Applied > p.Applied || !next.Store.mayPrecede(p.Store) {
		return next
	}
	return p
}

// isOn reports whether a disk holds all that was applied.
func (p progress) isOn(disk diskState) bool {
	return p.Store.mayPrecede(disk.Store) && disk.Last.Index >= p.Applied
}

// storeOf identifies the log's store, given what its database shows.
func (l *raftLog) storeOf(store identity) identity {
	store.Cluster = l.metadata.GetClusterID()
	for _, entry := range l.entries {
		if store.Label.ID != "" {
			break
		}
		var request pb.InternalRaftRequest
		if proto.Unmarshal(entry.Data, &request) != nil || len(request.GetTxn().GetSuccess()) == 0 {
			continue
		}
		if store.FirstCall == 0 && l.start.GetIndex() == 0 && entry.GetIndex() <= l.state.GetCommit() {
			store.FirstCall = request.GetHeader().GetID()
		}
		if put := request.Txn.Success[0].GetRequestPut(); bytes.Equal(put.GetKey(), []byte(layout.Label)) {
			if store.Label = ParseLabel(put.Value); entry.GetIndex() > l.state.GetCommit() {
				store.Label.Given = time.Time{} // it may have lost to another, so it holds up no start
			}
		}
	}
	return store
}

// store goes by what etcd has applied.
func (r *running) store() identity {
	store := identity{Cluster: uint64(r.Cluster().ID())}
	if found, err := r.KV().Range(context.Background(), []byte(layout.Label), nil, mvcc.RangeOptions{}); err == nil && len(found.KVs) > 0 {
		store.Label = ParseLabel(found.KVs[0].Value)
	}
	return store
}
