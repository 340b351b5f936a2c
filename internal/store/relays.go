package store

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/brightbay/brightrelay/internal/store/checksum"
	"github.com/brightbay/brightrelay/internal/store/compat"
	"github.com/brightbay/brightrelay/internal/store/layout"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/store/unknown"
)

// Relay is a node's entry in the registry. Every node watches every entry, so
// it must not be rewritten often.
type Relay struct {
	Name     string    `json:"name"`
	Zone     string    `json:"zone,omitempty"`
	Region   string    `json:"region,omitempty"`
	URL      string    `json:"url"`       // where clients reach it
	PeerAddr string    `json:"peer_addr"` // where other nodes reach it
	Capacity int       `json:"capacity"`  // a bound on its outgoing video streams, or zero
	Draining bool      `json:"draining,omitempty"`
	Started  time.Time `json:"started"`
	// Version is the cluster's, and Supports says how far that may rise.
	Version  compat.Version `json:"v"`
	Supports Support        `json:"supports,omitzero"`
	// Pages says which SDK and classroom its program has.
	Pages Pages `json:"pages,omitzero"`
	// Forgetting identifies a forget that is under way. Any node that hears the relay clears it, and the forget then fails.
	Forgetting string `json:"forgetting,omitempty"`
	// Leaving equals Started once the process has asked to stop its member of the store.
	Leaving time.Time `json:"leaving,omitzero"`
	// Calls holds the latest drains and their ends.
	Calls room.Calls `json:"calls,omitempty"`
	// KeysInUse is this relay's last word on them, which outlasts its restarts.
	KeysInUse KeysInUse `json:"keys_in_use,omitzero"`
}

// Pages names the process too, since release 0.7 writes the field back if it is started in that one's place.
type Pages struct {
	Digest  string    `json:"digest"`
	Started time.Time `json:"started"`
}

// PagesDigest is empty for release 0.7 and earlier.
func (r Relay) PagesDigest() string {
	if r.Pages.Started.Equal(r.Started) {
		return r.Pages.Digest
	}
	return ""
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
		if current[0] != nil {
			if relay, err = s.noteRelay(current[0]); err != nil {
				return nil, err
			}
		}
		if err := change(&relay); err != nil {
			return nil, err
		}
		value, err := encodeRelay(relay, current[0])
		if err != nil {
			return nil, err
		}
		return []*pb.RequestOp{putOp(key, value), noteVersionOp(relay.Version)}, nil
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
		writes := []*pb.RequestOp{deleteOp(key), fenceOp(key)}
		if current[0] != nil {
			if entry, err := s.noteRelay(current[0]); err == nil {
				if err := check(entry); err != nil {
					return nil, err
				}
				writes = append(writes, noteVersionOp(entry.Version))
			}
		}
		return writes, nil
	})
	return err
}

// Relays returns the registry, by name.
func (s *Store) Relays(ctx context.Context) ([]Relay, error) {
	return readAll(ctx, s, layout.Relays, s.noteRelay)
}

// WatchRelays is WatchAssigned for the registry.
func (s *Store) WatchRelays(ctx context.Context, apply func(Batch[Relay])) {
	watch(ctx, s, layout.Relays, s.noteRelay, apply)
}

func decodeRelay(kv *mvccpb.KeyValue) (entry Relay, _ error) {
	if err := unmarshal(kv, func(data []byte) error { return json.Unmarshal(data, &entry) }); err != nil {
		return Relay{}, err
	}
	switch {
	case entry.Version < compat.Oldest:
		return Relay{}, fmt.Errorf("%w: %s has no version", ErrUnreadable, kv.Key)
	case entry.Version > compat.Newest:
		return Relay{}, compat.Error(fmt.Sprintf("%s has cluster version %d, and this program has only %d: upgrade it", kv.Key, entry.Version, compat.Newest))
	}
	return entry, nil
}

// encodeRelay keeps the unknown fields of the stored entry, which may be nil.
func encodeRelay(entry Relay, stored *mvccpb.KeyValue) (_ []byte, err error) {
	entry.Version = max(entry.Version, compat.Oldest)
	var rest unknown.Fields
	if stored != nil {
		if rest, err = unknown.In[Relay](checksum.Remove(stored.Value)); err != nil {
			return nil, err
		}
	}
	return rest.Marshal(entry)
}
