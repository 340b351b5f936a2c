// Package client joins a Brightrelay lesson from Go. It publishes VP8 and Opus,
// and receives those and AV1. It keeps connections with the room's standby relays
// and moves there by itself, so a caller sees a relay's failure only as a short
// Reconnecting and a request for a keyframe.
//
// Join is all that most programs need. A program that runs thousands of clients
// can make them with New, give them a Network, and call Poll from a few threads.
//
// API is for an application's server, which makes the rooms and the tokens.
package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pion/rtp/codecs"
	"golang.org/x/time/rate"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/client/choice"
	"github.com/brightbay/brightrelay/internal/client/failover"
	"github.com/brightbay/brightrelay/internal/clienthooks"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/platform/mailbox"
	"github.com/brightbay/brightrelay/internal/platform/uptime"
	"github.com/brightbay/brightrelay/internal/track"
)

// leaveWait is how long Close waits for the relays to hear that the client left.
const leaveWait = time.Second

const longestJoinSleep = 20 * time.Second

var errSlept = errors.New("join: the machine slept before any relay had answered")

var errJoinGivenUp = errors.New("join: this client has given up; make a new one")

// Now reads the monotonic clock that this package's times are on.
func Now() time.Duration { return uptime.Now() }

// Client is one stay in a lesson. Its methods may be called from any goroutine,
// and from its callbacks, unless they say otherwise.
type Client struct {
	config    Config
	network   Network
	conduct   clienthooks.Conduct
	published []Source // one for each encoding
	id        string
	began     time.Duration
	strays    apiclient.Strays // of its calls as a tutor

	// Other goroutines reach the client through these.
	mail     mailbox.Mailbox
	work     chan struct{} // signals that Poll has some
	outgoing outgoing
	status   atomic.Int32
	welcomed atomic.Pointer[[2]string] // the room and the member
	lastErr  atomic.Pointer[error]
	joined   chan struct{} // closed at the first Connected
	done     chan struct{}
	err      error          // set before the status is Closed
	running  sync.WaitGroup // the sockets' goroutines

	ticketRequests *rate.Limiter

	// The rest belongs to the goroutine that polls.
	now, ticked  time.Duration
	token        string
	state        *TrackState // nil until it is set
	room, member string      // once a relay has said
	lesson       LessonState
	people       []Person
	denials      *track.Denials // its own, once a roster has shown them
	paused       []pausedVideo
	views        []protocol.View // all that are not Large; a sent message may share them
	said         said
	copying      copying
	messages     *messenger
	made         uint64 // endpoints so far
	dials        uint32
	firstDials   []string // their URLs, until the first welcome

	preparing bool         // so the machine stands still
	prepared  *preparation // or nil

	// The machine decides, and these follow its actions.
	machine     *failover.Machine
	chooser     choice.Chooser
	sockets     map[string]*socket // by URL
	connections []*connection
	used        *connection // the owner's
	live        *connection // the same, once it is secured
	epoch       uint64      // the least that it can be
	flowing     bool
}

// Join enters a lesson, and returns once media can flow. It tries until ctx ends
// or a relay refuses for good. After that ctx has no effect: call Close.
func Join(ctx context.Context, config Config) (*Client, error) {
	c, err := newOnSystem(config)
	if err != nil {
		return nil, err
	}
	return c.start(ctx)
}

func newOnSystem(config Config) (c *Client, err error) {
	network := &systemNetwork{}
	network.client, err = New(config, network)
	return network.client, err
}

// start polls on a goroutine of its own, and waits for the first Connected.
func (c *Client) start(ctx context.Context) (*Client, error) {
	c.messages.Read = clienthooks.Reader(ctx)
	go c.pollUntilDone()
	return c.awaitJoined(ctx)
}

func (c *Client) awaitJoined(ctx context.Context) (*Client, error) {
	select {
	case <-c.joined:
		return c, nil
	case <-c.done:
		return nil, cmp.Or(c.err, errJoinGivenUp)
	case <-ctx.Done():
		c.Close()
		if last := c.lastErr.Load(); last != nil {
			return nil, fmt.Errorf("join: %w; the last attempt failed with: %w", ctx.Err(), *last)
		}
		return nil, fmt.Errorf("join: %w", ctx.Err())
	}
}

