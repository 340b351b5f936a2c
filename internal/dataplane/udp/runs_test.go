package udp

import (
	"bytes"
	"slices"
	"testing"
	"time"
)

func TestRunsAreCutBackIntoTheirPackets(t *testing.T) {
	from, to, out, in := listen(t, "127.0.0.1"), listen(t, "127.0.0.1"), NewOutbox(), NewRunInbox()
	to.TakeRuns()
	sizes := slices.Concat([]int{1200, 1200, 180}, slices.Repeat([]int{100, 300, 300, 301}, 10), slices.Repeat([]int{1500}, 20))
	for i, size := range sizes {
		out.Add(bytes.Repeat([]byte{byte(i)}, size), to.Addr(), 0)
	}
	sent := Now()
	from.Send(out)
	for i := 0; i < len(sizes); SleepUntil(Now() + time.Millisecond) {
		batch, _ := to.ReceiveRuns(in)
		for _, p := range batch {
			if !bytes.Equal(p.Data, bytes.Repeat([]byte{byte(i)}, sizes[i])) || p.From != from.Addr() || p.Arrival > Now() {
				t.Fatalf("packet %d has %d bytes of %d, from %v at %v", i, len(p.Data), p.Data[0], p.From, p.Arrival)
			}
			i++
		}
		if Now() > sent+patience {
			t.Fatalf("got %d of %d packets", i, len(sizes))
		}
	}
}
