package api

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/getkin/kin-openapi/routers/legacy"

	"github.com/brightbay/brightrelay/internal/control/recorders"
	"github.com/brightbay/brightrelay/internal/control/token"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

// fakeCluster has one relay, n0.
type fakeCluster struct {
	moving atomic.Int32 // for so many calls of Stays

	stuck, draining atomic.Bool
	applied         atomic.Int64
	calls           room.Calls
	holdings        recorders.Holdings
	// meanwhile, if set, runs once between a confirmation and its answer.
	meanwhile func()
}

func (c *fakeCluster) AwaitApplied(_ context.Context, r room.Room) error {
	if c.stuck.Load() && r.Revision > c.applied.Load() {
		return Pending("n0")
	}
	c.applied.Store(max(c.applied.Load(), r.Revision))
	if meanwhile := c.meanwhile; meanwhile != nil {
		c.meanwhile = nil
		meanwhile()
	}
	return nil
}

func (c *fakeCluster) JoinURLs(room.Room) []string { return []string{"https://n0.example"} }

func (c *fakeCluster) ZoneWithTheStore() string { return "" }

func (c *fakeCluster) KnowsRegistry(context.Context) bool { return true }

func (*fakeCluster) ReadWithin() time.Duration { return 0 }

func (c *fakeCluster) Relays(context.Context) ([]Relay, error) {
	return []Relay{{Name: "n0", Alive: true, Draining: c.draining.Load()}}, nil
}

func (c *fakeCluster) Drain(_ context.Context, relay string, drain bool, admit func(*room.Calls) error) error {
	if relay != "n0" {
		return ErrNoRelay
	}
	if err := admit(&c.calls); err != nil {
		return err
	}
	c.draining.Store(drain)
	return nil
}

func (c *fakeCluster) Forget(_ context.Context, relay string, _ *time.Time) error {
	if relay == "n0" {
		return RelayAlive("it answers")
	}
	return nil
}

func (c *fakeCluster) Stats(context.Context, room.Room) ([]PersonStats, error) {
	return []PersonStats{{Member: Member{ID: "pupil"}, Connected: true, Samples: []Sample{{Time: time.Now(), Loss: 0.1}}}}, nil
}

func (c *fakeCluster) Stays(_ context.Context, r room.Room) ([]room.Stay, error) {
	if c.moving.Add(-1) >= 0 {
		return nil, ErrStaysUnknown
	}
	return r.Attendance.Stays, nil
}

func (c *fakeCluster) Holdings() *recorders.Holdings { return &c.holdings }

func (*fakeCluster) ProvenTime(time.Duration) time.Time { return time.Now() }

func (c *fakeCluster) ClaimUnrecorded(string, int) ([]room.Room, []string) {
	return []room.Room{{ID: "a", Rules: room.Rules{Record: true}, Attendance: room.Attendance{Started: 7}}}, nil
}

// rig is a client of a real handler and store. It checks every answer, and every
// request that succeeds, against the OpenAPI description.
type rig struct {
	linkKeys []string
	*Client
	t       *testing.T
	stores  *storetest.Cluster
	cluster *fakeCluster
	tokens  *token.Keyring
	handler http.Handler
	router  routers.Router
	// succeeded holds the operations that have been answered with 2xx.
	succeeded map[string]bool
}

func description(t *testing.T) *openapi3.T {
	doc, err := openapi3.NewLoader().LoadFromData(openAPI)
	must(t, err)
	must(t, doc.Validate(t.Context()))
	return doc
}

func newRig(t *testing.T) *rig {
	t.Parallel()
	r := &rig{t: t, stores: storetest.NewCluster(t, 1), cluster: &fakeCluster{}, succeeded: map[string]bool{}, linkKeys: []string{linkKey, otherLinkKey}}
	keys := r.stores.Keys
	r.tokens = keys.Tokens
	r.handler = NewHandler(Config{
		SignToken: func(_ context.Context, claims token.Claims) (string, error) { return keys.Tokens.Sign(claims) },
		Store:     r.stores.Stores[0], Cluster: r.cluster, APIKeys: append(keys.APIKeys, "the next key"), ReadOnlyKeys: keys.ReadOnlyKeys,
		Tokens: keys.Tokens, Reports: fakeReports{},
		Links: Links{URL: "https://videos.example", Keys: func() []string { return r.linkKeys }, HTTP: &http.Client{Transport: preparing{}}},
	})
	var err error
	r.router, err = legacy.NewRouter(description(t))
	must(t, err)
	r.Client = &Client{URL: "http://relay.example", Key: keys.APIKeys[0], HTTP: &http.Client{Transport: r}}
	return r
}

