package api

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/brightbay/brightrelay/internal/control/token"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// A tutor's page makes a few of the API's own calls, with its join token in place of the key.
// So they are ordered, stored and acknowledged like the backend's, and any node takes them.

var tutorRoutes = []string{"PATCH /v1/rooms/{room}/members/{member}", "DELETE /v1/rooms/{room}/members/{member}", "POST /v1/rooms/{room}/end", "GET /v1/time"}

// tokenCallsPerSecond lets a page change every member of a full room at once.
const tokenCallsPerSecond = 32

var errNoTutor = &Error{Code: CodeForbidden, Message: "only a tutor may do this, in their own room while it is open, and not to themselves"}

var errTooManyCalls = &Error{Code: CodeBusy, Message: "this member makes too many calls", Unstored: true}

type claimsKey struct{}

func byMember(r *http.Request) bool { return r.Context().Value(claimsKey{}) != nil }

// asMember returns the request with the claims of its join token, if it bears a valid one.
func (s *server) asMember(r *http.Request, route string) (_ *http.Request, isMember bool, _ error) {
	if s.Tokens == nil {
		return r, false, nil
	}
	_, text, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	switch claims, err := s.Tokens.Verify(strings.TrimSpace(text), s.Clock.Now()); {
	case err != nil || !slices.Contains(tutorRoutes, route):
		return r, false, nil
	case !s.tokenCalls.allow(claims):
		return r, true, errTooManyCalls
	default:
		return r.WithContext(context.WithValue(r.Context(), claimsKey{}, claims)), true, nil
	}
}

// inMembersTurn keeps a token from filling a room's line of changes. A member has one call in it at a time, and only a tutor has any.
func (s *server) inMembersTurn(ctx context.Context, r *http.Request, change func(context.Context) error) error {
	claims, isMember := r.Context().Value(claimsKey{}).(token.Claims)
	if !isMember {
		return change(ctx)
	} else if claims.Room != r.PathValue("room") {
		return errNoTutor
	}
	claims.Expires = time.Time{} // all of a member's tokens share one turn
	turn, done, ok := s.tokenTurns.Use(claims, semaphore.NewWeighted(1), tokenCallsPerSecond)
	if !ok {
		return errTooManyCalls
	}
	defer done()
	ctx, cancel := context.WithTimeout(ctx, store.CallTimeout)
	defer cancel()
	if turn.Acquire(ctx, 1) != nil {
		return errTooManyCalls
	}
	defer turn.Release(1)
	record, err := s.Store.Get(ctx, claims.Room)
	if err == nil || errors.Is(err, store.ErrNotFound) {
		err = refuseUnlessTutor(r, record, s.Clock.Now())
	}
	if err != nil {
		return err
	}
	return change(ctx)
}

// refuseUnlessTutor judges a member's call by the very record that it would change, so a tutor's removal ends their say at once.
func refuseUnlessTutor(r *http.Request, record room.Room, now time.Time) error {
	claims, isMember := r.Context().Value(claimsKey{}).(token.Claims)
	if !isMember {
		return nil
	}
	caller, _ := record.Admit(claims.Member, claims.Incarnation)
	if claims.Room != record.ID || !caller.Moderates() || caller.ID == r.PathValue("member") || record.OpensAfter(now) || record.ClosedBy(now) {
		return errNoTutor
	}
	return nil
}

// allowAnyOrigin is safe, since no call goes by a cookie.
func allowAnyOrigin(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		w.Header().Set("Access-Control-Expose-Headers", timeHeader+", "+versionHeader)
		next(w, r)
	}
}

func preflight(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Access-Control-Allow-Methods", "PATCH, DELETE, POST")
	w.Header().Set("Access-Control-Allow-Headers", "Authorization, Content-Type, "+deadlineHeader+", "+callHeader)
	w.Header().Set("Access-Control-Max-Age", "7200")
	w.WriteHeader(http.StatusNoContent)
}

// callCounts counts each member's calls in the present second.
type callCounts struct {
	mu     sync.Mutex
	since  time.Time
	counts map[token.Claims]int
}

func (c *callCounts) allow(claims token.Claims) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.since) > time.Second {
		c.since, c.counts = time.Now(), map[token.Claims]int{}
	}
	claims.Expires = time.Time{} // all of a member's tokens share one count
	c.counts[claims]++
	return c.counts[claims] <= tokenCallsPerSecond
}
