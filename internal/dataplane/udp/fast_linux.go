package udp

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"

	"github.com/brightbay/brightrelay/internal/dataplane/udp/divert"
	"github.com/brightbay/brightrelay/internal/dataplane/udp/frame"
	"github.com/brightbay/brightrelay/internal/dataplane/udp/nexthop"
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
	lends      bool
	inbox      *Inbox   // for the socket
	held       []Packet // from the socket, and later than the ring's oldest

	sender int // a packet socket
	hops   *nexthop.Cache
}

// Route speeds up the sends of one flow on a FastPath. The zero Route is ready for use.
type Route = nexthop.Route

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
	// What is lent from a ring must not take the room that a busy reader needs.
	if f.diverter, err = divert.New(bound, 2*bufferBytes); err != nil {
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

// checkHost names what the fast path lacks.
func checkHost(devices []string) error {
	for _, name := range devices {
		if device, err := net.InterfaceByName(name); err != nil {
			return fmt.Errorf("there is no network device %q", name)
		} else if len(device.HardwareAddr) != len(frame.MAC{}) {
			return fmt.Errorf("%s is not an Ethernet device", name)
		}
	}
	return checkProcess(fastPathNeeds)
}
