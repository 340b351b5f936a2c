package media

import "time"

const (
	// pageSize wastes 4% on its unused end, and is 40 ms of a pair's media.
	pageSize = 16 << 10
	// maxSparePages covers the swings of a full shard; the rest go back to the system.
	maxSparePages = 128
)

type page = [pageSize]byte

// pagePool hands out the page that was freed last.
type pagePool struct {
	spare []*page
	inUse int
}

func (p *pagePool) get() *page {
	p.inUse++
	if len(p.spare) == 0 {
		return new(page)
	}
	last := p.spare[len(p.spare)-1]
	p.spare = p.spare[:len(p.spare)-1]
	return last
}

func (p *pagePool) put(freed *page) {
	p.inUse--
	if len(p.spare) < maxSparePages {
		p.spare = append(p.spare, freed)
	}
}

// history holds the bytes of a room's recent packets, once each and in the order
// of arrival, so that its memory follows the room's bitrate and age limit.
type history struct {
	pool  *pagePool
	pages window[historyPage]
	used  int // bytes of the last page
}

type historyPage struct {
	bytes  *page
	newest time.Duration
}

// position is a byte's place in a history.
type position int64

func (h *history) add(now time.Duration, packet []byte) position {
	if h.pages.first == h.pages.end || h.used+len(packet) > pageSize {
		h.pages.push(historyPage{bytes: h.pool.get()})
		h.used = 0
	}
	last := h.pages.at(h.pages.end - 1)
	last.newest = max(last.newest, now)
	at := position(h.pages.end-1)*pageSize + position(h.used)
	h.used += copy(last.bytes[h.used:], packet)
	return at
}

// read returns nil once the packet has been forgotten.
func (h *history) read(at position, size int) []byte {
	number := int64(at / pageSize)
	if number < h.pages.first {
		return nil
	}
	return h.pages.at(number).bytes[at%pageSize:][:size]
}

func (h *history) forgetBefore(t time.Duration) {
	for ; h.pages.first < h.pages.end; h.pages.first++ {
		oldest := h.pages.at(h.pages.first)
		if oldest.newest >= t {
			return
		}
		h.pool.put(oldest.bytes)
		oldest.bytes = nil
	}
}
