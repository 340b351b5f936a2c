package main

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/brightbay/brightrelay/tools/audit/lab"
)

// playRounds plays each round in a process and a network of its own, and gives the worst exit code.
func (o *options) playRounds() (int, error) {
	var (
		mu      sync.Mutex
		seeds   = map[int][]uint64{} // By exit code.
		next    = make(chan uint64)
		players sync.WaitGroup
	)
	shares, err := lab.ShareCores(o.Jobs)
	if err != nil {
		return 0, err
	}
	for _, cores := range shares {
		players.Go(func() {
			for seed := range next {
				var held bytes.Buffer
				var output io.Writer = &held
				if o.Jobs == 1 {
					output = os.Stdout
				}
				code := o.playRound(seed, cores, output)
				mu.Lock()
				fmt.Println(held.String())
				seeds[code] = append(seeds[code], seed)
				mu.Unlock()
			}
		})
	}
	for round := range o.Rounds {
		next <- o.Seed + round
	}
	close(next)
	players.Wait()
	failed, doubtful := slices.Sorted(slices.Values(seeds[exitViolation])), slices.Sorted(slices.Values(seeds[exitInconclusive]))
	fmt.Printf("Of %d rounds, %d passed, %d failed %v and %d were inconclusive %v.\n", o.Rounds, len(seeds[0]), len(failed), failed, len(doubtful), doubtful)
	switch {
	case len(failed) > 0:
		return exitViolation, nil
	case len(doubtful) > 0:
		return exitInconclusive, nil
	}
	return 0, nil
}

func (o *options) playRound(seed uint64, cores unix.CPUSet, output io.Writer) int {
	number := strconv.FormatUint(seed, 10)
	args := []string{"--binary", o.Binary, "--seed", number, "--lessons", strconv.Itoa(o.Lessons), "--script", o.round(seed).String()}
	if o.Keep != "" {
		args = append(args, "--keep", filepath.Join(o.Keep, number))
	}
	code, err := lab.Isolate(args, cores, output)
	if err != nil || code != 0 && code != exitViolation {
		if err != nil {
			fmt.Fprintln(output, "INCONCLUSIVE:", err)
		}
		return exitInconclusive
	}
	return code
}
