package client

import (
	"slices"

	"github.com/brightbay/brightrelay/internal/clienthooks"
	"github.com/brightbay/brightrelay/internal/control/protocol"
)

// A still screen sends nothing, so a recorder needs other signs that one is lost.

func (c *Client) watchScreens() {
	watcher, watches := c.network.(clienthooks.ScreenWatcher)
	if !watches || c.live == nil {
		return
	}
	for _, t := range c.live.offered {
		if t.Source == Screen && (c.live.endpoint.Lacks(t.Track) || slices.Contains(c.paused, pausedVideo{t.member, Screen})) {
			watcher.LacksScreen(t.member)
		}
	}
}

// tellOfLostScreen takes the newest packet of our screen that the relay has. A moving screen's is new each time.
func (c *Client) tellOfLostScreen(s *socket, newest *uint16) {
	before := s.screenSeq
	if s.screenSeq = newest; newest != nil && before != nil && *newest == *before && c.live != nil && c.live.endpoint.SentAfter(Stream{Track: Screen}, *newest) {
		s.send(protocol.Message{Type: protocol.TypeScreenLost, Seq: *newest})
	}
}

func (c *Client) noteLostScreen(member string, after uint16) {
	if c.live == nil {
		return
	}
	for _, t := range c.live.offered {
		if t.Source == Screen && t.member == member {
			c.live.endpoint.NoteLost(t.Track, after)
		}
	}
}
