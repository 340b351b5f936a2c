package freelist

import "testing"

func TestOnlyAFewObjectsOfABurstAreKept(t *testing.T) {
	const burst = 3 * kept
	created := 0
	list := New(func() int { created++; return created })
	for range 2 {
		inUse := map[int]bool{}
		for range burst {
			inUse[list.Get()] = true
		}
		if len(inUse) != burst {
			t.Fatalf("%d users share %d objects", burst, len(inUse))
		}
		for object := range inUse {
			list.Put(object)
		}
	}
	if want := 2*burst - kept; created != want {
		t.Errorf("created %d objects, want %d", created, want)
	}
}
