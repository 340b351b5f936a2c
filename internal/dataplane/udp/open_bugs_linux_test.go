package udp

import (
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/knownbug"
)

func TestNoResendLeavesLateFromADevicesQueue(t *testing.T) {
	isolated(t, func(n *network) {
		c := n.socketCall(families[0])
		n.filter(c.relayConn)
		shape := strings.Fields("qdisc add dev near root tbf rate 16kbit burst 1600 limit 16000")
		if output, err := exec.CommandContext(n.Context(), "tc", shape...).CombinedOutput(); err != nil {
			n.Skipf("the device takes no queue: %v: %s", err, output)
		}
		for range 3 { // a second's worth beyond the burst
			c.addDown(make([]byte, 1200), 0)
		}
		expires := Now() + 400*time.Millisecond
		c.addDown([]byte("resend"), expires)
		c.relayConn.Send(c.out)
		knownbug.Tolerate(n.T, "resends-leave-late", func(t testing.TB) {
			for in := NewInbox(); Now() < expires+patience; SleepUntil(Now() + 10*time.Millisecond) {
				for _, p := range c.clientConn.Receive(in) {
					if string(p.Data) == "resend" && p.Arrival > expires {
						t.Fatalf("it left %v late", p.Arrival-expires)
					}
				}
			}
		})
	})
}

func TestNoResendLeavesLateWithoutTheFilter(t *testing.T) {
	relay, client, out := listen(t, "127.0.0.1"), listen(t, "127.0.0.1"), NewOutbox()
	out.AddFrom([]byte("resend"), relay.Addr().Addr(), client.Addr(), holdUp(out)+400*time.Millisecond)
	relay.Send(out)
	knownbug.Tolerate(t, "resends-leave-late", func(t testing.TB) {
		if out.Stats.InGap > 0 {
			t.Errorf("it left late: %+v", out.Stats)
		}
	})
}
