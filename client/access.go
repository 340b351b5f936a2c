package client

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/track"
)

// LessonState has the fields Recording, AwaitsTutor and Closes.
type LessonState = protocol.LessonState

// rosterWithin spans the repair of a roster that was lost.
const rosterWithin = time.Second

var errNotInLesson = errors.New("the client is not in a lesson")

// Allow says all that another member may publish, and returns once that is in force. With no sources it mutes them wholly.
//
// Allow, Admit, SendBack and Remove are for a tutor. Anybody else gets an *APIError with the code "forbidden".
// They repeat their call as API does. They wait, so a callback must not call them.
func (c *Client) Allow(ctx context.Context, member string, sources ...Source) error {
	return c.setPermissions(ctx, member, Permissions{MayPublish: append([]Source{}, sources...)})
}

// Admit lets in a member who waits.
func (c *Client) Admit(ctx context.Context, member string) error {
	return c.setPermissions(ctx, member, Permissions{Waiting: new(false)})
}

// SendBack sends another member to the waiting room. Their tokens stay valid.
func (c *Client) SendBack(ctx context.Context, member string) error {
	return c.setPermissions(ctx, member, Permissions{Waiting: new(true)})
}

// Remove ends another member's media, and voids their tokens.
func (c *Client) Remove(ctx context.Context, member string) error {
	return c.asTutor(ctx, func(api *API, room string) error { return api.RemoveMember(ctx, room, member) })
}

// EndLesson sends everyone out, this client too, and keeps their tokens.
func (c *Client) EndLesson(ctx context.Context) error {
	return c.asTutor(ctx, func(api *API, room string) error { return api.EndLesson(ctx, room) })
}

func (c *Client) setPermissions(ctx context.Context, member string, change Permissions) error {
	return c.asTutor(ctx, func(api *API, room string) error {
		_, err := api.SetPermissions(ctx, room, member, change)
		return err
	})
}

// asTutor calls the API with the client's token, at the room's own relays first.
func (c *Client) asTutor(ctx context.Context, call func(api *API, room string) error) error {
	var room string
	configs := make(chan APIConfig, 1)
	c.mail.Post(func() {
		var urls []string
		for _, relay := range append([]protocol.Relay{c.machine.Route().Owner}, c.machine.Route().Standbys...) {
			urls = append(urls, relay.URL)
		}
		room = c.room
		configs <- APIConfig{URLs: slices.DeleteFunc(append(urls, c.config.URLs...), func(url string) bool { return url == "" }), Key: c.token}
	})
	var config APIConfig
	select {
	case config = <-configs:
	case <-c.done:
		return errNotInLesson
	case <-ctx.Done():
		return ctx.Err()
	}
	if room == "" {
		return errNotInLesson
	}
	config.HTTP = &http.Client{Transport: &http.Transport{Proxy: http.ProxyFromEnvironment, TLSClientConfig: c.config.TLS.Clone()}}
	api, err := NewAPI(config)
	if err != nil {
		return err
	}
	defer api.calls.HTTP.CloseIdleConnections()
	api.calls.ByToken, api.calls.Strays = true, &c.strays
	return call(api, room)
}

func (c *Client) showLesson(state LessonState) {
	if state == c.lesson {
		return
	}
	if c.lesson = state; c.config.OnLesson != nil {
		c.config.OnLesson(state)
	}
}

// obeyPermissions switches off what a new roster denies this client, so that it stays off when the permission returns.
func (c *Client) obeyPermissions(roster []Person) {
	me, listed := c.ownEntry(roster)
	if !listed {
		return
	}
	// The counts show a denial that has come and gone. The first are from before this stay, and an older cluster has none.
	was, _ := c.ownEntry(c.people)
	heeded := *cmp.Or(c.denials, &me.Denials)
	spared, changed := c.switchedOnSinceLifting(was, me), me.Denials.Above(heeded)
	denied := (me.Denied &^ was.Denied).Barred() | (changed&^spared).Barred()&^spared
	c.denials = new(heeded.RaisedTo(me.Denials, track.AllSources))
	defer c.sayWishes()
	if denied == 0 {
		return
	}
	o := &c.outgoing
	o.mu.Lock()
	if o.state.Screen && denied.Has(Screen) && !slices.Contains(c.published, Screen) {
		denied |= track.SetOf(Camera) // which shows the screen
	}
	o.state = o.state.Without(denied)
	c.state = new(o.state)
	o.mu.Unlock()
}

// switchedOnSinceLifting is for a program that has heard of a denial's end before the roster came. Its call
// had not reached the relay by then, and is too recent to have been held up by an outage.
func (c *Client) switchedOnSinceLifting(was, me Person) (sources track.SourceSet) {
	c.outgoing.mu.Lock()
	defer c.outgoing.mu.Unlock()
	lifted := was.Denied &^ me.Denied &^ me.LeftOn
	var barred track.SourceSet // by any change but a lifting
	for i, source := range track.Sources {
		if more := me.Denials[i] - was.Denials[i]; more > 1 || more == 1 && !lifted.Has(source) || me.Denied.Has(source) {
			barred |= track.SetOf(source)
		}
	}
	for i, source := range track.Publishable {
		if (lifted.Barred() &^ barred.Barred()).Has(source) && c.now-c.outgoing.onAt[i] <= rosterWithin {
			sources |= track.SetOf(source)
		}
	}
	return sources
}

func (c *Client) ownEntry(roster []Person) (Person, bool) {
	if i := slices.IndexFunc(roster, func(p Person) bool { return p.Member == c.member }); i >= 0 {
		return roster[i], true
	}
	return Person{}, false
}
