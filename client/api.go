package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/platform/fresh"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// The values of a room's Video.
const (
	VideoBest     = room.Best
	VideoBalanced = room.Balanced
	VideoThrifty  = room.Thrifty
)

type (
	// Room has the fields ID, Created, Members, Budget, Owner, Standby, Epoch, Region, Opens, Closes, NeedsTutor, Record and Video.
	Room = apiclient.Room
	// RoomChange has Members, which unless nil is the whole list, and a BudgetChange as its Budget.
	// Region, Opens, Closes, NeedsTutor and Record are pointers, and nil keeps the value. The zero time lifts a bound.
	// An empty Video keeps the value too.
	RoomChange = apiclient.RoomChange
	// VideoSetting says how many bytes a room's cameras spend on their pictures.
	VideoSetting = room.Video
	// Member has an ID, a Name, a Role and the fields of Permissions. In a change, an empty one keeps its value, but a
	// tutor needs their Role, and ClearName empties the name. One that is read has a Version, which guards against a stale write.
	Member = apiclient.Member
	// Permissions has MayPublish, a list of sources, and Waiting, a pointer. Nil keeps the value.
	Permissions = apiclient.Permissions
	// Role is Tutor, Student, Observer or Assistant.
	Role = room.Role
	// Budget has the limits on repair that are in force: Ratio, BurstBytes and MaxAgeMS.
	Budget = apiclient.Budget
	// BudgetChange has the same fields as pointers, and changes those that are not nil.
	BudgetChange = apiclient.BudgetChange
	// Token has all that a member needs to join: Token and URLs, and when it Expires.
	Token = apiclient.Token
	// LessonStats has the Room, its Relay, and its People.
	LessonStats = apiclient.LessonStats
	// PersonStats is a Member, whether they are Connected, and their Samples.
	PersonStats = apiclient.PersonStats
	// Sample is the state of one person's link at one Time.
	Sample = apiclient.Sample
	// Relay is one node and its load.
	Relay = apiclient.Relay
	// APIError is a refusal by the HTTP API. Its Code is text such as "not_found", and Field names what is "invalid".
	APIError = apiclient.Error
)

// The roles.
const (
	Tutor     = room.Tutor
	Student   = room.Student
	Observer  = room.Observer
	Assistant = room.Assistant
)

const (
	defaultWait = 30 * time.Second
	// tryTimeout is a little over the longest that a node takes to answer.
	tryTimeout = 7 * time.Second
	roomsPage  = 1000
)

// APIConfig says how to reach a cluster's HTTP API.
type APIConfig struct {
	// URLs are several nodes, such as https://relay1.example.com:7440.
	URLs []string
	// Key is one line of api.key.
	Key string
	// HTTP, unless nil, makes the requests. Set it to trust ca.crt. An *http.Transport serves as a model:
	// its connections are made anew twice a minute, so that they follow the nodes' names.
	HTTP *http.Client
	// Wait is how long a call goes on being repeated: 30 s if it is zero. If it is negative, there is one try.
	Wait time.Duration
}

// API manages rooms, for an application's server. Any goroutine may call it.
//
// Each method repeats its call at the next node while that is pending, unavailable or unanswered.
// A refusal is an *APIError. A change that ends as unavailable or unanswered may take effect until this API next reads or changes its room, and never after.
type API struct {
	calls *apiclient.Client
	wait  time.Duration
}

// NewAPI makes no call.
func NewAPI(config APIConfig) (*API, error) {
	key := strings.TrimSpace(strings.TrimPrefix(config.Key, "\uFEFF"))
	if len(config.URLs) == 0 || key == "" || strings.ContainsFunc(key, func(r rune) bool { return r <= ' ' || r > '~' }) {
		return nil, errors.New("the API needs URLs, and one line of api.key as its Key")
	}
	if err := checkURLs(config.URLs); err != nil {
		return nil, err
	}
	if config.HTTP == nil {
		// The default transport keeps two connections for each node, so a busy server would shake hands for most calls.
		const idleConnections = 256
		config.HTTP = &http.Client{Transport: &http.Transport{Proxy: http.ProxyFromEnvironment, MaxIdleConnsPerHost: idleConnections, IdleConnTimeout: time.Minute}}
	}
	if model, ok := cmp.Or(config.HTTP.Transport, http.DefaultTransport).(*http.Transport); ok {
		config.HTTP = new(*config.HTTP)
		config.HTTP.Transport = fresh.NewTransport(model, nil)
	}
	return &API{
		calls: &apiclient.Client{URL: config.URLs[0], Others: slices.Clone(config.URLs[1:]), Key: key, HTTP: config.HTTP, Timeout: tryTimeout, Settles: true, Strays: &apiclient.Strays{}},
		wait:  cmp.Or(config.Wait, defaultWait),
	}, nil
}

