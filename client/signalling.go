package client

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/brightbay/brightrelay/internal/client/failover"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/track"
)

// join is what all the client's dials say.
func (c *Client) join() protocol.Join {
	return protocol.Join{
		Token: c.token, Client: c.id, Age: max(0, Now()-c.began),
		Tracks: c.layout(), Standbys: true, Keeps: !c.conduct.NoStandby, Hello: !c.conduct.NoChannel,
		Features: protocol.Features{
			Adaptive: c.adaptive(), Reports: c.conduct.ReportsOnRequest, RED: true, Copies: c.sendsCopies(), Messages: true, Denials: true, AV1: c.config.playsAV1(),
			MoreSources: c.config.MoreSources,
		},
	}
}

func (c *Client) dial(dial failover.Action) {
	s, join := newSocket(dial.URL), c.join()
	if c.sockets[s.url] = s; c.room == "" && !slices.Contains(c.firstDials, s.url) {
		c.firstDials = append(c.firstDials, s.url)
	}
	join.Connection, join.Unreached, join.Seen = dial.Connection, dial.Unreached, c.machine.Seen()
	join.Seen.First = join.Seen.Revision != 0 && c.room == "" && join.Age < longestJoinSleep
	owner := c.machine.Route().Owner
	if c.conduct.Lies && s.url != owner.URL {
		join.Unreached = owner.ID
	}
	if c.dials++; !c.conduct.NoChannel {
		join.Socket = c.dials
	}
	if p := c.prepared; p != nil && p.url == s.url {
		join.Prepared = p.media.id
	}
	s.join, s.bond.Socket, s.dialledAt, s.keptUpAt = join, join.Socket, c.now, c.now
	if join.Prepared != "" {
		s.useChannel(c.prepared.media)
	}
	// A connection's channel carries the dial once it is up, but a kept one's relay may have restarted.
	if carrier := c.connectionWith(c.machine.RelayAt(s.url)); join.Hello && (carrier == nil || !carrier.secured() || carrier.kept && s.url == owner.URL) {
		c.requestTicket(s)
	}
	c.running.Go(func() {
		err := s.run(c.network, c.config.TLS, join, func() { c.mail.Post(s.useWebSocket) }, func(m protocol.Message) {
			c.mail.Post(func() { c.receiveByWebSocket(s, m) })
		})
		c.mail.Post(func() { c.loseWebSocket(s, err) })
	})
}

// holds is false once the client has hung a socket up.
func (c *Client) holds(s *socket) bool { return c.sockets[s.url] == s }

// socketWith is the socket that a relay has welcomed.
func (c *Client) socketWith(relay string) *socket {
	for _, s := range c.sockets {
		if s.relay == relay && relay != "" {
			return s
		}
	}
	return nil
}

func (c *Client) ownerSocket() *socket { return c.socketWith(c.machine.Route().Owner.ID) }

func (c *Client) receive(s *socket, m protocol.Message) {
	if !c.holds(s) {
		return
	}
	switch m.Type {
	case protocol.TypeRoute:
		c.step(failover.Event{Kind: failover.Routed, URL: s.url, Route: c.routeToFollow(*m.Route)})
		s.epoch = m.Route.Epoch
		c.showPeople()
	case protocol.TypeWelcome:
		c.welcomed.Store(&[2]string{m.Room, m.Member})
		if s.relay, c.room, c.member = m.Relay, m.Room, m.Member; m.Connection == s.join.Connection && s.via != nil {
			s.dropTicket()
		}
		c.step(failover.Event{Kind: failover.Welcomed, URL: s.url, Relay: m.Relay, Connection: m.Connection})
		if media := c.connectionWith(m.Relay); media != nil {
			media.servers = m.ICEServers
		}
		c.sendState(s)
		if len(c.said.views) > 0 {
			c.sendViews(s)
		}
		if s == c.ownerSocket() {
			c.keepPauses(nil) // it repeats those that still hold
		}
	case protocol.TypeQueued:
		if s.ticket != nil {
			s.ticket.enough.Store(true)
		}
		c.step(failover.Event{Kind: failover.Queued, URL: s.url})
	case protocol.TypeIsolated:
		c.step(failover.Event{Kind: failover.Isolated, URL: s.url})
	case protocol.TypeError:
		if m.Error.Code != protocol.CodeElsewhere {
			c.noteFailure(s.url, m.Error)
		}
		if c.step(failover.Event{Kind: failover.Refused, URL: s.url, Code: m.Error.Code, Final: m.Error.Final}) {
			c.end(m.Error)
		}
	default:
		c.step(failover.Event{Kind: failover.Spoke, URL: s.url})
		c.take(s, m)
	}
}

