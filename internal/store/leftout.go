package store

import (
	"context"
	"encoding/json"
	"maps"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/brightbay/brightrelay/internal/room"
	"github.com/brightbay/brightrelay/internal/store/layout"
)

// A relay that was cut off during a rebuild goes on serving the earlier store's records, of any room.
// So a backup names its store's relays, and after a restore every change waits for those that are left out.

// UnknownRelays stands for the relays whose names were in a record that cannot be read.
// It is awaited, backed up and forgotten like any of them.
const UnknownRelays = "unknown-relays"

// Namesake is what an earlier store's relay is awaited and forgotten as, once a relay of this cluster has its name.
func Namesake(relay string) string {
	const suffix = "@earlier"
	return relay[:min(len(relay), room.MaxIDLength-len(suffix))] + suffix
}

// maxRestores are remembered. To repeat an older one only begins its wait again.
const maxRestores = 16

// leftOut is the record under layout.LeftOut.
type leftOut struct {
	// Awaited have not been heard in this store's cluster, nor been forgotten.
	Awaited []string `json:"awaited,omitempty"`
	// URLs has those of the Awaited, as the latest restore gave them.
	URLs map[string]string `json:"urls,omitempty"`
	// Restores is written even if empty, since a checksum needs an object with a field.
	Restores []restore `json:"restores"`
}

// restore keeps a repeat, or a later page, from waiting again for a relay that is forgotten.
// That holds for one backup only: the relays that were forgotten to try a backup out may still be running.
type restore struct {
	Backup string `json:"backup"`
	// Tracked are the backup's relays that this store has awaited, or has had as its own.
	Tracked []string `json:"tracked,omitempty"`
}

// decodeLeftOut takes a missing record for an empty one.
func decodeLeftOut(kv *mvccpb.KeyValue, note func(error)) leftOut {
	record := leftOut{URLs: map[string]string{}}
	if kv == nil {
		return record
	}
	if err := unmarshal(kv, func(data []byte) error { return json.Unmarshal(data, &record) }); err != nil {
		note(err)
		return leftOut{Awaited: []string{UnknownRelays}, URLs: map[string]string{}}
	}
	return record
}

func (l leftOut) restoreOf(origin Origin) (restore, bool) {
	backup := origin.digest()
	if i := slices.IndexFunc(l.Restores, func(r restore) bool { return r.Backup == backup }); i >= 0 {
		return l.Restores[i], true
	}
	return restore{Backup: backup}, false
}

// voidOtherRestores has the other backups that name a relay wait again at their next restore.
// It is for a relay that loses its URL, and so can be forgotten while it runs.
func (l *leftOut) voidOtherRestores(origin Origin, relay string) {
	backup := origin.digest()
	for i, r := range l.Restores {
		if r.Backup != backup && slices.Contains(r.Tracked, relay) {
			l.Restores[i].Backup = ""
		}
	}
}

func (l leftOut) names(relay string) bool {
	return slices.Contains(l.Awaited, relay) || slices.ContainsFunc(l.Restores, func(r restore) bool { return slices.Contains(r.Tracked, relay) })
}

// AwaitRelaysOf makes a backup's relays LeftOut, unless it is of this store's past, whose own records show who may serve a room.
func (s *Store) AwaitRelaysOf(ctx context.Context, origin Origin) error {
	registry, err := s.readPrefix(ctx, layout.Relays)
	if err != nil {
		return err
	}
	isOwn, err := s.hasInPast(ctx, origin, registry.Header.Revision)
	if err != nil {
		return err
	}
	return s.editLeftOut(ctx, func(record *leftOut) (changed bool) {
		if begun, isRepeat := record.restoreOf(origin); !isRepeat {
			if begun.Tracked = origin.Relays; !isOwn {
				record.Awaited = sortedSet(record.Awaited, origin.Relays)
			} else {
				begun.Tracked = without(origin.Relays, without(origin.Relays, registeredIn(registry.Kvs)))
			}
			record.Restores, changed = append(record.Restores[max(0, len(record.Restores)+1-maxRestores):], begun), true
		}
		for _, name := range origin.Relays {
			for _, as := range []string{name, Namesake(name)} {
				if !isOwn && slices.Contains(record.Awaited, as) && record.URLs[as] != origin.URLs[name] {
					if record.URLs[as], changed = origin.URLs[name], true; record.URLs[as] == "" {
						record.voidOtherRestores(origin, name)
					}
				}
			}
		}
		return changed
	})
}

// Forgotten lists the relays of a backup that this store has tracked since AwaitRelaysOf, and now neither awaits nor has.
func (s *Store) Forgotten(ctx context.Context, origin Origin) ([]string, error) {
	record, err := s.readLeftOut(ctx, s.transact)
	if err != nil {
		return nil, err
	}
	registry, err := s.readPrefix(ctx, layout.Relays)
	begun, _ := record.restoreOf(origin)
	return without(without(begun.Tracked, record.Awaited), registeredIn(registry.GetKvs())), err
}

// StopAwaiting is for relays whose processes of the earlier store have ended.
func (s *Store) StopAwaiting(ctx context.Context, relays ...string) error {
	_, err := s.AwaitInstead(ctx, relays, nil)
	return err
}

// AwaitInstead is StopAwaiting that begins to await others, with their URLs. It returns all that are then awaited.
func (s *Store) AwaitInstead(ctx context.Context, relays []string, others map[string]string) (awaited []string, _ error) {
	err := s.editLeftOut(ctx, func(record *leftOut) bool {
		before := record.Awaited
		awaited = sortedSet(without(before, relays), slices.Collect(maps.Keys(others)))
		maps.DeleteFunc(record.URLs, func(name, _ string) bool { return slices.Contains(relays, name) })
		maps.Copy(record.URLs, others)
		record.Awaited = awaited
		return !slices.Equal(awaited, before)
	})
	return awaited, err
}

// LeftOut lists the relays that may still serve an earlier store's rooms, and the URLs that backups gave for them.
// It is no older than this node's last call.
func (s *Store) LeftOut(ctx context.Context) (relays []string, urls map[string]string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	record, err := s.readLeftOut(ctx, s.readOneMember)
	if err != nil {
		record, err = s.readLeftOut(ctx, s.transact)
	}
	return record.Awaited, record.URLs, err
}

func (s *Store) readLeftOut(ctx context.Context, transact transactor) (leftOut, error) {
	found, _, err := readKeys(ctx, []string{layout.LeftOut}, transact)
	if err != nil {
		return leftOut{}, err
	}
	return decodeLeftOut(found[0], s.noteUnreadable), nil
}

func (s *Store) editLeftOut(ctx context.Context, edit func(*leftOut) (changed bool)) error {
	_, err := s.swap(ctx, []string{layout.LeftOut}, func(current []*mvccpb.KeyValue) ([]*pb.RequestOp, error) {
		record := decodeLeftOut(current[0], s.noteUnreadable)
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

func sortedSet(lists ...[]string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}
