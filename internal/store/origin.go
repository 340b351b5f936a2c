package store

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"

	"github.com/brightbay/brightrelay/internal/store/room"
)

// Origin is the store that a backup was made of.
type Origin = room.Origin

// Origin describes this store for a backup of a revision.
func (s *Store) Origin(ctx context.Context, revision int64) (Origin, error) {
	relays, err := s.Relays(ctx)
	if err != nil {
		return Origin{}, err
	}
	waits, err := s.Waits(ctx)
	return originOf(s.Identity(), revision, relays, waits), err
}

func originOf(identity string, revision int64, relays []Relay, waits []Wait) Origin {
	origin := Origin{Store: identity, Revision: revision, Relays: []string{}, URLs: map[string]string{}}
	for _, entry := range relays {
		origin.Relays, origin.URLs[entry.Name] = append(origin.Relays, entry.Name), entry.URL
	}
	// The relays that this store still awaits may outlive it too.
	for _, wait := range waits {
		for name, url := range wait.URLs {
			if known, taken := origin.URLs[name]; taken && known != url {
				name += "/" + digestOf(url)
			}
			origin.URLs[name] = url
		}
	}
	return origin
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
