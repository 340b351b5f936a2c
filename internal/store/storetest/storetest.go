// Package storetest runs stores in a test. Their members are children of the test's process.
package storetest

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/platform/pki"
	"github.com/brightbay/brightrelay/internal/store"
)

// readyTimeout is generous, for a busy machine under the race detector.
const readyTimeout = time.Minute

// New returns a store of one member that is ready.
func New(t testing.TB) *store.Store { return NewCluster(t, 1).Stores[0] }

// Cluster is a store whose members are named n0, n1 and so on.
type Cluster struct {
	Stores  []*store.Store // nil while stopped
	Keys    *pki.Keys
	Members map[string]string
	// QuotaBytes applies to the members that start from now on.
	QuotaBytes int64
	// Now, unless nil, is the time of day of the stores that open from now on.
	Now func() time.Time

	t     testing.TB
	dir   string
	ports []*port
}

// NewCluster starts the members and waits until all are ready.
func NewCluster(t testing.TB, size int) *Cluster {
	t.Helper()
	return NewClusterBehind(t, size, func(address string) string { return address })
}

// NewClusterBehind has each member reached at the address that front gives for its own.
func NewClusterBehind(t testing.TB, size int, front func(address string) string) *Cluster {
	t.Helper()
	c := &Cluster{Stores: make([]*store.Store, size), Members: map[string]string{}, t: t, dir: t.TempDir()}
	var err error
	if c.Keys, err = pki.Generate(filepath.Join(c.dir, "keys")); err != nil {
		t.Fatal(err)
	}
	for i := range size {
		c.ports = append(c.ports, newPort(t))
		c.Members[name(i)] = front(c.ports[i].address)
	}
	t.Cleanup(func() {
		for i := range size {
			c.Stop(i)
		}
	})
	for i := range size {
		c.Start(i)
	}
	c.AwaitReady()
	return c
}

func name(i int) string { return fmt.Sprint("n", i) }

// Dir is a member's data directory.
func (c *Cluster) Dir(i int) string { return filepath.Join(c.dir, name(i)) }

// Start starts a stopped member, and does not wait for it.
func (c *Cluster) Start(i int) {
	c.t.Helper()
	if err := c.TryStart(i); err != nil {
		c.t.Fatal(err)
	}
}

// TryStart is Start for a member that may refuse.
func (c *Cluster) TryStart(i int) (err error) {
	if c.Stores[i], err = c.open(name(i), c.ports[i].lend(), c.Dir(i)); err != nil {
		c.ports[i].refuse()
	}
	return err
}

// Client returns a store that embeds no member.
func (c *Cluster) Client() *store.Store {
	s, err := c.open("client", nil, "")
	if err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(s.Close)
	return s
}

func (c *Cluster) open(name string, listener net.Listener, dir string) (*store.Store, error) {
	return store.Open(store.Config{
		Name: name, Members: c.Members, Listener: listener, Dir: dir, Keys: c.Keys, QuotaBytes: c.QuotaBytes, Now: c.Now,
		Log: slog.New(slog.NewTextHandler(memberLog{c.t}, nil)).With("node", name),
	})
}

// memberLog fails the test on a data race in a member's process, which shows only in its exit status.
type memberLog struct{ t testing.TB }

func (l memberLog) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("exit status 66")) {
		l.t.Error("the race detector found a race in a member")
	}
	return l.t.Output().Write(line)
}

// Stop stops a member, if it runs.
func (c *Cluster) Stop(i int) {
	if c.Stores[i] != nil {
		c.Stores[i].Close()
		c.Stores[i] = nil
		c.ports[i].refuse()
	}
}

// AwaitReady waits for every member that is not stopped.
func (c *Cluster) AwaitReady() {
	c.t.Helper()
	for _, s := range c.Stores {
		if s != nil {
			AwaitReady(c.t, s)
		}
	}
}

// AwaitReady fails the test unless the store gets ready.
func AwaitReady(t testing.TB, s *store.Store) {
	t.Helper()
	deadline := time.Now().Add(readyTimeout)
	for err := s.Ready(context.Background()); err != nil; err = s.Ready(context.Background()) {
		if time.Now().After(deadline) {
			t.Fatal(err)
		}
		time.Sleep(10 * time.Millisecond)
	}
}
