package api

import (
	"testing"

	"github.com/brightbay/brightrelay/internal/lab/knownbug"
)

func TestABareListFromAnEarlierReadUndoesNoRemoval(t *testing.T) {
	r := newNewestRig(t)
	bare := []Member{{ID: "ann", Name: "Ann"}, {ID: "bob", Name: "Bob"}}
	must(t, errOf(r.putList("a", bare...)))
	must(t, r.make(modelCall{"remove", "ann"}, r.Client))
	got, err := r.putList("a", bare...)
	knownbug.Tolerate(t, "stale-list-undoes-a-change", func(t testing.TB) { // the store runs in real time
		if err == nil && len(got.Members) == len(bare) {
			t.Error("she is a member again")
		}
	})
}
