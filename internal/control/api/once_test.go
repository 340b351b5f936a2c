package api

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/compat"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/track"
)

// surely makes a call as the API clients do, and so outlasts a slow store.
func surely[T any](r *rig, call func(context.Context) (T, error)) (answer T, err error) {
	err = apiclient.Once(r.t.Context(), time.Minute, func(ctx context.Context) (err error) {
		answer, err = call(ctx)
		return err
	})
	return answer, err
}

func (r *rig) putList(id string, members ...Member) (Room, error) {
	return surely(r, func(ctx context.Context) (Room, error) { return r.PutRoom(ctx, id, RoomChange{Members: members}) })
}

func (r *rig) read() (Room, error) {
	return surely(r, func(ctx context.Context) (Room, error) { return r.Room(ctx, "a") })
}

// newNewestRig has the newest cluster version, and no room.
func newNewestRig(t *testing.T) *rig {
	r := newRig(t)
	r.raiseToNewest()
	return r
}

func (r *rig) raiseToNewest() {
	must(r.t, errOf(surely(r, func(ctx context.Context) (any, error) {
		if _, err := r.stores.Stores[0].UpdateRelay(ctx, "n0", func(entry *store.Relay) error { entry.Supports.Version = compat.Newest; return nil }); err != nil {
			return nil, asError(err)
		}
		return nil, r.RaiseVersion(ctx, compat.Newest)
	})))
}

// model is the room "a": whether each member is muted. It is nil if there is no such room.
type model map[string]bool

func (m model) equal(other model) bool { return maps.Equal(m, other) && (m == nil) == (other == nil) }

func (r *rig) model() model {
	found, err := r.read()
	if CodeOf(err) == CodeNotFound {
		return nil
	}
	must(r.t, err)
	m := model{}
	for _, member := range found.Members {
		m[member.ID] = len(member.MayPublish) == 0
	}
	return m
}

type modelCall struct{ kind, member string }

func drawCall(random *rand.Rand) modelCall {
	kinds := strings.Fields("list list add add mute mute unmute remove delete")
	return modelCall{kinds[random.IntN(len(kinds))], fmt.Sprint("m", random.IntN(2))}
}

// apply returns the room after the call, and whether it found what it names.
func (c modelCall) apply(before model) (_ model, found bool) {
	after := maps.Clone(before)
	switch muted, isMember := before[c.member]; {
	case c.kind == "list":
		return model{c.member: muted}, true
	case c.kind == "delete":
		return nil, true
	case before == nil, strings.HasSuffix(c.kind, "mute") && !isMember:
		return before, false
	case c.kind == "remove":
		delete(after, c.member)
	default:
		after[c.member] = c.kind == "mute" || c.kind == "add" && muted
	}
	return after, true
}

func (c modelCall) try(ctx context.Context, client *Client) error {
	switch c.kind {
	case "list":
		return errOf(client.PutRoom(ctx, "a", RoomChange{Members: []Member{{ID: c.member}}}))
	case "delete":
		return client.DeleteRoom(ctx, "a")
	case "add":
		return errOf(client.PutMember(ctx, "a", Member{ID: c.member}))
	case "remove":
		return client.RemoveMember(ctx, "a", c.member)
	case "mute":
		return errOf(client.SetPermissions(ctx, "a", c.member, Permissions{MayPublish: []track.Source{}}))
	}
	return errOf(client.SetPermissions(ctx, "a", c.member, Permissions{MayPublish: track.Sources}))
}

func (r *rig) make(c modelCall, client *Client) error {
	return errOf(surely(r, func(ctx context.Context) (any, error) { return nil, c.try(ctx, client) }))
}

// faultyLink carries the tries of one call. It loses answers, holds requests and delivers them later, and lets other
// calls come between. It reads the room after each delivery, and so sees every effect.
type faultyLink struct {
	*rig
	random *rand.Rand
	met    map[string]int

	call    modelCall
	faults  int // still to come
	held    []func() *http.Response
	effects int
	// fits says that at some delivery the room was as the call leaves it.
	fits bool
}

