package store_test

import (
	"net/http"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/brightbay/brightrelay/internal/store/layout"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

// garble stores a record that does not match its checksum.
func garble(t *testing.T, c *storetest.Cluster, key string) { putRaw(t, c, key, []byte(`{"v":1}`)) }

func putRaw(t *testing.T, c *storetest.Cluster, key string, value []byte) {
	f := &front{}
	f.serve(t, c)
	_, err := pb.NewKVClient(f.member).Put(t.Context(), &pb.PutRequest{Key: []byte(key), Value: value})
	must(t, err)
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
