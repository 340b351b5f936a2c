package udp

import (
	"bufio"
	"bytes"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/link"
	"golang.org/x/sys/unix"

	"github.com/brightbay/brightrelay/internal/dataplane/udp/deadline"
	"github.com/brightbay/brightrelay/internal/lab/apart"
)

func (n *network) filter(conns ...*Conn) *Filter {
	n.Helper()
	if err := checkProcess(filterNeeds); err != nil {
		n.Skip("the kernel refuses the filter:", err)
	}
	f, err := OpenFilter(conns, slog.New(slog.NewTextHandler(n.Output(), nil)))
	n.must(err)
	n.Cleanup(f.Close)
	return f
}

// socketCall is a call that is not on the fast path.
func (n *network) socketCall(f family) *call {
	c := &call{network: n, family: f, relayConn: listen(n.T, "::"), clientConn: n.listenFar(f.client), out: NewOutbox()}
	c.relayAddr = netip.AddrPortFrom(netip.MustParseAddr(f.relay), c.relayConn.Addr().Port())
	c.await("the client is reached", 100, false) // a device that has just come up drops what it is given
	return c
}

// eachPath runs an isolated test with a filter, on both packet paths of both families.
func eachPath(t *testing.T, test func(*call, *Filter)) {
	t.Parallel()
	for _, f := range families {
		t.Run(f.name+"-socket", func(t *testing.T) {
			isolated(t, func(n *network) { c := n.socketCall(f); test(c, n.filter(c.relayConn)) })
		})
		t.Run(f.name+"-fast", func(t *testing.T) {
			isolated(t, func(n *network) { c := n.call(f, "::"); test(c, n.filter(c.relayConn)) })
		})
	}
}

// holdUp puts the readings of the clock before an outbox's system call a second back, and returns their time.
func holdUp(out *Outbox) time.Duration {
	then, readings := Now()-time.Second, 0
	out.now = func() time.Duration {
		if readings++; readings <= 2 {
			return then
		}
		return Now()
	}
	return then
}

// sendHeldUp sends a run of packets, as by a thread that is held up for a second right after its last reading of the clock.
// It returns how many reached the client, and how many were reported as unsent.
func (c *call) sendHeldUp(packets int, resends bool) (arrived, unsent int) {
	c.Helper()
	c.out = NewOutbox()
	c.out.Dropped = func(netip.AddrPort, int) { unsent++ }
	expires := holdUp(c.out) + 400*time.Millisecond
	if !resends {
		c.out.Deadline, expires = expires, 0
	}
	for range packets {
		c.addDown(bytes.Repeat([]byte{1}, 100), expires)
	}
	c.relayConn.Send(c.out)
	if s := c.out.Stats; s.Expired+s.Stale > 0 {
		c.Fatalf("the packets never reached the kernel: %+v", s)
	}

	timely := NewOutbox()
	timely.Deadline = Now() + patience
	timely.AddFrom([]byte{2}, c.relayAddr.Addr(), c.clientConn.Addr(), 0)
	c.relayConn.Send(timely)
	for got := []Packet(nil); len(got) == 0 || got[len(got)-1].Data[0] != 2; arrived += len(got) {
		got = receive(c.T, c.clientConn, 1)
	}
	return arrived - 1, unsent
}

func TestNothingLeavesLateWhenTheThreadIsHeldUpBeforeItsCall(t *testing.T) {
	eachPath(t, func(c *call, f *Filter) {
		for _, packets := range []int{1, 3} {
			for _, resends := range []bool{true, false} {
				before := f.Drops()
				arrived, unsent := c.sendHeldUp(packets, resends)
				if arrived > 0 || c.out.Stats.InGap > 0 {
					c.Errorf("of %d late packets, %d arrived: %+v", packets, arrived, c.out.Stats)
				}
				if counted := int(f.Drops() - before); counted == 0 || counted > packets {
					c.Errorf("%d drops counted, of %d", counted, packets)
				}
				if !resends && unsent != packets {
					c.Errorf("%d of %d first sends kept their tokens", packets-unsent, packets)
				}
			}
		}
	})
}

