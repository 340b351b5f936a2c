package store

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/brightbay/brightrelay/internal/store/layout"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// Origin is the store that a backup was made of.
type Origin = room.Origin

// Origin describes this store for a backup of a revision.
func (s *Store) Origin(ctx context.Context, revision int64) (Origin, error) {
	registry, err := s.readPrefix(ctx, layout.Relays)
	if err != nil {
		return Origin{}, err
	}
	waits, err := s.Waits(ctx)
	return originOf(s.Identity(), revision, registry.Kvs, waits), err
}

// originOf lists all that may outlive the store: its relays, and whatever it still awaits.
// A node of cluster version 1 that restores the backup awaits only the names in Relays.
func originOf(identity string, revision int64, registry []*mvccpb.KeyValue, waits []Wait) Origin {
	var names []string
	urls := map[string]string{}
	relays, _ := decodeAll(registry, decodeRelay, func(error) { names = append(names, UnknownRelays) })
	for _, entry := range relays {
		urls[entry.Name] = entry.URL
	}
	for _, wait := range waits {
		names = append(names, wait.Name)
		for name, url := range wait.URLs {
			if known, taken := urls[name]; taken && known != url {
				name += "/" + digestOf(url)
			}
			urls[name] = url
		}
	}
	names = slices.DeleteFunc(slices.AppendSeq(names, maps.Keys(urls)), func(name string) bool { return room.ValidateID("relay", name) != nil })
	return Origin{Store: identity, Revision: revision, Relays: append([]string{}, sortedSet(names)...), URLs: urls}
}

// OriginOfRooms tells a backup that names no origin from other such backups.
func OriginOfRooms(rooms []room.Room) *Origin {
	var keys []any
	for _, r := range rooms {
		keys = append(keys, r.ID, r.Created.UnixNano(), r.Used.UnixNano(), r.Epoch)
	}
	return &Origin{Store: digestOf(keys...), Relays: []string{}}
}

func digestOf(values ...any) string {
	sum := sha256.Sum256(fmt.Appendln(nil, values...))
	return hex.EncodeToString(sum[:6])
}
