// Package peer is a person in a lesson: stock pion/webrtc, driven as docs/protocol.md says.
package peer

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/brightbay/brightrelay/tools/audit/link"
	"github.com/brightbay/brightrelay/tools/audit/record"
)

const (
	step           = 10 * time.Millisecond
	retryPause     = 250 * time.Millisecond
	mediaTimeout   = 2 * time.Second
	dialTimeout    = 2 * time.Second
	searchInterval = 500 * time.Millisecond
	ownerTries     = 3
	leaveTime      = 300 * time.Millisecond // For "leave" to cross the link.
)

// Habits are the ways in which clients differ.
type Habits struct {
	VideoBPS     int
	NACKInterval time.Duration
	Greedy       bool // Also asks for packets that it has.
	Odd          bool // Sends CSRCs, padding, and packets with no extension.
	Plain        bool // Leaves out the tracks parameter, as the Go client does by default.
	Shares       bool // Also sends a screen's sound, on the m-line that a relay adds for it.
	Muted        Muted
	// Patient, if it is set, says when not to give up a silent owner, as the smallest client never does.
	Patient func() bool
	// Stubborn is how long it goes on after a final error, so that it is the relay that stops the media.
	Stubborn time.Duration
}

// Muted names the tracks on which a client sends nothing.
type Muted struct {
	Audio bool `json:"audio_muted"`
	Video bool `json:"video_muted"`
}

type state struct {
	Muted
	ScreenAudio bool      `json:"screen_audio,omitempty"`
	Denials     [3]uint32 `json:"denials"`
}

// heedsAll claims to have switched off for every mute to come. A member sends on through each, so it is the relay that stops the media.
var heedsAll = [3]uint32{math.MaxUint32, math.MaxUint32, math.MaxUint32}

// Kinds lists them.
func (m Muted) Kinds() (kinds []record.Kind) {
	if m.Audio {
		kinds = append(kinds, record.Audio)
	}
	if m.Video {
		kinds = append(kinds, record.Video)
	}
	return kinds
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
	seen     route // The highest that a relay has sent.
	sessions map[string]*session
	retryAt  map[string]time.Time
	refused  time.Time
	stubborn time.Duration
	lastDial time.Time
	nextURL  int
	mail     correspondence
}

// Standing is the relays that a client's route names.
type Standing struct {
	Owner, Standby string
	Settled        bool        // It is connected to all.
	Playing        bool        // Something from the owner has been played.
	LastMessage    record.Time // On the owner's socket.
}

// Standing may be called while the client runs.
func (c *Client) Standing() Standing {
	if standing := c.standing.Load(); standing != nil {
		return *standing
	}
	return Standing{}
}

// Voices counts those whom the client hears. It may be called while the client runs.
func (c *Client) Voices() (most int) {
	for socket := range c.taps.Range {
		most = max(most, socket.(*tap).voices())
	}
	return most
}

// Run stays in the lesson until ctx ends or a relay ends the stay.
func (c *Client) Run(ctx context.Context) {
	c.id, c.began, c.events = rand.Text(), time.Now(), make(chan event, 64)
	c.sessions, c.retryAt = map[string]*session{}, map[string]time.Time{}
	c.stubborn, c.Dialer.pinged = c.Habits.Stubborn, c.notePing
	c.mail.Person, c.mail.Epochs, c.mail.received = c.Person, map[uint64]record.Time{}, map[string]uint64{}
	warm := newWarm(c)
	defer warm.closeConnections()
	defer c.leave()
	ticker := time.NewTicker(step)
	defer ticker.Stop()
	for c.refused.IsZero() || time.Since(c.refused) < c.stubborn {
		select {
		case <-ctx.Done():
			return
		case e := <-c.events:
			if c.sessions[e.from.url] == e.from && c.note(e) {
				warm.handle(e)
			}
		case <-ticker.C:
		}
		c.correspond()
		if c.refused.IsZero() {
			warm.step()
		} else if c.stubborn > 0 {
			warm.linger()
		}
	}
}

