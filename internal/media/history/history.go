// Package history keeps each published packet once, with the time from which its age
// runs. It holds the promise that every copy of a number is the same bytes, and has no policy.
package history

import (
	"time"

	"github.com/brightbay/brightrelay/internal/media/window"
)

const (
	// pageSize wastes 4% on its unused end, and is 40 ms of a pair's media.
	pageSize = 16 << 10
	// maxSparePages covers the swings of a full shard; the rest go back to the system.
	maxSparePages = 128
)

// page is a slice, since Go checks a pointer to an array by reading its first byte, which is cold.
type page = []byte

// Pool is the memory that one thread's histories share. It hands out the page that was freed last.
type Pool struct {
	spare []page
	inUse int
}

// BytesInUse is the memory that histories hold.
func (p *Pool) BytesInUse() int { return p.inUse * pageSize }

// NewHistory returns an empty history.
func (p *Pool) NewHistory() History { return History{pool: p} }

func (p *Pool) get() page {
	p.inUse++
	if len(p.spare) == 0 {
		return make(page, pageSize)
	}
	last := p.spare[len(p.spare)-1]
	p.spare = p.spare[:len(p.spare)-1]
	return last
}

func (p *Pool) put(freed page) {
	p.inUse--
	if len(p.spare) < maxSparePages {
		p.spare = append(p.spare, freed)
	}
}

// History holds the bytes of a room's recent packets, once each and in the order
// of arrival, so that its memory follows the room's bitrate and age limit.
type History struct {
	pool *Pool
	used int // bytes of the last page
	// keptUntil is no later than the oldest page's newest packet, and spares most ticks a look at that page.
	keptUntil time.Duration
	pages     window.Window[historyPage]
}

type historyPage struct {
	bytes  page
	newest time.Duration
}

// position is a byte's place in a history.
type position uint64

func (h *History) add(now time.Duration, packet []byte) (at position, kept []byte) {
	if h.pages.Empty() || h.used+len(packet) > pageSize {
		h.pages.Push(historyPage{bytes: h.pool.get()})
		h.used = 0
	}
	last := h.pages.At(h.pages.End() - 1)
	last.newest = max(last.newest, now)
	at, kept = position(h.pages.End()-1)*pageSize+position(h.used), last.bytes[h.used:][:len(packet)]
	h.used += copy(kept, packet)
	return at, kept
}

// pageAt returns nil for one that has been freed.
func (h *History) pageAt(at position) page {
	if number := int64(at / pageSize); number >= h.pages.First() {
		return h.pages.At(number).bytes
	}
	return nil
}

func (h *History) read(at position, size int) []byte {
	if page := h.pageAt(at); page != nil {
		return page[at%pageSize:][:size]
	}
	return nil
}

// Next returns the memory where a packet of that size would be kept, or nil if that is not known yet.
// One that is put there needs no copy.
func (h *History) Next(size int) []byte {
	if h.pages.Empty() || h.used+size > pageSize {
		return nil
	}
	return h.pages.At(h.pages.End() - 1).bytes[h.used : h.used+size]
}

// ForgetBefore frees the pages whose packets all came earlier.
func (h *History) ForgetBefore(t time.Duration) {
	if t <= h.keptUntil {
		return
	}
	for h.keptUntil = 0; !h.pages.Empty(); h.pages.Pop() {
		oldest := h.pages.At(h.pages.First())
		if oldest.newest >= t {
			h.keptUntil = oldest.newest
			return
		}
		h.free(oldest)
	}
}

func (h *History) free(p *historyPage) {
	if p.bytes != nil {
		h.pool.put(p.bytes)
		p.bytes = nil
	}
}

// Needed is the packets that must be kept: all that were born from some time on, and single older ones.
type Needed struct {
	from  time.Duration
	pages uint64 // a bit for each; those that lie 64 apart share one
}

// NeededFrom returns those that were born from a time on.
func NeededFrom(born time.Duration) Needed { return Needed{from: born} }

// AddFrom adds those that were born from a time on.
func (n *Needed) AddFrom(born time.Duration) { n.from = min(n.from, born) }

// Add adds one that is Held.
func (n *Needed) Add(p *Packet) { n.pages |= 1 << (p.position / pageSize % 64) }

// KeepOnly frees the pages that hold no needed packet, but for the last, which is being filled.
func (h *History) KeepOnly(n Needed) {
	for number := h.pages.First(); number < h.pages.End()-1 && h.pages.At(number).newest < n.from; number++ {
		if n.pages&(1<<(number%64)) == 0 {
			h.free(h.pages.At(number))
		}
	}
	for !h.pages.Empty() && h.pages.At(h.pages.First()).bytes == nil {
		h.pages.Pop()
	}
}
