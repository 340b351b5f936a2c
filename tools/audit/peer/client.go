// Package peer is a person in a lesson: stock pion/webrtc, driven as docs/protocol.md says.
package peer

import (
	"context"
	"crypto/rand"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/brightbay/brightrelay/tools/audit/link"
	"github.com/brightbay/brightrelay/tools/audit/record"
)

const (
	step         = 10 * time.Millisecond
	retryPause   = 250 * time.Millisecond
	mediaTimeout = 2 * time.Second
	dialTimeout  = 2 * time.Second
	leaveTime    = 300 * time.Millisecond // For "leave" to cross the link.
	// A removed client goes on for this long, so that it is the relay that stops the media.
	stubbornness = 1500 * time.Millisecond
)

// Habits are the ways in which clients differ.
type Habits struct {
	VideoBPS     int
	NACKInterval time.Duration
	Greedy       bool // Also asks for packets that it has.
	Odd          bool // Sends CSRCs, padding, and packets with no extension.
	OwnSSRCs     bool // Ignores its preset, as Firefox does.
}

// Client is one stay of one person.
type Client struct {
	record.Person
	Habits   Habits
	Dialer   Dialer
	Link     *link.Link
	Recorder *record.Recorder
	URLs     []string
	Token    string

	id       string
	began    time.Time
	events   chan event
	taps     sync.Map
	standing atomic.Pointer[Standing]

	route    route
	guessed  bool // The route was inferred from the standby's media.
	sessions map[string]*session
	retryAt  map[string]time.Time
	timeouts int // Sessions in a row whose media did not connect.
	doubt    suspicion
	search   search
}

// Standing is the relays that a client's route names.
type Standing struct {
	Owner, Standby string
	Settled        bool // It is connected to both.
}

// Standing may be called while the client runs.
func (c *Client) Standing() Standing {
	if standing := c.standing.Load(); standing != nil {
		return *standing
	}
	return Standing{}
}

// Run stays in the lesson until ctx ends or a relay ends the stay.
func (c *Client) Run(ctx context.Context) {
	c.id, c.began, c.events = rand.Text(), time.Now(), make(chan event, 64)
	c.sessions, c.retryAt = map[string]*session{}, map[string]time.Time{}
	c.search.ownerSince = c.began
	defer c.leave()
	ticker := time.NewTicker(step)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case e := <-c.events:
			if c.sessions[e.from.url] == e.from && !c.handle(e) {
				time.Sleep(stubbornness)
				return
			}
		case <-ticker.C:
		}
		c.keepSessions()
		c.watchOwner()
	}
}

func (c *Client) leave() {
	for _, s := range c.sessions {
		if m := s.media.Load(); m != nil {
			_ = m.tap.Close() // "leave" must be true when it is said.
		}
		s.send(message{Type: "leave"})
	}
	time.Sleep(leaveTime)
	for _, s := range c.sessions {
		s.close()
	}
	for key := range c.taps.Range {
		socket := key.(*tap)
		socket.edit(func() {
			log := socket.log
			c.Recorder.Edit(func(r *record.Record) { r.Sessions = append(r.Sessions, &log) })
		})
	}
}

// handle reports whether the stay goes on.
func (c *Client) handle(e event) bool {
	s := e.from
	s.opened = true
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
	case "token":
		c.Token = e.Token
	case "paused", "resumed":
		c.trace(e.Type, s.url)
	case "error":
		c.trace(e.Error.Code, s.url+": "+e.Error.Message)
		if e.Error.Final {
			refusal := record.Refusal{Person: c.Person, At: c.Recorder.Now(), Code: e.Error.Code}
			c.Recorder.Edit(func(r *record.Record) { r.Refusals = append(r.Refusals, refusal) })
			return false
		}
		fallthrough // An error is the last message, and the socket's end may be seconds behind it.
	case ended:
		c.drop(s, "ended")
		c.retryAt[s.url] = time.Now().Add(retryPause)
	}
	return true
}

// follow takes a route that a relay sent.
func (c *Client) follow(next route) {
	seen := record.Route{At: c.Recorder.Now(), Room: c.Room, Owner: next.Owner.ID, Epoch: next.Epoch}
	c.Recorder.Edit(func(r *record.Record) { r.Routes = append(r.Routes, seen) })
	if next.above(c.route) || c.guessed && next.Epoch == c.route.Epoch {
		c.guessed = false
		c.adopt(next)
	}
}

func (c *Client) adopt(next route) {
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

func (c *Client) named(url string) bool {
	return url == c.route.Owner.URL || url == c.route.Standby.URL
}

func (c *Client) open(url string) {
	if url == "" || c.sessions[url] != nil || time.Now().Before(c.retryAt[url]) {
		return
	}
	c.trace("dial", url)
	s := &session{url: url, outbox: make(chan message, 256), dialled: time.Now()}
	s.ctx, s.close = context.WithCancel(context.Background())
	c.sessions[url] = s
	go c.serve(s, c.Token)
}

func (c *Client) drop(s *session, why string) {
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
func (c *Client) keepSessions() {
	for url, s := range c.sessions {
		switch {
		case s.welcomed.IsZero():
			if time.Since(s.dialled) > c.tryLength(url) {
				c.drop(s, "no welcome")
			}
		case !c.named(url):
			c.drop(s, "not in the route")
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
	c.standing.Store(&Standing{c.route.Owner.ID, c.route.Standby.ID, settled})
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

func (c *Client) welcomedBy(relay place) *session {
	if s := c.sessions[relay.URL]; s != nil && !s.welcomed.IsZero() {
		return s
	}
	return nil
}

func (c *Client) trace(what string, detail any) {
	slog.Debug(what, "at", c.Recorder.Now().Round(time.Millisecond), "who", c.Person, "detail", detail)
}
