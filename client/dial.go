package client

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/protocol"
)

// redial dials a node unless it has a session, or failed a moment ago.
func (c *Client) redial(url string) bool {
	if c.now < c.dialler.at(url).due || slices.ContainsFunc(c.sessions, func(s *session) bool { return s.url == url }) {
		return false
	}
	c.dial(url)
	return true
}

// dialAnother asks the next of the known nodes where the room is.
func (c *Client) dialAnother() {
	d := &c.dialler
	if c.now < d.anotherDue {
		return
	}
	for range d.known {
		url := d.known[d.turn%len(d.known)]
		d.turn++
		if url != c.route.Owner.URL && c.redial(url) {
			d.anotherDue = c.now + protocol.RedialAfter
			return
		}
	}
}

const (
	// The pause after a failure doubles between these, with each failure in a row.
	leastPause, mostPause = 250 * time.Millisecond, 2 * time.Second
	// soundSession is long enough that its end is news, and not a repeated failure.
	soundSession = welcomeTimeout
)

// dialler remembers the nodes, and how soon each may be tried again.
type dialler struct {
	known      []string
	turn       int
	anotherDue time.Duration
	nodes      map[string]*attempts
}

type attempts struct {
	due    time.Duration
	pause  time.Duration // zero if the last session did not fail
	stalls int           // sessions in a row whose media did not come up
}

func (d *dialler) at(url string) *attempts {
	if d.nodes[url] == nil {
		if d.nodes == nil {
			d.nodes = map[string]*attempts{}
		}
		d.nodes[url] = &attempts{}
	}
	return d.nodes[url]
}

// learn notes a route's relays, which are worth dialling at once whatever went before.
func (d *dialler) learn(route protocol.Route) {
	for _, relay := range []*protocol.Relay{&route.Owner, route.Standby} {
		if relay == nil {
			continue
		}
		d.forgive(relay.URL)
		if !slices.Contains(d.known, relay.URL) {
			d.known = append(d.known, relay.URL)
		}
	}
}

func (d *dialler) forgive(url string) { *d.at(url) = attempts{stalls: d.at(url).stalls} }

func (d *dialler) failed(now time.Duration, url string, lasted time.Duration) {
	a := d.at(url)
	if lasted >= soundSession {
		d.forgive(url)
		return
	}
	a.pause = min(mostPause, max(leastPause, 2*a.pause))
	a.due = now + a.pause
}
