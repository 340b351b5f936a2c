package link

import (
	"math"
	"math/rand/v2"
	"time"
)

const (
	// Never is the next deadline of something that holds nothing.
	Never = time.Duration(math.MaxInt64)
	// forever outlasts any run, and is safe to add to.
	forever = Never / 4
)

// Access is one person's way to the relays. Any number of pipes and TCP
// connections may use it at once, from any goroutine, and share its queues.
type Access struct {
	Down, Up *Link
	// The shared bottleneck, which is nearest the relays. Nil if there is none.
	SharedDown, SharedUp *Link
}

// NewAccess returns a person's links. Its two directions lose independently, and stall together.
func NewAccess(down, up Config, seed, id uint64) *Access {
	a := &Access{Down: New(down, seed, 2*id), Up: New(up, seed, 2*id+1)}
	a.Down.stallPhase = rand.New(rand.NewPCG(seed, ^id)).Float64()
	a.Up.stallPhase = a.Down.stallPhase
	return a
}

// Set changes both directions from the next packet on.
func (a *Access) Set(down, up Config) {
	a.Down.Set(down)
	a.Up.Set(up)
}

// NewPipes returns empty pipes from the relays to the person, and back.
func (a *Access) NewPipes() (down, up *Pipe) {
	down, _ = a.NewPipesWith(&Buffers{})
	_, up = a.NewPipesWith(&Buffers{})
	return down, up
}

// Buffers holds the spare memory of one goroutine's pipes. When many share it, a
// packet is copied to memory that is still in the processor's cache.
type Buffers struct{ small, large [][]byte }

// smallBuffer is a cache line.
const smallBuffer = 64

func (b *Buffers) holding(size int) (spare *[][]byte, capacity int) {
	if size <= smallBuffer {
		return &b.small, smallBuffer
	}
	return &b.large, mtu
}

// NewPipesWith is NewPipes on shared Buffers.
func (a *Access) NewPipesWith(buffers *Buffers) (down, up *Pipe) {
	return &Pipe{before: a.SharedDown, link: a.Down, buffers: buffers}, &Pipe{link: a.Up, after: a.SharedUp, buffers: buffers}
}

// Packet is what a Pipe carries.
type Packet struct {
	Data []byte
	// Size is the UDP payload that the links see, if it is not len(Data): a plain
	// packet can stand for its encrypted form.
	Size int
	// Tag is the caller's own, such as the connection that the packet belongs to.
	Tag uint64
	// Published marks the media that `lossy_publish: false` spares.
	Published bool
	// Due is set by Receive: the exact time at which the packet came out.
	Due time.Duration
}

// Pipe holds the packets that are on their way in one direction. It allocates
// nothing once it has grown, and is for one goroutine at a time.
type Pipe struct {
	before, link, after *Link
	// Packets enter the link after their own only when they reach it, so that a
	// shared queue sees everyone's packets in order of time.
	midway, arriving DelayLine[Packet]
	buffers          *Buffers
	lent             []byte
}

// Send copies a packet in. The Fate leaves out an upstream shared link, which
// the packet meets later.
func (p *Pipe) Send(now time.Duration, packet Packet) Fate {
	if packet.Size == 0 {
		packet.Size = len(packet.Data)
	}
	if p.before != nil {
		fate := p.before.Admit(now, packet.Size, packet.Published)
		if fate.Copies == 0 {
			return Fate{Due: fate.Due + p.link.meanDelay()}
		}
		now = fate.Due
	}
	fate := p.link.Admit(now, packet.Size, packet.Published)
	line := &p.arriving
	if p.after != nil {
		line = &p.midway
	}
	for range fate.Copies {
		held := packet
		held.Data = p.copyOf(packet.Data)
		line.Push(fate.Due, held)
	}
	return fate
}

// Next is when to call Receive, or Never.
func (p *Pipe) Next() time.Duration { return min(p.midway.Next(), p.arriving.Next()) }

// Receive returns the next packet that is due by now. The caller may read and
// overwrite its Data until the next Receive.
func (p *Pipe) Receive(now time.Duration) (packet Packet, ok bool) {
	p.recycle(p.lent)
	for p.midway.Len() > 0 {
		held, due, ok := p.midway.Pop(now)
		if !ok {
			break
		}
		if fate := p.after.Admit(due, held.Size, held.Published); fate.Copies > 0 {
			p.arriving.Push(fate.Due, held)
		} else {
			p.recycle(held.Data)
		}
	}
	packet, due, ok := p.arriving.Pop(now)
	packet.Due, p.lent = due, packet.Data
	return packet, ok
}

func (p *Pipe) copyOf(data []byte) []byte {
	if len(data) == 0 {
		return nil
	}
	spare, capacity := p.buffers.holding(len(data))
	last := len(*spare) - 1
	if last < 0 {
		return append(make([]byte, 0, capacity), data...)
	}
	buffer := (*spare)[last]
	*spare = (*spare)[:last]
	return append(buffer[:0], data...)
}

func (p *Pipe) recycle(buffer []byte) {
	if buffer != nil {
		spare, _ := p.buffers.holding(cap(buffer))
		*spare = append(*spare, buffer)
	}
}

func (l *Link) meanDelay() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.config.Delay + l.config.Jitter/2
}
