// Package api is the HTTP API through which an application manages rooms.
// Any node answers it.
package api

import (
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/subtle"
	_ "embed"
	"encoding/json"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/brightbay/brightrelay/internal/control/recorders"
	"github.com/brightbay/brightrelay/internal/control/token"
	"github.com/brightbay/brightrelay/internal/control/wallclock"
	"github.com/brightbay/brightrelay/internal/platform/perkey"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// maxCalls may be in progress on a node. It holds 2,000 calls a second through an election.
const maxCalls = 4096

//go:embed openapi.yaml
var openAPI []byte

// Config is what NewHandler needs.
type Config struct {
	Store     *store.Store
	Cluster   Cluster
	Reports   Reports
	SignToken func(context.Context, token.Claims) (string, error)
	Clock     *wallclock.Clock
	APIKeys   []string
	// ReadOnlyKeys may call only the routes that are readable.
	ReadOnlyKeys []string
	// CurrentKeys, unless nil, gives both kinds anew for each call.
	CurrentKeys func() (full, readOnly []string)
	// Tokens, unless nil, lets a tutor's join token make the calls that tutorRoutes lists.
	Tokens *token.Keyring
	// Archive is where recorders write, unless they name another.
	Archive string
	// RecordingsName, unless nil, returns the latest that the store has told of.
	RecordingsName func() room.ArchiveName
	// ServesSince, unless nil, returns when this node began to answer recorders, or zero.
	ServesSince func() time.Time
	Links       Links
	// ExpectChange, unless nil, is told of the record that a call is about to replace. It must not wait.
	ExpectChange func(room.Room)
	// AwaitsSpace, unless nil, reports whether a full store keeps this node from joining.
	AwaitsSpace func() bool
	// RoomExpiry is how long an unused room is kept. Zero means for ever.
	RoomExpiry time.Duration
	Log        *slog.Logger
	// Observe, unless nil, is told of each call. The code of a success is "ok".
	Observe func(route string, code Code, took time.Duration)
}

type server struct {
	Config
	calls      chan struct{}
	deadlines  deadlineClock
	tokenCalls callCounts
	noteOlder  rate.Sometimes
	olderConns sync.Map // of recorders of release 0.6
	tokenTurns perkey.Shared[token.Claims, *semaphore.Weighted]
}

// handler returns the body of a success, which is nil for 204.
type handler func(*http.Request) (any, error)

// created is a body that is sent with 201.
type created struct{ body any }

func (s *server) routes() map[string]handler {
	return map[string]handler{
		"GET /v1/rooms":                                s.listRooms,
		"PUT /v1/rooms/{room}":                         change(maxBody, s.once(s.putRoom)),
		"GET /v1/rooms/{room}":                         s.getRoom,
		"DELETE /v1/rooms/{room}":                      plainChange(s.once(s.deleteAnyRoom)),
		"PUT /v1/rooms/{room}/members/{member}":        change(maxBody, s.once(s.putMember)),
		"PATCH /v1/rooms/{room}/members/{member}":      change(maxBody, s.once(s.setPermissions)),
		"DELETE /v1/rooms/{room}/members/{member}":     plainChange(s.once(s.removeMember)),
		"POST /v1/rooms/{room}/members/{member}/token": s.makeToken,
		"GET /v1/rooms/{room}/budget":                  s.getBudget,
		"PATCH /v1/rooms/{room}/budget":                change(maxBody, s.once(s.setBudget)),
		"GET /v1/rooms/{room}/stats":                   s.lessonStats,
		"GET /v1/rooms/{room}/attendance":              s.attendance,
		"GET /v1/rooms/{room}/lessons":                 s.listLessons,
		"GET /v1/lessons/{lesson}":                     s.getLesson,
		"POST /v1/rooms/{room}/end":                    plainChange(s.once(s.endLesson)),
		"GET /v1/rooms/{room}/report":                  s.report,
		"DELETE /v1/rooms/{room}/report":               plainChange(s.once(s.eraseReport)),
		"POST /v1/erasures":                            change(maxBody, s.once(s.startErasure)),
		"GET /v1/erasures/{erasure}":                   s.getErasure,
		"GET /v1/holders":                              s.listHolders,
		"DELETE /v1/holders/{holder}":                  plainChange(s.forgetHolder),
		"PUT /v1/holders/{holder}":                     s.holdersWork,
		"PATCH /v1/holders/{holder}":                   s.confirmWork,
		"POST /v1/spools":                              s.recallSpools,
		"POST /v1/recordings":                          s.claimLessons,
		"PUT /v1/recorders/{recorder}":                 s.reportHoldings,
		linkRoute:                                      s.makeLink,
		"POST /v1/links":                               s.checkLink,
		"GET /v1/archive":                              s.getArchive,
		"POST /v1/archive":                             s.offerArchive,
		"PUT /v1/archive":                              change(maxBody, s.moveArchive),
		"GET /v1/takes/{room}":                         s.getTake,
		"POST /v1/takes/{room}":                        s.announceRecording,
		"POST /v1/archives":                            s.useArchive,
		"GET /v1/rooms/{room}/recordings":              s.ofRoom(s.getTake),
		"POST /v1/rooms/{room}/recordings":             s.ofRoom(s.announceRecording),
		"GET /v1/relays":                               s.listRelays,
		"DELETE /v1/relays/{relay}":                    plainChange(s.forgetRelay),
		"PUT /v1/relays/{relay}/drain":                 plainChange(s.once(s.drain)),
		"DELETE /v1/relays/{relay}/drain":              plainChange(s.once(s.drain)),
		"PUT /v1/version":                              change(maxBody, s.raiseVersion),
		"GET /v1/backup":                               s.backup,
		"POST /v1/restore":                             change(maxRestoreBody, s.restore),
		"GET /v1/time":                                 s.getTime,
	}
}

// readable lists what a read-only key may call. A new route is closed to it, since a GET too may give away a lesson.
var readable = []string{
	"GET /v1/rooms", "GET /v1/rooms/{room}", "GET /v1/rooms/{room}/budget", "GET /v1/rooms/{room}/stats", "GET /v1/relays", "GET /v1/time",
	"GET /v1/rooms/{room}/attendance", "GET /v1/rooms/{room}/report", "GET /v1/rooms/{room}/recordings", "GET /v1/archive",
	"GET /v1/takes/{room}", "GET /v1/rooms/{room}/lessons", "GET /v1/lessons/{lesson}", "GET /v1/erasures/{erasure}", "GET /v1/holders",
}

// NewHandler returns the handler for every path under /v1/.
func NewHandler(c Config) http.Handler {
	c.Log = cmp.Or(c.Log, slog.New(slog.DiscardHandler))
	s := &server{Config: c, calls: make(chan struct{}, maxCalls), noteOlder: rate.Sometimes{Interval: recorders.ReportEvery / 2}}
	queryTypes() // so that no call waits for it
	mux := http.NewServeMux()
	methods := map[string][]string{}
	for route, handle := range s.routes() {
		serve := s.serve(route, handle)
		if slices.Contains(tutorRoutes, route) {
			serve = allowAnyOrigin(serve)
		}
		mux.Handle(route, serve)
		method, path, _ := strings.Cut(route, " ")
		methods[path] = append(methods[path], method)
	}
	for path, allowed := range methods {
		allow := strings.Join(slices.Sorted(slices.Values(allowed)), ", ")
		if slices.ContainsFunc(tutorRoutes, func(route string) bool { return strings.HasSuffix(route, " "+path) }) {
			mux.Handle("OPTIONS "+path, allowAnyOrigin(preflight))
		}
		refuse := s.refuse(&Error{Code: CodeMethod, Message: "this path takes " + allow})
		mux.HandleFunc(path, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Allow", allow)
			refuse(w, r)
		})
	}
	mux.Handle("/", s.refuse(&Error{Code: CodeNotFound, Message: "no such path; see /v1/openapi.yaml"}))
	mux.HandleFunc("GET /v1/openapi.yaml", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/yaml")
		_, _ = w.Write(openAPI)
	})
	return mux
}

