package store_test

import (
	"testing"

	"github.com/brightbay/brightrelay/internal/lab/knownbug"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

func TestACopyOfAStoreOfOneDoesNotPassForIt(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 1)
	earlier := copyDisk(t, c, 0)
	put(t, c.Stores[0], "acknowledged", "", "")
	c.Stop(0)
	must(t, badDisks["old"](c.Dir(0), earlier))
	c.Start(0)
	found := patiently(t, func() (store.Page, error) { return c.Stores[0].List(t.Context(), "", 1, 0) })
	knownbug.Expect(t, "removal-beside-liars-or-a-copy", func(t testing.TB) {
		if len(found.Rooms) == 0 {
			t.Error("it answers without an acknowledged change")
		}
	})
}
