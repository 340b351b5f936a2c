package udp

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/icmp"
	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
	"golang.org/x/sys/unix"

	"github.com/brightbay/brightrelay/internal/dataplane/udp/frame"
	"github.com/brightbay/brightrelay/internal/lab/apart"
)

func TestFastPathCarriesPacketsWholeAndInOrder(t *testing.T) {
	t.Parallel()
	sizes := append([]int{1200, 1200, 1200, 181, 181, 1200, 1301, 1301, 20, 21, 1452}, slices.Repeat([]int{1400}, 50)...)
	for _, f := range families {
		for name, bound := range map[string]string{"any address": "::", "one address": f.relay} {
			t.Run(f.name+" on "+name, func(t *testing.T) {
				isolated(t, func(n *network) {
					c := n.call(f, bound)
					for round := range 2 {
						up, fastOut, fastIn := NewOutbox(), c.out.Stats.Fast, c.relayConn.Received.Fast
						payload := func(i int) []byte { return bytes.Repeat([]byte{byte(i), byte(round), 0xff}, 500)[:sizes[i]] }
						for i := range sizes {
							c.addDown(payload(i), 0)
							up.Add(payload(i), c.relayAddr, 0)
						}
						c.relayConn.Send(c.out)
						c.clientConn.Send(up)
						down, heard := receive(t, c.clientConn, len(sizes)), receive(t, c.relayConn, len(sizes))
						for i := range sizes {
							if !bytes.Equal(down[i].Data, payload(i)) || down[i].From != c.relayAddr {
								t.Errorf("the client's packet %d has %d bytes from %v", i, len(down[i].Data), down[i].From)
							}
							if p := heard[i]; !bytes.Equal(p.Data, payload(i)) || p.From != c.clientConn.Addr() || (p.Local == c.relayAddr.Addr()) != (bound == "::") {
								t.Errorf("the relay's packet %d has %d bytes from %v to %v", i, len(p.Data), p.From, p.Local)
							}
						}
						if out, in := int(c.out.Stats.Fast-fastOut), int(c.relayConn.Received.Fast-fastIn); out != len(sizes) || in != len(sizes) {
							t.Errorf("of %d packets, %d left and %d came by the fast path", len(sizes), out, in)
						}
						// In the second round, each end checks the other's sums.
						n.must(finishChecksums("near"))
						n.far(func() error { return finishChecksums("far") })
					}
				})
			})
		}
	}
}

func TestEachPortHasItsOwnRing(t *testing.T) {
	isolated(t, func(n *network) {
		conns, client, out := []*Conn{listen(t, "0.0.0.0"), listen(t, "::"), listen(t, "192.0.2.1")}, n.listenFar("198.51.100.7"), NewOutbox()
		n.speedUp(conns[:2]...)
		for i, conn := range conns {
			out.Add(bytes.Repeat([]byte{byte(i)}, 100), netip.AddrPortFrom(netip.MustParseAddr("192.0.2.1"), conn.Addr().Port()), 0)
		}
		client.Send(out)
		for i, conn := range conns {
			if got := receive(t, conn, 1); len(got) != 1 || got[0].Data[0] != byte(i) || (conn.Received.Fast == 1) != (i < 2) {
				t.Errorf("socket %d got %v, with %+v", i, got, conn.Received)
			}
		}
	})
}

func TestSocketKeepsFragmentsAndLoopback(t *testing.T) {
	eachFamily(t, func(c *call) {
		fits := 1500 - frame.Overhead(c.relayAddr.Addr())
		c.await("a full frame is sent", fits, true)
		c.await("a larger packet is sent in fragments", fits+1, false)
		c.awaitUp(fits, true)

		turn, before := listen(c.T, c.relay), c.out.Stats.Fast
		for range 3 * outboxSize { // far more than make a flow busy
			c.out.Add(make([]byte, 100), turn.Addr(), 0)
			c.addDown(make([]byte, 100), 0)
			c.relayConn.Send(c.out)
			receive(c.T, turn, 1)
		}
		if fast := c.out.Stats.Fast - before; fast > 3*outboxSize || fast == 0 {
			c.Errorf("%d took the fast path, beside %d on loopback", fast, 3*outboxSize)
		}

		c.awaitUp(fits+1, false)
		c.await("the replies to what the socket received take the socket", 100, false)
	})
}

