// Package lab runs the built binary as a cluster on a private network, and breaks it from outside.
package lab

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/brightbay/brightrelay/tools/audit/link"
)

const peoplePrefix = "10.201.0.0/16"

// Network is a router with a namespace for each node. People live on the router. Their TCP
// takes a detour through their link, so the kernel's own retransmission meets the loss.
type Network struct {
	links sync.Map // From a person's address to their *link.Link.
	cuts  []string
	stall atomic.Pointer[stall]
}

// stall is a time in which no TCP passes between a person and a node.
type stall struct {
	person, node netip.Addr
	until        time.Time
}

func (s *stall) drops(from, to netip.Addr) bool {
	return s != nil && (from == s.person && to == s.node || from == s.node && to == s.person) && time.Now().Before(s.until)
}

// NewNetwork builds the router. It must run inside Isolate.
func NewNetwork() (*Network, error) {
	if err := unix.Mount("tmpfs", "/run", "tmpfs", 0, ""); err != nil {
		return nil, fmt.Errorf("make a private /run: %w", err)
	}
	for setting, value := range map[string]string{
		"ip_forward": "1", "conf/all/accept_local": "1", "conf/all/rp_filter": "0", "conf/default/rp_filter": "0",
		"ip_early_demux": "0", // The kernel will not forward a packet for which it has found a socket.
	} {
		if err := os.WriteFile("/proc/sys/net/ipv4/"+setting, []byte(value), 0); err != nil {
			return nil, err
		}
	}
	tunnel, err := openTunnel("detour")
	if err != nil {
		return nil, fmt.Errorf("open a TUN device: %w", err)
	}
	network := &Network{}
	go network.detour(tunnel)
	return network, ip("", `link set lo up
		link set detour up txqueuelen 10000
		route add local `+peoplePrefix+` dev lo
		route add default dev detour table 100
		rule add pref 10 iif detour lookup local
		rule add pref 11 iif detour lookup main
		rule add pref 20 ipproto tcp from `+peoplePrefix+` lookup 100
		rule add pref 21 ipproto tcp to `+peoplePrefix+` lookup 100
		rule add pref 30 lookup local
		rule del pref 0`)
}

func openTunnel(name string) (*os.File, error) {
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	request, err := unix.NewIfreq(name)
	if err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(fd), name), nil
}

func (n *Network) detour(tunnel *os.File) {
	const ipv4Header, mtu = 20, 1500
	for {
		packet := make([]byte, mtu)
		size, err := tunnel.Read(packet)
		if err != nil {
			return
		}
		if size < ipv4Header || packet[0]>>4 != 4 {
			continue
		}
		from, to := netip.AddrFrom4([4]byte(packet[12:])), netip.AddrFrom4([4]byte(packet[16:]))
		if n.stall.Load().drops(from, to) {
			continue
		}
		arrive := func(lost bool) {
			if !lost {
				_, _ = tunnel.Write(packet[:size]) // One more loss does no harm.
			}
		}
		if access, ok := n.links.Load(from); ok {
			access.(*link.Link).Up.Carry(to, size, arrive)
		} else if access, ok := n.links.Load(to); ok {
			access.(*link.Link).Down.Carry(from, size, arrive)
		}
	}
}

// Attach gives the person with this number an address behind a link.
func (n *Network) Attach(number int, access *link.Link) netip.Addr {
	address := netip.AddrFrom4([4]byte{10, 201, byte(1 + number/200), byte(1 + number%200)})
	n.links.Store(address, access)
	return address
}

// CutPeople silently drops what a node gets from people, what it sends them, or both.
func (n *Network) CutPeople(node *Node, inbound, outbound bool) {
	for _, access := range n.links.Range {
		if inbound {
			access.(*link.Link).Up.Cut(node.Address)
		}
		if outbound {
			access.(*link.Link).Down.Cut(node.Address)
		}
	}
}

// Stall drops a person's TCP to and from a node for a while, and leaves their media alone.
func (n *Network) Stall(person netip.Addr, node *Node, length time.Duration) {
	n.stall.Store(&stall{person, node.Address, time.Now().Add(length)})
}

// Cut silently drops what one node sends to another, from or to a port.
func (n *Network) Cut(from, to *Node, port int) error {
	between := fmt.Sprintf("from %v to %v", from.Address, to.Address)
	if port == AnyPort {
		return n.drop(between)
	}
	return errors.Join(n.drop(fmt.Sprint(between, " sport ", port)), n.drop(fmt.Sprint(between, " dport ", port)))
}

// PartBy cuts two nodes from each other for "tcp" or "udp" alone.
func (n *Network) PartBy(a, b *Node, protocol string) error {
	const selector = "from %v to %v ipproto %s"
	return errors.Join(n.drop(fmt.Sprintf(selector, a.Address, b.Address, protocol)), n.drop(fmt.Sprintf(selector, b.Address, a.Address, protocol)))
}

// Part cuts two nodes from each other, both ways.
func (n *Network) Part(a, b *Node, port int) error {
	return errors.Join(n.Cut(a, b, port), n.Cut(b, a, port))
}

// CutApplication silently holds back the API calls to a node, which TCP then delivers late.
func (n *Network) CutApplication(node *Node) error {
	return n.drop(fmt.Sprintf("from %v to %v", node.Address.Prev(), node.Address))
}

func (n *Network) drop(selector string) error {
	rule := "pref 5 " + selector + " blackhole"
	n.cuts = append(n.cuts, rule)
	return ip("", "rule add "+rule)
}

// Heal ends every cut.
func (n *Network) Heal() error {
	n.CutPeople(&Node{}, true, true)
	var script strings.Builder
	for _, rule := range n.cuts {
		script.WriteString("rule del " + rule + "\n")
	}
	n.cuts = nil
	return ip("", script.String())
}

func (n *Network) addHost(name string, number int) (netip.Addr, error) {
	address := netip.AddrFrom4([4]byte{10, 200, byte(number), 2})
	err := ip("", fmt.Sprintf(`netns add %[1]s
		link add %[1]s type veth peer name eth0 netns %[1]s
		address add %[2]v/24 dev %[1]s
		link set %[1]s up`, name, address.Prev()))
	if err != nil {
		return address, err
	}
	return address, ip(name, fmt.Sprintf(`link set lo up
		address add %v/24 dev eth0
		link set eth0 up
		route add default via %v`, address, address.Prev()))
}

// onHost makes a command that runs in a node's namespace, or on the router if host is empty.
func onHost(host string, args ...string) *exec.Cmd {
	if host != "" {
		args = append([]string{"nsenter", "--net=/run/netns/" + host}, args...)
	}
	return exec.Command(args[0], args[1:]...)
}

func ip(host, script string) error {
	command := onHost(host, "ip", "-batch", "-")
	command.Stdin = strings.NewReader(script + "\n")
	return run(command)
}

func run(command *exec.Cmd) error {
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%v: %w: %s", command, err, output)
	}
	return nil
}