func (l *faultyLink) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Method == http.MethodGet {
		return l.rig.RoundTrip(request)
	}
	body, _ := io.ReadAll(request.Body)
	deliver := func() *http.Response { return l.deliver(request, body) }
	if l.faults--; l.faults < 0 {
		defer l.interleave()
		return deliver(), nil
	}
	// A proxy's "unavailable" leaves the outcome open, as silence does, and costs no wait for the deadline.
	answer := httptest.NewRecorder()
	respond(answer, http.StatusServiceUnavailable, &Error{Code: CodeUnavailable})
	fault := []string{"lost answer", "held", "pending"}[l.random.IntN(3)]
	defer l.interleave()
	switch l.met[fault]++; fault {
	case "held":
		l.held = append(l.held, deliver)
	case "pending":
		l.cluster.stuck.Store(true)
		defer l.cluster.stuck.Store(false)
		return deliver(), nil
	default:
		deliver().Body.Close()
	}
	return answer.Result(), nil
}

func (l *faultyLink) deliver(request *http.Request, body []byte) *http.Response {
	request = request.Clone(l.t.Context())
	request.Body = io.NopCloser(bytes.NewReader(body))
	before := l.model()
	answer, _ := l.rig.RoundTrip(request)
	want, found := l.call.apply(before)
	after := l.model()
	if l.fits = l.fits || found && after.equal(want); !after.equal(before) {
		if l.effects++; !after.equal(want) {
			l.t.Errorf("%v made %v of %v", l.call, after, before)
		}
	}
	return answer
}

func (l *faultyLink) interleave() {
	for range l.random.IntN(4) {
		_ = l.make(drawCall(l.random), l.Client) // it may find no room
	}
	if l.random.IntN(8) == 0 {
		l.met["burst"]++
		for range 2*room.MaxMembers + 1 {
			_ = l.make(modelCall{"remove", "nobody"}, l.Client)
		}
	}
	if len(l.held) > 0 && l.random.IntN(2) == 0 { // it stays, for a further copy
		l.held[l.random.IntN(len(l.held))]().Body.Close()
	}
}

func TestACallTakesEffectAtMostOnceWhateverBecomesOfItsTries(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r, random, met := newNewestRig(t), rand.New(rand.NewPCG(seed, 3)), map[string]int{}
			for range 25 {
				link := &faultyLink{rig: r, random: random, met: met, call: drawCall(random), faults: 1 + random.IntN(2)}
				err := r.make(link.call, &Client{URL: r.URL, Key: r.Key, HTTP: &http.Client{Transport: link}})
				switch code := CodeOf(err); {
				case link.effects > 1, err == nil && !link.fits, code == CodeNotFound && link.effects > 0 && link.call.kind != "remove":
					t.Errorf("%v took effect %d times, and got %v", link.call, link.effects, err)
				case err == nil:
					met["success"]++
				case code != CodeNotFound && code != CodeUnavailable:
					t.Errorf("%v got %v", link.call, err)
				}
			}
			if len(met) < 5 {
				t.Errorf("it met only %v", met)
			}
		})
	}
}

func TestARoomTakesChangesOnceAFastClockIsCorrected(t *testing.T) {
	r := newRig(t)
	skew := r.skewClock()
	skew.Store(int64(20 * time.Hour))
	for range 2 * room.MaxMembers {
		must(t, r.make(modelCall{"list", "ann"}, r.Client))
	}
	skew.Store(0)
	must(t, r.make(modelCall{"remove", "ann"}, r.Client))
}

func TestARepeatThatTheRoomHasForgottenChangesNothing(t *testing.T) {
	r := newNewestRig(t)
	r.lesson("a")
	since := time.Now().Add(-time.Hour).Format(time.RFC3339)
	for route, body := range map[string]string{"POST /v1/rooms/a/end": "", "PUT /v1/rooms/a": `{"metadata":{"order":1}}`} {
		method, path, _ := strings.Cut(route, " ")
		request := httptest.NewRequest(method, path, strings.NewReader(body))
		request.Header.Set("Authorization", "Bearer "+r.Key)
		request.Header.Set("Content-Type", "application/json")
		request.Header.Set(callHeader, "long-ago "+since)
		response, err := r.RoundTrip(request)
		must(t, err)
		answer, _ := io.ReadAll(response.Body)
		if response.Body.Close(); !bytes.Contains(answer, []byte(`"spent":true`)) {
			t.Errorf("%s got %s %s", route, response.Status, answer)
		}
	}
}