func TestFastPathFollowsTheKernelsTables(t *testing.T) {
	eachFamily(t, func(c *call) {
		version := map[string]string{"IPv4": "-4", "IPv6": "-6"}[c.name]
		refused := func() bool {
			before := c.out.Stats.Failed
			c.addDown(make([]byte, 100), 0)
			c.relayConn.Send(c.out)
			return c.out.Stats.Failed > before
		}
		for _, block := range []string{"route %s unreachable " + c.client, fmt.Sprintf("%s rule %%s dport %d prohibit", version, c.clientConn.Addr().Port())} {
			c.nearIP(fmt.Sprintf(block, "add"))
			c.eventually("this stopped the packets: "+block, refused)
			c.nearIP(fmt.Sprintf(block, "del"))
			c.await("the route is back", 100, true)
		}

		c.nearIP("link set near mtu 1400")
		c.await("the device's MTU binds", 1400, false)
		c.nearIP("route add " + c.client + " via " + c.gateway + " mtu 1300")
		c.await("the route's MTU binds", 1300, false)
		c.await("smaller packets stay fast", 1200, true)

		c.farIP("link set far address 02:00:00:00:00:03")
		c.nearIP("neigh replace " + c.gateway + " dev near lladdr 02:00:00:00:00:03")
		c.await("the gateway's new card is reached", 100, true)

		other := netip.MustParseAddr(c.gateway).Next().String()
		c.farIP("link set far address 02:00:00:00:00:04")
		c.nearIP("neigh add "+other+" dev near lladdr 02:00:00:00:00:04", "route replace "+c.client+" via "+other)
		c.await("another gateway is reached", 100, true)

		added := netip.MustParseAddr(other).Next()
		c.nearIP("addr add " + added.String() + " dev near" + map[string]string{"IPv6": " nodad"}[c.name])
		c.farIP("neigh replace " + added.String() + " dev far lladdr " + c.nearMAC().String())
		c.relayAddr = netip.AddrPortFrom(added, c.relayAddr.Port())
		c.await("a new address is sent from", 100, true)
		c.awaitUp(100, true)
	})
}

// Otherwise each change of a neighbour would add a letter for each of an idle shard's last flows, for ever.
func TestNewsIsTakenWithNothingToSend(t *testing.T) {
	isolated(t, func(n *network) {
		c := n.call(families[0], "::")
		c.nearIP("route add unreachable " + c.client)
		c.eventually("the flow lost its hop", func() bool {
			c.relayConn.Send(c.out)
			_, known := c.relayConn.fast.hops.Hop(c.relayAddr.Addr(), c.clientConn.Addr())
			return !known
		})
	})
}

func (n *network) nearMAC() net.HardwareAddr {
	near, err := net.InterfaceByName("near")
	n.must(err)
	return near.HardwareAddr
}

// The kernel sends nothing to the gateway itself, so it would keep a wrong address for ever.
func TestStaleNeighbourIsCheckedAgain(t *testing.T) {
	eachFamily(t, func(c *call) {
		c.nearIP("ntable change name arp_cache dev near delay_probe 10 retrans 20", "ntable change name ndisc_cache dev near delay_probe 10 retrans 20")
		c.farIP("neigh replace "+c.relay+" dev far lladdr "+c.nearMAC().String(), "link set far address 02:00:00:00:00:03")
		c.nearIP("neigh change " + c.gateway + " dev near lladdr " + farMAC + " nud stale")
		c.await("the gateway's new card is found", 100, true)
	})
}

// packet returns the IP packet of a datagram, with its checksum undone as a neighbour on the same host leaves it.
func packet(from, to netip.AddrPort, size int) []byte {
	head := new(frame.Head).Write(frame.MAC{}, frame.MAC{}, from, to, size, size)
	return append(head[len(head)-frame.Overhead(to.Addr()):], make([]byte, size)...)
}

