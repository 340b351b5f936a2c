package capacity

import "time"

// waitsWeigh is how many times over its waits count at most. Those who hardly make a shard wait would yield to it.
const waitsWeigh = 3

// Times is how a shard's thread spent a window.
type Times struct {
	Elapsed, Awake time.Duration
	// CPU is its time on a processor, and Queued its waits for one. Of those, Overslept came between a sleep's due end and its real one.
	CPU, Queued, Overslept time.Duration
	// Rivals is the CPU time of the relay's own threads that it may have waited for.
	Rivals time.Duration
}

// Worked is how much of the window the shard's work took. That includes what a hypervisor, interrupts or other processes took from it,
// since that time is not spare. It leaves out waits for the relay's own handshakes and signalling, which are paced.
func (t Times) Worked() time.Duration {
	if t.Elapsed > 2*Window && t.Awake-t.Queued > t.CPU+Window {
		return t.CPU // the process was paused, which says nothing of a price
	}
	atWork := max(0, t.Queued-t.Overslept)
	// A shard with little to do waits as long for its turn as a full one, so that wait counts only in proportion to its work.
	forOthers := max(0, atWork+min(t.Queued-atWork, t.CPU)-t.Rivals)
	return min(max(t.CPU, t.Awake-atWork)+forOthers, t.Elapsed)
}

// Priced is what the shard's lessons are charged for the window, if other processes took such a share of the relay's cores.
// Short bursts of work take turns with little waiting until a core is nearly full. So a relay that is
// Deprived of most of its cores counts its work as a share of what is left to it, as far as its waits bear that out.
func (t Times) Priced(taken float64) time.Duration {
	if !Deprived(1-taken, 1) {
		return t.Worked()
	}
	return max(t.Worked(), min(time.Duration(float64(t.CPU)/(1-taken)), t.CPU+waitsWeigh*t.Queued, t.Elapsed))
}
