package api

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/brightbay/brightrelay/internal/room"
	"github.com/brightbay/brightrelay/internal/store"
)

// Code says what went wrong, for programs.
type Code string

// The codes. After the last three the same call can be repeated as it is.
const (
	CodeInvalid      Code = "invalid"
	CodeUnauthorized Code = "unauthorized"
	CodeForbidden    Code = "forbidden"
	CodeNotFound     Code = "not_found"
	CodeMethod       Code = "method_not_allowed"
	CodeRoomFull     Code = "room_full"
	CodeRelayAlive   Code = "relay_alive"
	CodeTooLarge     Code = "too_large"
	CodeInternal     Code = "internal"
	CodeBusy         Code = "busy"
	CodeUnavailable  Code = "unavailable" // the change may or may not be stored
	CodePending      Code = "pending"     // the change is stored, but a relay has yet to apply it
)

// Pending is a 503 and not a 202, so that no client takes it for an acknowledgement.
var statusOf = map[Code]int{
	CodeInvalid:      http.StatusBadRequest,
	CodeUnauthorized: http.StatusUnauthorized,
	CodeForbidden:    http.StatusForbidden,
	CodeNotFound:     http.StatusNotFound,
	CodeMethod:       http.StatusMethodNotAllowed,
	CodeRoomFull:     http.StatusConflict,
	CodeRelayAlive:   http.StatusConflict,
	CodeTooLarge:     http.StatusRequestEntityTooLarge,
	CodeInternal:     http.StatusInternalServerError,
	CodeBusy:         http.StatusTooManyRequests,
	CodeUnavailable:  http.StatusServiceUnavailable,
	CodePending:      http.StatusServiceUnavailable,
}

// Error is the body of every answer that is not a success.
type Error struct {
	Code    Code   `json:"code"`
	Message string `json:"message"`
	Field   string `json:"field,omitempty"`
	// Stored is what a pending restore has done. A repeat counts those rooms as kept, unless it names the same run.
	Stored *RestoreResult `json:"stored,omitempty"`
	// Relays are those that a pending change waits for.
	Relays []string `json:"relays,omitempty"`
}

func (e *Error) Error() string {
	if e.Field != "" {
		return e.Field + ": " + e.Message
	}
	return e.Message
}

// ErrNoRelay is for a Cluster to return.
var ErrNoRelay = &Error{Code: CodeNotFound, Message: "no such relay"}

// RelayAlive refuses to forget a relay, and gives the sign of life.
func RelayAlive(sign string) *Error {
	return &Error{Code: CodeRelayAlive, Message: "the relay is running, since " + sign + "; stop it first"}
}

// Pending is the answer to a change that these relays have yet to confirm.
func Pending(relays ...string) *Error {
	return waitingFor(relays, CodePending, "the change is stored, but a relay that may carry the room has not applied it yet; repeat the call")
}

// mayBeCarried is the answer to a change of a missing room, while these relays of an earlier store are not back.
func mayBeCarried(relays []string) *Error {
	return waitingFor(relays, CodeUnavailable, "this store has no such room, but a relay of the earlier store may carry it; repeat the call")
}

func waitingFor(relays []string, code Code, why string) *Error {
	sentences := []string{why}
	for _, relay := range relays {
		if relay == store.UnknownRelays {
			sentences = append(sentences, "A record that named relays of an earlier store could not be read: "+
				"once you are sure that no relay runs on an earlier store, run `brightrelay relays forget "+relay+"`")
			continue
		}
		sentences = append(sentences, fmt.Sprintf("It waits for %[1]s: if that machine is off for good, run `brightrelay relays forget %[1]s`", relay))
	}
	return &Error{Code: code, Message: strings.Join(sentences, ". "), Relays: relays}
}

// JoinPending makes one of the errors that are pending, which names all their relays. It is nil if none is.
func JoinPending(errs ...error) *Error {
	var relays []string
	found := false
	for _, err := range errs {
		if e, ok := errors.AsType[*Error](err); ok && e.Code == CodePending {
			relays, found = append(relays, e.Relays...), true
		}
	}
	if !found {
		return nil
	}
	return Pending(slices.Compact(slices.Sorted(slices.Values(relays)))...)
}

// CodeOf returns the code of an API error, or "" for any other, such as a network error.
func CodeOf(err error) Code {
	if e, ok := errors.AsType[*Error](err); ok {
		return e.Code
	}
	return ""
}

// asError gives any failure of a handler its code.
func asError(err error) *Error {
	if e, ok := errors.AsType[*Error](err); ok {
		return e
	}
	if e, ok := errors.AsType[*room.FieldError](err); ok {
		return &Error{Code: CodeInvalid, Field: e.Field, Message: e.Problem}
	}
	code := CodeInternal
	switch {
	case errors.Is(err, store.ErrNotFound), errors.Is(err, room.ErrNoMember):
		code = CodeNotFound
	case errors.Is(err, room.ErrFull):
		code = CodeRoomFull
	case errors.Is(err, store.ErrUnavailable):
		code = CodeUnavailable
	}
	return &Error{Code: code, Message: err.Error()}
}
