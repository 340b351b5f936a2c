package store_test

import (
	"encoding/json"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/brightbay/brightrelay/internal/room"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

// firstRelease is a room with every field set, as the first release stored it.
const firstRelease = `{"v":1,"id":"maths","created":"2027-01-04T08:59:12.031Z",` +
	`"members":[{"id":"t7","name":"Zoë","role":"tutor","incarnation":"ABCDEFGHIJKL"}],"owner":"a","standby":"b",` +
	`"former":[{"relay":"c","epoch":1,"clients":["t7/x"]}],"clients":["t7/y"],"complained":{"t7":"2027-01-04T09:01:00Z"},` +
	`"used":"2027-01-04T09:02:00Z","booked":"2027-01-11T09:00:00Z","epoch":2,"closed":true,` +
	`"ratio":0.6,"burst_bytes":524288,"max_age_ms":400}`

func TestWhatTheFirstReleaseStoredIsReadWholeAndSwept(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 1)
	s, f := c.Stores[0], &front{}
	f.serve(t, c)
	for key, value := range map[string]string{
		"rooms/maths": firstRelease, "assigned/a/maths": firstRelease, "assigned/b/maths": firstRelease, "assigned/c/maths": firstRelease,
		"relays/a": `{"v":1,"name":"a","url":"https://a","peer_addr":"a:7441","capacity":4500,"started":"2027-01-04T08:00:00Z"}`,
		"receipts/0000000000000001/ABCDEFGHIJKLMNOP": "", "receipts/0000000000000001/QRSTUVWXYZABCDEF/failed": "",
	} {
		_, err := pb.NewKVClient(f.member).Put(t.Context(), &pb.PutRequest{Key: []byte("brightrelay/" + key), Value: []byte(value)})
		must(t, err)
	}
	held := patiently(t, func() ([]room.Room, error) { return s.Assigned(t.Context(), "c") })
	if len(held) != 1 {
		t.Fatalf("the former owner holds %v", held)
	}
	for _, r := range []room.Room{get(t, s, "maths"), held[0]} {
		if again, err := json.Marshal(r); err != nil || string(again) != firstRelease {
			t.Errorf("read as %s, %v", again, err)
		}
	}
	if relays, err := s.Relays(t.Context()); err != nil || len(relays) != 1 || relays[0].Capacity != 4500 {
		t.Errorf("the registry holds %v, %v", relays, err)
	}
	must(t, s.Sweep(t.Context()))
	if n, err := s.Receipts(t.Context()); n != 0 || err != nil {
		t.Errorf("%d receipts are left, %v", n, err)
	}
}
