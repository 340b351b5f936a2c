package udp

import (
	"fmt"
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/brightbay/brightrelay/internal/dataplane/udp/backlog"
	"github.com/brightbay/brightrelay/internal/platform/uptime"
)

// Conn is a UDP socket that Go's network poller does not know of: a thread that
// waits in epoll triples what each packet costs its sender.
type Conn struct {
	Received ReceiveStats

	fd      int
	addr    netip.AddrPort
	ipv6    bool
	noGSO   bool
	clamped []string
	clock   arrivalClock
	fast    *fastConn    // nil without a FastPath
	filter  *Filter      // or nil
	edge    *Edge        // or nil
	timed   *timedWriter // or nil
	sender  backlog.Sender
	flows   backlog.Flows
	sentAt  time.Duration // when a packet last went to a device
}

// Listen binds a socket with kernel buffers of the given size, or of the system's
// default size if that is zero. The address [::] serves IPv4 too.
func Listen(addr netip.AddrPort, bufferBytes int) (*Conn, error) {
	if !addr.IsValid() {
		return nil, fmt.Errorf("listen on UDP: %v", addr)
	}
	c := &Conn{addr: unmap(addr), clock: newArrivalClock(uptime.Read())}
	family := unix.AF_INET
	if c.ipv6 = c.addr.Addr().Is6(); c.ipv6 {
		family = unix.AF_INET6
	}
	var err error
	if c.fd, err = unix.Socket(family, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0); err != nil {
		return nil, fmt.Errorf("listen on UDP %v: %w", addr, err)
	}
	if err := c.bind(); err != nil {
		_ = c.Close()
		return nil, fmt.Errorf("listen on UDP %v: %w", addr, err)
	}
	if bufferBytes > 0 {
		c.growBuffer(unix.SO_RCVBUF, bufferBytes, "net.core.rmem_max")
		c.growBuffer(unix.SO_SNDBUF, bufferBytes, "net.core.wmem_max")
	}
	_, err = unix.GetsockoptInt(c.fd, unix.SOL_UDP, unix.UDP_SEGMENT)
	c.noGSO = err != nil // a kernel without it would send a run as one datagram
	return c, nil
}

func (c *Conn) bind() error {
	if err := unix.SetsockoptInt(c.fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1); err != nil {
		return err
	}
	var local unix.Sockaddr
	level, localAddrOption := unix.IPPROTO_IP, unix.IP_PKTINFO
	if c.ipv6 {
		if err := unix.SetsockoptInt(c.fd, unix.IPPROTO_IPV6, unix.IPV6_V6ONLY, 0); err != nil {
			return err
		}
		level, localAddrOption = unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO
		local = &unix.SockaddrInet6{Addr: c.addr.Addr().As16(), Port: int(c.addr.Port())}
	} else {
		local = &unix.SockaddrInet4{Addr: c.addr.Addr().As4(), Port: int(c.addr.Port())}
	}
	if c.addr.Addr().IsUnspecified() {
		if err := unix.SetsockoptInt(c.fd, level, localAddrOption, 1); err != nil {
			return err
		}
	}
	if err := unix.Bind(c.fd, local); err != nil {
		return err
	}
	bound, err := unix.Getsockname(c.fd)
	switch bound := bound.(type) {
	case *unix.SockaddrInet4:
		c.addr = netip.AddrPortFrom(c.addr.Addr(), uint16(bound.Port))
	case *unix.SockaddrInet6:
		c.addr = netip.AddrPortFrom(c.addr.Addr(), uint16(bound.Port))
	}
	return err
}

func (c *Conn) growBuffer(option, size int, setting string) {
	_ = unix.SetsockoptInt(c.fd, unix.SOL_SOCKET, option, size) // reading it back tells
	// The kernel reports double what it granted.
	if got, _ := unix.GetsockoptInt(c.fd, unix.SOL_SOCKET, option); got/2 < size {
		c.clamped = append(c.clamped, setting)
	}
}

// Addr is the bound address.
func (c *Conn) Addr() netip.AddrPort { return c.addr }

// Clamped names the system settings that kept a buffer below the size asked for.
func (c *Conn) Clamped() []string { return c.clamped }

