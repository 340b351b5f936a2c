package api

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/brightbay/brightrelay/internal/room"
	"github.com/brightbay/brightrelay/internal/store"
)

// StampOrigin writes a backup's origin into enough of its rooms that any run of MaxRestoreRooms, and any last run, has it.
// The commands of earlier releases, and programs like them, carry only the rooms, but keep every field of those.
func StampOrigin(rooms []room.Room, origin *store.Origin) {
	if origin == nil {
		return
	}
	stamp := origin.JSON()
	for i := range rooms {
		if i%MaxRestoreRooms == 0 || i == len(rooms)-1 {
			rooms[i].SetOrigin(stamp)
		} else {
			rooms[i].SetOrigin(nil)
		}
	}
}

// origins returns the page's own, or else those that its rooms carry.
func (page BackupPage) origins() (origins []store.Origin, _ error) {
	if page.Origin != nil {
		return []store.Origin{*page.Origin}, validateOrigin("origin", *page.Origin)
	}
	seen := map[string]bool{"": true}
	for i, record := range page.Rooms {
		if stamp := record.Origin(); !seen[string(stamp)] {
			var origin store.Origin
			field := fmt.Sprintf("rooms[%d].origin", i)
			if err := json.Unmarshal(stamp, &origin); err != nil {
				return nil, invalid(field, "%v", err)
			}
			if err := validateOrigin(field, origin); err != nil {
				return nil, err
			}
			seen[string(stamp)], origins = true, append(origins, origin)
		}
	}
	return origins, nil
}

func validateOrigin(field string, origin store.Origin) error {
	for i, relay := range origin.Relays {
		if err := room.ValidateID(fmt.Sprintf("%s.relays[%d]", field, i), relay); err != nil { // it could never be forgotten
			return err
		}
	}
	return nil
}

// dropForgotten takes the relays that were forgotten during a restore off the rooms that it has just stored.
// It looks only after that write, and Forget looks for rooms only after its own, so one of them sees the other.
func (s *server) dropForgotten(ctx context.Context, origins []store.Origin, rooms []room.Room, restored func(id string) bool) error {
	mayList := func(r room.Room) bool { return restored(r.ID) && len(r.Former) > 0 }
	if !slices.ContainsFunc(rooms, mayList) {
		return nil
	}
	var forgotten, ids []string
	for _, origin := range origins {
		relays, err := s.Store.Forgotten(ctx, origin)
		if err != nil {
			return err
		}
		forgotten = append(forgotten, relays...)
	}
	places := map[string]int{}
	for i, record := range rooms {
		if record = record.Clone(); mayList(record) && record.DropCarriers(forgotten) {
			ids, places[record.ID] = append(ids, record.ID), i
		}
	}
	for _, outcome := range s.Store.UpsertMany(ctx, ids, func(record *room.Room) error {
		if record.DropCarriers(forgotten); record.Revision == 0 {
			return store.ErrNotFound
		}
		return nil
	}) {
		if outcome.Err == nil {
			rooms[places[outcome.Room.ID]] = outcome.Room
		} else if !errors.Is(outcome.Err, store.ErrNotFound) {
			return outcome.Err
		}
	}
	return nil
}

// LeftOut is Store.LeftOut, less the relays that now run in this cluster. An entry in the
// registry does not show that: a store that is brought back has those from before.
// A new machine may have only the name of one, which is then awaited as its store.Namesake.
func LeftOut(ctx context.Context, s *store.Store, cluster Cluster) ([]string, error) {
	relays, urls, err := s.LeftOut(ctx)
	if err != nil {
		return nil, err
	}
	silent := silentOf(ctx, cluster, relays)
	back := slices.DeleteFunc(relays, func(name string) bool { return slices.Contains(silent, name) })
	if len(back) == 0 {
		return silent, nil
	}
	var asking sync.WaitGroup
	mayHave := make([]bool, len(back))
	for i, name := range back {
		asking.Go(func() { mayHave[i] = cluster.MayHaveNamesake(ctx, name, urls[name]) })
	}
	asking.Wait()
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	namesakes := map[string]string{}
	for i, name := range back {
		if mayHave[i] {
			namesakes[store.Namesake(name)] = urls[name]
		}
	}
	return s.AwaitInstead(ctx, back, namesakes)
}

// silentOf returns those of some relays that this node does not hear.
func silentOf(ctx context.Context, cluster Cluster, names []string) []string {
	if len(names) == 0 {
		return nil
	}
	relays, _ := cluster.Relays(ctx) // a starting node hears none
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		return slices.ContainsFunc(relays, func(r Relay) bool { return r.Name == name && r.Alive })
	})
}
