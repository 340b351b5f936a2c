package wire_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/pion/rtcp"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
)

// randomArrivals mixes runs of loss, small gaps, long gaps and overtaking.
func randomArrivals(seed uint64) []time.Duration {
	r := rand.New(rand.NewPCG(seed, 0))
	arrivals := make([]time.Duration, 1+r.IntN(3000)>>r.IntN(10))
	at, lost := time.Hour, false
	for i := range arrivals {
		if r.IntN(1+int(seed%40)) == 0 {
			lost = !lost
		}
		steps := []time.Duration{0, time.Millisecond, 7 * time.Millisecond, 70 * time.Millisecond, -3 * time.Millisecond, 9 * time.Second}
		at += steps[r.IntN(1+int(seed%6))]
		if !lost {
			arrivals[i] = at
		}
	}
	return arrivals
}

func TestArrivalReportsReadBackTheSameInPionAndHere(t *testing.T) {
	for seed := range uint64(600) {
		for rest, base := randomArrivals(seed), uint16(65500); len(rest) > 0; {
			packet, covered := wire.AppendArrivalReport(nil, wire.ArrivalReport{Sender: 1, Media: 2, Count: 3, Base: base, Arrivals: rest})
			if covered == 0 || len(packet) > wire.MaxPacket {
				t.Fatalf("seed %d: %d bytes cover %d numbers", seed, len(packet), covered)
			}
			readByPion(t, packet, base, rest[:covered])
			readByWire(t, packet, base, rest[:covered])
			rest, base = rest[covered:], base+uint16(covered)
		}
	}
}

func readByPion(t *testing.T, packet []byte, base uint16, want []time.Duration) {
	t.Helper()
	var got rtcp.TransportLayerCC
	if err := got.Unmarshal(packet); err != nil {
		t.Fatal(err)
	}
	if got.SenderSSRC != 1 || got.MediaSSRC != 2 || got.FbPktCount != 3 || got.BaseSequenceNumber != base || int(got.PacketStatusCount) != len(want) {
		t.Fatalf("header: %v", got)
	}
	at, deltas := time.Duration(got.ReferenceTime)*64*time.Millisecond, got.RecvDeltas
	for i, arrival := range want {
		if arrival == 0 {
			continue
		}
		at, deltas = at+time.Duration(deltas[0].Delta)*time.Microsecond, deltas[1:]
		if at != arrival {
			t.Fatalf("number %d arrived at %v, pion reads %v", i, arrival, at)
		}
	}
	if len(deltas) > 0 {
		t.Fatalf("pion reads %d arrivals too many", len(deltas))
	}
}

func readByWire(t *testing.T, packet []byte, base uint16, want []time.Duration) {
	t.Helper()
	p, _, _ := wire.NextRTCP(packet)
	gotBase, got, ok := p.TransportFeedback(make([]wire.Arrival, len(want)), 0)
	if !ok || gotBase != base || len(got) != len(want) {
		t.Fatalf("read %d numbers from %d, ok %v", len(got), gotBase, ok)
	}
	for i, arrival := range want {
		if got[i].Received != (arrival != 0) || got[i].Received && got[i].At != arrival {
			t.Fatalf("number %d arrived at %v, read %+v", i, arrival, got[i])
		}
	}
}
