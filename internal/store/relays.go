package store

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/brightbay/brightrelay/internal/room"
	"github.com/brightbay/brightrelay/internal/store/checksum"
	"github.com/brightbay/brightrelay/internal/store/layout"
	"github.com/brightbay/brightrelay/internal/unknown"
)

// Relay is a node's entry in the registry. Every node watches every entry, so
// it must not be rewritten often.
type Relay struct {
	Name     string `json:"name"`
	Zone     string `json:"zone,omitempty"`
	Region   string `json:"region,omitempty"`
	URL      string `json:"url"`       // where clients reach it
	PeerAddr string `json:"peer_addr"` // where other nodes reach it
	Capacity int    `json:"capacity"`  // a bound on its outgoing video streams, or zero
	Draining bool   `json:"draining,omitempty"`
	// TwoStandbys says that the node keeps a room's second standby. Released nodes that do not may be running during an upgrade.
	TwoStandbys bool      `json:"two_standbys,omitempty"`
	Started     time.Time `json:"started"`
	// StoreOnly equals Started if the process hands rooms over only through the store. It is no
	// plain flag, since an older program that is started in its place would write that back.
	StoreOnly time.Time `json:"store_only,omitzero"`
	// Forgetting identifies a forget that is under way. Any node that hears the relay clears it, and the forget then fails.
	Forgetting string `json:"forgetting,omitempty"`
	// Leaving equals Started once the process has asked to stop its member of the store.
	Leaving time.Time `json:"leaving,omitzero"`
	// Calls holds the latest drains and their ends.
	Calls room.Calls `json:"calls,omitempty"`
	// KeysInUse is this relay's last word on them, which outlasts its restarts.
	KeysInUse KeysInUse `json:"keys_in_use,omitzero"`
}

// KeysInUse names the token keys that the cluster has been using. Of all the relays' words, that of the highest term holds.
type KeysInUse struct {
	IDs  string `json:"ids"`
	Term uint64 `json:"term"`
}

// Site names the relays that may fail together with this one: its zone, or else its region. Regions may use the same names for their zones.
func (r Relay) Site() string {
	if r.Region == "" || r.Zone == "" {
		return r.Region + r.Zone
	}
	return r.Region + "/" + r.Zone
}

// IsLeaving reports whether the process has asked to stop its member of the store.
func (r Relay) IsLeaving() bool { return !r.Leaving.IsZero() && r.Leaving.Equal(r.Started) }

const relayVersion = 1

type storedRelay struct {
	Version int `json:"v"`
	Relay
}

// UpdateRelay changes a relay's entry. If there is none, change gets one with only Name set.
// Like Upsert, it always writes.
func (s *Store) UpdateRelay(ctx context.Context, name string, change func(*Relay) error) (Relay, error) {
	if err := room.ValidateID("relay", name); err != nil {
		return Relay{}, err
	}
	var relay Relay
	key := layout.Relays + name
	_, err := s.swap(ctx, []string{key}, func(current []*mvccpb.KeyValue) (_ []*pb.RequestOp, err error) {
		relay = Relay{Name: name}
		var rest unknown.Fields
		if current[0] != nil {
			if relay, err = decodeRelay(current[0]); err != nil {
				return nil, err
			}
			if rest, err = unknown.In[storedRelay](checksum.Remove(current[0].Value)); err != nil {
				return nil, err
			}
		}
		if err := change(&relay); err != nil {
			return nil, err
		}
		value, err := rest.Marshal(storedRelay{relayVersion, relay})
		if err != nil {
			return nil, err
		}
		return []*pb.RequestOp{putOp(key, value)}, nil
	})
	return relay, err
}

// DeleteRelay removes a relay's entry, if it has one.
func (s *Store) DeleteRelay(ctx context.Context, name string) error {
	return s.DeleteRelayIf(ctx, name, func(Relay) error { return nil })
}

// DeleteRelayIf is DeleteRelay, unless check refuses the entry. One that cannot be read is not checked.
func (s *Store) DeleteRelayIf(ctx context.Context, name string, check func(Relay) error) error {
	key := layout.Relays + name
	_, err := s.swap(ctx, []string{key}, func(current []*mvccpb.KeyValue) ([]*pb.RequestOp, error) {
		if current[0] != nil {
			if entry, err := decodeRelay(current[0]); err == nil {
				if err := check(entry); err != nil {
					return nil, err
				}
			}
		}
		return []*pb.RequestOp{deleteOp(key), fenceOp(key)}, nil
	})
	return err
}

// Relays returns the registry, by name.
func (s *Store) Relays(ctx context.Context) ([]Relay, error) {
	return readAll(ctx, s, layout.Relays, decodeRelay)
}

// WatchRelays is WatchAssigned for the registry.
func (s *Store) WatchRelays(ctx context.Context, apply func(Batch[Relay])) {
	watch(ctx, s, layout.Relays, decodeRelay, apply)
}

func decodeRelay(kv *mvccpb.KeyValue) (Relay, error) {
	var stored storedRelay
	if err := unmarshal(kv, func(data []byte) error { return json.Unmarshal(data, &stored) }); err != nil {
		return Relay{}, err
	}
	if stored.Version != relayVersion {
		return Relay{}, fmt.Errorf("store: %s has version %d, and this program reads version %d",
			kv.Key, stored.Version, relayVersion)
	}
	return stored.Relay, nil
}
