package witness

import (
	"context"
	"errors"
	"math"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/brightbay/brightrelay/internal/dataplane/udp/divert"
	"github.com/brightbay/brightrelay/internal/dataplane/udp/frame"
)

func TestFastPathIsWatchedAndStillReachesTheRelay(t *testing.T) {
	needs := func(err error) {
		t.Helper()
		if err != nil {
			t.Skip("the kernel refuses a fast path:", err)
		}
	}
	runtime.LockOSThread() // for good, so that the thread's network ends with the test
	needs(unix.Unshare(unix.CLONE_NEWNET))
	for _, command := range []string{"link add near type veth peer name far", "link set near up", "link set far up"} {
		needs(exec.Command("ip", strings.Fields(command)...).Run())
	}
	near, err := net.InterfaceByName("near")
	needs(err)
	far, err := net.InterfaceByName("far")
	needs(err)
	socket, err := unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_CLOEXEC, 0)
	needs(err)
	defer unix.Close(socket)
	needs(unix.SetsockoptInt(socket, unix.SOL_PACKET, unix.PACKET_VNET_HDR, 1))
	person, relay := netip.MustParseAddrPort("192.0.2.2:9"), netip.MustParseAddrPort("192.0.2.1:7450")
	diverter, err := divert.New([]netip.AddrPort{relay}, 1<<16)
	needs(err)
	defer diverter.Close()
	needs(diverter.Serve([]netip.Addr{relay.Addr()}))
	needs(diverter.Attach(map[int]string{near.Index: "near"}))

	// The device drops frames until the kernel has noticed its carrier.
	deliver := func(n byte) {
		t.Helper()
		head := new(frame.Head).Write(frame.MAC{}, frame.MAC{}, person, relay, len(packet(n)), len(packet(n)))
		for giveUp := time.Now().Add(time.Minute); time.Now().Before(giveUp); time.Sleep(time.Millisecond) {
			_ = unix.Sendto(socket, append(head, packet(n)...), 0, &unix.SockaddrLinklayer{Ifindex: far.Index})
			for ring := diverter.Rings[0]; ; ring.Skip() {
				got, _ := ring.Peek()
				if got == nil {
					ring.Release(ring.Position())
					break
				}
				if payload, _, _, ok := frame.Read(got); ok && MarkOf(payload) == MarkOf(packet(n)) {
					return
				}
			}
		}
		t.Fatal("the relay never got packet", n)
	}
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	log := &Log{through: math.MaxInt64}
	ended, err := log.WatchFastPath(ctx, "near", relay.Port(), relay.Port())
	if errors.Is(err, os.ErrPermission) {
		t.Skip(err)
	} else if err != nil {
		t.Fatal(err)
	}
	before := timeOfDay()
	deliver(1)
	after := timeOfDay()
	testimony, err := log.Testify(ctx, []Mark{MarkOf(packet(1))})
	// The tap's own reading of two clocks may have been held up, which makes a packet older.
	if at := testimony.Seen[MarkOf(packet(1))].First; err != nil || at < before-time.Minute || at > after+time.Second {
		t.Errorf("it came between %v and %v, and was seen at %v: %v", before, after, at, err)
	}
	stop()
	<-ended
	deliver(2)
}
