package peer

import "time"

// The times under "Failover" in the first release's docs/protocol.md.
const (
	ownerSilence    = 250 * time.Millisecond
	pingInterval    = 50 * time.Millisecond
	proofTime       = 500 * time.Millisecond
	standbyPatience = time.Second
	standbyWait     = 2500 * time.Millisecond
	searchInterval  = 500 * time.Millisecond
	ownerTries      = 3
)

// suspicion is one spell of doubt about the owner.
type suspicion struct {
	since, lastPing, firstPong time.Time
	pings                      map[int]time.Time
	proven                     bool
}

func (s *suspicion) pong(id int) {
	sent, ours := s.pings[id]
	if !ours {
		return
	}
	if s.firstPong.IsZero() {
		s.firstPong = time.Now()
	}
	s.proven = s.proven || sent.Sub(s.firstPong) >= proofTime
}

// search is what outlasts a suspicion.
type search struct {
	ownerSince time.Time
	pingID     int
	lostMedia  bool // The owner's last session carried media.
}

func (c *direct) suspects(owner, standby *session) bool {
	switch {
	case standby != nil && standby.unheard:
		return true
	case owner == nil && standby != nil && !c.search.lostMedia:
		return time.Since(c.search.ownerSince) > ownerTries*c.tryLength(c.route.Owner.URL)
	case owner == nil:
		return time.Since(c.search.ownerSince) > dialTimeout
	default:
		return owner.connected() && c.Recorder.Now()-time.Duration(owner.media.Load().tap.lastHeard.Load()) > ownerSilence
	}
}

// tryLength is how long a dial may go without a welcome.
func (c *direct) tryLength(url string) time.Duration {
	if standby := c.welcomedBy(c.route.Standby); standby != nil && url == c.route.Owner.URL {
		return max(dialTimeout, 2*standby.welcomed.Sub(standby.dialled))
	}
	return 2 * dialTimeout
}

// retryOwner starts the dial of the owner again, since an outage of our own may just have ended.
func (c *direct) retryOwner() {
	c.search.ownerSince = time.Now()
	if s := c.sessions[c.route.Owner.URL]; s != nil && !s.opened && time.Since(s.dialled) > dialTimeout {
		c.drop(s, "try again")
	}
}

// watchOwner complains to the standby of a failed owner, or else looks for any node that answers.
func (c *direct) watchOwner() {
	owner, standby := c.welcomedBy(c.route.Owner), c.welcomedBy(c.route.Standby)
	if owner == nil && standby == nil || c.route.Standby.URL == "" && time.Since(c.search.ownerSince) > standbyWait {
		c.dialAnother()
	}
	if !c.suspects(owner, standby) {
		c.doubt = suspicion{}
		return
	}
	now := time.Now()
	if c.doubt.since.IsZero() {
		c.trace("suspect", c.route.Owner.URL)
		c.doubt = suspicion{since: now, pings: map[int]time.Time{}}
	}
	if standby == nil || c.doubt.firstPong.IsZero() && now.Sub(c.doubt.since) > standbyPatience {
		c.dialAnother()
	}
	if standby != nil && now.Sub(c.doubt.lastPing) >= pingInterval {
		c.search.pingID++
		c.doubt.lastPing, c.doubt.pings[c.search.pingID] = now, now
		standby.send(message{Type: "ping", ID: c.search.pingID})
		if c.doubt.proven {
			standby.send(message{Type: "complain", Epoch: c.route.Epoch, ID: standby.lastPong})
		}
	}
}

func (c *direct) dialAnother() { c.dialNext(c.named, c.open) }
