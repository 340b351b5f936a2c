package peer

import "time"

// direct is a client of the first release. It opens a session with the standby itself, and publishes under presets.
type direct struct {
	*Client
	guessed  bool // The route was inferred from the standby's media.
	timeouts int  // Sessions in a row whose media did not connect.
	doubt    suspicion
	search   search
}

func (c *direct) open(url string) { c.dial(url, "presets=1") }

func (c *direct) step() {
	c.keepSessions()
	c.watchOwner()
}

// linger keeps the sessions as they are.
func (*direct) linger() {}

func (c *direct) handle(e event) {
	s := e.from
	switch e.Type {
	case "route":
		c.follow(e.Route)
	case "welcome":
		c.trace("welcome", s.url)
		s.welcomed = time.Now()
		if s.url == c.route.Standby.URL {
			c.retryOwner()
		}
	case "pong":
		s.lastPong = e.ID
		c.doubt.pong(e.ID)
	case "unheard", "heard":
		c.trace(e.Type, s.url)
		s.unheard = e.Type == "unheard"
	case "isolated":
		if c.welcomedBy(c.route.Standby) == nil {
			c.dialAnother()
		}
	case "error", ended: // An error is the last message, and the socket's end may be seconds behind it.
		c.drop(s, "ended")
		c.retryAt[s.url] = time.Now().Add(retryPause)
	}
}

// follow takes a route that a relay sent.
func (c *direct) follow(next route) {
	if next.above(c.route) || c.guessed && next.Epoch == c.route.Epoch {
		c.guessed = false
		c.adopt(next)
	}
}

func (c *direct) adopt(next route) {
	c.trace("route", next)
	former := c.route
	c.route = next
	if next.Epoch > former.Epoch {
		c.doubt, c.search.ownerSince, c.search.lostMedia = suspicion{}, time.Now(), false
		delete(c.retryAt, next.Owner.URL)
		if s := c.sessions[former.Owner.URL]; s != nil && s.switchedAt != 0 {
			c.drop(s, "was the owner")
		}
	}
	for url, s := range c.sessions {
		if !c.named(url) {
			c.drop(s, "not in the route")
		}
	}
}

func (c *direct) named(url string) bool {
	return url == c.route.Owner.URL || url == c.route.Standby.URL
}

func (c *direct) drop(s *session, why string) {
	c.trace("close: "+why, s.url)
	if m := s.media.Load(); m != nil {
		_ = m.tap.Close() // "switched" must be true when it is said.
	}
	s.close()
	delete(c.sessions, s.url)
	if s.url != c.route.Owner.URL {
		return
	}
	if !s.welcomed.IsZero() {
		c.search.ownerSince, c.search.lostMedia = time.Now(), s.publishing
	}
	if c.guessed {
		c.guessed = false
		c.route.Epoch--
	}
}

// keepSessions opens what the route names, publishes to the owner, and gives up on sessions that are stuck.
func (c *direct) keepSessions() {
	for url, s := range c.sessions {
		switch {
		case s.welcomed.IsZero():
			if time.Since(s.dialled) > c.tryLength(url) {
				c.drop(s, "no welcome")
			}
		case !c.named(url):
			c.drop(s, "not in the route")
		case s.media.Load().failed.Load():
			c.drop(s, "failed")
		case s.connected():
			if time.Since(s.welcomed) < mediaTimeout<<c.timeouts {
				c.timeouts = 0
			}
		case time.Since(s.welcomed) > mediaTimeout<<c.timeouts:
			c.timeouts++
			c.drop(s, "no media path")
		}
	}
	c.open(c.route.Owner.URL)
	c.open(c.route.Standby.URL)

	owner, standby := c.welcomedBy(c.route.Owner), c.welcomedBy(c.route.Standby)
	settled := owner != nil && standby != nil && owner.connected() && standby.connected()
	standing := Standing{Owner: c.route.Owner.ID, Standby: c.route.Standby.ID, Settled: settled}
	if owner != nil {
		standing.LastMessage = owner.lastMessage
	}
	c.standing.Store(&standing)
	if standby != nil && standby.media.Load().tap.gotMedia.Load() {
		c.adopt(route{Epoch: c.route.Epoch + 1, Owner: c.route.Standby})
		c.guessed, owner = true, standby
	}
	if owner == nil {
		return
	}
	if owner.switchedAt != c.route.Epoch {
		owner.switchedAt = c.route.Epoch
		owner.send(message{Type: "switched", Epoch: c.route.Epoch})
	}
	if !owner.publishing && owner.connected() {
		c.trace("publish", owner.url)
		owner.publishing = true
		owner.media.Load().publish(owner.ctx)
	}
}
