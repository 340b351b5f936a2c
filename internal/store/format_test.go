package store_test

import (
	"archive/zip"
	"encoding/json"
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/checksum"
	"github.com/brightbay/brightrelay/internal/store/compat"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

func TestADiskAndABackupOfEachReleaseOpenWhole(t *testing.T) {
	t.Parallel()
	for _, release := range []string{"38a3309", "bcdecc3", "ce391a4", "9cdb8be"} {
		t.Run(release, func(t *testing.T) { testOpensWhole(t, "testdata/"+release) })
	}
}

// The released program wrote the backup, and was then killed on that disk.
func testOpensWhole(t *testing.T, dir string) {
	t.Parallel()
	disk, err := zip.OpenReader(dir + "/disk.zip")
	must(t, err)
	defer disk.Close()
	c := storetest.NewCluster(t, 1)
	c.Stop(0)
	must(t, os.RemoveAll(c.Dir(0)))
	must(t, os.CopyFS(c.Dir(0), disk))
	c.Start(0)
	c.AwaitReady()
	s := c.Stores[0]

	file, err := os.ReadFile(dir + "/backup.json")
	must(t, err)
	var want struct{ Rooms []map[string]any }
	var backup struct{ Rooms []room.Room }
	must(t, json.Unmarshal(file, &want))
	must(t, json.Unmarshal(file, &backup))
	for _, r := range want.Rooms {
		delete(r, "reserved") // it lapsed within a minute
		delete(r, "origin")   // only the file has it
	}
	stored := patiently(t, func() (store.Page, error) { return s.List(t.Context(), "", 10, 0) })
	for _, rooms := range [][]room.Room{stored.Rooms, backup.Rooms} {
		var got []map[string]any
		written, err := json.Marshal(rooms)
		must(t, err)
		must(t, json.Unmarshal(written, &got))
		for _, r := range got {
			delete(r, "origin")
		}
		if len(got) != 3 || !reflect.DeepEqual(got, want.Rooms) {
			t.Errorf("read as %s", written)
		}
	}
	if relays, err := s.Relays(t.Context()); err != nil || len(relays) != 1 || relays[0].URL != "http://127.0.0.1:15440" {
		t.Errorf("the registry holds %v, %v", relays, err)
	}
	if v, err := s.VersionToJoin(t.Context()); v != compat.Floor || err != nil {
		t.Errorf("an upgraded node would register in version %d, %v", v, err)
	}
	put(t, s, "maths", "n0", "")

	c.Stop(0)
	c.Start(0)
	if get(t, c.Stores[0], "maths"); s.Identity() == "" || c.Stores[0].Identity() != s.Identity() {
		t.Errorf("its identity was %q, and is %q after a restart", s.Identity(), c.Stores[0].Identity())
	}
}

// rawStore reads and writes records as another program would.
type rawStore struct {
	t  *testing.T
	kv pb.KVClient
}

func startRaw(t *testing.T) (*store.Store, rawStore) {
	c, f := storetest.NewCluster(t, 1), &front{}
	f.serve(t, c)
	return c.Stores[0], rawStore{t, pb.NewKVClient(f.member)}
}

func (r rawStore) put(key, object string) {
	full := []byte("brightrelay/" + key)
	_, err := r.kv.Put(r.t.Context(), &pb.PutRequest{Key: full, Value: checksum.Add(full, []byte(object))})
	must(r.t, err)
}

func (r rawStore) get(key string) string {
	answer, err := r.kv.Range(r.t.Context(), &pb.RangeRequest{Key: []byte("brightrelay/" + key)})
	must(r.t, err)
	return string(answer.Kvs[0].Value)
}

func TestARewriteKeepsANewerProgramsFields(t *testing.T) {
	t.Parallel()
	s, raw := startRaw(t)
	const added = `"added":[1,2]`
	raw.put("rooms/a", `{`+added+`,"v":1,"id":"a","created":"2027-01-04T08:59:12Z","epoch":1,"ratio":0.6,"burst_bytes":524288,"max_age_ms":400}`)
	raw.put("relays/r", `{"v":1,`+added+`,"name":"r","url":"https://r"}`)

	before := get(t, s, "a")
	if same, err := s.Update(t.Context(), "a", func(*room.Room) error { return nil }); err != nil || same.Revision != before.Revision {
		t.Errorf("a change that alters nothing was written, so two programs could rewrite a room in turn for ever: %v", err)
	}
	put(t, s, "a", "r", "")
	_, err := s.UpdateRelay(t.Context(), "r", func(r *store.Relay) error { r.Draining = true; return nil })
	must(t, err)
	for key, changed := range map[string]string{"rooms/a": `"owner":"r"`, "assigned/r/a": `"owner":"r"`, "relays/r": `"draining":true`} {
		if got := raw.get(key); !strings.Contains(got, added) || !strings.Contains(got, changed) || strings.Count(got, `"crc"`) != 1 {
			t.Errorf("%s holds %s", key, got)
		}
	}
}

func TestAnUnreadableRecordCostsOnlyItself(t *testing.T) {
	t.Parallel()
	s, raw := startRaw(t)
	m := watchRelay(t, s, "r")
	first, second := put(t, s, "c", "r", ""), put(t, s, "g", "r", "")
	_, err := s.UpdateRelay(t.Context(), "r", func(*store.Relay) error { return nil })
	must(t, err)
	raw.put("relays/q", `{"v":99}`)
	var bad []string
	for i, id := range []string{"a", "b", "d", "e", "f", "h"} {
		object := []string{`{"v":99}`, `{"v":1,"members":7}`}[i%2]
		raw.put("rooms/"+id, object)
		raw.put("assigned/r/"+id, object)
		bad = append(bad, "brightrelay/rooms/"+id)
	}

	for limit := 1; limit <= 9; limit++ {
		var ids, unreadable []string
		for after, more := "", true; more; {
			page, err := s.List(t.Context(), after, limit, 0)
			must(t, err)
			ids, unreadable = append(ids, idsOf(page.Rooms)...), append(unreadable, page.Unreadable...)
			if more = page.More; more {
				after = page.Rooms[len(page.Rooms)-1].ID
			}
		}
		if fmt.Sprint(ids) != "[c g]" || !slices.Equal(unreadable, bad) {
			t.Errorf("pages of %d gave %v, and left out %v", limit, ids, unreadable)
		}
	}
	if held, err := s.Assigned(t.Context(), "r"); err != nil || len(held) != 2 {
		t.Errorf("the relay holds %v, %v", held, err)
	}
	if relays, err := s.Relays(t.Context()); err != nil || len(relays) != 1 || s.Stats().Unreadable == 0 {
		t.Errorf("the registry holds %v, %v; %+v", relays, err, s.Stats())
	}
	third := put(t, s, "i", "r", "")
	m.await(t, first, second, third)
	watchRelay(t, s, "r").await(t, first, second, third)
}

func TestDeletingAnUnreadableRoomWaitsForTheRelaysThatHoldSoundCopies(t *testing.T) {
	t.Parallel()
	s, raw := startRaw(t)
	m := watchRelay(t, s, "standby")
	neighbour, before := put(t, s, "a", "first", "standby"), put(t, s, "b", "owner", "standby")
	raw.put("rooms/b", `{"v":99}`)
	raw.put("assigned/owner/b", `{"v":99}`)
	raw.put("assigned/stray/b", `{"v":99}`)
	for _, id := range []string{"a", "b", "missing"} {
		closeUnreadable(t, s, id)
	}
	closed := get(t, s, "b")
	if !closed.Closed || !slices.Equal(closed.Relays(), before.Relays()) || !closed.Created.Equal(before.Created) {
		t.Errorf("%+v was closed as %+v", before, closed)
	}
	m.await(t, neighbour, closed)
	unreadable := s.Stats().Unreadable
	for relay, want := range map[string]int{"owner": 1, "stray": 0} {
		held := patiently(t, func() ([]room.Room, error) { return s.Assigned(t.Context(), relay) })
		if len(held) != want || s.Stats().Unreadable > unreadable {
			t.Errorf("%s holds %v", relay, held)
		}
	}
}

// A program of a later version writes the record and all its copies.
func TestDeletingARoomWithNoSoundCopyWaitsForEveryRelayThatHoldsOne(t *testing.T) {
	t.Parallel()
	s, raw := startRaw(t)
	put(t, s, "a", "owner", "standby")
	for _, key := range []string{"rooms/a", "assigned/owner/a", "assigned/standby/a"} {
		raw.put(key, `{"v":99}`)
	}
	closeUnreadable(t, s, "a")
	closed := get(t, s, "a")
	closed.DropFormerClients(func(client string, _ uint64) bool { return client == room.ClientKey("ann", "tab") })
	if waits := plan.Unconfirmed(closed, func(string) bool { return false }); fmt.Sprint(waits) != "[owner standby]" {
		t.Errorf("the deletion waits for %v", waits)
	}
	held := patiently(t, func() ([]room.Room, error) { return s.Assigned(t.Context(), "owner") })
	if len(held) != 1 || !held[0].Closed || !plan.DropFormer(&closed, "owner", held[0].Epoch) {
		t.Errorf("the owner cannot end the wait by what it holds: %+v", held)
	}
}

func closeUnreadable(t *testing.T, s *store.Store, id string) {
	t.Helper()
	patiently(t, func() (any, error) { return nil, s.CloseUnreadable(t.Context(), id, admitAny) })
}

func admitAny(room.Calls) error { return nil }
