package turn

import (
	"crypto/tls"
	"net"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/brightbay/brightrelay/internal/dataplane/shard"
	"github.com/brightbay/brightrelay/internal/dataplane/tunnel"
	"github.com/brightbay/brightrelay/internal/dataplane/udp"
)

// clientBuffer is small, so that nearly all that comes late was late on the node.
const clientBuffer = 16 << 10

// stalling is a client's connection that reads nothing while its link is out.
type stalling struct {
	net.Conn
	out sync.RWMutex
}

func (s *stalling) Read(b []byte) (int, error) {
	n, err := s.Conn.Read(b)
	s.out.RLock()
	defer s.out.RUnlock()
	return n, err
}

// stalled is an allocation whose client has stopped reading. The test plays the shard.
type stalled struct {
	*fixture
	link       *stalling
	relay      net.PacketConn
	allocation net.Addr
	leg        *tunnel.Leg
}

func eachTransport(t *testing.T, test func(*testing.T, *stalled)) {
	t.Parallel()
	for _, name := range []string{"tcp", "tls"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := &stalled{fixture: startWith(t, listenTCP(t), tunnel.NewHub())}
			address := map[string]string{"tcp": s.config.TCPAddress, "tls": s.config.TLSAddress}[name]
			s.link = &stalling{Conn: must(net.Dial("tcp", address))}
			_ = s.link.Conn.(*net.TCPConn).SetReadBuffer(clientBuffer)
			conn := net.Conn(s.link)
			if name == "tls" {
				conn = tls.Client(conn, &tls.Config{RootCAs: s.roots, ServerName: "127.0.0.1"})
			}
			s.relay = must(clientOver(t, conn, s.Credentials("ada")).Allocate())
			must(s.relay.WriteTo([]byte("hello"), s.advertised.LocalAddr()))
			s.arrival(t)
			s.leg = s.config.Tunnels.Leg(addrPort(s.allocation))
			s.link.out.Lock()
			test(t, s)
		})
	}
}

// arrival reads a packet at the media port, and returns its stamp.
func (s *stalled) arrival(t *testing.T) time.Duration {
	packet := make([]byte, udp.MaxDatagram)
	n, from, err := s.media.ReadFrom(packet)
	_, at, ok := s.config.Tunnels.Arrival(packet[:n])
	if err != nil || !ok {
		t.Fatalf("no stamped packet: %v", err)
	}
	s.allocation = from
	return at.At
}

func (s *stalled) send(packet []byte, wait, lifetime time.Duration, resend bool) {
	stamped, _ := s.leg.Stamp(packet, tunnel.Limits{SendBy: udp.Now() + wait, GoneBy: udp.Now() + lifetime, Resend: resend})
	must(s.media.WriteTo(stamped, s.allocation))
}

const floodPackets, floodSize = 300, 1200

func (s *stalled) flood(wait, lifetime time.Duration) {
	for i := range floodPackets {
		if s.send(make([]byte, floodSize), wait, lifetime, false); i%20 == 0 {
			time.Sleep(time.Millisecond)
		}
	}
}

// resume ends the outage, and fails if more of the flood comes than the client's own kernel held.
func (s *stalled) resume(t *testing.T, done func(packet []byte) bool) {
	s.link.out.Unlock()
	var came int
	for packet := make([]byte, udp.MaxDatagram); ; {
		_ = s.relay.SetReadDeadline(time.Now().Add(300 * time.Millisecond))
		n, _, _ := s.relay.ReadFrom(packet)
		if n == floodSize {
			came++
		} else if done(packet[:n]) {
			break
		}
	}
	if most := 5 * clientBuffer / floodSize; came > most {
		t.Errorf("%d of %d packets came after their time, and the client's kernel holds under %d", came, floodPackets, most)
	}
}

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting for", what)
		}
	}
}