func checkURLs(urls []string) error {
	for _, base := range urls {
		if u, err := url.Parse(base); err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
			return fmt.Errorf("%q is not an http or https URL", base)
		}
	}
	return nil
}

func repeat[T any](ctx context.Context, a *API, call func(context.Context) (T, error)) (answer T, err error) {
	err = apiclient.Once(ctx, a.wait, func(ctx context.Context) (err error) {
		answer, err = call(ctx)
		return err
	})
	return answer, err
}

// PutRoom creates a room, or changes what is named of one.
func (a *API) PutRoom(ctx context.Context, room string, change RoomChange) (Room, error) {
	return repeat(ctx, a, func(ctx context.Context) (Room, error) { return a.calls.PutRoom(ctx, room, change) })
}

// Room returns one room.
func (a *API) Room(ctx context.Context, room string) (Room, error) {
	return repeat(ctx, a, func(ctx context.Context) (Room, error) { return a.calls.Room(ctx, room) })
}

// Rooms yields every room, in the order of their IDs. An error ends it. If the records of some rooms are damaged, the last item is an error that names them.
func (a *API) Rooms(ctx context.Context) iter.Seq2[Room, error] {
	return func(yield func(Room, error) bool) {
		var unreadable []string
		for after, more := "", true; more; {
			page, err := repeat(ctx, a, func(ctx context.Context) (apiclient.RoomPage, error) { return a.calls.Rooms(ctx, after, roomsPage) })
			if err != nil {
				yield(Room{}, err)
				return
			}
			for _, room := range page.Rooms {
				if !yield(room, nil) {
					return
				}
			}
			after, more, unreadable = page.Next, page.Next != "", append(unreadable, page.Unreadable...)
		}
		if len(unreadable) > 0 {
			yield(Room{}, &APIError{Code: apiclient.CodeInternal, Message: "the list leaves out these rooms, whose records cannot be read: " + strings.Join(unreadable, ", ")})
		}
	}
}

// DeleteRoom ends a lesson. It succeeds if there is no such room.
func (a *API) DeleteRoom(ctx context.Context, room string) error {
	return apiclient.Once(ctx, a.wait, func(ctx context.Context) error { return a.calls.DeleteRoom(ctx, room) })
}

// PutMember adds a member, or changes what is set of one.
func (a *API) PutMember(ctx context.Context, room string, member Member) (Member, error) {
	return repeat(ctx, a, func(ctx context.Context) (Member, error) { return a.calls.PutMember(ctx, room, member) })
}

// SetPermissions mutes a member, or lets one in who waits.
func (a *API) SetPermissions(ctx context.Context, room, member string, change Permissions) (Member, error) {
	return repeat(ctx, a, func(ctx context.Context) (Member, error) { return a.calls.SetPermissions(ctx, room, member, change) })
}

// RemoveMember ends a member's media, and voids their tokens.
func (a *API) RemoveMember(ctx context.Context, room, member string) error {
	return apiclient.Once(ctx, a.wait, func(ctx context.Context) error { return a.calls.RemoveMember(ctx, room, member) })
}

// Token makes what a member needs to join. With a ttl of zero it lasts 6 hours.
func (a *API) Token(ctx context.Context, room, member string, ttl time.Duration) (Token, error) {
	return repeat(ctx, a, func(ctx context.Context) (Token, error) { return a.calls.Token(ctx, room, member, ttl) })
}

// SetBudget changes a room's budget, and returns the values in force.
func (a *API) SetBudget(ctx context.Context, room string, change BudgetChange) (Budget, error) {
	return repeat(ctx, a, func(ctx context.Context) (Budget, error) { return a.calls.SetBudget(ctx, room, change) })
}

// Stats returns the recent state of each person's link.
func (a *API) Stats(ctx context.Context, room string) (LessonStats, error) {
	return repeat(ctx, a, func(ctx context.Context) (LessonStats, error) { return a.calls.Stats(ctx, room) })
}

// Relays lists the cluster's nodes.
func (a *API) Relays(ctx context.Context) ([]Relay, error) {
	return repeat(ctx, a, func(ctx context.Context) ([]Relay, error) { return a.calls.Relays(ctx) })
}

// Drain starts moving a relay's rooms away, or with false lets it take rooms again.
func (a *API) Drain(ctx context.Context, relay string, drain bool) error {
	return apiclient.Once(ctx, a.wait, func(ctx context.Context) error { return a.calls.Drain(ctx, relay, drain) })
}
