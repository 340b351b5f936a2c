package api

import (
	"errors"
	"net/http"

	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/compat"
	"github.com/brightbay/brightrelay/internal/store/room"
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
	CodeStale:        http.StatusConflict,
	CodeVersion:      http.StatusConflict,
	CodeTooLarge:     http.StatusRequestEntityTooLarge,
	CodeInternal:     http.StatusInternalServerError,
	CodeBusy:         http.StatusTooManyRequests,
	CodeUnavailable:  http.StatusServiceUnavailable,
	CodePending:      http.StatusServiceUnavailable,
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
	case errors.Is(err, store.ErrNotFound), errors.Is(err, room.ErrNoMember), errors.Is(err, store.ErrNoJob), errors.Is(err, store.ErrNoHolder):
		code = CodeNotFound
	case errors.As(err, new(compat.Error)):
		code = CodeVersion
	case errors.Is(err, room.ErrFull):
		code = CodeRoomFull
	case errors.Is(err, store.ErrUnavailable):
		code = CodeUnavailable
	}
	return &Error{Code: code, Message: err.Error()}
}
