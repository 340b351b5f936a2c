package callstream

import (
	"bufio"
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// idleFor is how long a connection is kept without a call.
const idleFor = time.Minute

var (
	errSilent = errors.New("the peer has not answered a ping")
	errIdle   = errors.New("the connection was idle")
)

// Client keeps one connection to each address that it calls. It is safe for concurrent use.
type Client struct {
	// Dial must limit its own time. The calls that wait for it fail with it.
	Dial func(ctx context.Context, address string) (net.Conn, error)

	mu      sync.Mutex
	streams map[string]*stream
}

type stream struct {
	ctx      context.Context
	end      context.CancelCauseFunc
	requests chan call
	window   chan struct{} // has a value for each call that is sent and unanswered
	heard    atomic.Bool   // since the last look
	awaited  sync.Map      // the reply's channel, by number
}

type call struct {
	request []byte
	reply   chan []byte
}

// Call returns the peer's reply. A request is sent at most once, and may be served although the call has failed.
func (c *Client) Call(ctx context.Context, address string, request []byte) (reply []byte, err error) {
	if len(request) > MaxBytes {
		return nil, tooLarge(len(request))
	}
	for {
		if reply, err = c.streamTo(address).call(ctx, request); !errors.Is(err, errIdle) {
			return reply, err
		}
	}
}

// Close ends the present connections, and the calls on them.
func (c *Client) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, s := range c.streams {
		s.end(net.ErrClosed)
	}
}

func (c *Client) streamTo(address string) *stream {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s := c.streams[address]; s != nil && s.ctx.Err() == nil {
		return s
	}
	s := &stream{requests: make(chan call), window: make(chan struct{}, Window)}
	s.ctx, s.end = context.WithCancelCause(context.Background())
	if c.streams == nil {
		c.streams = map[string]*stream{}
	}
	c.streams[address] = s
	go c.run(s, address)
	return s
}

func (c *Client) run(s *stream, address string) {
	conn, err := c.Dial(s.ctx, address)
	if err == nil {
		context.AfterFunc(s.ctx, func() { _ = conn.Close() })
		go func() { s.end(s.read(conn)) }()
		err = s.write(conn)
	}
	s.end(err)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.streams[address] == s {
		delete(c.streams, address)
	}
}

func (s *stream) call(ctx context.Context, request []byte) ([]byte, error) {
	made := call{request, make(chan []byte, 1)}
	select {
	case s.window <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-s.ctx.Done():
		return nil, context.Cause(s.ctx)
	}
	select {
	case s.requests <- made:
	case <-ctx.Done():
		<-s.window
		return nil, ctx.Err()
	case <-s.ctx.Done():
		return nil, context.Cause(s.ctx)
	}
	select {
	case reply := <-made.reply:
		return reply, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-s.ctx.Done():
		return nil, context.Cause(s.ctx)
	}
}

// write sends the calls and the pings. Calls that are waiting together share a write.
func (s *stream) write(conn net.Conn) error {
	looks := time.NewTicker(pingAfter)
	defer looks.Stop()
	var last uint64
	var frames []byte
	add := func(c call) {
		last++
		s.awaited.Store(last, c.reply)
		frames = appendFrame(frames, last, c.request)
	}
	for calledAt, pinged := time.Now(), false; ; frames = frames[:0] {
		select {
		case <-s.ctx.Done():
			return context.Cause(s.ctx)
		case c := <-s.requests:
			calledAt = time.Now()
			for more := true; more; {
				if add(c); len(frames) >= bufferBytes {
					break
				}
				select {
				case c = <-s.requests:
				default:
					more = false
				}
			}
		case <-looks.C:
			switch heard := s.heard.Swap(false); {
			case time.Since(calledAt) > idleFor && len(s.window) == 0:
				return errIdle
			case heard:
				pinged = false
				continue
			case pinged:
				return errSilent
			}
			pinged, frames = true, appendFrame(frames, pingNumber, nil)
			looks.Reset(pingAfter) // after a pause of this process, the next look would be due at once
		}
		_ = conn.SetWriteDeadline(time.Now().Add(2 * pingAfter)) // if it is closed, the write fails
		if _, err := conn.Write(frames); err != nil {
			return err
		}
	}
}

func (s *stream) read(conn net.Conn) error {
	for from := bufio.NewReaderSize(conn, bufferBytes); ; {
		number, body, err := readFrame(from)
		if err != nil {
			return err
		}
		s.heard.Store(true)
		if reply, ok := s.awaited.LoadAndDelete(number); ok {
			<-s.window
			reply.(chan []byte) <- body
		}
	}
}