func TestWhatAStalledLinkCannotTakeInTimeIsDropped(t *testing.T) {
	eachTransport(t, func(t *testing.T, s *stalled) {
		const wait = 200 * time.Millisecond
		s.flood(wait, time.Minute)
		time.Sleep(2 * wait)
		deadline := time.Now().Add(patience)
		s.resume(t, func(packet []byte) bool {
			s.send([]byte("fresh"), patience, time.Minute, false)
			return string(packet) == "fresh" || time.Now().After(deadline)
		})
		if stats := s.Stats(); stats.LatePackets == 0 || time.Now().After(deadline) {
			t.Errorf("the drops are not counted, or nothing flows after them: %+v", stats)
		}
	})
}

func TestAResendNeverWaitsInTheKernel(t *testing.T) {
	eachTransport(t, func(t *testing.T, s *stalled) {
		for range floodPackets {
			s.send(make([]byte, floodSize), patience, time.Minute, true)
			time.Sleep(200 * time.Microsecond)
		}
		await(t, "a drop", func() bool { return s.Stats().LatePackets > 0 })
		s.conns.mu.Lock()
		for _, conn := range s.conns.open {
			conn.control(func(fd int) {
				if unsent := must(unix.IoctlGetInt(fd, unix.SIOCOUTQNSD)); unsent > 0 {
					t.Errorf("the kernel holds %d bytes that it has not sent", unsent)
				}
			})
		}
		s.conns.mu.Unlock()
		s.link.out.Unlock()
	})
}

func TestAConnectionIsCutBeforeItsKernelHoldsAPacketTooLong(t *testing.T) {
	eachTransport(t, func(t *testing.T, s *stalled) {
		s.flood(patience, 2*ackWithin)
		await(t, "the cut", func() bool { return s.Stats().Allocations == 0 })
		if s.resume(t, func([]byte) bool { return true }); s.Stats().StalledConnections != 1 {
			t.Errorf("%+v", s.Stats())
		}
	})
}

// A paused process cuts nothing, and a removal is acknowledged all the same.
func TestTheKernelGivesUpWithinAPacketsLifetime(t *testing.T) {
	eachTransport(t, func(t *testing.T, s *stalled) {
		defer s.link.out.Unlock()
		s.conns.mu.Lock()
		defer s.conns.mu.Unlock()
		var repeatsFor time.Duration
		for _, conn := range s.conns.open {
			conn.control(func(fd int) {
				repeatsFor = time.Duration(must(unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT))) * time.Millisecond
			})
		}
		if repeatsFor == 0 || repeatsFor >= shard.PacketLifetime {
			t.Errorf("it repeats a packet for %v, whose lifetime is %v", repeatsFor, shard.PacketLifetime)
		}
	})
}

func TestCuttingALegDiscardsAllThatWaits(t *testing.T) {
	eachTransport(t, func(t *testing.T, s *stalled) {
		s.flood(patience, time.Minute)
		s.leg.Cut()
		s.resume(t, func([]byte) bool { return true })
		await(t, "the allocation's end", func() bool { return s.Stats().Allocations == 0 })
	})
}

func TestBytesThatComeDuringAPauseAreDatedFromItsStart(t *testing.T) {
	eachTransport(t, func(t *testing.T, s *stalled) {
		const pause = 300 * time.Millisecond
		s.link.out.Unlock()
		for range 2 {
			s.conns.sweep.mu.Lock() // which stops the sweep and the reader, as a pause would
			time.Sleep(pause)
			sentAt := udp.Now()
			for range 3 {
				must(s.relay.WriteTo([]byte("in the pause"), s.advertised.LocalAddr()))
			}
			time.Sleep(pause)
			s.conns.sweep.mu.Unlock()
			for range 3 {
				if at := s.arrival(t); at > sentAt {
					t.Errorf("a packet is dated %v after it was sent", at-sentAt)
				}
			}
		}
		// An idle connection's packets are not older for that.
		await(t, "a true date", func() bool {
			time.Sleep(pause)
			sentAt := udp.Now()
			must(s.relay.WriteTo([]byte("afterwards"), s.advertised.LocalAddr()))
			return s.arrival(t) >= sentAt-sweepEvery
		})
	})
}

