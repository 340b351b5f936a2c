package client_test

import (
	"context"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/lab/harness"
	"github.com/brightbay/brightrelay/internal/transport"
)

// narrowed is a student whose UDP drops packets of a video's size.
type narrowed struct {
	guest
	shutsTURN       bool
	udpPaths, turns atomic.Int32
	// turnsEnded counts the connections to TURN that the client has closed.
	turnsEnded atomic.Int32
}

func joinNarrowed(t *testing.T, cluster *harness.Cluster, shutsTURN bool) *narrowed {
	t.Helper()
	n := &narrowed{shutsTURN: shutsTURN}
	var token api.Token
	must(t, func(ctx context.Context) (err error) {
		token, err = cluster.Nodes[0].API().Token(ctx, roomID, "b", 0)
		return err
	})
	config := client.Config{URLs: cluster.URLs(), Token: token.Token, OnPacket: func(p *client.Packet) {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.take(p)
	}}
	must(t, func(ctx context.Context) (err error) {
		n.Client, err = client.JoinBehind(ctx, config,
			func(conn net.Conn) net.Conn { return &inspected{Conn: conn, of: n} },
			func(relay netip.AddrPort) netip.AddrPort { return n.tunnel(t, relay) })
		return err
	})
	t.Cleanup(n.Close)
	return n
}

// tunnel passes small datagrams between one client and a relay.
func (n *narrowed) tunnel(t *testing.T, relay netip.AddrPort) netip.AddrPort {
	const widest = 1100
	n.udpPaths.Add(1)
	conn, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Error(err)
		return netip.AddrPort{}
	}
	context.AfterFunc(t.Context(), func() { _ = conn.Close() })
	go func() {
		var student netip.AddrPort
		for buffer := make([]byte, 2*widest); ; {
			size, from, err := conn.ReadFromUDPAddrPort(buffer)
			if err != nil {
				return
			}
			to := student
			if from != relay {
				student, to = from, relay
			}
			if size <= widest || transport.Classify(buffer[:size]) == transport.DTLS {
				_, _ = conn.WriteToUDPAddrPort(buffer[:size], to)
			}
		}
	}()
	return conn.LocalAddr().(*net.UDPAddr).AddrPort()
}

// inspected is a TCP connection through a firewall that knows TURN by its first bytes.
type inspected struct {
	net.Conn
	of          *narrowed
	begun, turn atomic.Bool
}

func (c *inspected) Write(data []byte) (int, error) {
	if !c.begun.Swap(true) && transport.Classify(data) == transport.STUN {
		c.turn.Store(true)
		c.of.turns.Add(1)
	}
	if c.turn.Load() && c.of.shutsTURN {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func (c *inspected) Close() error {
	if c.turn.Swap(false) {
		c.of.turnsEnded.Add(1)
	}
	return c.Conn.Close()
}

func TestANarrowPathIsLeftForTURN(t *testing.T) {
	cluster := startLesson(t, 1)
	join(t, cluster, "a", true)
	student := joinNarrowed(t, cluster, false)
	student.await(t, "a whole picture", func() bool { return student.frames > 0 })
	if student.turns.Load() == 0 {
		t.Error("the picture came without TURN")
	}
}

func TestANarrowPathIsKeptWhileTURNIsTriedInVain(t *testing.T) {
	cluster := startLesson(t, 1)
	join(t, cluster, "a", true)
	student := joinNarrowed(t, cluster, true)
	student.await(t, "a try of TURN", func() bool { return student.turns.Load() > 0 })
	paths := student.udpPaths.Load()
	student.await(t, "its end", func() bool { return student.turnsEnded.Load() > 0 })
	heard := -1
	student.await(t, "a second more of sound", func() bool {
		if heard < 0 {
			heard = student.audio
		}
		return student.audio >= heard+20
	})
	if student.udpPaths.Load() != paths {
		t.Error("the connection over UDP was given up")
	}
}
