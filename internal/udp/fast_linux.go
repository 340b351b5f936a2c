package udp

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/brightbay/brightrelay/internal/udp/divert"
	"github.com/brightbay/brightrelay/internal/udp/frame"
	"github.com/brightbay/brightrelay/internal/udp/nexthop"
)

// FastPath carries the plain datagrams of some Conns past the kernel's IP stack, and so past its firewall.
// They arrive in a ring, and leave as whole frames. The sockets keep the rest: journal/fast-path.md.
type FastPath struct {
	devices  []string
	diverter *divert.Diverter
	table    *nexthop.Table
	senders  []int

	log     *slog.Logger
	started chan error // nil once it has
	trouble string     // as last logged
}

// fastConn is one Conn's share of a FastPath.
type fastConn struct {
	ring       *divert.Ring
	kernelLead time.Duration // of the ring's clock on Now
	inbox      *Inbox        // for the socket
	held       []Packet      // from the socket, and later than the ring's oldest

	sender int // a packet socket
	hops   *nexthop.Cache
}

// OpenFastPath puts Conns that are not yet in use on the fast path of the named devices. Each gets buffers
// of the given size, which must be a power of two. It fails unless all of that works.
func OpenFastPath(devices []string, conns []*Conn, bufferBytes int, log *slog.Logger) (*FastPath, error) {
	f := &FastPath{devices: devices, log: log}
	if err := f.open(conns, bufferBytes); err != nil {
		f.Close()
		return nil, err
	}
	return f, nil
}

func (f *FastPath) open(conns []*Conn, bufferBytes int) error {
	if err := checkHost(f.devices); err != nil {
		return err
	}
	lead, err := kernelLead()
	if err != nil {
		return err
	}
	var bound []netip.AddrPort
	for _, c := range conns {
		bound = append(bound, c.addr)
		if err := f.openSender(bufferBytes); err != nil {
			return fmt.Errorf("open a packet socket (AF_PACKET): %w", err)
		}
	}
	if f.diverter, err = divert.New(bound, bufferBytes); err != nil {
		return err
	}
	started := make(chan error, 1)
	f.started = started
	if f.table, err = nexthop.Open(f.devices, f.follow); err != nil {
		return err
	}
	if err := <-started; err != nil {
		return err
	}
	for i, c := range conns {
		c.fast = &fastConn{ring: f.diverter.Rings[i], kernelLead: lead, inbox: NewInbox(), sender: f.senders[i], hops: f.table.NewCache(c.addr.Port())}
	}
	return nil
}

func (f *FastPath) openSender(bufferBytes int) error {
	fd, err := unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0) // with no protocol, it receives nothing
	if err != nil {
		return err
	}
	f.senders = append(f.senders, fd)
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, bufferBytes) // Conn.Clamped tells
	return unix.SetsockoptInt(fd, unix.SOL_PACKET, unix.PACKET_VNET_HDR, 1)
}

// follow keeps the program on the devices, also on one that is made anew, and its addresses up to date.
func (f *FastPath) follow(host nexthop.Host, err error) {
	if err == nil {
		err = errors.Join(f.diverter.Serve(host.Addresses), f.diverter.Attach(host.Devices))
		if len(host.Devices) < len(f.devices) {
			err = errors.Join(err, fmt.Errorf("%d of the Ethernet devices %v exist", len(host.Devices), f.devices))
		}
	}
	switch {
	case f.started != nil:
		f.started <- err
		f.started = nil
	case err == nil && f.trouble != "":
		f.trouble = ""
		f.log.Info("the fast path is whole again")
	case err != nil && err.Error() != f.trouble:
		f.trouble = err.Error()
		f.log.Warn("the fast path is impaired, so sockets carry more of the media", "error", err)
	}
}

// Close may be called once the Conns are no longer in use.
func (f *FastPath) Close() {
	if f.table != nil {
		f.table.Close()
	}
	if f.diverter != nil {
		f.diverter.Close()
	}
	for _, fd := range f.senders {
		_ = unix.Close(fd)
	}
}

// checkHost names what the fast path lacks, where the kernel would only say "not permitted" or "invalid argument".
func checkHost(devices []string) error {
	for _, name := range devices {
		if device, err := net.InterfaceByName(name); err != nil {
			return fmt.Errorf("there is no network device %q", name)
		} else if len(device.HardwareAddr) != len(frame.MAC{}) {
			return fmt.Errorf("%s is not an Ethernet device", name)
		}
	}
	var system unix.Utsname
	var held [2]unix.CapUserData
	if err := errors.Join(unix.Uname(&system), unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &held[0])); err != nil {
		return err
	}
	return checkKernel(unix.ByteSliceToString(system.Release[:]), uint64(held[1].Effective)<<32|uint64(held[0].Effective))
}

func checkKernel(release string, capabilities uint64) error {
	var major, minor int // 6.2 was the first whose packet sockets cut UDP
	if _, err := fmt.Sscanf(release, "%d.%d", &major, &minor); err == nil && major*1000+minor < 6_002 {
		return fmt.Errorf("it needs Linux 6.2 or later, and this is %s", release)
	}
	var lacking []string
	for _, need := range []struct {
		name string
		any  uint64
	}{
		{"CAP_BPF", 1<<unix.CAP_BPF | 1<<unix.CAP_SYS_ADMIN}, {"CAP_NET_ADMIN", 1 << unix.CAP_NET_ADMIN}, {"CAP_NET_RAW", 1 << unix.CAP_NET_RAW},
	} {
		if capabilities&need.any == 0 {
			lacking = append(lacking, need.name)
		}
	}
	if lacking != nil {
		return fmt.Errorf("the process lacks the capabilities %v", lacking)
	}
	return nil
}

// kernelLead is how far the kernel's boot clock is ahead of Now. It errs on the side that makes packets older.
func kernelLead() (time.Duration, error) {
	const tries = 10 // the thread may be held up between the two readings
	lead := time.Duration(1<<63 - 1)
	for range tries {
		var own unix.Timespec
		now := Now()
		if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &own); err != nil {
			return 0, err
		}
		lead = min(lead, time.Duration(own.Nano())-now)
	}
	// In a time namespace, the process's clock is not the kernel's.
	var offset unix.Timespec
	if offsets, err := os.ReadFile("/proc/self/timens_offsets"); err == nil {
		_, boot, _ := bytes.Cut(offsets, []byte("boottime"))
		if _, err := fmt.Fscan(bytes.NewReader(boot), &offset.Sec, &offset.Nsec); err != nil {
			return 0, fmt.Errorf("read /proc/self/timens_offsets: %w", err)
		}
	}
	return lead - time.Duration(offset.Nano()), nil
}
