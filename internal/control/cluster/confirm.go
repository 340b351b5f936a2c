package cluster

import (
	"context"
	"net/netip"
	"time"

	"github.com/brightbay/brightrelay/internal/store/room"
)

// A relay gets a change from its watch, at about the time that the store answers the node
// that made it. So that node first asks in a datagram, and needs no connection to each relay.
const (
	askAgainAfter = 8 * time.Millisecond
	// askFor is how long a watch may lag before the relay is sent the record itself. It is
	// above a busy store's lag, which must not set off handshakes all over the cluster.
	askFor = 250 * time.Millisecond
)

// version names one stored state of a room.
type version struct {
	Room     string `json:"room"`
	Revision int64  `json:"revision"`
}

type question struct {
	relay string
	version
}

// hasApplied reports whether a relay soon says that the record, or a later one, is in force there.
func (c *Cluster) hasApplied(ctx context.Context, relay string, r room.Room) bool {
	asked, answered := question{relay, version{r.ID, r.Revision}}, make(chan struct{}, 1)
	c.mu.Lock()
	addr, known := c.addrs[relay]
	c.mu.Unlock()
	if relay == c.name || !known {
		return false
	}
	c.questions.Store(asked, answered)
	defer c.questions.Delete(asked)
	for began := time.Now(); time.Since(began) < askFor; {
		c.send(heartbeat{To: relay, Run: c.origin.UnixNano(), Ask: &asked.version}, addr)
		select {
		case <-answered:
			return true
		case <-ctx.Done():
			return false
		case <-time.After(askAgainAfter + time.Since(began)/4):
		}
	}
	return false
}

// onAsk says nothing until the answer is yes.
func (c *Cluster) onAsk(h heartbeat, from netip.AddrPort) {
	c.mu.Lock()
	applied := c.planner.Confirms(h.Ask.Room, h.Ask.Revision)
	c.mu.Unlock()
	if applied {
		c.send(heartbeat{To: h.From, Run: h.Run, Applied: h.Ask}, from)
	}
}

func (c *Cluster) onApplied(h heartbeat) {
	if answered, ok := c.questions.LoadAndDelete(question{h.From, *h.Applied}); ok && h.Run == c.origin.UnixNano() {
		answered.(chan struct{}) <- struct{}{}
	}
}
