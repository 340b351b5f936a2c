//go:build !linux

package turn

import (
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/udp"
)

// Other systems are for development. There, nothing is known of what waits in the kernel.

type (
	drain   struct{}
	resends struct{}
	sweep   struct{}
)

func newSweep() (*sweep, error)      { return &sweep{}, nil }
func (*sweep) add(*connection) error { return nil }
func (*sweep) look()                 {}
func (*sweep) close()                {}

func (c *connection) cut()                             { _ = c.Conn.Close() }
func (c *connection) configure()                       {}
func (c *connection) awaitAllSent(time.Duration) bool  { return true }
func (c *connection) sendsBy(int, time.Duration) bool  { return true }
func (c *connection) inspect() (condition, uint32)     { return free, 0 }
func (c *connection) segments() (sent, repeats uint32) { return 0, 0 }
func (c *connection) unacknowledged() uint64           { return 0 }

func (c *connection) queueWait() time.Duration                           { return 0 }
func (c *connection) takesResend(time.Duration) bool                     { return true }
func (c *connection) writeResend(b []byte, _ time.Duration) (int, error) { return c.Conn.Write(b) }

// readDated dates bytes by when they were read.
func (c *connection) readDated(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.emptyAt = udp.Now()
	c.arrival.At = c.emptyAt
	return n, err
}

// CheckKernel has nothing to ask of a system that only runs `dev`.
func CheckKernel() error { return nil }

func (*connection) aborted() bool { return false }

func (*connection) heldSince() time.Duration { return nothingHeld }
