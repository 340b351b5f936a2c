package window

import (
	"math/rand/v2"
	"testing"
)

func TestEachNumberKeepsItsItem(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var w Window[int64]
	var first, end int64
	for range 2000 {
		for range random.IntN(1 << random.IntN(14)) {
			w.Push(0)
			*w.At(end) = end
			end++
			first = max(first, end-maxSize)
		}
		if w.First() != first || w.End() != end {
			t.Fatalf("it holds %d up to %d, want %d up to %d", w.First(), w.End(), first, end)
		}
		for n := first; n < end; n++ {
			if *w.At(n) != n {
				t.Fatalf("%d has the item of %d", n, *w.At(n))
			}
		}
		first += random.Int64N(end - first + 1)
		if w.ForgetBefore(first); random.IntN(8) == 0 {
			if random.IntN(2) == 0 {
				w = Window[int64]{}
			}
			end += random.Int64N(100)
			first = end
			w.Restart(end)
		}
	}
}
