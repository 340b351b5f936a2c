package store_test

import (
	"testing"

	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/checksum"
	"github.com/brightbay/brightrelay/internal/store/layout"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

func TestTheBacklogIsCountedWholeAndOutlastsAFlippedBit(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 1)
	for name, damage := range map[string]byte{"a": 0, "b": 0b100, "c": 0b111} {
		value := checksum.Add([]byte(layout.Backlog+name), []byte(`{"room":"maths","events":[{"n":1}]}`))
		value[len(`{"room":"`)] ^= damage
		putRaw(t, c, layout.Backlog+name, value)
	}
	page := patiently(t, func() (store.BacklogPage, error) { return c.Stores[0].Backlog(t.Context(), "", 10) })
	if len(page.Batches) != 2 || page.Batches[1].Room != "maths" || len(page.Damaged) != 1 || page.Damaged[layout.Backlog+"c"] == nil {
		t.Errorf("the page is %+v", page)
	}
	if count := patiently(t, func() (int, error) { return c.Stores[0].CountBacklog(t.Context()) }); count != 3 {
		t.Errorf("the count is %d", count)
	}
}