// note records a message, and reports whether the client still heeds it.
func (c *Client) note(e event) bool {
	s, now := e.from, c.Recorder.Now()
	s.lastMessage = now
	switch e.Type {
	case "route":
		if e.Route.above(c.seen) {
			c.seen = e.Route
		}
		seen := record.Route{At: now, Since: c.Since, Room: c.Room, Owner: e.Route.Owner.ID, Epoch: e.Route.Epoch}
		c.Recorder.Edit(func(r *record.Record) { r.Routes = append(r.Routes, seen) })
	case "welcome":
		s.relay = e.Relay
		s.send(message{Type: "state", State: state{c.Habits.Muted, c.Habits.Shares, heedsAll}})
	case "value":
		c.takeValue(s, e.Value)
	case "token":
		c.Token = e.Token
	case "paused", "resumed":
		c.trace(e.Type, s.url)
	case "error":
		c.trace(e.Error.Code, s.url+": "+e.Error.Message)
		if e.Error.Final && c.refused.IsZero() {
			c.refused = time.Now()
			if e.Error.Code == "replaced" { // They are still a member, so a relay would be right to heed them.
				c.stubborn = 0
			}
			refusal := record.Refusal{Person: c.Person, At: now, Code: e.Error.Code}
			c.Recorder.Edit(func(r *record.Record) { r.Refusals = append(r.Refusals, refusal) })
		}
	}
	if c.refused.IsZero() {
		return true
	}
	if e.Type == "welcome" || e.Type == "error" || e.Type == ended {
		c.noteAttach(e)
	}
	return false
}

func (c *Client) notePing() {
	ping := record.Ping{Person: c.Person, At: c.Recorder.Now()}
	c.Recorder.Edit(func(r *record.Record) { r.Pings = append(r.Pings, ping) })
}

func (c *Client) leave() {
	c.Recorder.Edit(func(r *record.Record) { r.Correspondents = append(r.Correspondents, c.mail.Correspondent) })
	for socket := range c.taps.Range {
		_ = socket.(*tap).Close() // "leave" must be true when it is said.
	}
	for _, s := range c.sessions {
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

// dialNext opens a socket at the next node that has none and is not skipped, at most once in each searchInterval.
func (c *Client) dialNext(skip func(url string) bool, open func(url string)) {
	if time.Since(c.lastDial) < searchInterval {
		return
	}
	for range c.URLs {
		url := c.URLs[c.nextURL%len(c.URLs)]
		c.nextURL++
		if c.sessions[url] == nil && !skip(url) {
			c.lastDial = time.Now()
			open(url)
			return
		}
	}
}

// dial returns nil if there is a socket to url already, or one has just ended.
func (c *Client) dial(url, query string) *session {
	if url == "" || c.sessions[url] != nil || time.Now().Before(c.retryAt[url]) {
		return nil
	}
	if c.seen.Epoch > 0 {
		query += fmt.Sprintf("&seen=%d.%d", c.seen.Epoch, c.seen.Revision)
	}
	c.trace("dial", url+"?"+query)
	s := &session{url: url, query: query, outbox: make(chan message, 256), dialled: time.Now()}
	s.ctx, s.close = context.WithCancel(context.Background())
	c.sessions[url] = s
	go c.serve(s, c.Token)
	return s
}

func (c *Client) welcomedBy(relay place) *session {
	if s := c.sessions[relay.URL]; s != nil && !s.welcomed.IsZero() {
		return s
	}
	return nil
}

// connect makes a PeerConnection whose packets are recorded.
func (c *Client) connect(relay string) (*media, error) {
	socket, err := newTap(c.Dialer.Local, c.Link, c.Recorder, record.Session{Person: c.Person, Relay: relay, Opened: c.Recorder.Now()})
	if err != nil {
		return nil, err
	}
	c.taps.Store(socket, nil)
	return newMedia(socket, c.Habits)
}

func (c *Client) trace(what string, detail any) {
	slog.Debug(what, "at", c.Recorder.Now().Round(time.Millisecond), "who", c.Person, "detail", detail)
}
