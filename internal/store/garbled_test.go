package store_test

import (
	"net/http"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/layout"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

// garble stores a record that does not match its checksum.
func garble(t *testing.T, c *storetest.Cluster, key string) {
	f := &front{}
	f.serve(t, c)
	_, err := pb.NewKVClient(f.member).Put(t.Context(), &pb.PutRequest{Key: []byte(key), Value: []byte(`{"v":1}`)})
	must(t, err)
}

func TestABackupSaysThatItMayLackRelaysIfARecordOfThemCannotBeRead(t *testing.T) {
	t.Parallel()
	for _, key := range []string{layout.LeftOut, layout.Relays + "n\x01"} {
		c := storetest.NewCluster(t, 1)
		garble(t, c, key)
		live := patiently(t, func() (store.Origin, error) { return c.Stores[0].Origin(t.Context(), 1) })
		c.Stop(0)
		salvaged, _, err := store.Salvage(t.Context(), c.Dir(0))
		must(t, err)
		for _, origin := range []store.Origin{live, *salvaged.Origin} {
			if !slices.Equal(origin.Relays, []string{store.UnknownRelays}) {
				t.Errorf("with %q damaged, a backup lists %q", key, origin.Relays)
			}
		}
	}
}

func TestADeletedRoomWhoseCallsCannotBeReadIsNotMadeUntilItIsDeletedAgain(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 1)
	garble(t, c, layout.Calls+"maths")
	for _, step := range []struct {
		call string
		want int
	}{
		{`PUT rooms/ID`, http.StatusInternalServerError},
		{`DELETE rooms/ID`, http.StatusNoContent},
		{`PUT rooms/ID {}`, http.StatusCreated},
	} {
		if got := callAPI(c.Stores[0], "maths", step.call); got != step.want {
			t.Errorf("%s got %d", step.call, got)
		}
	}
}