// inject sends any IP packet to the relay's card.
func (c *call) inject(packet []byte) {
	to := &unix.SockaddrLinklayer{Halen: 6, Protocol: binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, frame.Type(c.relayAddr.Addr())))}
	copy(to.Addr[:], c.nearMAC())
	c.far(func() error {
		far, err := net.InterfaceByName("far")
		if err != nil {
			return err
		}
		fd, err := unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
		if err != nil {
			return err
		}
		defer unix.Close(fd)
		to.Ifindex = far.Index
		return unix.Sendto(fd, packet, 0, to)
	})
}

func TestRoutersReportOfANarrowPathBinds(t *testing.T) {
	eachFamily(t, func(c *call) {
		const mtu = 1300
		quoted := packet(c.relayAddr, c.clientConn.Addr(), 1400)[:100]
		network, report := "ip6:ipv6-icmp", icmp.Message{Type: ipv6.ICMPTypePacketTooBig, Body: &icmp.PacketTooBig{MTU: mtu, Data: quoted}}
		if c.name == "IPv4" {
			const fragmentationNeeded = 4
			body := &icmp.RawBody{Data: append(binary.BigEndian.AppendUint32(nil, mtu), quoted...)}
			network, report = "ip4:icmp", icmp.Message{Type: ipv4.ICMPTypeDestinationUnreachable, Code: fragmentationNeeded, Body: body}
		}
		sendReport := func() error {
			router, err := net.Dial(network, c.relay)
			if err != nil {
				return err
			}
			defer router.Close()
			message, _ := report.Marshal(nil)
			_, err = router.Write(message)
			return err
		}
		fits := mtu - frame.Overhead(c.relayAddr.Addr())
		c.exchange("a large packet goes in fragments", c.clientConn, fits+1, &c.out.Stats.Fast, false, func(packet []byte) {
			c.addDown(packet, 0)
			c.relayConn.Send(c.out)
			c.far(sendReport) // as a router does for each packet that is too large
		})
		c.await("one that fits stays fast", fits, true)
	})
}

func TestOnlySoundDatagramsFromElsewhereToThisHostAreTaken(t *testing.T) {
	eachFamily(t, func(c *call) {
		client, at := c.clientConn.Addr(), func(ip string) netip.AddrPort { return netip.AddrPortFrom(netip.MustParseAddr(ip), c.relayAddr.Port()) }
		left := [][]byte{packet(client, at(c.gateway), 100), packet(client, c.relayAddr, 100)[:90]}
		for _, forged := range map[string][]string{"IPv4": {c.relay, "127.0.0.9", "0.0.0.0", "224.0.0.1"}, "IPv6": {c.relay, "::1", "::ffff:127.0.0.9", "fe80::2"}}[c.name] {
			left = append(left, packet(at(forged), c.relayAddr, 100))
		}
		for _, p := range left {
			c.inject(p)
		}
		corrupt := packet(client, c.relayAddr, 100)
		corrupt[len(corrupt)-103]++ // its length
		c.inject(corrupt)
		c.inject(packet(client, c.relayAddr, 101))

		want := ReceiveStats{Fast: c.relayConn.Received.Fast + 1, Corrupt: 1}
		c.eventually("the sound datagram came", func() bool {
			return slices.ContainsFunc(c.relayConn.Receive(NewInbox()), func(p Packet) bool { return len(p.Data) == 101 })
		})
		if c.relayConn.Received != want {
			c.Errorf("%+v, want %+v", c.relayConn.Received, want)
		}
	})
}

func TestFullRingCountsItsDrops(t *testing.T) {
	isolated(t, func(n *network) {
		c, out := n.call(families[0], "::"), NewOutbox()
		for range 3 { // so that it wraps, too
			const sent = 200 // more than the ring holds, and fewer than veth does
			drops := c.relayConn.KernelDrops()
			for i := range sent {
				out.Add(bytes.Repeat([]byte{byte(i)}, 1000), c.relayAddr, 0)
				c.clientConn.Send(out)
			}
			var got []Packet
			n.eventually("each packet was received or counted", func() bool {
				for _, p := range c.relayConn.Receive(NewInbox()) {
					if got = append(got, p); !bytes.Equal(p.Data, bytes.Repeat(p.Data[:1], 1000)) {
						t.Fatal("a packet was overwritten")
					}
				}
				return len(got)+int(c.relayConn.KernelDrops()-drops) == sent
			})
			if len(got) < sent/3 {
				t.Errorf("the ring held %d packets", len(got))
			}
		}
		if c.relayConn.KernelDrops() == 0 {
			t.Error("the ring never filled")
		}
	})
}

