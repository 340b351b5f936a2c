package link

import (
	"fmt"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/scenario"
)

// The queues are Linux's, alone on the same link with a round trip of 50 ms.
func TestDownloadsFillTheirLinkAndQueueAsTheKernelsDo(t *testing.T) {
	for _, c := range []struct {
		control                        string
		flows, mbps, bufferMs, queueMs int
	}{
		{"cubic", 1, 10, 50, 41}, {"cubic", 1, 3, 300, 256}, {"cubic", 4, 10, 50, 46}, {"cubic", 4, 3, 300, 280},
		{"bbr", 1, 10, 50, 36}, {"bbr", 1, 3, 300, 51}, {"bbr", 4, 10, 50, 50}, {"bbr", 4, 3, 300, 184},
	} {
		s, err := scenario.Parse(fmt.Appendf(nil, `
duration: 30s
links: {home: {down: %dMbps, queue: %dms}}
rooms: [{name: pair, people: [{link: clean}, {link: home}]}]
events: [{at: 0s, competing_flow: home, control: %s, flows: %d}]`, c.mbps, c.bufferMs, c.control, c.flows))
		if err != nil {
			t.Fatal(err)
		}
		n := NewNetwork(s)
		n.Begin(0)
		var sum, samples time.Duration
		for now := 5 * time.Second; now <= s.Duration; now += 10 * ms {
			_, queued := n.Access(s.Lessons()[0].People[1]).Down.State(now)
			sum, samples = sum+queued, samples+1
		}
		near(t, fmt.Sprint(c, " rate"), n.Competition().Kbps()*float64(c.flows), 1000*float64(c.mbps), 0.08)
		if mean := sum / samples; (mean - time.Duration(c.queueMs)*ms).Abs() > min(20*ms, time.Duration(c.bufferMs)*ms/10) {
			t.Errorf("%v: the mean queue is %v", c, mean)
		}
	}
}
