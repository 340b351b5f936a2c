//go:build linux

// Package backlog says how long a packet would wait in a network device's queue (qdisc), which
// lies behind the deadline filter. It needs no privilege. See journal/bugs/resends-leave-late.md.
package backlog

import (
	"errors"
	"math"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A reading is fresh for freshFor, or for noQueueFor if the device has no queue.
	freshFor, noQueueFor = time.Millisecond, 100 * time.Millisecond
	// The kernel answers under a lock that others can hold for long. So a sender waits
	// for longestWait at most, and for no more than one part in waitShare of its time.
	longestWait, waitShare = time.Millisecond, 10
	// A machine can fill a queue much faster than its link drains it. So a wait is taken to grow
	// unreadGrowth times as fast as its reading ages, by up to mostUnread.
	unreadGrowth, mostUnread = 8, 100 * time.Millisecond
	// A queue that was long in the last peakLasts may be as long again within refillTime.
	peakLasts, refillTime = 10 * time.Second, 500 * time.Microsecond
	// A device's rate is the lower of those over two spans, since it may have just fallen, or a shaper may have just allowed a burst.
	shortSpan, longSpan = 20 * time.Millisecond, time.Second
	// rateShare is how much of that rate is counted on.
	rateShare = 0.8
	// never is the wait in a queue that has not been seen to move.
	never = time.Hour
	// These stand in for a device's index.
	everyDevice, noDevice = 0, math.MaxUint32
)

// Watch reads the queues when it is asked. Any goroutine may use it.
type Watch struct {
	now     func() time.Duration
	kernel  *kernel
	reader  reader
	devices devices // the reader's
	latest  atomic.Pointer[reading]
	waitsAt atomic.Int64 // no sender waits before this

	mu   sync.Mutex
	used uint32 // the device that senders have asked about, or everyDevice if there were several
}

// reading is not changed once it is published.
type reading struct {
	at time.Duration // when every device was last read
	devices
	queues map[uint32]queue // by device index
}

type queue struct {
	handle      uint32
	held        int // bytes
	latest      mark
	short, long span
	peak        peak
	lines       map[lineID]line
	slowest     time.Duration // of its lines' own drain times
}

// peak is the longest recent wait.
type peak struct{ wait, at time.Duration }

func (p peak) with(wait, now time.Duration) peak {
	if wait = min(wait, mostUnread); wait >= p.wait || now-p.at > peakLasts {
		return peak{wait, now}
	}
	return p
}

// span runs from its older mark to the queue's latest.
type span struct{ older, newer mark }

func (s span) movedTo(latest mark, length time.Duration) span {
	if latest.at-s.newer.at < length {
		return s
	}
	return span{s.newer, latest}
}

// perByte is in nanoseconds, and infinite if nothing was sent.
func (s span) perByte(latest mark, length time.Duration) float64 {
	return float64(max(latest.at-s.older.at, length)) / float64(latest.sent-s.older.sent)
}

type mark struct {
	at   time.Duration
	sent uint64 // bytes
}

// Open takes the first reading.
func Open(now func() time.Duration) (*Watch, error) {
	k, err := dial()
	if err != nil {
		return nil, err
	}
	w := &Watch{now: now, kernel: k, used: noDevice}
	w.reader.read = func(device uint32) { _ = w.read(device) } // after a failure the last reading ages, which lengthens every wait
	w.reader.afterRead = w.listIfDue
	w.latest.Store(&reading{})
	if err := errors.Join(w.list(), w.read(everyDevice)); err != nil {
		k.close()
		return nil, err
	}
	return w, nil
}

// Wait is how long a packet from an address would be held, if so many bytes were sent just before it.
func (w *Watch) Wait(sender *Sender, from netip.Addr, ahead int) time.Duration {
	from = from.Unmap().WithZone("")
	if from.IsLoopback() {
		return 0
	}
	wait, stale := w.latest.Load().wait(sender, from, ahead, w.now())
	if stale != noDevice {
		r := w.refresh(stale)
		wait, _ = r.wait(sender, from, ahead, w.now())
	}
	return wait
}

