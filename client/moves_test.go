package client_test

import (
	"bytes"
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/clienthooks"
	"github.com/brightbay/brightrelay/internal/lab/harness"
	"github.com/brightbay/brightrelay/internal/lab/timed"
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

// stallAfterJoining starts a lesson whose watcher has warm standbys, and from then on no signalling. On a lossy link, such a stall of TCP comes by chance.
func stallAfterJoining(t *testing.T, nodes int) (*harness.Cluster, *guest) {
	cluster := startLesson(t, nodes)
	join(t, cluster, "a", true)
	stall := new(sync.RWMutex)
	b := watch(t, cluster, func(ctx context.Context, config client.Config) (*client.Client, error) {
		return client.JoinThrough(ctx, config, func(conn net.Conn) net.Conn { return stalling{conn, stall} })
	})
	b.await(t, "video, for long enough that the standbys are warm", func() bool { return b.frames > 60 })
	stall.Lock()
	t.Cleanup(stall.Unlock)
	return cluster, b
}

// survives does one fault after another to the guest's relay. Only one node is at fault at a time.
func (g *guest) survives(t testing.TB, faults int, strike func(relay string) (heal func())) {
	for fault := 1; fault <= faults; fault++ {
		var failed string
		g.locked(func() { failed = g.relay })
		began, resumed := time.Now(), false
		heal := strike(failed)
		for ; !resumed && time.Since(began) < patience; time.Sleep(10 * time.Millisecond) {
			g.locked(func() { resumed = g.relay != failed && g.frames > 0 })
		}
		took := time.Since(began)
		if heal(); !resumed {
			t.Fatalf("no video after fault %d", fault)
		} else if took > 3*time.Second {
			timed.Missed(t, "video came %v after fault %d", took, fault)
		}
		time.Sleep(time.Second)
	}
}

func TestAFaultAfterTwoMovesInARowIsSurvivedThoughSignallingStalls(t *testing.T) {
	timed.Test(t)
	cluster, b := stallAfterJoining(t, 3)
	b.survives(t, 6, func(relay string) func() { return cluster.Named(relay).Pause() })
}

func TestAFaultAfterTwoRestartsInARowIsSurvivedThoughSignallingStalls(t *testing.T) {
	timed.Test(t)
	cluster, b := stallAfterJoining(t, 3)
	restart := func(relay string) (heal func()) {
		node := cluster.Named(relay)
		node.Kill()
		return func() {
			if err := node.Restart(harness.KeptDisk); err != nil {
				t.Fatal(err)
			}
			must(t, node.AwaitReady)
		}
	}
	b.survives(t, 3, restart)
}

// With five relays, a former owner is seldom the next standby.
func TestAMoveToARelayThatIsNewToTheRoomIsSurvivedThoughSignallingStalls(t *testing.T) {
	timed.Test(t)
	cluster, b := stallAfterJoining(t, 5)
	pause := func(relay string) func() { return cluster.Named(relay).Pause() }
	b.survives(t, 5, pause)
}

// socketless loses each request for a WebSocket.
type socketless struct{ net.Conn }

func (s socketless) Write(request []byte) (int, error) {
	if bytes.HasPrefix(request, []byte("GET ")) {
		return len(request), nil
	}
	return s.Conn.Write(request)
}

func TestAnOwnerThatFailsWithAStandbysAnswerIsSurvivedThoughSignallingStalls(t *testing.T) {
	timed.Test(t)
	cluster := startLesson(t, 3)
	join(t, cluster, "a", true)
	onOffer := make(chan func(), 1)
	var givenUp atomic.Bool
	b := watch(t, cluster, func(ctx context.Context, config client.Config) (*client.Client, error) {
		return client.JoinWrapped(ctx, config, func(conn net.Conn) net.Conn { return socketless{conn} }, func(path client.Path) client.Path {
			select {
			case do := <-onOffer:
				do()
				return counted{path, new(atomic.Int64), &givenUp}
			default:
			}
			return path
		})
	})
	b.await(t, "video, for long enough that the standbys are warm", func() bool { return b.frames > 60 })
	b.survives(t, 1, func(relay string) func() {
		heal := make(chan func())
		onOffer <- func() {
			heal <- cluster.Named(relay).Pause()
			time.Sleep(50 * time.Millisecond) // until all its threads have stopped
		}
		b.FailFirstStandby()
		return <-heal
	})
	if givenUp.Load() {
		timed.Missed(t, "it waited out the connection's set-up, and made another")
	}
}

// counted is a path that counts the RTP which its client sends, and notes its own end.
type counted struct {
	client.Path
	sent   *atomic.Int64
	closed *atomic.Bool
}

func (p counted) Close() {
	p.closed.Store(true)
	p.Path.Close()
}

func (p counted) Send(datagram []byte) {
	if transport.Classify(datagram) == transport.RTP {
		p.sent.Add(1)
	}
	p.Path.Send(datagram)
}

// The former owner is cut from the cluster, so it goes on as the owner, and the clients still reach it.
func TestAKeptConnectionCarriesNothingAndIsClosedWhileItsRelayHasNotHeardOfTheMove(t *testing.T) {
	timed.Test(t)
	cluster := startLesson(t, 3)
	join(t, cluster, "a", true)
	var toFirst atomic.Int64
	var closed atomic.Bool
	var first sync.Once
	b := watch(t, cluster, func(ctx context.Context, config client.Config) (*client.Client, error) {
		config.Audio, config.Video = true, true
		return client.JoinAs(ctx, config, clienthooks.Conduct{}, func(path client.Path) client.Path {
			first.Do(func() { path = counted{path, &toFirst, &closed} })
			return path
		})
	})
	go b.publish()
	var owner, next string
	b.await(t, "video, for long enough that the standbys are warm", func() bool { owner = b.relay; return b.frames > 60 })
	defer cluster.Named(owner).Isolate()()
	b.await(t, "video from another relay", func() bool { next = b.relay; return next != owner && b.frames > 0 })
	sent := toFirst.Load()
	began := time.Now()
	if b.await(t, "the former owner's connection to close", closed.Load); time.Since(began) > 3*time.Second {
		timed.Missed(t, "%s went on sending, and its connection stayed open for %v", owner, time.Since(began))
	}
	must(t, func(ctx context.Context) error { return cluster.Named(next).API().RemoveMember(ctx, roomID, "a") })
	b.locked(func() {
		if more := toFirst.Load() - sent; sent == 0 || more > 0 || b.relay == owner {
			t.Errorf("it sent %d packets to %s, and %d more after the move, and is on %s", sent, owner, more, b.relay)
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
	timed.Test(t)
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
		timed.Missed(t, "it played %d frames beside dead standby connections", frames)
	}
}

func TestClientsWithNoStandbysLeaveAnOwnerThatSendsAndDoesNotHear(t *testing.T) {
	timed.Test(t)
	cluster := startLesson(t, 3)
	cold := clienthooks.Conduct{NoStandby: true}
	a, b := joinAs(t, cluster, "a", true, cold), joinAs(t, cluster, "b", true, cold)
	b.await(t, "video", func() bool { return b.frames > 20 })
	b.survives(t, 1, func(string) func() {
		a.deafened.Store(a.paths.Load())
		b.deafened.Store(b.paths.Load())
		return func() {}
	})
}
