package api

import (
	"context"
	"net/http"
	"time"
)

// deadlineHeader names the time after which the caller no longer wants a call carried out.
// TCP can deliver a request long after its caller gave up, and nothing else shows that.
const deadlineHeader = "Brightrelay-Deadline"

func (s *server) byDeadline(r *http.Request, handle handler) (any, error) {
	text := r.Header.Get(deadlineHeader)
	if text == "" {
		return handle(r)
	}
	deadline, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return nil, invalid(deadlineHeader, "must be a time such as 2030-01-01T12:00:00.5Z")
	}
	left := deadline.Sub(s.Clock.Now())
	if left <= 0 {
		return nil, &Error{Code: CodeUnavailable, Message: "the call's " + deadlineHeader + " has passed by this node's clock"}
	}
	ctx, cancel := context.WithTimeout(r.Context(), left)
	defer cancel()
	return handle(r.WithContext(ctx))
}
