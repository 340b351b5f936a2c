package signal

import (
	"context"
	"sync"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"

	"github.com/brightbay/brightrelay/internal/protocol"
)

const (
	// maxQueued is several times a takeover's repeated notices. The queue grows
	// only once the kernel's buffer is full, so a client beyond it has stopped reading.
	maxQueued   = 512
	writeWithin = 20 * time.Second
)

// outbox sends messages in order, and never makes its caller wait. It has a
// goroutine only while it has messages, since most sessions are idle.
type outbox struct {
	conn *websocket.Conn

	mu       sync.Mutex
	queue    []protocol.Message
	writing  bool
	finished bool
	closeDue bool
}

func (o *outbox) send(m protocol.Message) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.queue) >= maxQueued && !o.finished {
		o.finished, o.queue = true, nil
		go o.conn.CloseNow() //nolint:errcheck // the reader sees it, and ends the session
	}
	if o.finished {
		return
	}
	o.queue = append(o.queue, m)
	if !o.writing {
		o.writing = true
		go o.write()
	}
}

// finish sends the reason, if there is one, and closes the WebSocket after the delay.
func (o *outbox) finish(reason *protocol.Error, delay time.Duration) {
	if reason != nil {
		o.send(protocol.Message{Type: protocol.TypeError, Error: reason})
	} else {
		delay = 0
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.finished = true
	time.AfterFunc(delay, o.closeWhenWritten)
}

func (o *outbox) closeWhenWritten() {
	o.mu.Lock()
	writing := o.writing
	o.closeDue = true
	o.mu.Unlock()
	if !writing {
		_ = o.conn.Close(websocket.StatusNormalClosure, "")
	}
}

func (o *outbox) write() {
	for {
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
		ctx, cancel := context.WithTimeout(context.Background(), writeWithin)
		for _, m := range batch {
			if err := wsjson.Write(ctx, o.conn, m); err != nil {
				_ = o.conn.CloseNow()
			}
		}
		cancel()
	}
}
