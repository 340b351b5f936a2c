package member

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/brightbay/brightrelay/internal/platform/connlimit"
)

// streamInFlight has just had its handshake acknowledged, and has data on its way that never will be.
func streamInFlight(t *testing.T) net.Conn {
	listener := connlimit.New(must(net.Listen("tcp", "127.0.0.1:0")), 100)
	defer listener.Close()
	reader := must(net.Dial("tcp", listener.Addr().String())).(*net.TCPConn)
	stream := must(listener.Accept())
	t.Cleanup(func() { _, _ = reader.Close(), stream.Close() })
	must(0, must(reader.SyscallConn()).Control(func(fd uintptr) {
		dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}}
		must(0, unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll))
	}))
	must(stream.Write([]byte("an append")))
	return stream
}

func TestAStreamIsResetOnlyOnceItHasStoppedDelivering(t *testing.T) {
	t.Parallel()
	var stream net.Conn
	resets := func() bool {
		(&streams{readers: map[net.Conn]string{stream: "peer"}}).reset("peer")
		return stream.SetWriteDeadline(time.Time{}) != nil
	}
	var early bool
	eventually(t, "a try that no stall has held up", func() bool {
		began := time.Now()
		stream = streamInFlight(t)
		early = resets()
		return time.Since(began) < readTimeout/2
	})
	if early {
		t.Error("it was reset just after an acknowledgement")
	}
	eventually(t, "the reset of a silent stream", resets)
}