// refresh starts a reading, and returns it if it comes soon enough. Otherwise it returns the last.
func (w *Watch) refresh(device uint32) *reading {
	number := w.reader.ask(w.widen(device))
	if began := w.now(); began >= time.Duration(w.waitsAt.Load()) {
		w.reader.await(number, longestWait)
		w.waitsAt.Store(int64(began + waitShare*min(w.now()-began, 2*longestWait)))
	}
	return w.latest.Load()
}

// widen returns what to read for a device. A sender waits for only one reading, so that must serve all devices in use.
func (w *Watch) widen(device uint32) uint32 {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case device == everyDevice:
		return everyDevice
	case w.used == noDevice:
		w.used = device
	case w.used != device:
		w.used = everyDevice
	}
	return w.used
}

func (w *Watch) listIfDue() {
	if w.now()-w.devices.listedAt > listEvery {
		_ = w.list() // the last list serves until one succeeds
	}
}

func (w *Watch) list() error {
	listed, err := w.kernel.devices(w.now())
	if err == nil {
		w.devices = listed
	}
	return err
}

func (w *Watch) read(device uint32) error {
	last, now := w.latest.Load(), w.now()
	queues, err := w.kernel.queues(now, device)
	if err != nil {
		return err
	}
	r := &reading{at: now, devices: w.devices, queues: queues}
	for device, q := range queues {
		queues[device] = q.after(last.queues[device])
	}
	if device != everyDevice {
		r.at = last.at
		for other, q := range last.queues {
			if other != device {
				queues[other] = q
			}
		}
	}
	w.latest.Store(r)
	return nil
}

// after gives a queue that has just been read the marks of its last reading, unless it has been replaced since.
func (q queue) after(last queue) queue {
	q.short, q.long = last.short.movedTo(q.latest, shortSpan), last.long.movedTo(q.latest, longSpan)
	if last.latest.at == 0 || last.handle != q.handle || last.latest.sent > q.latest.sent {
		q.short, q.long = span{q.latest, q.latest}, span{q.latest, q.latest}
	}
	q.peak = last.peak.with(q.drainTime(0), q.latest.at)
	for id, l := range q.lines {
		l = l.after(last.lines[id], q.latest.at)
		l.peak = l.peak.with(q.timeFor(l.held), q.latest.at)
		q.lines[id], q.slowest = l, max(q.slowest, l.drainTime())
	}
	return q
}

// wait allows for what may have come since a reading of that age.
func (q queue) wait(ahead int, age time.Duration) time.Duration {
	refilled := time.Duration(float64(q.peak.wait) * min(1, float64(age)/float64(refillTime)))
	return max(q.drainTime(ahead), q.slowest) + min(unreadGrowth*age+refilled, mostUnread)
}

func (q queue) drainTime(ahead int) time.Duration {
	if q.held == 0 {
		return 0
	}
	return q.timeFor(q.held + ahead)
}

// timeFor goes by what the device has lately sent, which is no more than it could.
func (q queue) timeFor(bytes int) time.Duration {
	if bytes == 0 {
		return 0
	}
	perByte := max(q.short.perByte(q.latest, shortSpan), q.long.perByte(q.latest, longSpan))
	return time.Duration(min(float64(bytes)*perByte/rateShare, float64(never)))
}

// wait goes by the device that has the address. One with no queue, such as a bond, a VLAN or a tunnel, may send by any card.
// It also says what must be read again.
func (r *reading) wait(sender *Sender, from netip.Addr, ahead int, now time.Duration) (wait time.Duration, stale uint32) {
	ways := r.cards
	if _, ok := r.queues[r.holders[from]]; ok {
		ways = []uint32{r.holders[from]}
	}
	if stale = noDevice; now-r.at > noQueueFor {
		stale = everyDevice
	}
	for _, device := range ways {
		q, ok := r.queues[device]
		if !ok {
			continue
		}
		age := now - q.latest.at
		if wait = max(wait, sender.view(q).wait(ahead, age)); age > freshFor && stale == noDevice {
			stale = device
		} else if age > freshFor {
			stale = everyDevice
		}
	}
	return wait, stale
}

// Close ends the readings.
func (w *Watch) Close() {
	w.reader.close()
	w.kernel.close()
}
