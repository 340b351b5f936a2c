package udp

import (
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/brightbay/brightrelay/internal/lab/apart"
)

// isolated runs a test in a process with a network of its own, so that no program can reach a device of the host.
func isolated(t *testing.T, test func(*network)) {
	if apart.Role() != "" {
		test(newNetwork(t))
		return
	}
	t.Parallel()
	apart.InOwnNetwork(t)
}

// The relay's end of a network is the device "near". The clients are behind a gateway, which is the device "far" in another namespace.
var families = []family{
	{"IPv4", "192.0.2.1", "192.0.2.2", "198.51.100.7"},
	{"IPv6", "2001:db8::1", "2001:db8::2", "2001:db8:1::7"},
}

type family struct{ name, relay, gateway, client string }

const farMAC = "02:00:00:00:00:02"

type network struct {
	*testing.T
	farWork chan func()
}

func newNetwork(t *testing.T) *network {
	if err := checkHost(nil); err != nil {
		t.Skip("the kernel refuses the fast path:", err)
	}
	n := &network{t, make(chan func())}
	near, err := os.Open("/proc/thread-self/ns/net")
	n.must(err)
	go func() {
		runtime.LockOSThread()
		for work := range n.farWork {
			work()
		}
	}()
	n.far(func() error { return unix.Unshare(unix.CLONE_NEWNET) })
	n.far(func() error { return ip("link set lo up", "link add probe type veth", "link del probe") }, "the kernel refuses a veth pair:")
	n.addPair(near)
	n.must(near.Close())
	return n
}

// addPair joins the clients' namespace to the relay's.
func (n *network) addPair(near *os.File) {
	n.farIP(fmt.Sprintf("link add far address %s type veth peer name near netns /proc/%d/fd/%d", farMAC, os.Getpid(), near.Fd()))
	n.nearIP("link set lo up", "link set near addrgenmode none", "link set near up",
		"addr add 192.0.2.1/24 dev near", "addr add 2001:db8::1/64 dev near nodad", "addr add fe80::1/64 dev near nodad",
		"neigh add 192.0.2.2 dev near lladdr "+farMAC, "neigh add 2001:db8::2 dev near lladdr "+farMAC,
		"route replace default via 192.0.2.2", "route replace default via 2001:db8::2")
	n.farIP("link set far up", "addr add 192.0.2.2/24 dev far", "addr add 2001:db8::2/64 dev far nodad",
		"addr add 198.51.100.7/32 dev far", "addr add 2001:db8:1::7/128 dev far nodad")
}

func (n *network) must(err error) {
	n.Helper()
	if err != nil {
		n.Fatal(err)
	}
}

// far does some work in the clients' namespace. With an excuse, a failure only skips the test.
func (n *network) far(work func() error, excuse ...string) {
	n.Helper()
	done := make(chan error)
	n.farWork <- func() { done <- work() }
	err := <-done
	if err != nil && excuse != nil {
		n.Skip(excuse[0], err)
	}
	n.must(err)
}

func ip(commands ...string) error {
	for _, command := range commands {
		if output, err := exec.Command("ip", strings.Fields(command)...).CombinedOutput(); err != nil {
			return fmt.Errorf("ip %s: %w: %s", command, err, output)
		}
	}
	return nil
}

func (n *network) nearIP(commands ...string) { n.Helper(); n.must(ip(commands...)) }

func (n *network) farIP(commands ...string) {
	n.Helper()
	n.far(func() error { return ip(commands...) })
}

// finishChecksums has the kernel do so for what a device sends. Veth leaves them undone, and its peer trusts them.
func finishChecksums(device string) error {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	request := struct {
		name  [unix.IFNAMSIZ]byte
		value *[2]uint32
		_     [16]byte
	}{value: &[2]uint32{unix.ETHTOOL_STXCSUM, 0}}
	copy(request.name[:], device)
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(fd), unix.SIOCETHTOOL, uintptr(unsafe.Pointer(&request))); errno != 0 {
		return errno
	}
	return nil
}

const testRing = 1 << 17

