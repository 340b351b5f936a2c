package main

import (
	"math"
	"testing"
	"time"
)

func TestStallsTakeTheirShareOfACore(t *testing.T) {
	for _, share := range []float64{0.05, 0.5, mostStolen} {
		var taken, free time.Duration
		for from, until := range stallsOf(3, 1, share) {
			taken, free = taken+max(0, until-max(from, free)), max(free, until)
			if free > time.Hour {
				break
			}
		}
		if got := float64(taken) / float64(free); math.Abs(got-share) > 0.01 {
			t.Errorf("they take %.3f, want %v", got, share)
		}
	}
}
