//go:build linux

package divert

import (
	"encoding/binary"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/brightbay/brightrelay/internal/dataplane/prefetch"
)

// A record is the kernel's header, the time of arrival, an IP packet, and some bytes that mean nothing.
const (
	stampSize = 8
	// MaxPacket is the most that Read writes. Larger packets go to the socket.
	// With the header and the stamp, it fills whole cache lines.
	MaxPacket = 1536 - unix.BPF_RINGBUF_HDR_SZ - stampSize
)

// readAhead is how far ahead the ring is prefetched. Each header says where the next is, so their cache misses would not overlap.
const readAhead = 4096

// state is what the program and the reader share beside the ring.
type state struct {
	drops       atomic.Uint64
	submitFlags atomic.Uint64
	_           [48]byte // a cache line of its own
}

// Ring holds the packets of one port, from all of a card's queues. One goroutine at a time may read it.
// The library's reader takes a lock for each record, and makes a system call to learn that there is none.
type Ring struct {
	fd                 int
	consumer, producer *atomic.Uint64 // positions that only grow
	state              *state
	// data goes on past the ring's end with its start again, so that no record wraps.
	data []byte
	mask uint64

	released, read, next, written uint64 // next follows the packet that Peek returned
}

// FD is readable while the Ring has packets. A wait for that must be announced with Awaited.
func (r *Ring) FD() int { return r.fd }

// Awaited says whether a new packet must wake the reader. That costs an interrupt, and a busy reader comes by itself.
func (r *Ring) Awaited(awaited bool) {
	flags := uint64(unix.BPF_RB_NO_WAKEUP)
	if awaited {
		flags = 0
	}
	r.state.submitFlags.Store(flags)
}

// Drops counts the packets that found the Ring full. Any goroutine may call it.
func (r *Ring) Drops() uint64 { return r.state.drops.Load() }

// Peek returns the oldest packet, or nil, and its arrival by the kernel's boot clock.
// Other bytes may follow the packet. They are all valid until Release.
func (r *Ring) Peek() (packet []byte, arrival time.Duration) {
	for {
		if r.read == r.written {
			if r.written = r.producer.Load(); r.read == r.written {
				return nil, 0
			}
		}
		record := r.data[r.read&r.mask:]
		header := (*atomic.Uint32)(unsafe.Pointer(&record[0])).Load()
		if header&unix.BPF_RINGBUF_BUSY_BIT != 0 {
			return nil, 0 // another core is still writing it
		}
		size := unix.BPF_RINGBUF_HDR_SZ + uint64(header&^unix.BPF_RINGBUF_DISCARD_BIT)
		r.next = r.read + size
		if header&unix.BPF_RINGBUF_DISCARD_BIT == 0 {
			prefetch.Slice(record[min(readAhead, uint64(len(record))):min(readAhead+size, uint64(len(record)))])
			record = record[unix.BPF_RINGBUF_HDR_SZ:size]
			return record[stampSize:], time.Duration(binary.NativeEndian.Uint64(record))
		}
		r.Skip()
	}
}

// Skip moves past the packet that Peek returned.
func (r *Ring) Skip() { r.read = r.next }

// Position follows the packets that were skipped.
func (r *Ring) Position() uint64 { return r.read }

// Release gives the kernel back the space before a Position.
func (r *Ring) Release(position uint64) {
	if position > r.released {
		r.released = position
		r.consumer.Store(position)
	}
}

// Crowded reports that packets which were skipped, but not released, take a third of the Ring.
func (r *Ring) Crowded() bool { return r.read-r.released > r.mask/3 }
