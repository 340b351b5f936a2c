package link

import (
	"context"
	"io"
	"net"
	"sync"
	"time"
)

const (
	// maxBacklog is the sender's buffer, in segments. Reading stops while it is full.
	maxBacklog = 1024
	// linger is how long a connection that one end has closed tries to deliver the rest.
	linger = 30 * time.Second
)

// Clock gives the time that a real-socket link runs by. Everything that uses one
// Access must use the same Clock.
type Clock func() time.Duration

var processStart = time.Now()

// RealTime is a Clock that starts with the process.
func RealTime() time.Duration { return time.Since(processStart) }

// Path is what a real connection is made to cross.
type Path struct {
	Access *Access
	Clock  Clock // nil: RealTime
	// Cut, if not nil, says which directions are silently cut at present.
	Cut func() (up, down bool)
}

func (p Path) now() time.Duration {
	if p.Clock == nil {
		return RealTime()
	}
	return p.Clock()
}

func (p Path) cut() (up, down bool) {
	if p.Cut == nil {
		return false, false
	}
	return p.Cut()
}

// Dial returns the person's end of a TCP connection that crosses the path. It
// calls dial for the relay's end once the handshake has crossed, so the relay never
// hears of an attempt that was given up before then.
func Dial(ctx context.Context, path Path, dial func() (net.Conn, error)) (net.Conn, error) {
	s := newSplice(path)
	stopWatching := context.AfterFunc(ctx, s.end)
	s.wait(func() bool { return s.tcp.Up.acked > 0 })
	if !stopWatching() {
		return nil, ctx.Err()
	}
	relay, err := dial()
	if err != nil {
		s.end()
		return nil, err
	}
	outer, inner := net.Pipe()
	go s.carry(inner, relay)
	return shapedConn{outer, relay}, nil
}

type shapedConn struct {
	net.Conn
	relay net.Conn
}

func (c shapedConn) LocalAddr() net.Addr  { return c.relay.LocalAddr() }
func (c shapedConn) RemoteAddr() net.Addr { return c.relay.RemoteAddr() }

// Splice carries bytes between two connections as TCP would over the path, until
// one end closes. It then closes both, and returns.
func Splice(person, relay net.Conn, path Path) { newSplice(path).carry(person, relay) }

func newSplice(path Path) *splice {
	s := &splice{path: path, tcp: NewTCP(path.now(), path.Access)}
	s.changed = sync.NewCond(&s.mu)
	s.mu.Lock()
	s.timer = time.AfterFunc(0, func() { s.update(func(time.Duration) {}) })
	s.mu.Unlock()
	return s
}

func (s *splice) end() { s.update(func(time.Duration) { s.ended = true }) }

func (s *splice) carry(person, relay net.Conn) {
	var workers sync.WaitGroup
	workers.Go(func() { s.fill(s.tcp.Up, person) })
	workers.Go(func() { s.fill(s.tcp.Down, relay) })
	workers.Go(func() { s.drain(s.tcp.Up, relay) })
	workers.Go(func() { s.drain(s.tcp.Down, person) })
	s.wait(func() bool { return false })
	s.timer.Stop()
	person.Close()
	relay.Close()
	workers.Wait()
}

type splice struct {
	path Path

	mu       sync.Mutex
	changed  *sync.Cond
	tcp      *TCP
	timer    *time.Timer
	giveUpAt time.Duration // zero until an end has closed
	ended    bool
}

// update brings the model up to the present, applies a change, and sets the timer.
func (s *splice) update(change func(now time.Duration)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.path.now()
	s.tcp.Up.Cut, s.tcp.Down.Cut = s.path.cut()
	s.tcp.Advance(now)
	change(now)
	next := s.tcp.Next()
	if s.giveUpAt > 0 {
		s.ended = s.ended || now >= s.giveUpAt
		next = min(next, s.giveUpAt)
	}
	if next != Never && !s.ended {
		s.timer.Reset(next - now)
	}
	s.changed.Broadcast()
}

// wait returns true once ready does, or false when the splice has ended.
func (s *splice) wait(ready func() bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for !s.ended && !ready() {
		s.changed.Wait()
	}
	return !s.ended
}

func (s *splice) fill(stream *Stream, from io.Reader) {
	buffer := make([]byte, 2*segmentSize)
	for s.wait(func() bool { return stream.Backlog() < maxBacklog }) {
		n, err := from.Read(buffer)
		s.update(func(now time.Duration) {
			stream.Write(now, buffer[:n])
			if err != nil {
				stream.Finish(now)
				s.giveUpAt = now + linger
			}
		})
		if err != nil {
			return
		}
	}
}

// drain ends the splice when the stream finishes. A failed write does not: that
// end has closed, and its close has yet to cross the path.
func (s *splice) drain(stream *Stream, to io.Writer) {
	var data []byte
	var finished bool
	for !finished && s.wait(func() bool { data, finished = stream.Read(); return len(data) > 0 || finished }) {
		if len(data) > 0 {
			_, _ = to.Write(data)
		}
	}
	s.end()
}
