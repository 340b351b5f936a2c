package udp

import (
	"fmt"
	"net/netip"
	"runtime"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// ring is just enough of io_uring to submit a batch of sendmsg calls.
type ring struct {
	fd     uintptr
	params [30]uint32
	shared []byte
	sqes   []byte
}

func newRing(b *testing.B) *ring {
	const singleIssuer, deferTaskRun, noIndexArray, sqesOffset = 1 << 12, 1 << 13, 1 << 16, 0x10000000
	r := new(ring)
	r.params[2] = singleIssuer | deferTaskRun | noIndexArray
	fd, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, outboxSize, uintptr(unsafe.Pointer(&r.params)), 0)
	if errno != 0 {
		b.Skip(errno)
	}
	r.fd = fd
	r.shared = must(unix.Mmap(int(fd), 0, 4096, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED))
	r.sqes = must(unix.Mmap(int(fd), sqesOffset, 64*outboxSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED))
	return r
}

func (r *ring) word(param int) *atomic.Uint32 {
	return (*atomic.Uint32)(unsafe.Pointer(&r.shared[r.params[param]]))
}

func (r *ring) send(messages []message, fd func(int) int) {
	const sqTail, cqHead, cqTail, opSendmsg, getEvents = 11, 20, 21, 9, 1
	for i := range messages {
		entry := (*[8]uint64)(unsafe.Pointer(&r.sqes[(r.word(sqTail).Add(1)-1)%outboxSize*64]))
		*entry = [8]uint64{0: opSendmsg | uint64(fd(i))<<32, 2: uint64(uintptr(unsafe.Pointer(&messages[i]))), 3: 1}
	}
	n := uintptr(len(messages))
	_, _, _ = unix.RawSyscall6(unix.SYS_IO_URING_ENTER, r.fd, n, n, getEvents, 0, 0)
	r.word(cqHead).Store(r.word(cqTail).Load())
}

// BenchmarkWaysToSend gives the sender's time per 1,200-byte packet to 512
// loopback sockets, which another thread polls each millisecond.
func BenchmarkWaysToSend(b *testing.B) {
	for _, run := range []int{1, 2, 5} {
		for _, way := range []string{"sendmmsg", "dont-fragment", "connected", "io_uring", "io_uring-connected"} {
			b.Run(fmt.Sprintf("run=%d/%s", run, way), func(b *testing.B) { benchmarkWay(b, way, run) })
		}
	}
}

func benchmarkWay(b *testing.B, way string, run int) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	loopback := netip.MustParseAddrPort("127.0.0.1:0")
	open := func() *Conn {
		conn := must(Listen(loopback, 0))
		b.Cleanup(func() { _ = conn.Close() })
		return conn
	}
	relay, out := open(), NewOutbox()
	var clients, connected []*Conn
	for range 512 {
		client, own := open(), open()
		_ = unix.Connect(own.fd, &unix.SockaddrInet4{Addr: loopback.Addr().As4(), Port: int(client.Addr().Port())})
		clients, connected = append(clients, client), append(connected, own)
	}
	defer drain(clients)()
	if way == "dont-fragment" {
		_ = unix.SetsockoptInt(relay.fd, unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_DO)
	}
	uring, first := newRing(b), 0
	own := func(i int) int {
		out.system.messages[i].Name, out.system.messages[i].Namelen = nil, 0
		return connected[(first+i)%len(clients)].fd
	}
	perBatch := outboxSize / run
	b.ResetTimer()
	for sent := 0; sent < b.N; sent, first = sent+perBatch*run, first+perBatch {
		for i := range perBatch * run {
			out.Add(out.Buffer()[:1200], clients[(first+i/run)%len(clients)].Addr(), 0)
		}
		count, _ := out.buildMessages(out.packets, true)
		messages := out.system.messages[:count]
		switch way {
		case "connected":
			for i := range messages {
				_, _, _ = unix.RawSyscall(unix.SYS_SENDMSG, uintptr(own(i)), uintptr(unsafe.Pointer(&messages[i])), 0)
			}
		case "io_uring":
			uring.send(messages, func(int) int { return relay.fd })
		case "io_uring-connected":
			uring.send(messages, own)
		default:
			_, _ = relay.transfer(unix.SYS_SENDMMSG, messages)
		}
		out.reset()
	}
	b.StopTimer()
	var drops uint64
	for _, client := range clients {
		drops += client.KernelDrops()
	}
	b.ReportMetric(float64(drops)/float64(b.N), "drops/op")
}

func drain(clients []*Conn) (stop func()) {
	var stopped atomic.Bool
	done := make(chan struct{})
	go func() {
		defer close(done)
		poller, in := must(NewPoller()), NewInbox()
		defer poller.Close()
		for i, client := range clients {
			_ = poller.Add(client, i)
		}
		for ; !stopped.Load(); SleepUntil(Now() + time.Millisecond) {
			for _, i := range poller.Ready() {
				clients[i].Receive(in)
			}
		}
	}()
	return func() { stopped.Store(true); <-done }
}
