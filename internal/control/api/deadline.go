package api

import (
	"context"
	"net/http"
	"strconv"
	"time"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/store/compat"
)

const deadlineHeader, timeHeader, versionHeader = apiclient.DeadlineHeader, apiclient.TimeHeader, apiclient.VersionHeader

var errStarting = &Error{Code: CodeUnavailable, Message: "this node is starting", Unstored: true}

// getTime is the cheapest call that is answered with timeHeader.
func (s *server) getTime(*http.Request) (any, error) { return nil, nil }

func (s *server) stampTime(w http.ResponseWriter) {
	if s.Clock.Settled() {
		w.Header().Set(timeHeader, s.deadlines.now(s.Clock).UTC().Format(time.RFC3339Nano))
		w.Header().Set(versionHeader, strconv.Itoa(int(compat.Newest)))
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
		return nil, &Error{Code: CodeUnavailable, Message: "the call's " + deadlineHeader + " has passed by this node's clock", Unstored: true}
	}
	ctx, cancel := context.WithDeadline(r.Context(), began.Add(left))
	defer cancel()
	return handle(r.WithContext(ctx))
}
