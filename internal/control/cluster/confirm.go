package cluster

import (
	"context"
	"net/netip"
	"time"

	"github.com/brightbay/brightrelay/internal/store"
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

// ExpectChange asks a room's owner about the next record while that is being stored, so that the answer is under way when the store's comes.
func (c *Cluster) ExpectChange(r room.Room) {
	c.mu.Lock()
	addr, known := c.addrs[r.Owner]
	c.mu.Unlock()
	if known && r.Owner != c.name && len(r.Clients) > 0 {
		c.send(heartbeat{To: r.Owner, Run: c.origin.UnixNano(), Ask: &version{r.ID, r.Revision + 1}}, addr)
	}
}

type asker struct {
	heartbeat
	addr netip.AddrPort
}

// onAsk says nothing until the answer is yes.
func (c *Cluster) onAsk(h heartbeat, from netip.AddrPort) {
	waiting := &asker{h, from}
	c.askers.Store(h.Ask.Room, waiting) // first, or the record could come in between
	if !c.answer(waiting, *h.Ask) {
		time.AfterFunc(store.CallTimeout, func() { c.askers.CompareAndDelete(h.Ask.Room, waiting) })
	}
}

// answerAsker follows each record that is applied.
func (c *Cluster) answerAsker(r room.Room) {
	if waiting, ok := c.askers.Load(r.ID); ok && r.Revision >= waiting.(*asker).Ask.Revision {
		c.answer(waiting.(*asker), version{r.ID, r.Revision})
	}
}

func (c *Cluster) answer(to *asker, v version) (applied bool) {
	c.mu.Lock()
	applied = c.planner.Confirms(v.Room, v.Revision)
	c.mu.Unlock()
	if applied {
		c.askers.CompareAndDelete(v.Room, to)
		c.send(heartbeat{To: to.From, Run: to.Run, Applied: &v}, to.addr)
	}
	return applied
}

func (c *Cluster) onApplied(h heartbeat) {
	if answered, ok := c.questions.LoadAndDelete(question{h.From, *h.Applied}); ok && h.Run == c.origin.UnixNano() {
		answered.(chan struct{}) <- struct{}{}
	}
}