const unknownRoute = "unknown"

func (s *server) refuse(err *Error) http.HandlerFunc {
	return s.serve(unknownRoute, func(*http.Request) (any, error) { return nil, err })
}

func (s *server) serve(route string, handle handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		began := time.Now()
		// Without a deadline, a stalled sender would hold one of maxCalls for good.
		_ = http.NewResponseController(w).SetReadDeadline(began.Add(requestTimeout))
		body, err := s.admit(r, route, handle)
		status, code := http.StatusOK, Code("ok")
		if err != nil {
			failure := asError(err)
			body, status, code = failure, statusOf[failure.Code], failure.Code
			if code == CodeInternal {
				s.Log.Error("API call failed", "route", route, "error", err)
			}
		} else if made, ok := body.(created); ok {
			body, status = made.body, http.StatusCreated
		}
		s.stampTime(w)
		socketOf(r).noteAnswer()
		respond(w, status, body)
		if s.Observe != nil {
			s.Observe(route, code, time.Since(began))
		}
	}
}

// admit runs the handler if the caller, the node's load and the path allow it.
func (s *server) admit(r *http.Request, route string, handle handler) (any, error) {
	r, err := s.authorize(r, route)
	if err != nil {
		return nil, err
	}
	r = dated(r)
	socketOf(r).dropWhenCut(r)
	if !byMember(r) { // a member has a limit of their own, and must not use up the backend's
		select {
		case s.calls <- struct{}{}:
			defer func() { <-s.calls }()
		default:
			return nil, &Error{Code: CodeBusy, Message: "too many calls are in progress on this node", Unstored: true}
		}
	}
	if err := cmp.Or(validatePath(r), validateParameters(r, route)); err != nil {
		return nil, err
	}
	if !s.Clock.Settled() && !s.readsFullStore(r, route) { // by then the node also knows the cluster's version, on which answers depend
		return nil, errStarting
	}
	return s.byDeadline(r, handle)
}

