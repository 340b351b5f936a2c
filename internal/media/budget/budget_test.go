package budget

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

func TestBudgetOutOfRangeIsRefused(t *testing.T) {
	if err := Default.Validate(); err != nil {
		t.Error(err)
	}
	for _, b := range []Budget{
		{-0.1, 0, time.Second}, {math.NaN(), 0, time.Second}, {5, 0, time.Second},
		{0, -1, time.Second}, {0, 1 << 30, time.Second}, {0, 0, 0}, {0, 0, time.Minute},
	} {
		if b.Validate() == nil {
			t.Errorf("%+v is accepted", b)
		}
	}
}

func TestBucketNeverGivesMoreThanMediaEarned(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, ratio := range []float64{0, 0.01, 1.0 / 3, 0.6, 4} {
		var bucket Bucket
		bucket.Configure(Budget{Ratio: ratio, BurstBytes: 5000})
		var earned, spent int
		for range 100_000 {
			size := 1 + random.IntN(1400)
			if random.IntN(2) == 0 {
				bucket.Earn(size)
				earned += size
			} else if bucket.Spend(size, 0) {
				spent += size
			}
			if float64(spent) > ratio*float64(earned) || bucket.Bytes() > 5000 {
				t.Fatalf("ratio %v: %d spent of %d earned, and %d held", ratio, spent, earned, bucket.Bytes())
			}
		}
		if least := min(ratio, 1) * float64(earned) * 0.9; float64(spent) < least {
			t.Errorf("ratio %v: only %d spent of %d earned", ratio, spent, earned)
		}
	}
}
