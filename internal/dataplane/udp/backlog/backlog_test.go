//go:build linux

package backlog

import (
	"net/netip"
	"os/exec"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/apart"
)

const ms = time.Millisecond

func TestAWaitGoesByWhatTheDeviceHasLatelySent(t *testing.T) {
	var q queue
	for _, step := range []struct {
		what        string
		read        queue
		ahead       int
		age, wanted time.Duration
	}{
		{"empty", queue{latest: mark{1000 * ms, 0}}, 9000, 0, 0},
		{"empty, but long unread", queue{latest: mark{2000 * ms, 1_000_000}}, 0, time.Second, mostUnread},
		{"at 1 MB a second", queue{held: 40_000, latest: mark{2100 * ms, 1_100_000}}, 0, 0, 50 * ms},
		{"at half that, behind a batch", queue{held: 20_000, latest: mark{2200 * ms, 1_150_000}}, 20_000, 0, 100 * ms},
		{"after a burst", queue{held: 40_000, latest: mark{2250 * ms, 1_250_000}}, 0, 0, 50 * ms},
		{"empty, but lately long", queue{latest: mark{2400 * ms, 1_400_000}}, 0, ms, 58 * ms},
		{"calm again", queue{latest: mark{time.Minute, 3_000_000}}, 0, ms, 8 * ms},
		{"replaced", queue{handle: 1, held: 1, latest: mark{2 * time.Minute, 4_000_000}}, 0, 0, never},
	} {
		q = step.read.after(q)
		if got := q.wait(step.ahead, step.age); got.Round(ms) != step.wanted {
			t.Errorf("%s: %v, want %v", step.what, got, step.wanted)
		}
	}
}

func TestOnlyQueuesOnThePacketsWayCount(t *testing.T) {
	own, bonded := netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2")
	r := reading{devices: devices{holders: map[netip.Addr]uint32{own: 1, bonded: 3}, cards: []uint32{1, 2}}, queues: map[uint32]queue{1: {}, 2: {held: 1}}}
	for from, want := range map[netip.Addr]time.Duration{own: 0, bonded: never} {
		if got, _ := r.wait(nil, from, 0, 0); got != want {
			t.Errorf("from %v: %v, want %v", from, got, want)
		}
	}
}

func TestOnlyTheQueueThatIsStaleIsReadAgain(t *testing.T) {
	own, bonded := netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2")
	r := reading{devices: devices{holders: map[netip.Addr]uint32{own: 1, bonded: 3}, cards: []uint32{1, 2}}, queues: map[uint32]queue{1: {latest: mark{at: 10 * ms}}, 2: {}}}
	for _, c := range []struct {
		from netip.Addr
		now  time.Duration
		want uint32
	}{{own, 10 * ms, noDevice}, {bonded, 10 * ms, 2}, {own, 20 * ms, 1}, {bonded, 20 * ms, everyDevice}, {own, time.Second, everyDevice}} {
		if _, stale := r.wait(nil, c.from, 0, c.now); stale != c.want {
			t.Errorf("from %v at %v: device %d, want %d", c.from, c.now, stale, c.want)
		}
	}
}

// A sender waits for one reading only, and would go by an old one for its second device.
func TestOneReadingServesEveryDeviceThatResendsLeaveBy(t *testing.T) {
	if apart.Role() == "" {
		apart.InOwnNetwork(t)
		return
	}
	const setup = `ip link add one type veth peer name two
ip addr add 192.0.2.1 dev one; tc qdisc add dev one root pfifo
ip addr add 192.0.2.2 dev two; tc qdisc add dev two root pfifo`
	if output, err := exec.CommandContext(t.Context(), "sh", "-ec", setup).CombinedOutput(); err != nil {
		t.Fatalf("no devices with queues: %v: %s", err, output)
	}
	now := time.Second
	w, err := Open(func() time.Duration { return now })
	if err != nil {
		t.Fatal(err)
	}
	defer w.Close()
	first, second := netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2")
	for i, step := range []struct {
		from, other netip.Addr
		readsOther  bool
	}{{first, second, false}, {second, first, true}, {first, second, true}} {
		now += 10 * ms
		w.Wait(nil, step.from, 0)
		w.reader.running.Wait()
		own, _ := w.latest.Load().wait(nil, step.from, 0, now)
		if other, _ := w.latest.Load().wait(nil, step.other, 0, now); own != 0 || (other == 0) != step.readsOther {
			t.Errorf("step %d: the empty queues hold packets for %v and %v", i, own, other)
		}
	}
}
