package api

import (
	"errors"
	"net/http"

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
	CodeRelayAwaited Code = "relay_awaited"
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
	CodeRelayAwaited: http.StatusConflict,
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
	// Started has the ProcessName of those relays, which a forget must give.
	Started map[string]string `json:"started,omitempty"`
}

func (e *Error) Error() string {
	if e.Field != "" {
		return e.Field + ": " + e.Message
	}
	return e.Message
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
