package client

import (
	"cmp"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/track"
)

// sayPerView keeps even the longest list of views under half of the bytes that a relay takes.
const sayPerView = 2 * time.Millisecond

// said is the state and the views that the relays were last told, and when they may be told again.
// A program may set either as often as it likes, but a relay ends a session that says too much.
type said struct {
	state            *TrackState
	views            []protocol.View
	stateAt, viewsAt time.Duration
}

// sayWishes tells the relays what has changed, at once unless they have just been told.
func (c *Client) sayWishes() {
	said := &c.said
	if state, known := c.stateToSay(); known && (said.state == nil || *said.state != state) && c.now >= said.stateAt {
		said.state, said.stateAt = new(state), c.now+tickEvery
		for _, s := range c.sockets {
			c.sendState(s)
		}
	}
	if !slices.Equal(said.views, c.views) && c.now >= said.viewsAt {
		said.views, said.viewsAt = c.views, c.now+max(tickEvery, time.Duration(len(c.views))*sayPerView)
		for _, s := range c.sockets {
			c.sendViews(s)
		}
	}
}

// stateToSay adds what the client has been told of a recording and of its denials, which is not the program's to say.
func (c *Client) stateToSay() (state TrackState, known bool) {
	if c.state != nil {
		state = *c.state
	}
	state.Told = c.lesson.Recording
	state.Denials = *cmp.Or(c.denials, &track.Denials{})
	return state, c.state != nil || c.said.state != nil || state != TrackState{}
}

// sendState and sendViews give every socket the same, so that a change that is taken back leaves none behind.
func (c *Client) sendState(s *socket) {
	if c.said.state != nil && s.relay != "" {
		s.send(protocol.Message{Type: protocol.TypeState, State: new(*c.said.state)})
	}
}

func (c *Client) sendViews(s *socket) {
	if s.relay != "" {
		s.send(protocol.Message{Type: protocol.TypeView, Views: c.said.views})
	}
}
