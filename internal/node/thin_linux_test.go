package node

import (
	"errors"
	"net"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/brightbay/brightrelay/internal/lab/knownbug"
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

func TestWhatWasSentIntoALongCutArrivesSoonAfterIt(t *testing.T) {
	t.Parallel()
	sendIntoCut(t, 9*time.Second, func(fd int) {
		if _, err := unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS); err != nil {
			t.Skip("this kernel cannot cap its timeouts")
		}
	})
}

func TestWhatWasSentIntoACutArrivesSoonAfterItBeforeLinux615(t *testing.T) {
	t.Parallel()
	knownbug.Tolerate(t, "offer-waits-out-back-off", func(t testing.TB) {
		sendIntoCut(t, 5*time.Second, func(fd int) {
			const kernelsOwn = 2 * time.Minute // an older one refuses the option, and has this limit anyway
			_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, int(kernelsOwn.Milliseconds()))
		})
	})
}

// sendIntoCut writes to a client that is cut off. Prepare gets the relay's socket first.
func sendIntoCut(t testing.TB, cut time.Duration, prepare func(fd int)) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	server, err := thinListener{listener}.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	if err := onSocket(server, func(fd int) error { prepare(fd); return nil }); err != nil {
		t.Fatal(err)
	}

	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	if err := onSocket(client, func(fd int) error {
		return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll)
	}); err != nil {
		t.Skipf("this kernel allows no filter: %v", err)
	}
	if _, err := server.Write([]byte("offer")); err != nil {
		t.Fatal(err)
	}
	_ = client.SetReadDeadline(time.Now().Add(cut))
	if _, err := client.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("the cut let something through: %v", err)
	}
	// The kernel's own timer is asked, since the test's clock would also count a busy machine.
	if err := onSocket(server, func(fd int) error {
		info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		if wait := time.Duration(info.Rto) * time.Microsecond; info.Total_retrans == 0 || wait > longestRetry {
			t.Errorf("after %d tries, the next waits %v", info.Total_retrans, wait)
		}
		return err
	}); err != nil {
		t.Fatal(err)
	}
	if err := onSocket(client, func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0) }); err != nil {
		t.Fatal(err)
	}
	_ = client.SetReadDeadline(time.Now().Add(time.Minute))
	if _, err := client.Read(make([]byte, 1)); err != nil {
		t.Error(err)
	}
}

func onSocket(conn net.Conn, do func(fd int) error) (failure error) {
	raw, err := conn.(*net.TCPConn).SyscallConn()
	if err != nil {
		return err
	}
	err = raw.Control(func(fd uintptr) { failure = do(int(fd)) })
	return errors.Join(err, failure)
}
