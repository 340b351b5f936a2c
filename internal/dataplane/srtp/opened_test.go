package srtp

import (
	"errors"
	"math/rand/v2"
	"testing"
)

func TestAcceptingAnOpenedPacketJudgesItAsOpeningWould(t *testing.T) {
	outcomes := map[error]int{}
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		tap, opens, accepts := newReceiver(), newReceiver(), newReceiver()
		opens.TryNextRollover, accepts.TryNextRollover = seed%2 == 0, seed%2 == 0
		for index := 60_000 + random.Uint64N(5000); index < 1<<18; index += random.Uint64N(4) * random.Uint64N(12_000) / 2 {
			plain, _ := tap.OpenRTP(nil, sealed(index))
			seen, _ := tap.Index(plain)
			if seen != index {
				t.Fatalf("the tap took index %d for %d", index, seen)
			}
			if random.IntN(2) == 0 {
				continue // lost
			}
			_, want := opens.OpenRTP(nil, sealed(index))
			if got := accepts.AcceptRTP(plain, seen); !errors.Is(got, want) {
				t.Fatalf("seed %d, index %d: got %v, want %v", seed, index, got, want)
			}
			outcomes[want]++
		}
	}
	if outcomes[nil] == 0 || outcomes[ErrReplayed] == 0 || outcomes[ErrUnauthenticated] == 0 {
		t.Errorf("not every outcome came up: %v", outcomes)
	}
}
