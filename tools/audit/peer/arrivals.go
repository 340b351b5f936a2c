package peer

import (
	"sync"
	"time"

	"github.com/pion/interceptor/pkg/twcc"
	"github.com/pion/rtcp"

	"github.com/brightbay/brightrelay/tools/audit/record"
)

const reportInterval = 100 * time.Millisecond // As pion's own reports.

// arrivals writes the transport-wide feedback. pion would date a packet when a goroutine gets round to it,
// and a relay takes a busy audit's delays for a full link, and pauses videos.
type arrivals struct {
	// send is set before the first packet.
	send func([]rtcp.Packet)

	mu      sync.Mutex
	pending *twcc.Recorder
}

// add takes a packet that has crossed the link, with the time at which the link was to deliver it.
func (a *arrivals) add(ssrc uint32, number uint16, at record.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.pending == nil {
		a.pending = twcc.NewRecorder(1)
	}
	waiting := a.pending.PacketsHeld() > 0
	if a.pending.Record(ssrc, number, at.Microseconds()); !waiting {
		time.AfterFunc(reportInterval, a.report)
	}
}

func (a *arrivals) report() {
	a.mu.Lock()
	packets := a.pending.BuildFeedbackPacket()
	a.mu.Unlock()
	if len(packets) > 0 {
		a.send(packets)
	}
}
