package client

import (
	"time"

	"github.com/brightbay/brightrelay/internal/protocol"
)

func (c *Client) suspectsOwner() bool {
	s := c.active
	if s == nil {
		return c.route.Owner.ID != "" && c.now-c.ownerlessSince >= c.ownerPatience()
	}
	if standby := c.standby(); standby != nil && standby.unheard {
		return true
	}
	return s == c.live && c.now-s.media.lastHeard >= protocol.SuspectAfter
}

// ownerPatience is how long one try at the owner's WebSocket may take. The standby's shows how slow the link is.
func (c *Client) ownerPatience() time.Duration {
	if s := c.standby(); s != nil && c.ownerRetries > 0 {
		return max(protocol.UnreachableAfter, 2*(s.welcomed-s.dialled))
	}
	return protocol.UnreachableAfter
}

// retryOwner starts afresh when a try at the owner has run out of time. On a
// lossy link, one connection in TCP's back-off says nothing against the relay.
func (c *Client) retryOwner() {
	if c.active != nil || c.standby() == nil || c.ownerRetries == 0 || !c.suspectsOwner() {
		return
	}
	c.ownerRetries--
	c.ownerlessSince = c.now
	c.dropIf(func(s *session) bool { return s.url == c.route.Owner.URL })
	c.dialler.forgive(c.route.Owner.URL)
}

// probe asks whether the standby can be reached, and complains once it alone has
// answered for long enough. The client's own outage silences both relays.
func (c *Client) probe() {
	d := &c.doubt
	if d.since == 0 {
		d.since, d.firstPing = c.now, d.pings+1
	}
	// If the client's address has changed, a check is what brings the media back.
	for _, s := range c.sessions {
		if s.media != nil {
			s.media.sendCheck(c.now)
		}
	}
	standby := c.standby()
	if standby == nil {
		return
	}
	d.pings++
	if d.decisivePing == 0 && d.ponged.lasted(c.now) {
		d.decisivePing = d.pings
	}
	standby.socket.send(protocol.Message{Type: protocol.TypePing, ID: d.pings})
	if d.proven() {
		standby.socket.send(protocol.Message{Type: protocol.TypeComplain, Epoch: c.route.Epoch, ID: d.lastPong})
	}
}

// suspicion is the case against the owner. Pings are numbered across suspicions.
type suspicion struct {
	pings uint64

	since                             time.Duration
	firstPing, decisivePing, lastPong uint64
	// The standby answers pings over TCP, and checks over UDP. Only the second
	// shows that the link carries what the owner is blamed for not sending.
	ponged, replied answers
}

// answers is how long the standby has been answering in one way.
type answers struct {
	first  time.Duration // zero until then
	enough bool
}

func (a *answers) lasted(now time.Duration) bool {
	return a.first != 0 && now-a.first >= protocol.ComplainAfter
}

func (a *answers) add(now time.Duration, decisive bool) {
	if a.first == 0 {
		a.first = now
	}
	a.enough = a.enough || decisive
}

func (d *suspicion) clear() { *d = suspicion{pings: d.pings} }

func (d *suspicion) proven() bool { return d.ponged.enough && d.replied.enough }

func (d *suspicion) pong(now time.Duration, ping uint64) {
	if d.since != 0 && ping >= d.firstPing {
		d.lastPong = ping
		d.ponged.add(now, d.decisivePing != 0 && ping >= d.decisivePing)
	}
}

func (d *suspicion) reply(now time.Duration) {
	if d.since != 0 {
		d.replied.add(now, d.replied.lasted(now))
	}
}
