package store

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/brightbay/brightrelay/internal/store/layout"
)

// A relay that was cut off during a rebuild goes on serving the earlier store's records, of any room.
// So a backup names its store's relays, and after a restore every change waits for those that are left out.

// Origin is the store that a backup was made of.
type Origin struct {
	Store string `json:"store"`
	// Relays may be serving that store's rooms.
	Relays []string `json:"relays"`
	// URLs says, by name, where to listen for a relay before it is forgotten.
	URLs map[string]string `json:"urls,omitempty"`
}

// leftOut is the record under layout.LeftOut.
type leftOut struct {
	// Awaited have not been found registered with this store, nor been forgotten.
	Awaited []string `json:"awaited,omitempty"`
	// Named holds, by store, all that were ever awaited. A repeated restore does not wait for them again.
	Named map[string][]string `json:"named,omitempty"`
	// URLs has those of the Awaited, as the latest restore gave them.
	URLs map[string]string `json:"urls,omitempty"`
}

// decodeLeftOut takes a missing record for an empty one. So it does one that cannot be read, which names nobody to forget.
func decodeLeftOut(kv *mvccpb.KeyValue, note func(error)) (record leftOut) {
	if kv != nil {
		if err := unmarshal(kv, func(data []byte) error { return json.Unmarshal(data, &record) }); err != nil {
			note(err)
		}
	}
	return record
}

// registeredIn goes by the keys, so that an entry that cannot be read counts too.
func registeredIn(entries []*mvccpb.KeyValue) []string {
	names := []string{}
	for _, kv := range entries {
		names = append(names, strings.TrimPrefix(string(kv.Key), layout.Relays))
	}
	return names
}

// originOf describes a store by its registry and by the relays that it still awaits.
func originOf(identity string, registry []*mvccpb.KeyValue, record leftOut) Origin {
	registered, urls := registeredIn(registry), map[string]string{}
	maps.Copy(urls, record.URLs)
	entries, _ := decodeAll(registry, decodeRelay, func(error) {}) // the others go by their names alone
	for _, entry := range entries {
		urls[entry.Name] = entry.URL
	}
	return Origin{Store: identity, Relays: append(registered, without(record.Awaited, registered)...), URLs: urls}
}

// Origin describes this store for a backup.
func (s *Store) Origin(ctx context.Context) (Origin, error) {
	record, err := s.readLeftOut(ctx)
	if err != nil {
		return Origin{}, err
	}
	registry, err := s.readPrefix(ctx, layout.Relays)
	return originOf(s.Identity(), registry.GetKvs(), record), err
}

// AwaitRelaysOf makes a backup's relays LeftOut, unless it is of this store, whose own records show who may serve a room.
func (s *Store) AwaitRelaysOf(ctx context.Context, origin Origin) error {
	return s.editLeftOut(ctx, func(record *leftOut) (changed bool) {
		for _, name := range origin.Relays {
			if origin.Store != s.Identity() && !slices.Contains(record.Named[origin.Store], name) {
				record.Named[origin.Store], record.Awaited = append(record.Named[origin.Store], name), append(record.Awaited, name)
				changed = true
			}
			if slices.Contains(record.Awaited, name) && record.URLs[name] != origin.URLs[name] && origin.Store != s.Identity() {
				record.URLs[name], changed = origin.URLs[name], true
			}
		}
		record.Awaited = slices.Compact(slices.Sorted(slices.Values(record.Awaited)))
		return changed
	})
}

// StopAwaiting is for relays whose processes of the earlier store have ended.
func (s *Store) StopAwaiting(ctx context.Context, relays ...string) error {
	return s.editLeftOut(ctx, func(record *leftOut) bool {
		before := len(record.Awaited)
		record.Awaited = without(record.Awaited, relays)
		maps.DeleteFunc(record.URLs, func(name, _ string) bool { return slices.Contains(relays, name) })
		return len(record.Awaited) < before
	})
}

// LeftOut lists the relays that may still serve an earlier store's rooms. It is no older than this node's last call.
func (s *Store) LeftOut(ctx context.Context) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	record, err := s.readLeftOut(ctx)
	awaited := record.Awaited
	if len(awaited) == 0 {
		return nil, err
	}
	registry, err := s.readPrefix(ctx, layout.Relays)
	if err != nil {
		return nil, err
	}
	registered := registeredIn(registry.Kvs)
	absent := without(awaited, registered)
	if len(absent) < len(awaited) {
		err = s.StopAwaiting(ctx, registered...)
	}
	return absent, err
}

// LeftOutURL is where a backup had a relay that is awaited. It is empty for any other.
func (s *Store) LeftOutURL(ctx context.Context, relay string) (string, error) {
	record, err := s.readLeftOut(ctx)
	return record.URLs[relay], err
}

func (s *Store) readLeftOut(ctx context.Context) (leftOut, error) {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	found, _, err := readKeys(ctx, []string{layout.LeftOut}, s.readOneMember)
	if err != nil {
		if found, _, err = readKeys(ctx, []string{layout.LeftOut}, s.transact); err != nil {
			return leftOut{}, err
		}
	}
	return decodeLeftOut(found[0], s.noteUnreadable), nil
}

func (s *Store) editLeftOut(ctx context.Context, edit func(*leftOut) (changed bool)) error {
	_, err := s.swap(ctx, []string{layout.LeftOut}, func(current []*mvccpb.KeyValue) ([]*pb.RequestOp, error) {
		record := decodeLeftOut(current[0], s.noteUnreadable)
		if record.Named == nil {
			record.Named = map[string][]string{}
		}
		if record.URLs == nil {
			record.URLs = map[string]string{}
		}
		if !edit(&record) {
			return nil, nil
		}
		value, err := json.Marshal(record)
		return []*pb.RequestOp{putOp(layout.LeftOut, value)}, err
	})
	return err
}

func without(names, others []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(others, name) })
}