// However briefly the reader waits for a processor, that time must count.
func TestNoPacketIsDatedAfterItCame(t *testing.T) {
	eachTransport(t, func(t *testing.T, s *stalled) {
		s.link.out.Unlock()
		for range 20 {
			s.conns.sweep.mu.Lock()
			must(s.relay.WriteTo([]byte("media"), s.advertised.LocalAddr()))
			await(t, "its arrival", func() bool {
				return (&connection{raw: must(s.link.Conn.(*net.TCPConn).SyscallConn())}).info().Notsent_bytes == 0
			})
			cameBy := udp.Now()
			time.Sleep(sweepEvery)
			s.conns.sweep.mu.Unlock()
			if at := s.arrival(t); at > cameBy {
				t.Fatalf("a packet is dated %v after it came", at-cameBy)
			}
		}
	})
}

// acceptOne returns both ends of a connection that nobody reads.
func acceptOne(t *testing.T) (client net.Conn, conn *connection) {
	tcp := listenTCP(t)
	client = closeAtEnd(t, must(net.Dial("tcp", tcp.Addr().String())))
	return client, closeAtEnd(t, must(must(newConnections(patience, 0)).watch(tcp).Accept())).(*connection)
}

func TestBytesAgeWhileOnlyTheirReaderIsHeldUp(t *testing.T) {
	client, conn := acceptOne(t)
	must(client.Write([]byte("media")))
	conn.awaitBytes()
	cameBy := udp.Now()
	for range 3 {
		time.Sleep(sweepEvery)
		conn.owner.sweep.look()
	}
	if must(conn.Read(make([]byte, 10))); conn.arrival.At > cameBy {
		t.Errorf("they are dated %v after they came", conn.arrival.At-cameBy)
	}
}

func TestAPacketThatExpiresOnItsWayThroughTLSIsNotWritten(t *testing.T) {
	for _, limits := range []tunnel.Limits{{SendBy: udp.Now(), GoneBy: udp.Now() + time.Minute, Resend: true}, {SendBy: udp.Now(), GoneBy: udp.Now()}} {
		client, conn := acceptOne(t)
		conn.serve(&tunnel.Leg{})
		conn.expect(limits)
		_, _ = conn.Write([]byte("late"))
		if n, err := client.Read(make([]byte, 10)); n > 0 || err == nil {
			t.Errorf("%+v: the client read %d bytes, and %v", limits, n, err)
		}
	}
}

func TestAResendThatPacingWouldHoldTooLongIsDropped(t *testing.T) {
	_, conn := acceptOne(t)
	if !conn.sendsBy(floodSize, udp.Now()+patience) {
		t.Fatal("an idle connection takes no resend")
	}
	conn.control(func(fd int) { must(0, unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, floodSize)) })
	if conn.sendsBy(floodSize, udp.Now()+time.Second/2) {
		t.Error("at one packet a second, the next is said to leave within half a second")
	}
}

func TestConnectionsUseBBRWhereTheKernelAllowsIt(t *testing.T) {
	if err := CheckKernel(); err != nil {
		t.Skip(err)
	}
	tcp := listenTCP(t)
	raw := must(tcp.(*net.TCPListener).SyscallConn())
	_ = raw.Control(func(fd uintptr) {
		must(0, unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno"))
	})
	closeAtEnd(t, must(net.Dial("tcp", tcp.Addr().String())))
	conn := closeAtEnd(t, must(must(newConnections(patience, 0)).watch(tcp).Accept())).(*connection)
	conn.control(func(fd int) {
		if name := must(unix.GetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION)); name != "bbr" {
			t.Errorf("it uses %s", name)
		}
	})
}
