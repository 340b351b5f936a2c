package client

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/brightbay/brightrelay/internal/client/failover"
	"github.com/brightbay/brightrelay/internal/control/protocol"
)

const (
	// tickEvery is fine enough for all the machine's timers.
	tickEvery = 50 * time.Millisecond
	// recheckAfter is a silence that spans two of the owner's keepalives.
	recheckAfter = 250 * time.Millisecond
)

var (
	errNoWelcome = errors.New("the node did not answer")
	errNoSetup   = errors.New("the media connection did not come up")
)

// step tells the machine of an event, and does what it says. It reports whether that is to end the stay.
func (c *Client) step(event failover.Event) (ends bool) {
	if c.Status() == Closed || c.preparing {
		return false
	}
	actions := c.machine.Step(c.now, event)
	for _, action := range actions {
		ends = ends || action.Kind == failover.End
		c.do(action)
	}
	if !c.machine.Assumes() {
		c.epoch = c.machine.Route().Epoch
	}
	if len(actions) > 0 {
		c.showPeople()
	}
	c.bondSockets()
	c.goLive()
	if c.live != nil && c.flowing {
		c.setStatus(Connected)
	}
	return ends
}

func (c *Client) do(action failover.Action) {
	switch action.Kind {
	case failover.Dial:
		c.dial(action)
	case failover.HangUp:
		if action.Reason == failover.Stalled {
			c.noteFailure(action.URL, errNoWelcome)
		}
		c.sockets[action.URL].close()
		delete(c.sockets, action.URL)
	case failover.Open:
		c.connections = append(c.connections, c.openConnection(action.Relay, action.Connection))
	case failover.Close:
		if action.Reason == failover.Stalled {
			if c.noteFailure(action.Relay, errNoSetup); c.connectionWith(action.Relay) == c.used {
				c.chooser.Stalled(c.now)
			}
		}
		c.disconnect(c.connectionWith(action.Relay))
	case failover.Keep:
		media := c.connectionWith(action.Relay)
		media.keep()
		c.stopUsing(media)
	case failover.Use:
		c.used = c.connectionWith(action.Relay)
		c.used.kept = false
		c.epoch++ // unless a relay has said which
	case failover.SendSwitched:
		c.sockets[action.URL].send(protocol.Message{Type: protocol.TypeSwitched, Epoch: action.Epoch})
	case failover.SendSearching:
		c.sockets[action.URL].send(protocol.Message{Type: protocol.TypeSearching})
	case failover.SendReopen:
		c.sockets[action.URL].send(protocol.Message{Type: protocol.TypeReopen, Relay: action.Relay})
	case failover.Flowing:
		c.flowing = true
	case failover.Interrupted:
		c.flowing = false
		c.interrupt()
	case failover.End:
	}
}

func (c *Client) noteFailure(where string, err error) {
	err = fmt.Errorf("%s: %w", where, err)
	c.lastErr.Store(&err)
}

func (c *Client) interrupt() {
	if c.Status() == Connected {
		c.setStatus(Reconnecting)
	}
}

func (c *Client) connectionWith(relay string) *connection {
	for _, media := range c.connections {
		if media.relay == relay {
			return media
		}
	}
	return nil
}

func (c *Client) disconnect(media *connection) {
	// Poll may be ranging over the old slice.
	c.connections = slices.DeleteFunc(slices.Clone(c.connections), func(other *connection) bool { return other == media })
	media.close()
	c.stopUsing(media)
}

func (c *Client) stopUsing(media *connection) {
	if media != c.used {
		return
	}
	if media.endpoint != nil {
		media.endpoint.Flush()
	}
	c.used, c.live = nil, nil
	c.outgoing.setOpen(false)
	c.keepPauses(nil)
	c.interrupt()
}

// goLive starts the media once the owner's connection is ready.
func (c *Client) goLive() {
	media := c.used
	if media == nil || c.live == media || !media.secured() || media.awaitsRelay {
		return
	}
	c.live, media.delivery.heardAt, media.delivery.unheard = media, c.now, 0
	c.chooser.Connected()
	media.lastHeard = max(media.lastHeard, c.now)
	media.startMedia()
	c.outgoing.setOpen(true)
	if c.config.OnRelay != nil {
		c.config.OnRelay(media.relay, c.epoch)
	}
	for _, video := range []Source{Camera, Screen} {
		if bps := media.endpoint.Target(video); bps > 0 {
			c.setBitrate(video, bps)
		}
		c.wantKeyframes(video)
	}
}

// tick gives the machine a reading of the owner's connection, and runs its timers.
func (c *Client) tick() {
	c.ticked = c.now
	c.sayWishes()
	c.settleSockets()
	if media := c.live; media != nil {
		reading := failover.Event{Kind: failover.Quiet, Relay: media.relay}
		if media.lastHeard > media.lastRead {
			reading.Kind, media.lastRead = failover.Heard, media.lastHeard
		}
		c.step(reading)
		// If the client's address has changed, a check is what brings the media back.
		if c.now-media.lastHeard >= recheckAfter {
			for _, each := range c.connections {
				each.sendCheck(c.now)
			}
		}
	}
	if c.conduct.Lies {
		c.redialStandby()
	}
	c.step(failover.Event{Kind: failover.Tick})
	c.chooseTransport()
}

// redialStandby gives a liar its next chance, since the lie is part of a dial.
func (c *Client) redialStandby() {
	if standbys := c.machine.Route().Standbys; len(standbys) > 0 {
		if s := c.socketWith(standbys[0].ID); s != nil {
			c.step(failover.Event{Kind: failover.Disconnected, URL: s.url})
		}
	}
}

// routeToFollow is a relay's route in the form that the machine takes.
func (c *Client) routeToFollow(route protocol.Route) protocol.Route {
	if c.conduct.NoStandby {
		route.Standbys = nil
	}
	route.Owner.URL = baseURL(route.Owner.URL)
	for i := range route.Standbys {
		route.Standbys[i].URL = baseURL(route.Standbys[i].URL)
	}
	return route
}

// baseURL gives a node one spelling, so that it gets one socket.
func baseURL(url string) string { return strings.TrimSuffix(url, "/") }
