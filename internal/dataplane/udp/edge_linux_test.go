package udp

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/brightbay/brightrelay/internal/lab/knownbug"
)

func openEdge(t *testing.T, conn *Conn, filter *Filter) {
	edge, err := OpenEdge([]*Conn{conn}, filter)
	t.Cleanup(edge.Close)
	if err != nil && filter == nil && CheckTimedWrites() != nil {
		t.Skip(err)
	} else if err != nil {
		t.Fatal(err)
	}
}

// shapedCall is on a link that takes 0.6 s for a packet of 1,200 bytes.
func (n *network) shapedCall() *call {
	c := n.socketCall(families[0])
	shape := strings.Fields("qdisc add dev near root tbf rate 16kbit burst 1300 limit 4000")
	if output, err := exec.CommandContext(n.Context(), "tc", shape...).CombinedOutput(); err != nil {
		n.Skipf("the device takes no queue: %v: %s", err, output)
	}
	openEdge(n.T, c.relayConn, n.filter(c.relayConn))
	return c
}

func TestNoResendLeavesLateFromAQueueThatWasEmpty(t *testing.T) {
	isolated(t, func(n *network) {
		c := n.shapedCall()
		expires := Now() + 400*time.Millisecond
		c.addDown(make([]byte, 1199), 0) // it takes the shaper's last tokens
		c.addDown(make([]byte, 1200), expires)
		c.addDown(make([]byte, 1201), 0)
		c.relayConn.Send(c.out)
		knownbug.Tolerate(n.T, "resends-leave-late", func(t testing.TB) {
			if p := receive(n.T, c.clientConn, 2)[1]; len(p.Data) == 1200 && p.Arrival > expires {
				t.Errorf("it left %v late", p.Arrival-expires)
			}
		})
	})
}

func TestNoResendLeavesLateFromADevicesQueue(t *testing.T) {
	isolated(t, func(n *network) {
		c := n.shapedCall()
		n.eventually("the queue was seen to be long", func() bool {
			c.addDown(make([]byte, 1200), 0)
			c.relayConn.Send(c.out)
			return c.relayConn.edge.QueueWait(&c.relayConn.sender, c.relayAddr.Addr(), 0) > time.Second
		})
		expires := Now() + 400*time.Millisecond
		c.addDown([]byte("resend"), expires)
		c.relayConn.Send(c.out)
		in := NewInbox()
		n.eventually("a resend passed the empty queue", func() (passed bool) {
			c.addDown([]byte("later"), Now()+400*time.Millisecond)
			c.relayConn.Send(c.out)
			for _, p := range c.clientConn.Receive(in) {
				if string(p.Data) == "resend" && p.Arrival > expires {
					t.Fatalf("it left %v late", p.Arrival-expires)
				}
				passed = passed || string(p.Data) == "later"
			}
			return passed
		})
	})
}

func TestOnlyTheClassInWhichItsPacketsWaitHoldsResendsBack(t *testing.T) {
	for name, leaf := range map[string]string{"default": "", "bfifo": "qdisc add dev near parent 1:2 handle 2: bfifo limit 100000"} {
		for _, shared := range []bool{false, true} {
			t.Run(fmt.Sprint(name, shared), func(t *testing.T) {
				isolated(t, func(n *network) {
					c := n.socketCall(families[0])
					other, ours := listen(n.T, "0.0.0.0"), map[bool]string{false: "1", true: "2"}[shared]
					shape := exec.CommandContext(n.Context(), "tc", "-batch", "-")
					shape.Stdin = strings.NewReader(fmt.Sprintf(`qdisc add dev near root handle 1: htb default 1
class add dev near parent 1: classid 1:1 htb rate 1gbit quantum 1514
class add dev near parent 1: classid 1:2 htb rate 16kbit quantum 1514
filter add dev near parent 1: protocol ip u32 match ip sport %d 0xffff flowid 1:2
filter add dev near parent 1: protocol ip u32 match ip sport %d 0xffff flowid 1:%s
%s
`, other.Addr().Port(), c.relayAddr.Port(), ours, leaf))
					if output, err := shape.CombinedOutput(); err != nil {
						n.Skipf("the device takes no classes: %v: %s", err, output)
					}
					openEdge(n.T, c.relayConn, n.filter(c.relayConn))
					upload := NewOutbox()
					for i := range 50 { // half a minute of them
						upload.Add(make([]byte, 1200+i), c.clientConn.Addr(), 0)
					}
					other.Send(upload)
					dropped := func() uint64 {
						before := c.out.Stats.Expired
						c.addDown([]byte("resend"), Now()+400*time.Millisecond)
						c.relayConn.Send(c.out)
						return c.out.Stats.Expired - before
					}
					n.eventually("the queue was seen to be long", func() bool {
						return c.relayConn.edge.QueueWait(&c.relayConn.sender, c.relayAddr.Addr(), 0) > time.Second
					})
					for range 50 {
						c.addDown([]byte("media"), 0)
						c.relayConn.Send(c.out)
						time.Sleep(20 * time.Millisecond)
					}
					if !shared {
						n.eventually("a resend passed the other class", func() bool { return dropped() == 0 })
						if c.relayConn.edge.QueueWait(nil, c.relayAddr.Addr(), 0) < time.Second {
							n.Error("no resend passed until the other class had emptied")
						}
					} else if dropped() == 0 {
						n.Error("a resend was let into the slow class")
					}
				})
			})
		}
	}
}