func TestTimelyPacketsPassTheFilterWithTheirArrivalTimes(t *testing.T) {
	eachPath(t, func(c *call, f *Filter) {
		began, fast := Now(), c.out.Stats.Fast
		c.out.Deadline = began + patience
		sizes := []int{1200, 1200, 180, 1202, 1300}
		for i, size := range sizes {
			c.addDown(make([]byte, size), time.Duration(i%2)*(began+patience/2))
		}
		c.relayConn.Send(c.out)
		for i, p := range receive(c.T, c.clientConn, len(sizes)) {
			if len(p.Data) != sizes[i] || p.From != c.relayAddr || p.Arrival < began-time.Millisecond {
				c.Errorf("packet %d has %d bytes from %v, %v after it was sent", i, len(p.Data), p.From, p.Arrival-began)
			}
		}
		if f.Drops() > 0 || !f.InForce() || (c.out.Stats.Fast > fast) != (c.relayConn.fast != nil) {
			c.Errorf("%d drops, in force: %v, %+v", f.Drops(), f.InForce(), c.out.Stats)
		}
	})
}

func TestResendThatWaitsForItsNeighbourIsDropped(t *testing.T) {
	isolated(t, func(n *network) {
		c := n.socketCall(families[0])
		f := n.filter(c.relayConn)
		n.nearIP("neigh del 192.0.2.2 dev near")
		n.farIP("link set far arp off")
		const life = 200 * time.Millisecond
		n.eventually("a resend reached the kernel", func() bool {
			c.addDown([]byte{1}, Now()+life)
			c.relayConn.Send(c.out)
			return c.out.Stats.Packets > 0
		})
		SleepUntil(Now() + life)
		c.addDown([]byte{2}, 0)
		c.relayConn.Send(c.out)
		n.farIP("link set far arp on")
		n.nearIP("neigh replace 192.0.2.2 dev near lladdr " + farMAC)
		if got := receive(t, c.clientConn, 1)[0].Data[0]; got != 2 || f.Drops() != 1 {
			t.Errorf("packet %d came first, with %d drops", got, f.Drops())
		}
	})
}

// dropStamped stands where a queue such as fq would, after all other programs.
func (n *network) dropStamped() {
	program, err := ebpf.NewProgram(&ebpf.ProgramSpec{Type: ebpf.SchedCLS, Instructions: asm.Instructions{
		asm.LoadMem(asm.R2, asm.R1, 152, asm.DWord), asm.Mov.Imm(asm.R0, 0), asm.JEq.Imm(asm.R2, 0, "end"),
		asm.Mov.Imm(asm.R0, 2), asm.Return().WithSymbol("end"),
	}})
	n.must(err)
	attached, err := link.AttachTCX(link.TCXOptions{Interface: n.nearIndex(), Program: program, Attach: ebpf.AttachTCXEgress})
	n.must(err)
	n.Cleanup(func() { _, _ = attached.Close(), program.Close() })
}

func (n *network) nearIndex() int {
	device, err := net.InterfaceByName("near")
	n.must(err)
	return device.Index
}

func (n *network) programs() int {
	listed, err := link.QueryPrograms(link.QueryOptions{Target: n.nearIndex(), Attach: ebpf.AttachTCXEgress})
	n.must(err)
	return len(listed.Programs)
}

func TestNoQueueSeesAStampThatItWouldWaitFor(t *testing.T) {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now)
	lead, _ := kernelLead()
	if stamp := deadline.Stamp(Now() + lead + time.Minute); stamp >= uint64(now.Nano()) {
		t.Errorf("the stamp %d is not before %d", stamp, now.Nano())
	}
	eachPath(t, func(c *call, _ *Filter) {
		c.dropStamped()
		c.addDown([]byte{1}, Now()+patience)
		c.relayConn.Send(c.out)
		receive(c.T, c.clientConn, 1)
	})
}

