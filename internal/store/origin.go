package store

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/brightbay/brightrelay/internal/room"
	"github.com/brightbay/brightrelay/internal/store/layout"
)

// Origin is the store that a backup was made of.
type Origin struct {
	Store string `json:"store"`
	// Revision tells one backup of a store from another.
	Revision int64 `json:"revision,omitempty"`
	// Relays may be serving that store's rooms.
	Relays []string `json:"relays"`
	// URLs says, by name, where to listen for a relay before it is forgotten.
	URLs map[string]string `json:"urls,omitempty"`
	// Mark is the backup's, if a restore was given it. It travels apart, since earlier releases refuse a field that they do not know.
	Mark string `json:"-"`
}

// JSON is the form in which a room of a backup carries it.
func (o Origin) JSON() json.RawMessage {
	data, _ := json.Marshal(o) // it has only plain fields
	return data
}

// digest covers the URLs, so that a copy without them, for a trial, is another backup.
func (o Origin) digest() string {
	sum := sha256.Sum256(o.JSON())
	return hex.EncodeToString(sum[:12])
}

// Origin describes this store for a backup of a revision.
func (s *Store) Origin(ctx context.Context, revision int64) (Origin, error) {
	record, err := s.readLeftOut(ctx, s.transact)
	if err != nil {
		return Origin{}, err
	}
	registry, err := s.readPrefix(ctx, layout.Relays)
	return originOf(s.Identity(), revision, registry.GetKvs(), record), err
}

// originOf describes a store by its registry and by the relays that it still awaits.
func originOf(identity string, revision int64, registry []*mvccpb.KeyValue, record leftOut) Origin {
	relays, urls := append([]string{}, sortedSet(registeredIn(registry), record.Awaited)...), maps.Clone(record.URLs)
	entries, _ := decodeAll(registry, decodeRelay, func(error) {}) // the others go by their names alone
	for _, entry := range entries {
		urls[entry.Name] = entry.URL
	}
	return Origin{Store: identity, Revision: revision, Relays: relays, URLs: urls}
}

// registeredIn goes by the keys, so that an entry that cannot be read counts too. Its damage may be in the name.
func registeredIn(entries []*mvccpb.KeyValue) (names []string) {
	for _, kv := range entries {
		if verify(kv) != nil {
			names = append(names, UnknownRelays)
		}
		names = append(names, strings.TrimPrefix(string(kv.Key), layout.Relays))
	}
	return slices.DeleteFunc(names, func(name string) bool { return room.ValidateID("relay", name) != nil })
}
