package media

import "time"

const (
	// pageSize wastes 4% on its unused end, and is 40 ms of a pair's media.
	pageSize = 16 << 10
	// maxSparePages covers the swings of a full shard; the rest go back to the system.
	maxSparePages = 512
)

type page = [pageSize]byte

// pagePool hands out the page that was freed last.
type pagePool struct{ spare []*page }

func (p *pagePool) get() *page {
	if len(p.spare) == 0 {
		return new(page)
	}
	last := p.spare[len(p.spare)-1]
	p.spare = p.spare[:len(p.spare)-1]
	return last
}

func (p *pagePool) put(freed *page) {
	if len(p.spare) < maxSparePages {
		p.spare = append(p.spare, freed)
	}
}

// history holds the bytes of a room's recent packets, once each and in the order
// of arrival, so that its memory follows the room's bitrate and age limit.
type history struct {
	pool *pagePool
	// Nearly every packet is written to and read from the last page, so that is kept
	// at hand. Its number is full.end.
	last historyPage
	used int // bytes of it
	full window[historyPage]
	// keptSince is no later than the newest packet of the first full page.
	keptSince time.Duration
}

type historyPage struct {
	bytes  *page
	newest time.Duration
}

// position is a byte's place in a history.
type position int64

func (h *history) add(now time.Duration, packet []byte) position {
	if h.used+len(packet) > pageSize {
		h.closeLast()
	}
	if h.last.bytes == nil {
		h.last.bytes = h.pool.get()
	}
	h.last.newest = max(h.last.newest, now)
	at := position(h.full.end)*pageSize + position(h.used)
	h.used += copy(h.last.bytes[h.used:], packet)
	return at
}

func (h *history) closeLast() {
	h.full.push(h.last)
	h.keptSince = min(h.keptSince, h.last.newest)
	h.last, h.used = historyPage{}, 0
}

// read returns nil once the packet has been forgotten.
func (h *history) read(at position, size int) []byte {
	switch number := int64(at / pageSize); {
	case number == h.full.end:
		return h.last.bytes[at%pageSize:][:size]
	case number >= h.full.first:
		return h.full.at(number).bytes[at%pageSize:][:size]
	}
	return nil
}

func (h *history) forgetBefore(t time.Duration) {
	if h.last.bytes != nil && h.last.newest < t {
		h.closeLast()
	}
	if h.keptSince >= t {
		return
	}
	for ; h.full.first < h.full.end; h.full.first++ {
		oldest := h.full.at(h.full.first)
		if h.keptSince = oldest.newest; oldest.newest >= t {
			return
		}
		h.pool.put(oldest.bytes)
		oldest.bytes = nil
	}
	h.keptSince = never
}
