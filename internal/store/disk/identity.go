package disk

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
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
func NewLabel() []byte { return LabelAt(time.Now()) }

// LabelAt is NewLabel with a given date.
func LabelAt(now time.Time) []byte {
	record, _ := json.Marshal(Label{rand.Text(), now.UTC()}) // it fails only after the year 9999
	return record
}

// ParseLabel returns the zero Label for no record, or a damaged one.
func ParseLabel(record []byte) (label Label) {
	_ = json.Unmarshal(record, &label)
	return label
}

// Identity says which store a disk belongs to. Terms and positions mean nothing across stores.
type Identity struct {
	// Cluster is drawn at the founding, and raft takes no message from another. It is zero on a blank
	// disk, and in the answers of released programs. The stores that those founded may share one.
	Cluster uint64 `json:"cluster,omitempty"`
	// Label is zero on a disk that has not got that far in the log.
	Label Label `json:"label,omitzero"`
	// These two tell apart most disks of releases that gave no label. Each is zero where a disk does not show it.
	FirstCall  uint64 `json:"first_call,omitempty"`  // etcd's ID for it, until the log is cut short
	FirstSweep int64  `json:"first_sweep,omitempty"` // its revision
}

// SharesRaft reports whether two disks may be of one raft cluster.
func (i Identity) SharesRaft(other Identity) bool {
	return mayEqual(i.Cluster, other.Cluster)
}

// SharesMark reports whether two disks show that they are of one store.
func (i Identity) SharesMark(other Identity) bool {
	return i.FirstCall != 0 && i.FirstCall == other.FirstCall || i.FirstSweep != 0 && i.FirstSweep == other.FirstSweep
}

// mayEqual takes zero for unknown.
func mayEqual[T int64 | uint64](a, b T) bool { return a == b || a == 0 || b == 0 }

// MayPrecede reports whether a disk of this identity may hold an earlier state of the other's store.
func (i Identity) MayPrecede(other Identity) bool {
	return i.SharesRaft(other) && mayEqual(i.FirstCall, other.FirstCall) && mayEqual(i.FirstSweep, other.FirstSweep) &&
		(i.Label.ID == "" || i.Label.ID == other.Label.ID || other.Cluster == 0)
}

// IsLaterThan reports whether this is another store, and a later one.
func (i Identity) IsLaterThan(other Identity) bool {
	return !i.MayPrecede(other) && i.Label.Given.After(other.Label.Given)
}

// StoreOf identifies the log's store, given what its database shows.
func (l *Log) StoreOf(store Identity) Identity {
	store.Cluster = l.Metadata.GetClusterID()
	for _, entry := range l.Entries {
		if store.Label.ID != "" {
			break
		}
		var request pb.InternalRaftRequest
		if proto.Unmarshal(entry.Data, &request) != nil || len(request.GetTxn().GetSuccess()) == 0 {
			continue
		}
		if store.FirstCall == 0 && l.Start.GetIndex() == 0 && entry.GetIndex() <= l.HardState.GetCommit() {
			store.FirstCall = request.GetHeader().GetID()
		}
		if put := request.Txn.Success[0].GetRequestPut(); bytes.Equal(put.GetKey(), []byte(layout.Label)) {
			if store.Label = ParseLabel(put.Value); entry.GetIndex() > l.HardState.GetCommit() {
				store.Label.Given = time.Time{} // it may have lost to another, so it holds up no start
			}
		}
	}
	return store
}
