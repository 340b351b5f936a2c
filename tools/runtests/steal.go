package main

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/brightbay/brightrelay/internal/platform/wait"
)

const (
	// noisyShare is the most that the host may steal from a lane in one window before a missed check of time has no verdict.
	noisyShare = 0.2
	// starvedShare is above what a shared host takes all the time, and below what it takes while another guest is busy.
	starvedShare = 0.4
	// stealWindow is about as long as what a check of time measures.
	stealWindow = 5 * time.Second
)

// cpuTime is what some cores have worked since the machine started, and have waited for its host, in seconds.
type cpuTime struct{ worked, stolen float64 }

// readCPUTime gives zero on a system without /proc.
func readCPUTime(cores []int) (sum cpuTime) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return cpuTime{}
	}
	stat, _ := proc.Stat()
	for _, core := range cores {
		c := stat.CPU[int64(core)]
		sum.worked, sum.stolen = sum.worked+c.User+c.Nice+c.System+c.IRQ+c.SoftIRQ, sum.stolen+c.Steal
	}
	return sum
}

// stolenSince is the share of the time that the cores wanted in a window and did not get. Idle ones count as wanting one core.
func (c cpuTime) stolenSince(earlier cpuTime) float64 {
	stolen := c.stolen - earlier.stolen
	return stolen / max(stolen+c.worked-earlier.worked, stealWindow.Seconds())
}

// watchSteal reports the share of each window. The last one ends with ctx.
func watchSteal(ctx context.Context, read func() cpuTime, report func(share float64)) {
	for earlier := read(); ctx.Err() == nil; {
		wait.Sleep(ctx, stealWindow)
		now := read()
		report(now.stolenSince(earlier))
		earlier = now
	}
}

// worstStealIn returns the highest share of any window while work runs.
func worstStealIn(work func(), read func() cpuTime) (worst float64) {
	ctx, stop := context.WithCancel(context.Background())
	var watching sync.WaitGroup
	watching.Go(func() { watchSteal(ctx, read, func(share float64) { worst = max(worst, share) }) })
	work()
	stop()
	watching.Wait()
	return worst
}
