package client

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/protocol"
	"github.com/brightbay/brightrelay/internal/wire"
)

// session is one WebSocket and one media connection to one relay.
type session struct {
	client            *Client
	url               string
	socket            *socket
	dialled, welcomed time.Duration

	relay   string // from its welcome
	dropped bool
	media   *connection // from its first offer

	people  []Person
	paused  []string // members
	unheard bool
}

func (c *Client) dial(url string) {
	s := &session{client: c, url: url, socket: newSocket(), dialled: c.now}
	c.sessions = append(c.sessions, s)
	join := protocol.Join{Token: c.token, Client: c.id, Age: max(0, Now()-c.began), Presets: true}
	c.sockets.Go(func() {
		err := s.socket.run(c.network, c.config.TLS, url, join, func(m protocol.Message) {
			c.mail.Post(func() { s.receive(m) })
		})
		c.mail.Post(func() { s.fail(err) })
	})
}

func (s *session) receive(m protocol.Message) {
	if s.dropped {
		return
	}
	c := s.client
	switch m.Type {
	case protocol.TypeRoute:
		c.follow(*m.Route)
	case protocol.TypeWelcome:
		s.welcome(m.Relay)
	case protocol.TypeOffer:
		s.answer(m)
	case protocol.TypeRoster:
		s.setPeople(m.People)
	case protocol.TypePaused, protocol.TypeResumed:
		s.setPaused(m.Member, m.Type == protocol.TypePaused)
	case protocol.TypeQuality:
		if s == c.active && c.config.OnQuality != nil {
			c.config.OnQuality(*m.Quality)
		}
	case protocol.TypeUnheard, protocol.TypeHeard:
		s.unheard = m.Type == protocol.TypeUnheard
	case protocol.TypeIsolated:
		if c.standby() == nil {
			c.dialAnother()
		}
	case protocol.TypeToken:
		c.token = m.Token
	case protocol.TypePong:
		if s == c.standby() {
			c.doubt.pong(c.now, m.ID)
		}
	case protocol.TypeError:
		s.refused(m.Error)
	default: // a newer relay's
	}
}

func (s *session) welcome(relay string) {
	c := s.client
	// A relay keeps one session for each client, so an earlier one is over.
	c.dropIf(func(earlier *session) bool { return earlier.relay == relay })
	s.relay, s.welcomed = relay, c.now
	if s.client.state != (TrackState{}) {
		s.sendState()
	}
	if c.active == nil && s == c.standby() {
		// The client's own outage may just have ended, so the owner gets a fresh chance.
		c.ownerlessSince, c.ownerRetries = c.now, protocol.OwnerRetries
		c.dialler.forgive(c.route.Owner.URL)
	}
	if !c.wants(relay) {
		s.fail(fmt.Errorf("%s no longer serves the room", relay))
	}
	c.arrange()
}

func (s *session) answer(offer protocol.Message) {
	if s.media == nil {
		s.media = newConnection(s, wire.Tracks(offer.Preset))
	}
	sdp, err := s.media.answer(offer.SDP, offer.Streams)
	if err != nil {
		s.fail(fmt.Errorf("answer an offer: %w", err))
		return
	}
	s.socket.send(protocol.Message{Type: protocol.TypeAnswer, ID: offer.ID, SDP: sdp})
}

func (s *session) sendState() {
	if state := s.client.state; s.relay != "" {
		s.socket.send(protocol.Message{Type: protocol.TypeState, State: &state})
	}
}

func (s *session) setPeople(people []Person) {
	s.people = people
	// A pause ends with its member's stay, and the relay does not say so.
	for _, member := range slices.Clone(s.paused) {
		s.setPaused(member, slices.ContainsFunc(people, func(p Person) bool { return p.Member == member }))
	}
	s.client.showPeople()
}

func (s *session) setPaused(member string, paused bool) {
	if slices.Contains(s.paused, member) == paused {
		return
	}
	if paused {
		s.paused = append(s.paused, member)
	} else {
		s.paused = slices.DeleteFunc(s.paused, func(m string) bool { return m == member })
	}
	if c := s.client; s == c.active && c.config.OnVideoPaused != nil {
		c.config.OnVideoPaused(member, paused)
	}
}

func (s *session) refused(err *Error) {
	c := s.client
	// A standby may not know a new signing key yet, which must not end a lesson.
	tolerated := err.Code == CodeBadToken && c.active != nil && c.active != s
	if err.Final && !tolerated {
		c.end(err)
	} else {
		s.fail(err)
	}
}

// fail ends a session that the client did not choose to end.
func (s *session) fail(err error) {
	if s.dropped {
		return
	}
	c := s.client
	if refusal, ok := errors.AsType[*Error](err); !ok || refusal.Code != protocol.CodeElsewhere {
		err = fmt.Errorf("%s: %w", s.url, err)
		c.lastErr.Store(&err)
	}
	c.dialler.failed(c.now, s.url, c.now-s.dialled)
	c.drop(s)
	c.arrange()
}

func (c *Client) dropIf(unwanted func(*session) bool) {
	for _, s := range slices.Clone(c.sessions) {
		if unwanted(s) {
			c.drop(s)
		}
	}
}

func (c *Client) drop(s *session) {
	s.dropped = true
	// Poll may be ranging over the old slice.
	c.sessions = slices.DeleteFunc(slices.Clone(c.sessions), func(other *session) bool { return other == s })
	s.socket.close()
	if s.media != nil {
		s.media.close()
	}
	if s == c.active {
		c.ownerRetries = protocol.OwnerRetries
	}
	if s == c.live {
		c.live, c.ownerRetries = nil, 0 // the lesson is interrupted, and has no time for them
		c.outgoing.setOpen(false)
	}
	if s == c.active {
		for _, member := range slices.Clone(s.paused) {
			s.setPaused(member, false)
		}
		c.active, c.ownerlessSince = nil, c.now
		if c.route.Revision == 0 && c.route.Owner.ID == s.relay {
			c.route.Epoch-- // it was inferred and never confirmed, so it must not outrank a relay's word
		}
	}
}

func (c *Client) showPeople() {
	if c.active == nil || c.active.people == nil || slices.Equal(c.people, c.active.people) {
		return
	}
	c.people = c.active.people
	if c.config.OnPeople != nil {
		c.config.OnPeople(slices.Clone(c.people))
	}
}
