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

type page = [pageSize]byte

// Pool is the memory that one thread's histories share. It hands out the page that was freed last.
type Pool struct {
	spare []*page
	inUse int
}

// BytesInUse is the memory that histories hold.
func (p *Pool) BytesInUse() int { return p.inUse * pageSize }

// NewHistory returns an empty history.
func (p *Pool) NewHistory() History { return History{pool: p} }

func (p *Pool) get() *page {
	p.inUse++
	if len(p.spare) == 0 {
		return new(page)
	}
	last := p.spare[len(p.spare)-1]
	p.spare = p.spare[:len(p.spare)-1]
	return last
}

func (p *Pool) put(freed *page) {
	p.inUse--
	if len(p.spare) < maxSparePages {
		p.spare = append(p.spare, freed)
	}
}

// History holds the bytes of a room's recent packets, once each and in the order
// of arrival, so that its memory follows the room's bitrate and age limit.
type History struct {
	pool  *Pool
	pages window.Window[historyPage]
	used  int // bytes of the last page
}

type historyPage struct {
	bytes  *page
	newest time.Duration
}

// position is a byte's place in a history.
type position int64

func (h *History) add(now time.Duration, packet []byte) position {
	if h.pages.Empty() || h.used+len(packet) > pageSize {
		h.pages.Push(historyPage{bytes: h.pool.get()})
		h.used = 0
	}
	last := h.pages.At(h.pages.End() - 1)
	last.newest = max(last.newest, now)
	at := position(h.pages.End()-1)*pageSize + position(h.used)
	h.used += copy(last.bytes[h.used:], packet)
	return at
}

// read returns nil once the packet has been forgotten.
func (h *History) read(at position, size int) []byte {
	number := int64(at / pageSize)
	if number < h.pages.First() {
		return nil
	}
	return h.pages.At(number).bytes[at%pageSize:][:size]
}

// ForgetBefore frees the pages whose packets all came earlier.
func (h *History) ForgetBefore(t time.Duration) {
	for ; !h.pages.Empty(); h.pages.Pop() {
		oldest := h.pages.At(h.pages.First())
		if oldest.newest >= t {
			return
		}
		h.pool.put(oldest.bytes)
		oldest.bytes = nil
	}
}
