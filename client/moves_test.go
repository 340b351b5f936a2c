package client_test

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/api"
	"github.com/brightbay/brightrelay/internal/knownbug"
)

// stalling is a TCP connection that delivers nothing while its lock is held, as when it is deep in back-off.
type stalling struct {
	net.Conn
	stall *sync.RWMutex
}

func (c stalling) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.stall.RLock()
	defer c.stall.RUnlock()
	return n, err
}

// Only one node is at fault at a time. On a lossy link, such a stall of TCP comes by chance.
func TestAFaultAfterTwoMovesInARowIsSurvivedThoughSignallingStalls(t *testing.T) {
	cluster := startLesson(t, 3)
	join(t, cluster, "a", true)
	b, stall := &guest{}, new(sync.RWMutex)
	locked := func(change func()) {
		b.mu.Lock()
		defer b.mu.Unlock()
		change()
	}
	var token api.Token
	must(t, func(ctx context.Context) (err error) {
		if token, err = cluster.Nodes[0].API().Token(ctx, roomID, "b", 0); err != nil {
			return err
		}
		b.Client, err = client.JoinThrough(ctx, client.Config{
			URLs: cluster.URLs(), Token: token.Token,
			OnRelay:  func(relay string, _ uint64) { locked(func() { b.relay, b.frames = relay, 0 }) },
			OnPacket: func(p *client.Packet) { locked(func() { b.take(p) }) },
		}, func(conn net.Conn) net.Conn { return stalling{conn, stall} })
		return err
	})
	defer b.Close()
	b.await(t, "video, for long enough that the standbys are warm", func() bool { return b.frames > 60 })
	stall.Lock()
	defer stall.Unlock()

	knownbug.Expect(t, "moves-in-a-row", func(t testing.TB) {
		for fault := 1; fault <= 3; fault++ {
			var failed string
			locked(func() { failed = b.relay })
			resume, resumed := cluster.Named(failed).Pause(), false
			for began := time.Now(); !resumed && time.Since(began) < 3*time.Second; time.Sleep(10 * time.Millisecond) {
				locked(func() { resumed = b.relay != failed && b.frames > 0 })
			}
			if resume(); !resumed {
				t.Fatalf("no video within 3 s of fault %d", fault)
			}
			time.Sleep(time.Second)
		}
	})
}
