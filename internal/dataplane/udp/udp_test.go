package udp

import (
	"bytes"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"
)

const patience = 10 * time.Second

func listen(t *testing.T, ip string) *Conn {
	t.Helper()
	conn, err := Listen(netip.AddrPortFrom(netip.MustParseAddr(ip), 0), 1<<20)
	if err != nil && netip.MustParseAddr(ip).Is6() {
		t.Skip("no IPv6:", err)
	} else if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

func receive(t *testing.T, conn *Conn, n int) (packets []Packet) {
	t.Helper()
	in := NewInbox()
	for deadline := Now() + patience; len(packets) < n; SleepUntil(Now() + time.Millisecond) {
		for _, p := range conn.Receive(in) {
			p.Data = bytes.Clone(p.Data)
			packets = append(packets, p)
		}
		if Now() > deadline {
			t.Fatalf("got %d of %d packets", len(packets), n)
		}
	}
	return packets
}

func TestPacketsArriveWholeAndInOrder(t *testing.T) {
	for _, c := range []struct{ from, to string }{{"127.0.0.1", "127.0.0.1"}, {"::1", "::1"}, {"::", "127.0.0.1"}} {
		t.Run(c.from+" to "+c.to, func(t *testing.T) {
			from, to, out := listen(t, c.from), listen(t, c.to), NewOutbox()
			sizes := append([]int{1200, 1200, 1200, 180, 180, 1200, 1300, 1300, 1, 1}, slices.Repeat([]int{1400}, 50)...)
			for i, size := range sizes {
				out.Add(bytes.Repeat([]byte{byte(i)}, size), to.Addr(), 0)
			}
			from.Send(out)
			for i, p := range receive(t, to, len(sizes)) {
				if !bytes.Equal(p.Data, bytes.Repeat([]byte{byte(i)}, sizes[i])) {
					t.Errorf("packet %d has %d bytes of %d", i, len(p.Data), p.Data[0])
				}
				if p.From != netip.AddrPortFrom(to.Addr().Addr(), from.Addr().Port()) {
					t.Errorf("packet %d is from %v", i, p.From)
				}
			}
		})
	}
}

func TestOversizedDatagramIsRecognisable(t *testing.T) {
	to := listen(t, "127.0.0.1")
	from, err := net.Dial("udp", to.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer from.Close()
	_, _ = from.Write(make([]byte, 4000))
	if got := len(receive(t, to, 1)[0].Data); got != MaxDatagram+1 {
		t.Errorf("%d bytes", got)
	}
}

func TestExpiredPacketIsDroppedFromTheMiddleOfARun(t *testing.T) {
	conn, out := listen(t, "127.0.0.1"), NewOutbox()
	out.now = func() time.Duration { return time.Second }
	for i, expires := range []time.Duration{0, time.Second + ExpiryMargin - 1, time.Second + ExpiryMargin, 0} {
		out.Add([]byte{byte(i)}, conn.Addr(), expires)
	}
	conn.Send(out)
	var got []byte
	for _, p := range receive(t, conn, 3) {
		got = append(got, p.Data...)
	}
	if !bytes.Equal(got, []byte{0, 2, 3}) || out.Stats.Expired != 1 || out.Stats.InGap != 0 {
		t.Errorf("got %v with %+v", got, out.Stats)
	}
}

// A pause may come between any two readings of the clock.
func TestPauseAtAnyMomentDropsOrCountsTheResend(t *testing.T) {
	conn := listen(t, "127.0.0.1")
	var total SendStats
	for pauseAt := range 4 {
		out, readings := NewOutbox(), 0
		out.now = func() time.Duration {
			if readings++; readings > pauseAt {
				return time.Minute
			}
			return time.Millisecond
		}
		out.Add([]byte{1}, conn.Addr(), time.Second)
		conn.Send(out)
		if paused := readings > pauseAt; paused != (out.Stats.Expired+out.Stats.InGap == 1) {
			t.Errorf("pause at reading %d: %+v", pauseAt, out.Stats)
		}
		total.InGap += out.Stats.InGap
	}
	if total.InGap != 1 {
		t.Errorf("%d moments lie in the gap, want only the system call", total.InGap)
	}
}

func TestASlowCallWidensTheMarginForAWhile(t *testing.T) {
	conn, out := listen(t, "127.0.0.1"), NewOutbox()
	now := time.Minute
	out.now = func() time.Duration { return now }
	for _, c := range []struct {
		took, later, left time.Duration
		sent              bool
	}{
		{10 * time.Millisecond, 0, 11 * time.Millisecond, false},
		{0, time.Second, 11 * time.Millisecond, false},
		{0, 0, 13 * time.Millisecond, true},
		{0, slowCallLasts, 3 * time.Millisecond, true},
		{5 * time.Second, 0, 50 * time.Millisecond, true},
		{30 * time.Millisecond, slowCallLasts, 31 * time.Millisecond, false},
		{0, slowCallLasts / 2, 31 * time.Millisecond, false}, // the slowest is forgotten, but not the next
		{0, 0, 33 * time.Millisecond, true},
	} {
		now += c.later
		out.countSent(nil, now-c.took, now)
		before := out.Stats.Packets
		out.Add([]byte{1}, conn.Addr(), now+c.left)
		if conn.Send(out); (out.Stats.Packets > before) != c.sent {
			t.Errorf("%+v: %+v", c, out.Stats)
		}
	}
}

func TestUnsentPacketsAreReportedAndSpareTheRest(t *testing.T) {
	conn, out := listen(t, "127.0.0.1"), NewOutbox()
	dropped := 0
	out.Dropped = func(_ netip.AddrPort, size int) { dropped += size }
	refused := netip.AddrPortFrom(conn.Addr().Addr(), 0)
	for _, to := range []netip.AddrPort{conn.Addr(), refused, refused, conn.Addr()} {
		out.Add(make([]byte, 10), to, 0)
	}
	conn.Send(out)
	receive(t, conn, 2)

	out.Deadline = Now()
	out.Add(make([]byte, 100), conn.Addr(), 0)
	conn.Send(out)
	if s := out.Stats; s.Packets != 2 || s.Failed != 2 || s.Stale != 1 || dropped != 120 {
		t.Errorf("%+v, %d bytes dropped", s, dropped)
	}
}

func TestWaiterAndPollerNoticeWork(t *testing.T) {
	conn, quiet, out := listen(t, "127.0.0.1"), listen(t, "127.0.0.1"), NewOutbox()
	waiter, err := NewWaiter()
	if err != nil {
		t.Fatal(err)
	}
	defer waiter.Close()
	poller, err := NewPoller()
	if err != nil || poller.Add(conn, 7) != nil || poller.Add(quiet, 8) != nil {
		t.Fatal("no poller", err)
	}
	defer poller.Close()

	deadline := Now() + patience
	for _, waiter.KeepP = range []bool{false, true} {
		waiter.Wake()
		waiter.Wait(deadline, nil)
	}
	out.Add([]byte{1}, conn.Addr(), 0)
	conn.Send(out)
	waiter.Wait(deadline, conn)
	if ready := poller.Ready(); Now() >= deadline || !slices.Equal(ready, []int{7}) {
		t.Errorf("ready: %v", ready)
	}
}