// The device sends far faster than the slow class, whose wait its rate does not show.
func TestAThrottledViewerHoldsBackOnlyItsOwnResends(t *testing.T) {
	eachPath(t, func(c *call, filter *Filter) {
		slow := c.listenFar(c.client)
		shape := func(commands string, args ...any) {
			tc := exec.CommandContext(c.Context(), "tc", "-batch", "-")
			tc.Stdin = strings.NewReader(fmt.Sprintf(commands+"\n", args...))
			if output, err := tc.CombinedOutput(); err != nil {
				c.Skipf("the device takes no such class: %v: %s", err, output)
			}
		}
		slowDown := func(viewer *Conn) {
			protocol := map[bool]string{true: "ip u32 match ip", false: "ipv6 u32 match ip6"}[viewer.Addr().Addr().Is4()]
			shape("filter add dev near parent 1: protocol %s dport %d 0xffff flowid 1:2", protocol, viewer.Addr().Port())
		}
		// A class holds so many packets, which is 2 s at least. More would fill the rig's small send buffer, however long the test takes.
		c.nearIP("link set near txqueuelen 64")
		shape(`qdisc add dev near root handle 1: htb default 1
class add dev near parent 1: classid 1:1 htb rate 1gbit
class add dev near parent 1: classid 1:2 htb rate 16kbit`)
		slowDown(slow)
		openEdge(c.T, c.relayConn, filter)
		add := func(to *Conn, count, size int, expires time.Duration) {
			for range count {
				c.out.AddFrom(binary.BigEndian.AppendUint64(make([]byte, size), rand.Uint64()), c.relayAddr.Addr(), to.Addr(), expires)
			}
			c.relayConn.Send(c.out)
		}
		passes := func(to *Conn) bool {
			add(c.clientConn, 20, 1000, 0)
			add(slow, 1, 10, 0)
			before := c.out.Stats.Expired
			add(to, 1, 10, Now()+400*time.Millisecond)
			return c.out.Stats.Expired == before
		}
		for i := range 12 { // 6 s of them
			add(slow, 1, 1000+i, 0)
		}
		c.eventually("the slow viewer's resend was held back", func() bool { return !passes(slow) })
		inARow := 0
		c.eventually("the other's resends passed, and went on", func() bool {
			if inARow++; !passes(c.clientConn) {
				inARow = 0
			}
			return inARow > 100
		})
		if passes(slow) {
			c.Error("a resend was let into the slow class")
		}
		slowDown(c.clientConn)
		for range 4 {
			time.Sleep(20 * time.Millisecond)
			add(c.clientConn, 1, 10, 0)
		}
		if passes(c.clientConn) {
			c.Error("a resend followed a viewer into the slow class")
		}
	})
}

func TestNoResendLeavesLateWithoutTheFilter(t *testing.T) {
	for bound, host := range map[string]string{"127.0.0.1": "127.0.0.1", "::": "127.0.0.1", "::1": "::1"} {
		t.Run(bound, func(t *testing.T) {
			relay, client, out := listen(t, bound), listen(t, host), NewOutbox()
			openEdge(t, relay, nil)
			add := func(packet string, expires time.Duration) {
				out.AddFrom([]byte(packet), client.Addr().Addr(), client.Addr(), expires)
			}
			add("late", holdUp(out)+400*time.Millisecond)
			add("first", 0)
			add("timely", Now()+time.Minute)
			add("last", 0)
			relay.Send(out)
			for i, p := range receive(t, client, 3) {
				if want := []string{"first", "timely", "last", ""}[i]; string(p.Data) != want {
					t.Fatalf("got %q, want %q", p.Data, want)
				}
			}
			if s := out.Stats; s.InGap != 0 || s.Expired != 1 || s.Packets != 3 {
				t.Errorf("%+v", s)
			}
		})
	}
}

func TestTheKernelRefusesATimedWriteThatIsHeldUpAfterTheLastLookAtTheClock(t *testing.T) {
	conn := listen(t, "127.0.0.1")
	openEdge(t, conn, nil)
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(pair[0])
	defer unix.Close(pair[1])
	_, _ = conn.timed.write(-1, []byte("sets the timer"), Now()-time.Millisecond)
	for fired := []unix.PollFd{{Fd: int32(conn.timed.timer), Events: unix.POLLIN}}; fired[0].Revents == 0; {
		waitFor(fired, patience)
	}
	conn.timed.submit(pair[0], []byte("late"))
	if n, _ := unix.Read(pair[1], make([]byte, 10)); n > 0 {
		t.Error("it was written")
	}
}
