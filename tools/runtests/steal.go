package main

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/procfs"
)

const (
	// mostStolen is above what a shared host takes all the time, and below what it takes while another guest is busy.
	mostStolen = 0.4
	// stealWindow is how often the gate looks.
	stealWindow = 5 * time.Second
	// gateLife leaves a run time to finish within CI's limit on a host that is always busy.
	gateLife = 40 * time.Minute
)

// cpuTime is what all cores have worked since the machine started, and have waited for its host, in seconds.
type cpuTime struct{ worked, stolen float64 }

// readCPUTime gives zero on a system without /proc.
func readCPUTime() cpuTime {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return cpuTime{}
	}
	stat, _ := proc.Stat()
	total := stat.CPUTotal
	return cpuTime{total.User + total.Nice + total.System + total.IRQ + total.SoftIRQ, total.Steal}
}

// stolenSince is the share of the time that the cores wanted and did not get.
func (c cpuTime) stolenSince(earlier cpuTime) float64 {
	stolen := c.stolen - earlier.stolen
	if stolen <= 0 {
		return 0
	}
	return stolen / (stolen + c.worked - earlier.worked)
}

// A gate starts no job beside another while a virtual machine's host is short of CPU.
// The lanes' cores are then not their own, so the fewer jobs meet that time the better.
type gate struct {
	mu      sync.Mutex
	running int
	starved bool
}

// watch keeps the gate informed, until ctx ends or the gate has had its life.
func (g *gate) watch(ctx context.Context, read func() cpuTime) {
	ctx, cancel := context.WithTimeout(ctx, gateLife)
	defer cancel()
	defer g.setStarved(false)
	for earlier := read(); ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(stealWindow):
		}
		now := read()
		g.setStarved(now.stolenSince(earlier) > mostStolen)
		earlier = now
	}
}

func (g *gate) setStarved(starved bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.starved = starved
}

// enter waits until a job may start.
func (g *gate) enter() {
	for !g.tryEnter() {
		time.Sleep(time.Second)
	}
}

func (g *gate) tryEnter() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.starved && g.running > 0 {
		return false
	}
	g.running++
	return true
}

func (g *gate) leave() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.running--
}