// speedUp puts sockets on the fast path until the test ends.
func (n *network) speedUp(conns ...*Conn) {
	n.Helper()
	fast, err := OpenFastPath([]string{"near"}, conns, testRing/2, slog.New(slog.NewTextHandler(n.Output(), nil)))
	if errors.Is(err, unix.EPERM) || errors.Is(err, unix.ENOSYS) || errors.Is(err, unix.EAFNOSUPPORT) {
		n.Skip("the kernel refuses the fast path:", err)
	}
	n.must(err)
	n.Cleanup(fast.Close)
}

func (n *network) listenFar(addr string) (conn *Conn) {
	n.Helper()
	n.far(func() (err error) {
		conn, err = Listen(netip.AddrPortFrom(netip.MustParseAddr(addr), 0), 1<<20)
		return err
	})
	n.Cleanup(func() { _ = conn.Close() })
	return conn
}

// eventually waits for the kernel, and for the goroutine that follows it.
func (n *network) eventually(what string, done func() bool) {
	n.Helper()
	for deadline := Now() + 3*patience; !done(); SleepUntil(Now() + 2*time.Millisecond) {
		if Now() > deadline {
			n.Fatal("it never happened that", what)
		}
	}
}

// call is a client and the relay's socket, which is on the fast path.
type call struct {
	*network
	family
	relayConn, clientConn *Conn
	relayAddr             netip.AddrPort
	out                   *Outbox
	serial                byte
}

// eachFamily runs an isolated test over IPv4 and over IPv6, once the fast path carries both directions.
func eachFamily(t *testing.T, test func(*call)) {
	t.Parallel()
	for _, f := range families {
		t.Run(f.name, func(t *testing.T) {
			isolated(t, func(n *network) { test(n.call(f, "::")) })
		})
	}
}

func (n *network) call(f family, bound string) *call {
	c := &call{network: n, family: f, relayConn: listen(n.T, bound), clientConn: n.listenFar(f.client), out: NewOutbox()}
	c.relayAddr = netip.AddrPortFrom(netip.MustParseAddr(f.relay), c.relayConn.Addr().Port())
	n.speedUp(c.relayConn)
	c.await("the client is reached by the fast path", 100, true)
	c.awaitUp(100, true)
	return c
}

func (c *call) addDown(packet []byte, expires time.Duration) {
	var local netip.Addr
	if c.relayConn.Addr().Addr().IsUnspecified() {
		local = c.relayAddr.Addr()
	}
	c.out.AddFrom(packet, local, c.clientConn.Addr(), expires)
}

// await sends the client packets until one arrives that took the given path.
func (c *call) await(what string, size int, fast bool) {
	c.Helper()
	c.exchange(what, c.clientConn, size, &c.out.Stats.Fast, fast, func(packet []byte) {
		c.addDown(packet, 0)
		c.relayConn.Send(c.out)
	})
}

// awaitUp does the same for the other direction.
func (c *call) awaitUp(size int, fast bool) {
	c.Helper()
	out := NewOutbox()
	c.exchange("the relay hears the client by the right path", c.relayConn, size, &c.relayConn.Received.Fast, fast, func(packet []byte) {
		out.Add(packet, c.relayAddr, 0)
		c.clientConn.Send(out)
	})
}

// exchange numbers its packets, and ends once the newest has arrived, so that none is left on its way.
func (c *call) exchange(what string, receiver *Conn, size int, fastCount *uint64, fast bool, send func(packet []byte)) {
	c.Helper()
	in, packet := NewInbox(), make([]byte, size)
	c.eventually(what, func() bool {
		c.serial++
		packet[0] = c.serial
		before := *fastCount
		send(packet)
		for deadline := Now() + 50*time.Millisecond; Now() < deadline; SleepUntil(Now() + 200*time.Microsecond) {
			for _, p := range receiver.Receive(in) {
				if p.Data[0] == c.serial && len(p.Data) == min(size, MaxDatagram+1) {
					return *fastCount > before == fast
				}
			}
		}
		return false
	})
}