func TestRingAndSocketAreReadInTheOrderOfArrival(t *testing.T) {
	isolated(t, func(n *network) {
		c, turn, out := n.call(families[0], "::"), listen(t, "127.0.0.1"), NewOutbox()
		const each = InboxSize + 10
		for _, sender := range []*Conn{c.clientConn, turn, c.clientConn} {
			for i := range each {
				out.Add(bytes.Repeat([]byte{byte(i)}, 30), c.relayAddr, 0)
				sender.Send(out)
			}
		}
		// A packet that the kernel had yet to deliver is rightly later, and one read of two clocks is inexact.
		senders, latest := map[netip.AddrPort]int{}, time.Duration(0)
		for i, p := range receive(t, c.relayConn, 3*each) {
			if int(p.Data[0]) != senders[p.From]%each || p.From != turn.Addr() && p.Arrival < latest {
				t.Fatalf("packet %d is number %d from %v, and came %v before another", i, p.Data[0], p.From, latest-p.Arrival)
			}
			senders[p.From]++
			latest = max(latest, p.Arrival)
		}
	})
}

func TestFastPathKeepsTheAgeLimit(t *testing.T) {
	isolated(t, func(n *network) {
		c, out := n.call(families[0], "::"), NewOutbox()
		waiter, err := NewWaiter()
		n.must(err)
		defer waiter.Close()

		before := Now()
		out.Add(make([]byte, 100), c.relayAddr, 0)
		var sending sync.WaitGroup
		sending.Go(func() { time.Sleep(20 * time.Millisecond); c.clientConn.Send(out) })
		if waiter.Wait(before+patience, c.relayConn); Now() >= before+patience {
			t.Error("a packet in the ring did not end the wait")
		}
		sending.Wait()
		SleepUntil(Now() + 20*time.Millisecond)
		if read, at := Now(), receive(t, c.relayConn, 1)[0].Arrival; at < before+19*time.Millisecond || at > read-10*time.Millisecond {
			t.Errorf("sent at %v, stamped %v, read at %v", before, at, read)
		}

		// Each reading of this clock takes 10 ms. The second resend is in time when Send begins, but not for its own call.
		now, fast := Now(), c.out.Stats.Fast
		c.out.now = func() time.Duration { now += 10 * time.Millisecond; return now }
		c.out.slowCalls, c.out.slowCall = NewOutbox().slowCalls, 0
		for i, expires := range []time.Duration{0, now + time.Second, now + 35*time.Millisecond, 0} {
			c.addDown(bytes.Repeat([]byte{byte(i)}, 100), expires)
		}
		c.relayConn.Send(c.out)
		got := receive(t, c.clientConn, 3)
		if got[2].Data[0] != 3 || c.out.Stats.Expired != 1 || c.out.Stats.Fast != fast+3 {
			t.Errorf("the third packet is number %d: %+v", got[2].Data[0], c.out.Stats)
		}
	})
}

func TestFastPathAllocatesNothing(t *testing.T) {
	isolated(t, func(n *network) {
		c, up, in, payload := n.call(families[0], "::"), NewOutbox(), NewInbox(), make([]byte, 1000)
		// The Table's goroutine allocates ten times a second, so one stretch between two of its polls must do.
		n.eventually("twenty packets each way allocated nothing", func() bool {
			return testing.AllocsPerRun(1, func() {
				for range 20 {
					c.addDown(payload, 0)
					up.Add(payload, c.relayAddr, 0)
					c.relayConn.Send(c.out)
					c.clientConn.Send(up)
					c.relayConn.Receive(in)
				}
			}) == 0
		})
	})
}

func TestFramesThatTheDeviceRefusesAreCountedAndReported(t *testing.T) {
	isolated(t, func(n *network) {
		c, reported := n.call(families[0], "::"), 0
		c.out.Dropped = func(netip.AddrPort, int) { reported++ }
		if output, err := exec.Command("tc", "qdisc", "add", "dev", "near", "root", "pfifo", "limit", "0").CombinedOutput(); err != nil {
			t.Skipf("the kernel refuses a queue: %s", output)
		}
		before := c.out.Stats
		for _, size := range []int{100, 100, 200} {
			c.addDown(make([]byte, size), 0)
		}
		c.relayConn.Send(c.out)
		if s := c.out.Stats; reported != 3 || s.Failed != before.Failed+3 || s.Packets != before.Packets {
			t.Errorf("%d reported: %+v, after %+v", reported, s, before)
		}
	})
}