// timeless routes answer from the store alone, whatever the time of day.
var timeless = []string{"GET /v1/rooms", "GET /v1/rooms/{room}", "GET /v1/rooms/{room}/budget", "GET /v1/backup"}

// readsFullStore lets a node that cannot join serve the backup that its store then needs most. A member's token is judged by the clock.
func (s *server) readsFullStore(r *http.Request, route string) bool {
	return slices.Contains(timeless, route) && !byMember(r) && !r.URL.Query().Has("settle") && s.AwaitsSpace != nil && s.AwaitsSpace()
}

func (s *server) keys() (full, readOnly []string) {
	if s.CurrentKeys != nil {
		return s.CurrentKeys()
	}
	return s.APIKeys, s.ReadOnlyKeys
}

// authorize returns the request, which has a member's claims if that is who makes it.
func (s *server) authorize(r *http.Request, route string) (*http.Request, error) {
	if err := s.Links.authorize(r); route == linkRoute || route == "GET /v1/time" && err == nil { // clients date each call
		return r, err
	}
	full, readOnly := s.keys()
	noKey := Authorize(r, full)
	switch {
	case noKey == nil:
	case Authorize(r, readOnly) != nil:
		if r, isMember, err := s.asMember(r, route); isMember {
			return r, err
		}
		return r, noKey
	case route != unknownRoute && !slices.Contains(readable, route):
		return r, &Error{Code: CodeForbidden, Message: "this API key is read-only: it changes nothing, makes no token and reads no backup"}
	}
	return r, nil
}

// Authorize returns an *Error unless the request bears one of the keys.
func Authorize(r *http.Request, keys []string) error {
	scheme, given, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return &Error{Code: CodeUnauthorized, Message: "send the API key as `Authorization: Bearer KEY`"}
	}
	hash := sha256.Sum256([]byte(strings.TrimSpace(given))) // so that the time taken does not show a key's length
	for _, key := range keys {
		if known := sha256.Sum256([]byte(key)); subtle.ConstantTimeCompare(hash[:], known[:]) == 1 {
			return nil
		}
	}
	return &Error{Code: CodeUnauthorized, Message: "the API key is wrong"}
}

func respond(w http.ResponseWriter, status int, body any) {
	w.Header().Set("Cache-Control", "no-store")
	switch status {
	case http.StatusUnauthorized:
		w.Header().Set("WWW-Authenticate", "Bearer")
	case http.StatusServiceUnavailable, http.StatusTooManyRequests:
		w.Header().Set("Retry-After", "1")
	}
	if body == nil {
		w.WriteHeader(http.StatusNoContent)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(body) // fails only if the caller has gone
}