func (r *rig) RoundTrip(request *http.Request) (*http.Response, error) {
	body, _ := io.ReadAll(request.Body)
	request.Body = io.NopCloser(bytes.NewReader(body))
	answer := httptest.NewRecorder()
	r.handler.ServeHTTP(answer, request)
	request.URL.RawPath = ""
	route, params, err := r.router.FindRoute(request)
	if err != nil {
		if answer.Code < http.StatusBadRequest {
			r.t.Errorf("%s %s is not described: %v", request.Method, request.URL, err)
		}
		return answer.Result(), nil
	}
	request.Body = io.NopCloser(bytes.NewReader(body))
	input := &openapi3filter.RequestValidationInput{
		Request: request, PathParams: params, Route: route,
		Options: &openapi3filter.Options{AuthenticationFunc: openapi3filter.NoopAuthenticationFunc, SkipSettingDefaults: true},
	}
	if answer.Code < http.StatusMultipleChoices {
		r.succeeded[route.Method+" "+route.Path] = true
		if route.Operation.Responses.Status(answer.Code) == nil {
			r.t.Errorf("%s: status %d is not described", route.Operation.OperationID, answer.Code)
		}
		err = openapi3filter.ValidateRequest(request.Context(), input)
	}
	if err := errors.Join(err, openapi3filter.ValidateResponse(request.Context(), &openapi3filter.ResponseValidationInput{
		RequestValidationInput: input, Status: answer.Code, Header: answer.Header(),
		Body: io.NopCloser(bytes.NewReader(answer.Body.Bytes())),
	})); err != nil {
		r.t.Errorf("%s: %v", route.Operation.OperationID, err)
	}
	return answer.Result(), nil
}

// raw sends a body as it is, and returns the status and the answer.
func (r *rig) raw(route, body string) (int, string) {
	method, path, _ := strings.Cut(route, " ")
	request := httptest.NewRequest(method, path, strings.NewReader(body))
	request.Header.Set("Authorization", "Bearer "+r.Key)
	request.Header.Set("Content-Type", "application/json")
	response, _ := r.RoundTrip(request)
	defer response.Body.Close()
	answer, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(answer)
}

// lesson makes a room with a tutor and a pupil.
func (r *rig) lesson(id string) Room {
	made, err := r.PutRoom(r.t.Context(), id, RoomChange{Members: []Member{{ID: "tutor", Role: room.Tutor}, {ID: "pupil", Name: "Zoë"}}})
	must(r.t, err)
	return made
}

func (r *rig) token(roomID, member string) string {
	made, err := r.Token(r.t.Context(), roomID, member, 0)
	must(r.t, err)
	return made.Token
}

// admits does with a token what a relay does.
func (r *rig) admits(text string) bool {
	claims, err := r.tokens.Verify(text, time.Now())
	must(r.t, err)
	record, _ := r.stores.Stores[0].Get(r.t.Context(), claims.Room)
	_, ok := record.Admit(claims.Member, claims.Incarnation)
	return ok
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantCode(t *testing.T, what string, err error, want Code) {
	t.Helper()
	if CodeOf(err) != want {
		t.Errorf("%s: got %v, want %s", what, err, want)
	}
}

func errOf[T any](_ T, err error) error { return err }

// runningLesson has a client, so that its deletion must wait for a relay.
func (r *rig) runningLesson(id string) {
	r.lesson(id)
	must(r.t, errOf(r.stores.Stores[0].Update(r.t.Context(), id, func(record *room.Room) error {
		record.Owner, record.Clients = "n0", []string{room.ClientKey("tutor", "laptop")}
		return nil
	})))
}
