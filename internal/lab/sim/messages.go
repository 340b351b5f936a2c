package sim

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/scenario"
	"github.com/brightbay/brightrelay/internal/lab/standin"
	"github.com/brightbay/brightrelay/internal/track"
)

// reportEvery is the interval of a relay's `quality` messages.
const reportEvery = 2 * time.Second

// message stands in for one on the WebSocket. It takes half a round trip, and is never lost.
type message struct {
	due    time.Duration
	arrive func()
}

func (c *connection) signal(arrive func()) {
	c.messages = append(c.messages, message{c.person.lesson.now + c.person.roundTrip/2, arrive})
}

func (c *connection) deliverMessages() {
	for len(c.messages) > 0 && c.messages[0].due <= c.person.lesson.now {
		next := c.messages[0]
		c.messages = c.messages[1:]
		next.arrive()
	}
}

// reportLinks tells each of the SDK's stand-ins what the relay has measured of everyone's link.
func (l *lesson) reportLinks() {
	if l.now < l.reportDue || l.Rooms.Media.Client != scenario.SDK {
		return
	}
	l.reportDue = l.now + reportEvery
	links := make([]*standin.Link, len(l.people))
	for seat, p := range l.people {
		if c := p.connection; c != nil {
			last := c.sampled
			c.sampled = c.peer.Stats()
			links[seat] = &standin.Link{DownLoss: c.sampled.Down.LossSince(last.Down), UpLoss: c.sampled.Up.LossSince(last.Up), RTT: c.sampled.RTT}
			links[seat].LimitBps = c.sampled.LimitBps
		}
	}
	for seat, p := range l.people {
		if c := p.connection; c != nil {
			told, own := slices.Clone(links), *links[seat]
			own.LimitBps, told[seat] = c.sampled.UplinkEstimateBps, &own
			c.signal(func() { c.takeReport(told) })
		}
	}
}

func (c *connection) takeReport(links []*standin.Link) {
	viewer := c.person.standin
	views := func() (sizes []track.Size) {
		for _, from := range c.viewed {
			sizes = append(sizes, viewer.View(from.person.standin, track.Camera))
		}
		return sizes
	}
	before := views()
	if viewer.Report(links); !slices.Equal(before, views()) {
		c.signal(func() {
			for _, from := range c.viewed {
				c.subscribe(from)
			}
		})
	}
}
