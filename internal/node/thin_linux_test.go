package node

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAClientsConnectionDoesNotBackOffWhileItIsThin(t *testing.T) {
	n := &node{plan: &plan{Settings: Settings{Listen: "127.0.0.1:0", PeerListen: freeAddress(t)}}}
	s := must(n.listenAll())
	defer s.http.Close()
	defer s.calls.Close()
	defer s.heartbeats.Close()
	defer must(net.Dial("tcp", s.http.Addr().String())).Close()
	accepted := must(s.http.Accept())
	defer accepted.Close()
	_ = must(accepted.(*net.TCPConn).SyscallConn()).Control(func(fd uintptr) {
		if on, err := unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS); on != 1 {
			t.Errorf("linear timeouts are %d: %v", on, err)
		}
	})
}
