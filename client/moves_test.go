package client_test

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/clienthooks"
	"github.com/brightbay/brightrelay/internal/knownbug"
	"github.com/brightbay/brightrelay/internal/lab/harness"
	"github.com/brightbay/brightrelay/internal/transport"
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

func (g *guest) locked(do func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	do()
}

// watch has b join in a way of the test's own, and publish nothing.
func watch(t *testing.T, cluster *harness.Cluster, join func(context.Context, client.Config) (*client.Client, error)) *guest {
	b := &guest{}
	must(t, func(ctx context.Context) error {
		token, err := cluster.Nodes[0].API().Token(ctx, roomID, "b", 0)
		if err == nil {
			b.Client, err = join(ctx, client.Config{
				URLs: cluster.URLs(), Token: token.Token,
				OnRelay:  func(relay string, _ uint64) { b.locked(func() { b.relay, b.frames = relay, 0 }) },
				OnPacket: func(p *client.Packet) { b.locked(func() { b.take(p) }) },
			})
		}
		return err
	})
	t.Cleanup(b.Close)
	return b
}

// Only one node is at fault at a time. On a lossy link, such a stall of TCP comes by chance.
func TestAFaultAfterTwoMovesInARowIsSurvivedThoughSignallingStalls(t *testing.T) {
	cluster := startLesson(t, 3)
	join(t, cluster, "a", true)
	stall := new(sync.RWMutex)
	b := watch(t, cluster, func(ctx context.Context, config client.Config) (*client.Client, error) {
		return client.JoinThrough(ctx, config, func(conn net.Conn) net.Conn { return stalling{conn, stall} })
	})
	b.await(t, "video, for long enough that the standbys are warm", func() bool { return b.frames > 60 })
	stall.Lock()
	defer stall.Unlock()

	knownbug.Expect(t, "moves-in-a-row", func(t testing.TB) {
		for fault := 1; fault <= 3; fault++ {
			var failed string
			b.locked(func() { failed = b.relay })
			resume, resumed := cluster.Named(failed).Pause(), false
			for began := time.Now(); !resumed && time.Since(began) < 3*time.Second; time.Sleep(10 * time.Millisecond) {
				b.locked(func() { resumed = b.relay != failed && b.frames > 0 })
			}
			if resume(); !resumed {
				t.Fatalf("no video within 3 s of fault %d", fault)
			}
			time.Sleep(time.Second)
		}
	})
}

// mortal is a path that carries nothing if it was opened before a change of network.
type mortal struct {
	client.Path
	early      bool
	changed    *atomic.Bool
	handshakes func()
}

func (p mortal) Send(datagram []byte) {
	if !p.early && transport.Classify(datagram) == transport.DTLS {
		p.handshakes()
	}
	if !p.early || !p.changed.Load() {
		p.Path.Send(datagram)
	} else {
		p.Close() // so that it hears nothing either
	}
}

func TestAClientWhoseFlowsHaveAllDiedGetsNewConnectionsWithItsStandbysToo(t *testing.T) {
	cluster := startLesson(t, 3)
	join(t, cluster, "a", true)
	var changed atomic.Bool
	var reopened atomic.Int64
	b := watch(t, cluster, func(ctx context.Context, config client.Config) (*client.Client, error) {
		return client.JoinAs(ctx, config, clienthooks.Conduct{}, func(path client.Path) client.Path {
			return mortal{path, !changed.Load(), &changed, sync.OnceFunc(func() { reopened.Add(1) })}
		})
	})
	b.await(t, "video, for long enough that the standbys are warm", func() bool { return b.frames > 60 })
	changed.Store(true)
	b.await(t, "a new connection", func() bool { return reopened.Load() > 0 })
	var frames int
	b.locked(func() { b.frames = 0 })
	b.await(t, "two more", func() bool { frames = b.frames; return reopened.Load() >= 3 })
	if frames > 120 { // the client's own checks of an idle connection take far longer
		t.Errorf("it played %d frames beside dead standby connections", frames)
	}
}