func TestDeviceThatIsMadeAnewIsTakenUpAgain(t *testing.T) {
	isolated(t, func(n *network) {
		c := n.call(families[0], "::")
		n.nearIP("link del near")
		near, err := os.Open("/proc/thread-self/ns/net")
		n.must(err)
		defer near.Close()
		n.addPair(near)
		c.await("the new device is sent through", 100, true)
		c.awaitUp(100, true)
	})
}

func TestKilledRelayLeavesNothingBehind(t *testing.T) {
	quiet := slog.New(slog.DiscardHandler)
	if apart.Role() == "victim" {
		// It has just the documented capabilities, with which the verifier is stricter than with root's.
		runtime.LockOSThread()
		const low, high = 1<<unix.CAP_NET_ADMIN | 1<<unix.CAP_NET_RAW, 1 << (unix.CAP_BPF - 32)
		_ = unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &[]unix.CapUserData{{Effective: low, Permitted: low}, {Effective: high, Permitted: high}}[0])
		fast, err := OpenFastPath([]string{"near"}, []*Conn{listen(t, "::")}, testRing, quiet)
		fmt.Println("opened:", err)
		_, _ = os.Stdin.Read(make([]byte, 1))
		fast.Close()
		return
	}
	isolated(t, func(n *network) {
		victim := apart.Again(t, "victim")
		_, _ = victim.StdinPipe()
		output, _ := victim.StdoutPipe()
		n.must(victim.Start())
		lines := bufio.NewScanner(output)
		for lines.Scan() && !strings.HasPrefix(lines.Text(), "opened:") {
		}
		_, second := OpenFastPath([]string{"near"}, []*Conn{listen(t, "::")}, testRing, quiet)
		n.must(victim.Process.Kill())
		_ = victim.Wait()
		if second == nil {
			t.Fatal("two relays share a device, or the first was not", lines.Text())
		}
		n.call(families[0], "::")
		if !strings.Contains(second.Error(), "near already has an XDP program") {
			t.Error("the second relay got:", second)
		}
	})
}

func TestWhatIsMissingIsNamed(t *testing.T) {
	const all = 1<<unix.CAP_BPF | 1<<unix.CAP_NET_ADMIN | 1<<unix.CAP_NET_RAW
	for want, err := range map[string]error{
		"<nil>":                            fastPathNeeds.check("6.12.3-amd64", all),
		"Linux 6.2 or later":               fastPathNeeds.check("6.1.0-18-amd64", all),
		"[CAP_NET_RAW]":                    fastPathNeeds.check("7.0", 1<<unix.CAP_SYS_ADMIN|1<<unix.CAP_NET_ADMIN),
		"[CAP_BPF CAP_NET_ADMIN]":          fastPathNeeds.check("6.2", 1<<unix.CAP_NET_RAW),
		`no network device "nothing-here"`: checkHost([]string{"nothing-here"}),
		"lo is not an Ethernet device":     checkHost([]string{"lo"}),
		"Linux 6.6 or later":               filterNeeds.check("6.5.0", all),
	} {
		if !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

func TestRefusalGivesTheDriversReason(t *testing.T) {
	isolated(t, func(n *network) {
		expect := func(device, want string) {
			n.Helper()
			if err := CheckFastPath(device); !strings.Contains(fmt.Sprint(err), want) {
				n.Errorf("got %v, want %s", err, want)
			}
		}
		n.nearIP("link add plain type bridge")
		expect("plain", "plain refuses XDP: Underlying driver does not support XDP")
		n.nearIP("link add few numrxqueues 1 numtxqueues 2 type veth peer name many numtxqueues 2")
		expect("few", "few refuses XDP: veth: XDP expects number of rx queues")
		expect("near", "<nil>")
		n.speedUp(listen(n.T, "192.0.2.1"))
		expect("near", "near already has an XDP program")
	})
}
