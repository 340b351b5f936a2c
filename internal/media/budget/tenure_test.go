package budget

import (
	"math/rand/v2"
	"testing"
	"time"
)

type relay struct {
	Tenure
	Bucket
}

// An old relay goes on sending after the client has left it. Each relay saves up, and then spends all that it may.
func TestTwoRelaysKeepOneBudgetAcrossAMove(t *testing.T) {
	const step, packet, moved = 5 * time.Millisecond, 1200, 20 * time.Second
	random := rand.New(rand.NewPCG(3, 4))
	for _, burst := range []int{1400, 4000, 30_000, 40_000, Default.BurstBytes} {
		budget := Budget{Ratio: 0.3, BurstBytes: burst}
		for range 200 {
			var relays [2]relay
			var debt float64 // of the worst window that ends now
			var resent [2]int
			reported := moved + time.Duration(random.Int64N(int64(time.Second)))
			left := reported + time.Duration(random.Int64N(int64(leavesWithin)))
			spree := moved + time.Duration(random.Int64N(int64(4*time.Second)))
			for now := step; now < moved+6*time.Second; now += step {
				if now < left {
					relays[0].Heard(now)
					relays[0].Reported(now)
				}
				if now >= reported {
					relays[1].Heard(now)
					relays[1].Reported(now)
				}
				for i := range relays {
					if r := &relays[i]; i == 0 || now >= moved {
						r.Limit(now, budget, &r.Bucket)
						r.Earn(packet)
						debt = max(0, debt-budget.Ratio*packet)
						for now >= spree && r.Spend(packet, 0) {
							debt, resent[i] = debt+packet, resent[i]+1
						}
					}
				}
				if debt > float64(burst) {
					t.Fatalf("burst %d: a window is %.0f over, %v after the move", burst, debt-float64(burst), now-moved)
				}
			}
			if resent[1] == 0 {
				t.Fatalf("burst %d: the new relay never resends", burst)
			}
		}
	}
}

func TestTheDefaultBudgetRepairsAFirstKeyframeBeforeAnyReport(t *testing.T) {
	const joined, keyframes = time.Minute, 7 * 15_000
	var r relay
	r.Heard(joined)
	r.Limit(joined, Default, &r.Bucket)
	if r.Earn(keyframes); !r.Spend(keyframes/2, 0) {
		t.Errorf("it has %d bytes for a class's keyframes of %d", r.Bytes(), keyframes)
	}
}
