package api

import (
	"context"
	"net/http"
	"time"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
)

const deadlineHeader, timeHeader = apiclient.DeadlineHeader, apiclient.TimeHeader

var errStarting = &Error{Code: CodeUnavailable, Message: "this node is starting"}

// getTime is the cheapest call that is answered with timeHeader.
func (s *server) getTime(*http.Request) (any, error) { return nil, nil }

func (s *server) stampTime(w http.ResponseWriter) {
	if s.Clock.Settled() {
		w.Header().Set(timeHeader, s.deadlines.now(s.Clock).UTC().Format(time.RFC3339Nano))
	}
}

func (s *server) byDeadline(r *http.Request, handle handler) (any, error) {
	text := r.Header.Get(deadlineHeader)
	if text == "" {
		return handle(r)
	}
	deadline, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return nil, invalid(deadlineHeader, "must be a time such as 2030-01-01T12:00:00.5Z")
	}
	began := time.Now() // first, so that a pause in between cannot extend the deadline
	left := s.deadlines.until(deadline, s.Clock)
	if left <= 0 {
		return nil, &Error{Code: CodeUnavailable, Message: "the call's " + deadlineHeader + " has passed by this node's clock"}
	}
	ctx, cancel := context.WithDeadline(r.Context(), began.Add(left))
	defer cancel()
	return handle(r.WithContext(ctx))
}
