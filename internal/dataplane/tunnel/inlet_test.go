package tunnel

import (
	"bytes"
	"testing"
)

func TestAnInletKeepsOrderAndCopiesAndCountsWhatDoesNotFit(t *testing.T) {
	const size, fit = 872, 10 // 1,000 bytes each, with their overhead
	hub := NewHub()
	in := hub.OpenInlet(7450, fit*1000)
	if hub.Inlet(7450) != in || hub.Inlet(7451) != nil {
		t.Fatal("it is not found by its port")
	}
	buffer := make([]byte, size)
	for round, put := range []int{fit + 3, 2, fit, 0} {
		for i := range put {
			copy(buffer, bytes.Repeat([]byte{byte(round<<4 + i)}, size))
			in.Put(Datagram{Data: buffer})
		}
		batch, ok := in.Take()
		if !ok || len(batch.Datagrams) != min(put, fit) || batch.Dropped != max(0, put-fit) {
			t.Fatalf("of %d, it gave %d and dropped %d", put, len(batch.Datagrams), batch.Dropped)
		}
		for i, d := range batch.Datagrams {
			if !bytes.Equal(d.Data, bytes.Repeat([]byte{byte(round<<4 + i)}, size)) {
				t.Errorf("round %d: datagram %d has other bytes", round, i)
			}
		}
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	if _, ok := in.Take(); ok {
		t.Error("it took what was being put")
	}
}