// New returns a client that does nothing except when Poll is called.
func New(config Config, network Network) (*Client, error) {
	if len(config.URLs) == 0 || config.Token == "" {
		return nil, errors.New("a client needs URLs and a Token")
	}
	if !protocol.TokenPattern.MatchString(config.Token) {
		return nil, protocol.NewError(CodeBadToken, "a token has only letters, digits, and . _ -")
	}
	if err := checkURLs(config.URLs); err != nil {
		return nil, err
	}
	published, err := config.published()
	if err != nil {
		return nil, err
	}
	var conduct clienthooks.Conduct
	if director, ok := network.(clienthooks.Director); ok {
		conduct = director.Conduct()
	}
	work, wake := make(chan struct{}, 1), conduct.Wake
	if wake == nil {
		wake = mailbox.Ring(work)
	}
	return &Client{
		config: config, network: network, conduct: conduct, published: published,
		id: rand.Text(), began: Now(), token: config.Token, ticketRequests: rate.NewLimiter(rate.Every(requestEvery), requestBurst),
		machine: newMachine(config.URLs, conduct), messages: newMessenger(config.OnMessage), sockets: map[string]*socket{},
		mail: mailbox.Mailbox{Wake: wake}, work: work,
		outgoing: outgoing{payloaders: map[Stream]*codecs.VP8Payloader{}},
		joined:   make(chan struct{}), done: make(chan struct{}),
	}, nil
}

func newMachine(bases []string, conduct clienthooks.Conduct) *failover.Machine {
	var urls []string
	for _, base := range bases {
		urls = append(urls, baseURL(base))
	}
	machine := failover.New(Now(), urls, mathrand.Float64)
	if !conduct.NoStandby {
		machine.KeepConnections()
	}
	return machine
}

// Poll does the client's work and makes its callbacks, without blocking. Call it
// from one goroutine at a time: by the time that it returns, after a Flow has
// received, and when work is Pending. It is only for a client that New made.
func (c *Client) Poll(now time.Duration) (next time.Duration) {
	// With no route to show, a woken client would replace a device that has joined meanwhile.
	if !c.preparing && c.now != 0 && now-c.now > longestJoinSleep && c.machine.Seen().Revision == 0 {
		c.end(errSlept)
	}
	c.now = now
	c.mail.Run()
	if now >= c.ticked+tickEvery {
		c.tick()
		c.watchScreens()
	}
	c.flushMessages()
	next = c.ticked + tickEvery
	for _, media := range c.connections {
		next = min(next, media.tick(now), media.pollChannel(now))
	}
	if p := c.prepared; p != nil {
		next = min(next, p.media.tick(now), p.media.pollChannel(now))
	}
	if c.outgoing.drain(now, c.sink()) {
		next = min(next, c.live.tick(now))
	}
	return next
}

// Pending reports whether another goroutine has left work for Poll.
func (c *Client) Pending() bool { return c.mail.Pending() || c.outgoing.waiting.Load() }

func (c *Client) pollUntilDone() {
	timer := time.NewTimer(0)
	for c.Status() != Closed {
		select {
		case <-timer.C:
		case <-c.work:
		}
		timer.Reset(c.Poll(Now()) - Now())
	}
}

// SetTrackState tells the others what is muted, and whether a screen is shared: on the
// Screen track if one is published, and else as the video. Media that is written to a muted track is not sent.
func (c *Client) SetTrackState(state TrackState) {
	old := c.outgoing.setState(state)
	c.mail.Post(func() {
		c.state = new(c.outgoing.lastState()) // two calls may post in the other order than they set
		c.sayWishes()
		for _, video := range []Source{Camera, Screen} {
			if !old.Sends(video) && state.Sends(video) {
				c.wantKeyframes(video)
			}
		}
	})
}

// Leave ends the stay without waiting.
func (c *Client) Leave() { c.mail.Post(func() { c.end(nil) }) }

// Close ends the stay, and waits up to a second for the relays to hear of it.
// A callback must use Leave.
func (c *Client) Close() {
	c.Leave()
	<-c.done
	heard := make(chan struct{})
	go func() {
		c.running.Wait()
		close(heard)
	}()
	select {
	case <-heard:
	case <-time.After(leaveWait):
	}
}

// Identity returns the IDs that the token names. They are empty until a relay has accepted it.
func (c *Client) Identity() (room, member string) {
	if ids := c.welcomed.Load(); ids != nil {
		return ids[0], ids[1]
	}
	return "", ""
}

// Status says whether media can flow.
func (c *Client) Status() Status { return Status(c.status.Load()) }

// Done is closed when the stay has ended.
func (c *Client) Done() <-chan struct{} { return c.done }

// Err is the *Error with which a relay ended the stay, or else nil.
func (c *Client) Err() error {
	if c.Status() != Closed {
		return nil
	}
	return c.err
}

func (c *Client) setStatus(status Status) {
	old := Status(c.status.Swap(int32(status)))
	if old == status {
		return
	}
	if old == Joining && status == Connected {
		close(c.joined)
	}
	if c.config.OnStatus != nil {
		c.config.OnStatus(status)
	}
}

func (c *Client) end(err error) {
	if c.Status() == Closed {
		return
	}
	c.sayLeave()
	for _, media := range c.connections {
		media.pollChannel(c.now) // no media follows, as "leave" promises
		media.close()
	}
	c.discardPrepared()
	c.sockets, c.connections, c.used, c.live = nil, nil, nil, nil
	c.outgoing.setOpen(false)
	c.keepPauses(nil)
	c.messages.Close()
	c.err = err
	c.setStatus(Closed)
	close(c.done)
}