// KernelDrops counts the datagrams lost to a full receive buffer. Any goroutine
// may call it while the Conn is open.
func (c *Conn) KernelDrops() uint64 {
	var info [unix.SK_MEMINFO_VARS]uint32
	size := uint32(unsafe.Sizeof(info))
	_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(c.fd), unix.SOL_SOCKET, unix.SO_MEMINFO,
		uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	drops := uint64(info[unix.SK_MEMINFO_DROPS])
	if c.fast != nil {
		drops += c.fast.ring.Drops()
	}
	return drops
}

// Close releases the socket. Later sends fail, and nothing more is received.
func (c *Conn) Close() error {
	fd := c.fd
	c.fd, c.fast = -1, nil
	return unix.Close(fd)
}

// message is the kernel's struct mmsghdr.
type message struct {
	unix.Msghdr
	size uint32
}

// transfer makes a recvmmsg or sendmmsg call. Neither blocks, so Go's scheduler
// need not be told.
func transfer(fd int, call uintptr, messages []message) (int, unix.Errno) {
	n, _, errno := unix.RawSyscall6(call, uintptr(fd),
		uintptr(unsafe.Pointer(&messages[0])), uintptr(len(messages)), 0, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), 0
}

// socketAddr holds the kernel's form of an address of either family.
type socketAddr unix.RawSockaddrInet6

func (a *socketAddr) ipv4() *unix.RawSockaddrInet4 {
	return (*unix.RawSockaddrInet4)(unsafe.Pointer(a))
}

func (a *socketAddr) portBytes() *[2]byte { return (*[2]byte)(unsafe.Pointer(&a.Port)) }

func (a *socketAddr) get() netip.AddrPort {
	port := uint16(a.portBytes()[0])<<8 | uint16(a.portBytes()[1])
	if a.Family == unix.AF_INET {
		return netip.AddrPortFrom(netip.AddrFrom4(a.ipv4().Addr), port)
	}
	return netip.AddrPortFrom(netip.AddrFrom16(a.Addr).Unmap(), port)
}

// set stores an address. A socket of either family takes an IPv4 one as it is.
func (a *socketAddr) set(addr netip.AddrPort) {
	if ip := addr.Addr().Unmap(); ip.Is4() {
		*a.ipv4() = unix.RawSockaddrInet4{Family: unix.AF_INET, Addr: ip.As4()}
	} else {
		*a = socketAddr{Family: unix.AF_INET6, Addr: ip.As16()}
	}
	*a.portBytes() = [2]byte{byte(addr.Port() >> 8), byte(addr.Port())}
}

// point aims a message at one buffer and an address.
func (m *message) point(vector *unix.Iovec, data []byte, addr *socketAddr) {
	vector.Base = &data[0]
	vector.SetLen(len(data))
	m.Msghdr = unix.Msghdr{Name: (*byte)(unsafe.Pointer(addr)), Namelen: unix.SizeofSockaddrInet6, Iov: vector, Iovlen: 1}
}

// localControl is an IP_PKTINFO or IPV6_PKTINFO control message.
type localControl struct {
	unix.Cmsghdr
	info unix.Inet6Pktinfo
}

func (c *localControl) ipv4() *unix.Inet4Pktinfo {
	return (*unix.Inet4Pktinfo)(unsafe.Pointer(&c.info))
}

// get returns no address if the kernel wrote no message.
func (c *localControl) get() netip.Addr {
	switch c.Type {
	case unix.IP_PKTINFO:
		return netip.AddrFrom4(c.ipv4().Addr)
	case unix.IPV6_PKTINFO:
		return netip.AddrFrom16(c.info.Addr).Unmap()
	}
	return netip.Addr{}
}

// set returns the space that the message takes.
func (c *localControl) set(addr netip.Addr) int {
	size := unix.SizeofInet6Pktinfo
	if addr.Is4() {
		c.Level, c.Type, size = unix.IPPROTO_IP, unix.IP_PKTINFO, unix.SizeofInet4Pktinfo
		*c.ipv4() = unix.Inet4Pktinfo{Spec_dst: addr.As4()}
	} else {
		c.Level, c.Type = unix.IPPROTO_IPV6, unix.IPV6_PKTINFO
		c.info = unix.Inet6Pktinfo{Addr: addr.As16()}
	}
	c.SetLen(unix.CmsgLen(size))
	return unix.CmsgSpace(size)
}
