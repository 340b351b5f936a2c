package client

import (
	"errors"
	"time"

	"github.com/brightbay/brightrelay/internal/protocol"
)

const (
	// checkInterval paces the probes, and is fine enough for the other timers.
	checkInterval = protocol.ProbeEvery
	// coldAfter is how long a suspicion lasts before other nodes are asked.
	coldAfter = time.Second
	// welcomeTimeout gives up on a socket. It spans an election in the store.
	welcomeTimeout = 5 * time.Second
	// setupTimeout gives up on a session whose offer or answer is stuck in TCP's
	// back-off. It doubles each time in a row, in case the relay is only busy.
	setupTimeout, mostSetupDoublings = 2 * time.Second, 4
)

var (
	errNoWelcome = errors.New("the node did not answer")
	errNoSetup   = errors.New("the media connection did not come up")
)

// follow obeys a route, if it is the highest so far.
func (c *Client) follow(route protocol.Route) {
	if !route.After(c.route) {
		return
	}
	moved := route.Epoch > c.route.Epoch
	c.route = route
	c.dialler.learn(route)
	if moved {
		if c.active != nil {
			c.drop(c.active) // a session serves one epoch only
		}
		c.ownerlessSince = c.now
		c.doubt.clear()
	}
	c.dropIf(func(s *session) bool { return s.relay != "" && !c.wants(s.relay) })
	c.arrange()
}

// heardMedia takes media from the standby as word that it has taken over. That
// word comes by UDP, so no stall of TCP can hold it up.
func (c *Client) heardMedia(from *session) {
	if from != c.active && from == c.standby() {
		c.follow(protocol.Route{Epoch: c.route.Epoch + 1, Owner: *c.route.Standby})
	}
}

func (c *Client) wants(relay string) bool {
	return relay == c.route.Owner.ID || c.wantsStandby() && relay == c.route.Standby.ID
}

func (c *Client) wantsStandby() bool { return c.route.Standby != nil && !c.config.Testing.NoStandby }

func (c *Client) sessionWith(relay string) *session {
	for _, s := range c.sessions {
		if s.relay == relay && relay != "" {
			return s
		}
	}
	return nil
}

func (c *Client) standby() *session {
	if c.route.Standby == nil {
		return nil
	}
	return c.sessionWith(c.route.Standby.ID)
}

// arrange switches to the owner's session if there is one, and dials what is missing.
func (c *Client) arrange() {
	if c.Status() == Closed {
		return
	}
	if owner := c.sessionWith(c.route.Owner.ID); owner != nil && c.active == nil {
		c.active = owner
		owner.socket.send(protocol.Message{Type: protocol.TypeSwitched, Epoch: c.route.Epoch})
		c.showPeople()
	}
	if c.route.Owner.ID != "" && c.active == nil {
		c.redial(c.route.Owner.URL)
	}
	if c.wantsStandby() && c.standby() == nil {
		c.redial(c.route.Standby.URL)
	}
	if c.route.Owner.ID == "" || c.needsColdPath() || c.missesStandby() {
		c.dialAnother()
	}
}

// missesStandby reports whether word of a new standby is overdue after a move. It
// may be stuck in the owner's TCP, and any other node can give it.
func (c *Client) missesStandby() bool {
	const from, until = 2500 * time.Millisecond, 6 * time.Second
	sinceMove := c.now - c.ownerlessSince
	return c.route.Epoch > 1 && c.route.Standby == nil && !c.config.Testing.NoStandby && sinceMove > from && sinceMove < until
}

// needsColdPath reports whether neither of the room's relays is of any use.
func (c *Client) needsColdPath() bool {
	if c.active == nil && c.standby() == nil {
		return c.dialler.at(c.route.Owner.URL).pause != 0 || c.now-c.ownerlessSince >= protocol.RedialAfter
	}
	return c.doubt.since != 0 && c.doubt.ponged.first == 0 && (c.standby() == nil || c.now-c.doubt.since >= coldAfter)
}

// goLive starts the media once the owner's connection is ready.
func (c *Client) goLive() {
	s := c.active
	if s == nil || c.live == s || s.media == nil || !s.media.secured() {
		return
	}
	c.live = s
	s.media.startMedia()
	c.outgoing.setOpen(true)
	if c.config.OnRelay != nil {
		c.config.OnRelay(s.relay, c.route.Epoch)
	}
	if c.config.OnBitrate != nil {
		c.config.OnBitrate(c.videoBitrate())
	}
	c.wantKeyframe()
	c.setStatus(Connected)
	s.media.release(c.now)
}

// check runs the timers that watch the relays.
func (c *Client) check() {
	// A client that has itself stalled was silent too, so it starts its case afresh.
	if c.now-c.checked >= protocol.SuspectAfter {
		c.doubt.clear()
	}
	c.checked = c.now
	for _, s := range c.sessions {
		if s.relay == "" && c.now-s.dialled > welcomeTimeout {
			s.fail(errNoWelcome)
		}
		if s.relay != "" && (s.media == nil || !s.media.secured()) {
			if a := c.dialler.at(s.url); c.now-s.welcomed > setupTimeout<<min(a.stalls, mostSetupDoublings) {
				a.stalls++
				s.fail(errNoSetup)
			}
		}
	}
	c.retryOwner()
	suspect := c.suspectsOwner()
	if !suspect && !c.config.Testing.Lies {
		c.doubt.clear()
	} else {
		c.probe()
	}
	if c.live != nil && !suspect {
		c.setStatus(Connected)
	} else if c.Status() == Connected {
		c.setStatus(Reconnecting)
	}
	c.arrange()
}
