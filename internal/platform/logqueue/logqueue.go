// Package logqueue keeps a log's reader from holding up or ending the program that writes to it.
package logqueue

import (
	"bytes"
	"io"
	"os"
	"os/signal"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// maxLines holds a takeover of every room of a relay, in a megabyte or two.
	maxLines = 8192
	// flushWithin is all that a stalled reader can add to the program's end.
	flushWithin = time.Second
)

// Stderr is the queue before standard error. From the first call on, a closed pipe does not end the program.
var Stderr = sync.OnceValue(func() *Queue {
	signal.Ignore(syscall.SIGPIPE)
	return New(os.Stderr)
})

// Queue is a writer that never waits and never fails. Each write is passed on whole, or dropped.
type Queue struct {
	entries chan entry
	dropped atomic.Uint64
}

// entry is a line, or a request to be told when all before it have been written.
type entry struct {
	line    []byte
	reached chan struct{}
}

// New starts a queue that lasts as long as the program.
func New(to io.Writer) *Queue {
	q := &Queue{entries: make(chan entry, maxLines)}
	go func() {
		for e := range q.entries {
			if e.reached != nil {
				close(e.reached)
			} else if _, err := to.Write(e.line); err != nil {
				q.dropped.Add(1)
			}
		}
	}()
	return q
}

func (q *Queue) Write(line []byte) (int, error) {
	select {
	case q.entries <- entry{line: bytes.Clone(line)}:
	default:
		q.dropped.Add(1)
	}
	return len(line), nil
}

// Dropped counts the lines that did not fit or could not be written.
func (q *Queue) Dropped() uint64 { return q.dropped.Load() }

// Flush waits a moment for what has been written so far.
func (q *Queue) Flush() {
	reached, giveUp := make(chan struct{}), time.After(flushWithin)
	select {
	case q.entries <- entry{reached: reached}:
		select {
		case <-reached:
		case <-giveUp:
		}
	case <-giveUp:
	}
}
