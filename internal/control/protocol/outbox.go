package protocol

import (
	"context"
	"sync"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"

	"github.com/brightbay/brightrelay/internal/platform/stack"
)

// writeWithin is longer than any outage that a session survives.
const writeWithin = 20 * time.Second

// CompressFrom is the size from which a message may not fit one TCP segment. Compressing a smaller one saves no packet.
const CompressFrom = 1100

// Outbox sends messages in order, and never makes its caller wait. It has a
// goroutine only while it has messages, since most sessions are idle.
type Outbox struct {
	limit    int
	conn     *websocket.Conn
	gatherer *gatherer // nil on a client

	mu       sync.Mutex
	queue    []Message
	writing  bool
	finished bool
	closeDue bool
}

// NewOutbox returns an Outbox that breaks the connection off if more than limit
// messages wait. They wait only once the kernel's buffer is full.
func NewOutbox(conn *websocket.Conn, limit int) *Outbox { return &Outbox{conn: conn, limit: limit} }

// Send queues a message, unless the Outbox is closed.
func (o *Outbox) Send(m Message) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.queue) >= o.limit && !o.finished {
		o.finished, o.queue = true, nil
		go o.conn.CloseNow() //nolint:errcheck // the reader sees it, and ends the session
	}
	if o.finished {
		return
	}
	o.queue = append(o.queue, m)
	if !o.writing && !m.BeforePing {
		o.writing = true
		go o.write(context.Background(), false)
	}
}

// Close takes no more messages, and ends the WebSocket once they have left and the delay has passed.
func (o *Outbox) Close(delay time.Duration) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.finished = true
	time.AfterFunc(delay, o.closeWhenWritten)
}

func (o *Outbox) closeWhenWritten() {
	o.mu.Lock()
	writing := o.writing
	o.closeDue = true
	o.mu.Unlock()
	if !writing {
		_ = o.conn.Close(websocket.StatusNormalClosure, "")
	}
}

// Ping returns nil once the peer has answered one. It goes with any message that has waited for it.
func (o *Outbox) Ping(ctx context.Context) error {
	o.mu.Lock()
	waited := !o.writing && len(o.queue) > 0
	o.writing = o.writing || waited
	o.mu.Unlock()
	if waited {
		o.write(ctx, true)
	}
	return o.conn.Ping(ctx)
}

// write sends what is queued. If a ping follows, the last of it leaves only with that.
func (o *Outbox) write(ctx context.Context, pingFollows bool) {
	stack.Grow()
	for {
		o.gatherer.hold(false)
		o.mu.Lock()
		batch, closeDue := o.queue, o.closeDue
		o.queue, o.writing = nil, len(batch) > 0
		o.mu.Unlock()
		if len(batch) == 0 {
			if closeDue {
				o.closeWhenWritten()
			}
			return
		}
		ctx, cancel := context.WithTimeout(ctx, writeWithin)
		for i := range batch {
			o.gatherer.hold(pingFollows || i < len(batch)-1 || o.hasQueued())
			if err := wsjson.Write(ctx, o.conn, &batch[i]); err != nil {
				_ = o.conn.CloseNow()
			}
		}
		cancel()
	}
}

func (o *Outbox) hasQueued() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return len(o.queue) > 0
}
