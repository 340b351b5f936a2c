package harness

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

const dialler, listener = 0, 1

// throughProxy returns a connection by way of a proxy to a server that echoes, and notes what it hears.
func throughProxy(t *testing.T, network string, c *cuts) (conn net.Conn, heard chan byte) {
	t.Helper()
	var ports portBlock
	t.Cleanup(ports.release)
	back, backErr := ports.pick()
	front, frontErr := ports.pick()
	tcp, udp, err := listenBoth(back)
	p := &proxy{node: listener, backend: back, cuts: c, streamCuts: c, owner: func(socketKey) int { return dialler }}
	if err := errors.Join(backErr, frontErr, err, p.start(t.Context(), front)); err != nil {
		t.Fatal(err)
	}
	heard = make(chan byte, 10)
	go func() {
		one := make([]byte, 1)
		for _, from, err := udp.ReadFrom(one); err == nil; _, from, err = udp.ReadFrom(one) {
			heard <- one[0]
			_, _ = udp.WriteTo(one, from)
		}
	}()
	go func() {
		if stream, err := tcp.Accept(); err == nil {
			_, _ = io.Copy(stream, stream)
			stream.Close()
		}
	}()
	if conn, err = net.Dial(network, front.String()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _, _ = conn.Close(), tcp.Close(), udp.Close() })
	return conn, heard
}

func send(t *testing.T, conn net.Conn, b byte) {
	t.Helper()
	if _, err := conn.Write([]byte{b}); err != nil {
		t.Fatal(err)
	}
}

func wantEcho(t *testing.T, conn net.Conn, want byte) {
	t.Helper()
	got := make([]byte, 1)
	_ = conn.SetReadDeadline(time.Now().Add(time.Minute))
	if _, err := conn.Read(got); err != nil || got[0] != want {
		t.Fatalf("read %q, %v, want %q", got, err, want)
	}
}

func wantSilence(t *testing.T, conn net.Conn) {
	t.Helper()
	_ = conn.SetReadDeadline(time.Now().Add(300 * time.Millisecond))
	if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("the cut was not silent: %v", err)
	}
}

func TestACutInEitherDirectionHoldsAStreamUntilEveryCutHeals(t *testing.T) {
	c := newCuts()
	conn, _ := throughProxy(t, "tcp", c)
	for _, route := range []Route{{dialler, listener}, {listener, dialler}} {
		c.add([]Route{route, route}, 1)
		send(t, conn, 'a')
		c.add([]Route{route}, -1)
		wantSilence(t, conn)
		c.add([]Route{route}, -1)
		wantEcho(t, conn, 'a')
	}
}

func TestAOneWayCutLosesOnlyThatWaysDatagrams(t *testing.T) {
	c := newCuts()
	conn, heard := throughProxy(t, "udp", c)
	c.add([]Route{{2, listener}, {listener, Clients}}, 1)
	send(t, conn, 'a')
	wantEcho(t, conn, 'a')

	c.add([]Route{{listener, dialler}}, 1)
	send(t, conn, 'b')
	wantSilence(t, conn)
	if first, second := <-heard, <-heard; first != 'a' || second != 'b' {
		t.Errorf("the server heard %c and %c", first, second)
	}

	c.add([]Route{{dialler, listener}}, 1)
	send(t, conn, 'c')
	wantSilence(t, conn)
	if len(heard) > 0 {
		t.Error("a datagram crossed the cut")
	}
}
