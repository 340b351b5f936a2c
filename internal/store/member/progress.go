package member

import (
	"context"

	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"github.com/brightbay/brightrelay/internal/store/disk"
	"github.com/brightbay/brightrelay/internal/store/layout"
)

// progress is how far a member has applied the log of a store.
type progress struct {
	Store   disk.Identity
	Applied uint64
}

// then adds a later report. A child that is starting, or replaying its log, takes nothing back.
func (p progress) then(next progress) progress {
	if next.Applied > p.Applied || !next.Store.MayPrecede(p.Store) {
		return next
	}
	return p
}

// isOn reports whether a disk holds all that was applied.
func (p progress) isOn(found disk.State) bool {
	return p.Store.MayPrecede(found.Store) && found.Last.Index >= p.Applied
}

// store goes by what etcd has applied.
func (r *running) store() disk.Identity {
	store := disk.Identity{Cluster: uint64(r.Cluster().ID())}
	if found, err := r.KV().Range(context.Background(), []byte(layout.Label), nil, mvcc.RangeOptions{}); err == nil && len(found.KVs) > 0 {
		store.Label = disk.ParseLabel(found.KVs[0].Value)
	}
	return store
}
