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
	"github.com/brightbay/brightrelay/internal/store/room"
)

// A relay that was cut off during a rebuild goes on serving any room by the earlier store's records, and nothing
// in the new store need show that it exists. So a restore begins a wait that holds up every change, and only the operator ends it.

// UnknownRelays begins the name of each such wait. Alone, it names one whose backup is not known.
const UnknownRelays = "unknown-relays"

// maxRestores are remembered. To repeat an older one only begins its wait again.
const maxRestores = 64

// Wait stands for all the relays of an earlier store.
type Wait struct {
	// Name is listed, and forgotten, like a relay's.
	Name string
	// URLs has the relays that the backup knew of, by name.
	URLs map[string]string
}

// IsWait reports whether a name is a Wait's.
func IsWait(name string) bool { return strings.HasPrefix(name, UnknownRelays) }

// waits is the record under layout.LeftOut.
type waits struct {
	// Awaited holds names of waits. Released programs listed single relays, which together count as UnknownRelays.
	Awaited []string `json:"awaited,omitempty"`
	// URLs has the keys WAIT/RELAY, or RELAY for UnknownRelays.
	URLs map[string]string `json:"urls,omitempty"`
	// Restores is written even if empty, since a checksum needs an object with a field.
	Restores []restore `json:"restores"`
}

// restore keeps a repeat, or a later page, from beginning its wait again.
type restore struct {
	// Backup is the wait's name, a slash and a digest of the URLs. A copy without them, for a trial, does not settle the original.
	Backup string `json:"backup"`
}

// waitOf takes an element of Awaited, or a key of URLs.
func waitOf(key string) string {
	if name, _, _ := strings.Cut(key, "/"); IsWait(name) {
		return name
	}
	return UnknownRelays
}

func (w *waits) end(name string) (changed bool) {
	before := len(w.Awaited)
	w.Awaited = slices.DeleteFunc(w.Awaited, func(key string) bool { return waitOf(key) == name })
	maps.DeleteFunc(w.URLs, func(key, _ string) bool { return waitOf(key) == name })
	return len(w.Awaited) < before
}

// BeginRestore begins the wait for a backup's relays, and returns its name if it is still open. There is none if
// the store has the backup's mark, since its own records then show who may serve a room.
//
// Another store's disks are as little known as its relays, so the first call for such a backup also lists room.UnknownHolders.
// And unless RestoreCounter then says otherwise, an older program may have written that store's files until now.
func (s *Store) BeginRestore(ctx context.Context, origin Origin, isOwn bool, now room.Millis) (open string, err error) {
	name := UnknownRelays + "-" + digestOf(origin.Store, origin.Revision, origin.Relays)
	this := restore{name + "/" + digestOf(origin.URLs)}
	_, err = s.swap(ctx, []string{layout.LeftOut, layout.LastJob}, func(current []*mvccpb.KeyValue) (writes []*pb.RequestOp, _ error) {
		record, counter := decodeWaits(current[0], s.noteUnreadable), decodeOrZero[room.JobCounter](current[1], s.noteUnreadable)
		isNew := !slices.Contains(record.Restores, this)
		if isNew {
			record.Restores = slices.DeleteFunc(record.Restores, func(r restore) bool { return waitOf(r.Backup) == name })
			record.Restores = append(record.Restores[max(0, len(record.Restores)+1-maxRestores):], this)
		}
		if isNew && !isOwn {
			record.end(name)
			record.Awaited = append(record.Awaited, name)
			for relay, url := range origin.URLs {
				record.URLs[name+"/"+relay] = url
			}
			if writes = append(writes, unknownHoldersOp()); s.Version() >= room.Erasing.Since {
				counter.Since = now
				writes = append(writes, jsonOp(layout.LastJob, counter))
			}
		}
		if open = ""; slices.Contains(record.Awaited, name) {
			open = name
		}
		if !isNew {
			return nil, nil
		}
		return append(writes, jsonOp(layout.LeftOut, record)), nil
	})
	return open, err
}

// EndWait is for when every relay of that earlier store has stopped.
func (s *Store) EndWait(ctx context.Context, name string) error {
	return s.editWaits(ctx, func(record *waits) bool { return record.end(name) })
}

// Waits lists those that are open, by name. It is no older than this node's last call.
func (s *Store) Waits(ctx context.Context) ([]Wait, error) {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	found, _, err := readKeys(ctx, []string{layout.LeftOut}, s.readOneMember)
	if err != nil {
		if found, _, err = readKeys(ctx, []string{layout.LeftOut}, s.transact); err != nil {
			return nil, err
		}
	}
	return decodeWaits(found[0], s.noteUnreadable).open(), nil
}

// WaitsSince is Waits as of a change's revision, or later. That seldom needs a call.
func (s *Store) WaitsSince(ctx context.Context, revision int64) ([]Wait, error) {
	if revision != 0 && s.reads.noWaitAt.Load() >= revision {
		return nil, nil
	}
	return s.Waits(ctx)
}

func (w waits) open() (open []Wait) {
	var names []string
	for _, key := range w.Awaited {
		names = append(names, waitOf(key))
	}
	for _, name := range sortedSet(names) {
		urls := map[string]string{}
		for key, url := range w.URLs {
			if waitOf(key) == name {
				urls[strings.TrimPrefix(key, name+"/")] = url
			}
		}
		open = append(open, Wait{name, urls})
	}
	return open
}

// decodeWaits takes a missing record for an empty one, and one that cannot be read for an open wait.
func decodeWaits(kv *mvccpb.KeyValue, unreadable func(error)) waits {
	record := waits{URLs: map[string]string{}}
	if kv == nil {
		return record
	}
	if err := unmarshal(kv, func(data []byte) error { return json.Unmarshal(data, &record) }); err != nil {
		unreadable(err)
		return waits{Awaited: []string{UnknownRelays}, URLs: map[string]string{}}
	}
	return record
}

func (s *Store) editWaits(ctx context.Context, edit func(*waits) (changed bool)) error {
	_, err := s.swap(ctx, []string{layout.LeftOut}, func(current []*mvccpb.KeyValue) ([]*pb.RequestOp, error) {
		record := decodeWaits(current[0], s.noteUnreadable)
		if !edit(&record) {
			return nil, nil
		}
		value, err := json.Marshal(record)
		return []*pb.RequestOp{putOp(layout.LeftOut, value)}, err
	})
	return err
}

func sortedSet(lists ...[]string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}