func TestFilterLeavesOtherSocketsAlone(t *testing.T) {
	isolated(t, func(n *network) {
		first, second, stranger := n.socketCall(families[0]), n.socketCall(families[0]), n.socketCall(families[0])
		filters := []*Filter{n.filter(first.relayConn), n.filter(second.relayConn)}

		// The stranger has stamps of its own, and no program that knows of it.
		stranger.relayConn.filter = filters[0]
		n.must(unix.SetsockoptLinger(stranger.relayConn.fd, unix.SOL_SOCKET, unix.SO_TXTIME, &unix.Linger{Onoff: unix.CLOCK_MONOTONIC}))
		if arrived, _ := stranger.sendHeldUp(1, true); arrived != 1 {
			t.Error("another program's packet was dropped")
		}
		for i, c := range []*call{first, second} {
			if arrived, _ := c.sendHeldUp(1, true); arrived != 0 || filters[i].Drops() != 1 {
				t.Errorf("relay %d: %d arrived, and %d were dropped", i, arrived, filters[i].Drops())
			}
		}

		n.dropStamped()
		stranger.out = NewOutbox()
		stranger.addDown([]byte{1}, Now()+patience)
		stranger.addDown([]byte{2, 2}, 0)
		stranger.relayConn.Send(stranger.out)
		if got := receive(t, stranger.clientConn, 1)[0].Data[0]; got != 2 {
			t.Error("another program's stamp was taken off")
		}
	})
}

func TestFilterFollowsADeviceThatComesLater(t *testing.T) {
	isolated(t, func(n *network) {
		c := n.socketCall(families[0])
		f := n.filter(c.relayConn)
		n.nearIP("link del near")
		near, err := os.Open("/proc/thread-self/ns/net")
		n.must(err)
		defer near.Close()
		n.addPair(near)
		n.eventually("the new device got the filter", func() bool { return n.programs() == 1 })
		if arrived, _ := c.sendHeldUp(1, true); arrived != 0 || !f.InForce() {
			t.Errorf("%d arrived, in force: %v", arrived, f.InForce())
		}
	})
}

func TestFilterIsNotInForceUntilAFullDeviceHasRoom(t *testing.T) {
	isolated(t, func(n *network) {
		n.filter(listen(t, "::"))
		var last link.Link
		for {
			program, err := ebpf.NewProgram(&ebpf.ProgramSpec{Type: ebpf.SchedCLS, Instructions: asm.Instructions{asm.Mov.Imm(asm.R0, -1), asm.Return()}})
			n.must(err)
			attached, err := link.AttachTCX(link.TCXOptions{Interface: n.nearIndex(), Program: program, Attach: ebpf.AttachTCXEgress})
			if err != nil {
				break
			}
			last = attached
			defer runtime.KeepAlive(attached)
		}
		t.Log("a device takes", n.programs(), "programs")
		c := n.socketCall(families[0])
		f := n.filter(c.relayConn)
		if arrived, _ := c.sendHeldUp(1, true); f.InForce() || arrived != 1 || c.out.Stats.InGap != 1 {
			t.Errorf("in force: %v, %d arrived, %+v", f.InForce(), arrived, c.out.Stats)
		}
		n.must(last.Close())
		n.eventually("the filter came into force", f.InForce)
	})
}

func TestKilledRelayLeavesNoFilter(t *testing.T) {
	if apart.Role() == "victim" {
		// It has just the documented capabilities, with which the verifier is stricter than with root's.
		runtime.LockOSThread()
		const low, high = 1 << unix.CAP_NET_ADMIN, 1 << (unix.CAP_BPF - 32)
		_ = unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &[]unix.CapUserData{{Effective: low, Permitted: low}, {Effective: high, Permitted: high}}[0])
		f, err := OpenFilter([]*Conn{listen(t, "::")}, slog.Default())
		fmt.Println("opened:", err)
		_, _ = os.Stdin.Read(make([]byte, 1))
		f.Close()
		return
	}
	isolated(t, func(n *network) {
		n.filter(listen(t, "::"))
		victim := apart.Again(t, "victim")
		_, _ = victim.StdinPipe()
		output, _ := victim.StdoutPipe()
		n.must(victim.Start())
		lines := bufio.NewScanner(output)
		for lines.Scan() && !strings.HasPrefix(lines.Text(), "opened:") {
		}
		before := n.programs()
		n.must(victim.Process.Kill())
		_ = victim.Wait()
		if before != 2 {
			t.Fatal("the second relay has no filter:", lines.Text())
		}
		n.eventually("the killed relay's filter went", func() bool { return n.programs() == 1 })
	})
}
