package tunnel

import (
	"net/netip"
	"sync"
	"time"
)

// Inlet takes TURN's media to one shard in memory, which saves two system calls and a wake for each packet: journal/cost-of-turn.md.
// It is like the shard's socket, but wakes nobody. So checks and handshakes, which an idle shard must answer at once, go by the socket.
type Inlet struct {
	limit int // bytes

	mu      sync.Mutex
	filling Batch
	spare   Batch // the last that was taken
}

// Datagram is what the socket would have given.
type Datagram struct {
	Data []byte
	From netip.AddrPort
	To   netip.Addr
	At   time.Duration
}

// Batch is what has waited in an Inlet, in order.
type Batch struct {
	Datagrams []Datagram
	Dropped   int // since it was full
	bytes     []byte
	size      int
}

// OpenInlet announces the Inlet of the shard that has a port. It holds so many bytes.
func (h *Hub) OpenInlet(port uint16, limit int) *Inlet {
	in := &Inlet{limit: limit}
	h.inlets.Store(port, in)
	return in
}

// Inlet returns that of a port, or nil.
func (h *Hub) Inlet(port uint16) *Inlet {
	if h == nil {
		return nil
	}
	found, _ := h.inlets.Load(port)
	in, _ := found.(*Inlet)
	return in
}

// Put copies a datagram, unless the Inlet is full.
func (in *Inlet) Put(d Datagram) {
	const overhead = 128 // so that empty ones count too
	in.mu.Lock()
	defer in.mu.Unlock()
	b := &in.filling
	if b.size += len(d.Data) + overhead; b.size > in.limit {
		b.Dropped++
		return
	}
	start := len(b.bytes)
	b.bytes = append(b.bytes, d.Data...)
	d.Data = b.bytes[start:len(b.bytes):len(b.bytes)]
	b.Datagrams = append(b.Datagrams, d)
}

// Take returns what has come, which is valid until the next call. It never waits for a Put, whose thread may have lost its processor to the shard.
func (in *Inlet) Take() (_ Batch, ok bool) {
	if !in.mu.TryLock() {
		return Batch{}, false
	}
	defer in.mu.Unlock()
	in.spare, in.filling = in.filling, Batch{Datagrams: in.spare.Datagrams[:0], bytes: in.spare.bytes[:0]}
	return in.spare, true
}
