package harness

import (
	"errors"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
)

func sharePort(_, _ string, socket syscall.RawConn) (err error) {
	failure := socket.Control(func(fd uintptr) { err = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1) })
	return errors.Join(failure, err)
}

func TestTwoNodesThatDialFromOnePortAreToldApart(t *testing.T) {
	check := func(errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	c := &Cluster{}
	t.Cleanup(c.ports.release)
	from, err := c.ports.pick()
	check(err)
	dialer := net.Dialer{LocalAddr: net.TCPAddrFromAddrPort(from), Control: sharePort}
	var proxies []*proxy
	for i := range 2 {
		front, err := net.ListenTCP("tcp", &net.TCPAddr{IP: loopback.AsSlice()})
		check(err)
		defer front.Close()
		stream, err := dialer.Dial("tcp", front.Addr().String())
		check(err)
		socket, socketErr := stream.(*net.TCPConn).File()
		log, logErr := os.Create(filepath.Join(t.TempDir(), "log"))
		check(socketErr, logErr)
		holder := exec.Command("sleep", "3600")
		holder.ExtraFiles = []*os.File{socket}
		p, err := startProcess(holder, nil, log)
		check(err, socket.Close(), stream.Close())
		t.Cleanup(p.kill)
		c.Nodes, proxies = append(c.Nodes, &Node{Index: i, process: p}), append(proxies, &proxy{tcp: front, owner: c.ownerOf})
	}
	for i, p := range proxies {
		if got := p.findOwner("tcp", from)(); got != i {
			t.Errorf("the stream of node %d counts as that of %d", i, got)
		}
	}
}