// take handles the messages that have no bearing on where the room is.
func (c *Client) take(s *socket, m protocol.Message) {
	fromOwner := s == c.ownerSocket()
	switch m.Type {
	case protocol.TypeOffer:
		c.answer(s, m)
	case protocol.TypeRoster:
		s.people, s.lesson = append([]Person{}, slices.Concat(m.People, m.Waiting)...), m.Lesson
		if fromOwner {
			c.keepPauses(m.People) // a pause ends with its member's stay, and the relay does not say so
		}
		c.showPeople()
	case protocol.TypePaused, protocol.TypeResumed:
		if fromOwner {
			c.setPaused(c.pausedVideo(m), m.Type == protocol.TypePaused)
		}
	case protocol.TypeValue:
		if fromOwner {
			c.messages.socket = s
			c.receiveMessageValue(socketUplink{c, s}, m.Value)
		}
	case protocol.TypeQuality:
		if fromOwner {
			c.noteQuality(m.Quality)
			c.chooseCopies(m.Quality)
			c.tellOfLostScreen(s, m.Quality.ScreenSeq)
		}
		c.messages.uplinkBps = cmp.Or(m.Quality.UplinkEstimateBps, c.messages.uplinkBps)
		if fromOwner && c.config.OnQuality != nil {
			c.config.OnQuality(*m.Quality)
		}
	case protocol.TypeScreenLost:
		if fromOwner {
			c.noteLostScreen(m.Member, m.Seq)
		}
	case protocol.TypeNeeds:
		if fromOwner && c.adaptive() {
			c.conduct.OnNeeds(protocol.SetOfNeeds(m.Needs))
		}
	case protocol.TypeToken:
		c.token = m.Token
	default: // a newer relay's
	}
}

func (c *Client) answer(s *socket, offer protocol.Message) {
	answer := protocol.Message{Type: protocol.TypeAnswer, ID: offer.ID}
	var hello protocol.Hello
	if media := c.connectionWith(s.relay); media != nil && offer.SDP != "" {
		media.awaitsRelay = media.awaitsRelay || s.join.Hello && media.local.Fingerprint == ""
		if answer.SDP = c.negotiate(media, ownPart(offer)); answer.SDP == "" {
			return
		}
		media.growBond(offer.ICEServers)
		hello = media.hello
	}
	s.postHello(hello)
	for _, standby := range offer.Standbys {
		c.step(failover.Event{Kind: failover.Offered, Relay: standby.Relay, Connection: standby.Connection})
		if media := c.connectionWith(standby.Relay); media != nil && media.id == standby.Connection {
			media.servers = standby.ICEServers
			if sdp := c.negotiate(media, standby); sdp != "" {
				answer.Standbys = append(answer.Standbys, protocol.StandbySDP{Relay: standby.Relay, SDP: sdp})
			}
		}
	}
	s.send(answer)
}

func ownPart(offer protocol.Message) protocol.StandbySDP {
	return protocol.StandbySDP{SDP: offer.SDP, Publish: offer.Publish, Tracks: offer.Tracks, Streams: offer.Streams}
}

// negotiate returns a connection's answer, or fails the connection and returns "".
func (c *Client) negotiate(media *connection, offer protocol.StandbySDP) string {
	sdp, err := media.answer(offer)
	if err != nil {
		media.fail(fmt.Errorf("answer an offer: %w", err))
	}
	return sdp
}

func (c *Client) showPeople() {
	s := c.ownerSocket()
	// A standby's socket may have died long ago, so its roster counts only once it has announced the takeover.
	if s == nil || s.epoch < c.machine.Route().Epoch || s.people == nil {
		return
	}
	if c.showLesson(s.lesson); slices.Equal(c.people, s.people) {
		return
	}
	c.obeyPermissions(s.people)
	if c.people = s.people; c.config.NoVideo {
		c.hideVideos()
	}
	if c.config.OnPeople != nil {
		c.config.OnPeople(slices.Clone(c.people))
	}
}

type pausedVideo struct {
	member string
	video  Source
}

// pausedVideo names the video of a message as its packets do.
func (c *Client) pausedVideo(m protocol.Message) pausedVideo {
	if m.Track == "" || c.layout() == track.Plain {
		return pausedVideo{m.Member, Camera}
	}
	return pausedVideo{m.Member, m.Track}
}

// keepPauses ends the pauses of everyone but these people.
func (c *Client) keepPauses(people []Person) {
	for _, v := range slices.Clone(c.paused) {
		c.setPaused(v, slices.ContainsFunc(people, func(p Person) bool { return p.Member == v.member }))
	}
}

func (c *Client) setPaused(v pausedVideo, paused bool) {
	if slices.Contains(c.paused, v) == paused {
		return
	}
	if paused {
		c.paused = append(c.paused, v)
	} else {
		c.paused = slices.DeleteFunc(c.paused, func(other pausedVideo) bool { return other == v })
	}
	if v.video == Camera && c.config.OnVideoPaused != nil {
		c.config.OnVideoPaused(v.member, paused)
	}
	if c.config.OnTrackPaused != nil {
		c.config.OnTrackPaused(v.member, v.video, paused)
	}
}
