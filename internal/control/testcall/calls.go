// Package testcall holds the calls of the page /check. Anybody may start one, so they are few and short, and are
// kept apart from the lessons: in a Hub of their own, under a key of their own, and never in the store. See journal/test-calls.md.
package testcall

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"net/http"
	"sync"
	"time"

	"github.com/brightbay/brightrelay/internal/control/lesson"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/control/quality"
	"github.com/brightbay/brightrelay/internal/control/signal"
	"github.com/brightbay/brightrelay/internal/control/token"
	"github.com/brightbay/brightrelay/internal/media"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

const (
	// Path is the page's, and the prefix of a test call's signalling.
	Path = "/check"
	// Lasts has time for a browser's question about the devices, and for a network that blocks UDP.
	Lasts = 2 * time.Minute
	// socketsPerCall has room for both members to dial again.
	socketsPerCall = 8
)

// Calls is one node's test calls, and their signal.Directory.
type Calls struct {
	Hub *signal.Hub

	config signal.Config
	self   protocol.Relay
	most   int

	mu    sync.Mutex
	rooms map[string]*room.Room
}

// Call is what a page needs to be both ends of one.
type Call struct {
	URL      string `json:"url"`
	Sender   string `json:"sender"`
	Receiver string `json:"receiver"`
}

// New takes the configuration of the node's own Hub, its URL, and how many calls it holds at once.
func New(config signal.Config, url string, most int) (*Calls, error) {
	c := &Calls{self: protocol.Relay{ID: config.Relay, URL: url + Path}, most: most, rooms: map[string]*room.Room{}}
	keys, err := token.NewKeyring(rand.Text() + rand.Text())
	config.Tokens, config.JudgesTokens, config.Rewrite, config.ReadRoom = keys, nil, nil, c.read
	config.Report, config.ObserveLink = func(quality.Entry) {}, func(media.PeerStats) {}
	config.MaxConnections = socketsPerCall * most
	c.config, c.Hub = config, signal.NewHub(config)
	c.Hub.Directory = c
	return c, err
}

// ServeHTTP starts a call.
func (c *Calls) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	if c.most == 0 {
		http.Error(w, "Test calls are switched off here.", http.StatusForbidden)
		return
	}
	c.endAbandoned()
	call, err := c.start()
	if err != nil {
		http.Error(w, "This server is too busy for a test call. Try again in two minutes.", http.StatusServiceUnavailable)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(call) // the page has gone
}

var errBusy = errors.New("no room for a test call")

func (c *Calls) start() (Call, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.rooms) >= c.most || c.config.Engine.Crowded() {
		return Call{}, errBusy
	}
	now := c.config.Clock.Now()
	r := room.New("check-"+rand.Text(), now)
	r.Owner, r.Revision = c.self.ID, 1
	enrol := func(id string) (string, error) {
		if err := r.SetMember(id, "", room.Student); err != nil {
			return "", err
		}
		member, _ := r.Member(id)
		return c.config.Tokens.Sign(token.Claims{Room: r.ID, Member: id, Incarnation: member.Incarnation, Expires: now.Add(Lasts)})
	}
	sender, senderErr := enrol("sender")
	receiver, receiverErr := enrol("receiver")
	c.rooms[r.ID] = &r
	time.AfterFunc(Lasts, func() { c.end(r.ID) })
	return Call{c.self.URL, sender, receiver}, errors.Join(senderErr, receiverErr)
}

// endAbandoned makes way for a call, by ending those that everyone has left.
func (c *Calls) endAbandoned() {
	c.mu.Lock()
	var joined []string
	for id, r := range c.rooms {
		if len(c.rooms) >= c.most && len(r.Clients) > 0 {
			joined = append(joined, id)
		}
	}
	c.mu.Unlock()
	for _, id := range joined {
		if len(c.Hub.Presence(id).Clients) == 0 {
			c.end(id)
		}
	}
}

func (c *Calls) end(id string) {
	if r, err := c.change(id, func(r *room.Room) { delete(c.rooms, r.ID) }); err == nil {
		c.Hub.Drop(id, r.Revision)
	}
}

// change returns a copy of the room after an edit.
func (c *Calls) change(id string, edit func(*room.Room)) (room.Room, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	r := c.rooms[id]
	if r == nil {
		return room.Room{}, store.ErrNotFound
	}
	edit(r)
	r.Revision++
	return r.Clone(), nil
}

func (c *Calls) read(_ context.Context, id string) (room.Room, error) {
	return c.change(id, func(*room.Room) {})
}

// Admit implements signal.Directory.
func (c *Calls) Admit(_ context.Context, claims token.Claims, client string, _ protocol.Seen) (room.Room, protocol.Route, error) {
	r, err := c.change(claims.Room, func(r *room.Room) { r.AddClients([]string{client}) })
	if err != nil {
		return r, protocol.Route{}, protocol.NewError(protocol.CodeNoRoom, "this test call is over")
	}
	route := protocol.Route{Epoch: r.Epoch, Revision: r.Revision, Owner: c.self}
	c.Hub.Apply(r, route)
	return r, route, nil
}

// Readmit implements signal.Directory.
func (c *Calls) Readmit(ctx context.Context, claims token.Claims, client string, seen protocol.Seen) (room.Room, protocol.Route, error) {
	return c.Admit(ctx, claims, client, seen)
}

// Holds implements signal.Directory. A test call has no other relay, which settles the methods below too.
func (*Calls) Holds(string, protocol.Join) bool { return true }

// Locate implements signal.Directory.
func (*Calls) Locate(context.Context, token.Claims, string) protocol.Route { return protocol.Route{} }

// Mirror implements signal.Directory.
func (*Calls) Mirror(context.Context, string, lesson.Mirror) (lesson.Hosted, error) {
	return lesson.Hosted{}, errors.ErrUnsupported
}

// Left implements signal.Directory.
func (*Calls) Left(room.Departure, time.Duration) {}

// Complained implements signal.Directory.
func (*Calls) Complained(string) {}

// Searched implements signal.Directory.
func (*Calls) Searched(string) {}

// AskOwner implements signal.Directory.
func (*Calls) AskOwner(string) {}
