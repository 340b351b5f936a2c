package turn

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/brightbay/brightrelay/internal/dataplane/udp"
)

// sweep knows when each connection was last seen with nothing to read. One system call looks at them all.
type sweep struct {
	mu     sync.Mutex
	epoll  int // -1 once closed
	events []unix.EpollEvent
	last   time.Duration
	unread map[int32]time.Duration // by descriptor, for those that had bytes at the last look
}

func newSweep() (*sweep, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	return &sweep{epoll: epoll, events: make([]unix.EpollEvent, 1)}, err
}

// add watches a connection until it closes.
func (s *sweep) add(c *connection) (err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	c.control(func(fd int) {
		c.fd = int32(fd)
		err = unix.EpollCtl(s.epoll, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: c.fd})
	})
	return err
}

func (s *sweep) look() {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := udp.Now()
	n, err := unix.EpollWait(s.epoll, s.events, 0)
	for n == len(s.events) { // there may be more
		s.events = make([]unix.EpollEvent, 2*n)
		n, err = unix.EpollWait(s.epoll, s.events, 0)
	}
	if err != nil {
		return // the last look stands, which only makes bytes older
	}
	unread := make(map[int32]time.Duration, n)
	for _, event := range s.events[:n] {
		unread[event.Fd] = s.lastEmpty(event.Fd)
	}
	s.last, s.unread = now, unread
}

// emptyAt returns a time after which all of a connection's unread bytes came.
func (s *sweep) emptyAt(c *connection) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.lastEmpty(c.fd)
}

func (s *sweep) lastEmpty(fd int32) time.Duration {
	if at, found := s.unread[fd]; found {
		return at
	}
	return s.last
}

func (s *sweep) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	_ = unix.Close(s.epoll) // nothing is buffered
	s.epoll = -1
}
