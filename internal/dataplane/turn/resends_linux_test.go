package turn

import (
	"io"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/brightbay/brightrelay/internal/dataplane/tunnel"
	"github.com/brightbay/brightrelay/internal/dataplane/udp"
	"github.com/brightbay/brightrelay/internal/lab/apart"
	"github.com/brightbay/brightrelay/internal/lab/knownbug"
)

const resendLife = 400 * time.Millisecond

// resending is both ends of a connection.
type resending struct {
	*connection
	client *net.TCPConn
}

// eachEdge runs a test with the deadline filter and without, each in a process with a network of its own.
func eachEdge(t *testing.T, test func(*testing.T, resending)) {
	t.Parallel()
	for name, address := range map[string]string{"IPv4": "127.0.0.1:0", "IPv6": "[::1]:0", "unfiltered": "127.0.0.1:0"} {
		t.Run(name, func(t *testing.T) {
			if apart.Role() != "" {
				test(t, openResending(t, address, name != "unfiltered"))
				return
			}
			t.Parallel()
			apart.InOwnNetwork(t)
		})
	}
}

func openResending(t *testing.T, address string, filtered bool) resending {
	must(exec.Command("ip", "link", "set", "lo", "up").Output())
	var filter *udp.Filter
	var err error
	if filtered {
		if filter, err = udp.OpenFilter([]*udp.Conn{must(udp.Listen(addrPort(&net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}), 0))}, slog.Default()); err != nil {
			t.Skip("the kernel refuses the filter:", err) // package udp fails if it should not
		}
	} else if err = udp.CheckTimedWrites(); err != nil {
		t.Skip(err)
	}
	conns := must(newConnections(time.Hour, 0))
	conns.edge = must(udp.OpenEdge(nil, filter))
	tcp := must(net.Listen("tcp", address))
	r := resending{client: must(net.Dial("tcp", tcp.Addr().String())).(*net.TCPConn)}
	r.connection = must(conns.watch(tcp).Accept()).(*connection)
	r.serve(&tunnel.Leg{})
	must(0, r.client.SetReadDeadline(time.Now().Add(time.Minute)))
	r.resend("timely", time.Minute)
	must(io.ReadFull(r.client, make([]byte, len("timely"))))
	await(t, "its acknowledgement", func() bool { return r.unacknowledged() == 0 })
	return r
}

func (r resending) resend(packet string, life time.Duration) (expires time.Duration) {
	expires = udp.Now() + life
	r.expect(tunnel.Limits{SendBy: expires, GoneBy: expires + time.Minute, Resend: true})
	defer r.expect(tunnel.Limits{})
	_, _ = r.Write([]byte(packet))
	return expires
}

// loseAll has the client's kernel drop each segment.
func (r resending) loseAll() (mend func()) {
	client := &connection{raw: must(r.client.SyscallConn())}
	client.control(func(fd int) {
		must(0, unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}}))
	})
	return func() {
		client.control(func(fd int) { must(0, unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0)) })
	}
}

func (r resending) wantOnlyAReset(t testing.TB) {
	_, _ = r.client.Write([]byte("in case the reset was lost"))
	if n, err := r.client.Read(make([]byte, 10)); n > 0 || os.IsTimeout(err) {
		t.Errorf("the client read %d late bytes, and %v", n, err)
	}
}

func TestAResendThatIsHeldUpInItsWriteIsNotSent(t *testing.T) {
	eachEdge(t, func(t *testing.T, r resending) {
		// This comes after the last look at the clock.
		if _, err := r.writeResend([]byte("late"), udp.Now()); err != nil {
			r.cut()
		}
		r.wantOnlyAReset(t)
	})
}

func TestTCPRepeatsNoResendAfterItsAgeLimit(t *testing.T) {
	eachEdge(t, func(t *testing.T, r resending) {
		mend := r.loseAll()
		expires := r.resend("late", resendLife)
		udp.SleepUntil(expires)
		r.checkResends() // its timer may be late on a busy machine
		mend()
		r.wantOnlyAReset(t)
	})
}

func TestTCPRepeatsNoResendLateInAPause(t *testing.T) {
	eachEdge(t, func(t *testing.T, r resending) {
		mend := r.loseAll()
		expires := r.resend("late", resendLife)
		r.resends.mu.Lock() // which stops its checks, as a pause would
		udp.SleepUntil(expires)
		mend()
		udp.SleepUntil(expires + longestTimeout)
		r.resends.mu.Unlock()
		if r.filter() == nil {
			knownbug.Tolerate(t, "resends-leave-late", r.wantOnlyAReset)
		} else {
			r.wantOnlyAReset(t)
		}
	})
}

func TestAResendThatTCPRepairsInTimeKeepsItsConnection(t *testing.T) {
	eachEdge(t, func(t *testing.T, r resending) {
		r.control(func(fd int) { must(0, unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, 0)) })
		mend := r.loseAll()
		expires := r.resend("lost", 5*time.Second)
		mend()
		udp.SleepUntil(expires + 2*stoppedCheck)
		must(r.Write([]byte("next")))
		must(io.ReadFull(r.client, make([]byte, len("lostnext"))))
		await(t, "the resend to be forgotten", func() bool {
			r.resends.mu.Lock()
			defer r.resends.mu.Unlock()
			return len(r.resends.held) == 0
		})
	})
}

// A packet that is cleared counts as sent, and so keeps its tokens.
func TestNoPacketIsClearedForAConnectionThatWasCut(t *testing.T) {
	eachEdge(t, func(t *testing.T, r resending) {
		first := tunnel.Parcel{Packet: []byte("media"), Limits: tunnel.Limits{SendBy: udp.Now() + time.Minute, GoneBy: udp.Now() + time.Minute}}
		if !r.clear(&first) {
			t.Fatal("it was not cleared before the cut")
		}
		if r.cut(); r.clear(&first) {
			t.Error("it was cleared")
		}
	})
}
