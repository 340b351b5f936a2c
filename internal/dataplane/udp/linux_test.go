//go:build linux

package udp

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/platform/uptime"
)

func TestEqualPacketsForOneAddressShareAMessage(t *testing.T) {
	a, b, out := listen(t, "127.0.0.1"), listen(t, "127.0.0.1"), NewOutbox()
	if a.noGSO {
		t.Skip("the kernel has no UDP_SEGMENT")
	}
	for _, to := range []*Conn{a, b} {
		for _, size := range []int{1000, 1000, 1000, 200} {
			out.Add(make([]byte, size), to.Addr(), 0)
		}
	}
	a.Send(out)
	if out.Stats.Messages != 2 || len(receive(t, a, 4))+len(receive(t, b, 4)) != 8 {
		t.Errorf("%+v", out.Stats)
	}
}

func TestResendNearItsExpiryDoesNotWaitBehindABatch(t *testing.T) {
	const now = time.Minute
	packets := []outgoing{{}, {expires: now + time.Second}, {expires: now + 5*time.Millisecond}, {expires: now + 6*time.Millisecond}, {}}
	for _, want := range []int{2, 1, 1, 1} {
		if got := len(nextCall(packets, now, false)); got != want {
			t.Fatalf("a call of %d packets, want %d", got, want)
		}
		packets = packets[want:]
	}
}

func TestReplyComesFromTheAddressThatWasAsked(t *testing.T) {
	for _, c := range []struct{ bound, client, asked string }{
		{"0.0.0.0", "127.0.0.1", "127.0.0.9"}, {"::", "127.0.0.1", "127.0.0.9"}, {"::", "::1", "::1"},
	} {
		relay, client, out := listen(t, c.bound), listen(t, c.client), NewOutbox()
		asked := netip.AddrPortFrom(netip.MustParseAddr(c.asked), relay.Addr().Port())
		out.Add([]byte{1}, asked, 0)
		client.Send(out)
		request := receive(t, relay, 1)[0]
		for _, size := range []int{1, 5, 5} {
			out.AddFrom(make([]byte, size), request.Local, request.From, 0)
		}
		relay.Send(out)
		for _, reply := range receive(t, client, 3) {
			if reply.From != asked || request.Local != asked.Addr() {
				t.Errorf("%+v: request to %v, reply from %v", c, request.Local, reply.From)
			}
		}
	}
}

func TestArrivalIsTheKernelsNotTheReaders(t *testing.T) {
	conn, out := listen(t, "127.0.0.1"), NewOutbox()
	// The kernel turns stamping on a moment after the first socket asks for it.
	for deadline := Now() + patience; Now() < deadline; {
		before := Now()
		out.Add([]byte{1}, conn.Addr(), 0)
		conn.Send(out)
		after := Now()
		SleepUntil(after + 20*time.Millisecond)
		if at := receive(t, conn, 1)[0].Arrival; at > before-time.Millisecond && at < after+time.Millisecond {
			return
		}
	}
	t.Error("no packet was stamped as it arrived")
}

func TestWallClockStepNeverMakesAPacketYounger(t *testing.T) {
	const lead, drained, now = 1000 * time.Hour, time.Minute, time.Minute + 100*time.Millisecond
	for _, step := range []time.Duration{time.Hour, -time.Hour, 30 * time.Millisecond, -30 * time.Millisecond} {
		clock := newArrivalClock(uptime.Reading{Now: drained, WallLead: lead})
		for at := drained + time.Millisecond; at < now; at += 7 * time.Millisecond {
			stamp := at + lead
			if at > drained+50*time.Millisecond {
				stamp += step
			}
			got := clock.arrival(stamp, uptime.Reading{Now: now, WallLead: lead + step})
			if got > at || at-got > 30*time.Millisecond || step.Abs() == time.Hour && got != at {
				t.Errorf("step of %v: arrival at %v read as %v", step, at, got)
			}
		}
	}
}

func TestClampedBufferIsNamedAndItsDropsCounted(t *testing.T) {
	loopback := netip.MustParseAddrPort("127.0.0.1:0")
	huge, err := Listen(loopback, 1<<31-1)
	if err != nil {
		t.Fatal(err)
	}
	defer huge.Close()
	if !slices.Contains(huge.Clamped(), "net.core.rmem_max") {
		t.Errorf("clamped by %v", huge.Clamped())
	}

	tiny, err := Listen(loopback, 4096)
	if err != nil {
		t.Fatal(err)
	}
	defer tiny.Close()
	out := NewOutbox()
	for i := 0; !out.Full(); i++ {
		out.Add(make([]byte, 1000+i), tiny.Addr(), 0)
	}
	huge.Send(out)
	if got := len(tiny.Receive(NewInbox())); got == outboxSize || int(tiny.KernelDrops()) != outboxSize-got {
		t.Errorf("%d received and %d dropped of %d", got, tiny.KernelDrops(), outboxSize)
	}
}
