// Package lab runs the built binary as a cluster on a private network, and breaks it from outside.
package lab

import (
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/brightbay/brightrelay/tools/audit/link"
)

const peoplePrefix = "10.201.0.0/16"

// Network is a router with a namespace for each node. People live on the router. Their TCP
// takes a detour through their link, so the kernel's own retransmission meets the loss.
type Network struct {
	links sync.Map // From a person's address to their *link.Link.
	// poor has a *link.Link for each node whose traffic with the others takes the detour too.
	poor sync.Map
	// barriers holds each barrier in force, with whether Unside ends it, and not Heal.
	barriers sync.Map
	rules    []string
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
		arrive := func(lost bool, _ time.Duration) {
			if !lost {
				_, _ = tunnel.Write(packet[:size]) // One more loss does no harm.
			}
		}
		if lane, relay := n.laneFor(from, to); lane != nil {
			lane.Carry(link.Path{Relay: relay, TCP: true}, size, arrive)
		} else {
			arrive(false, 0) // It was on its way when the network healed.
		}
	}
}

func (n *Network) laneFor(from, to netip.Addr) (lane *link.Lane, relay netip.Addr) {
	for _, links := range []*sync.Map{&n.links, &n.poor} {
		if access, ok := links.Load(from); ok {
			return access.(*link.Link).Up, to
		}
		if access, ok := links.Load(to); ok {
			return access.(*link.Link).Down, from
		}
	}
	return nil, relay
}

// Attach gives the person with this number an address behind a link.
func (n *Network) Attach(number int, access *link.Link) netip.Addr {
	address := netip.AddrFrom4([4]byte{10, 201, byte(1 + number/200), byte(1 + number%200)})
	access.Up.Barred, access.Down.Barred = n.barred(address, true), n.barred(address, false)
	n.links.Store(address, access)
	return address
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
