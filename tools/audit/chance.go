package main

import (
	"math/rand/v2"
	"time"
)

// fork gives a goroutine random numbers of its own, still decided by the seed.
func fork(random *rand.Rand) *rand.Rand { return rand.New(rand.NewPCG(random.Uint64(), 0)) }

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func between(random *rand.Rand, lowMS, highMS int) time.Duration {
	return time.Duration(lowMS+random.IntN(highMS-lowMS+1)) * time.Millisecond
}
