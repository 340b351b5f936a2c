package api

import (
	"context"
	"fmt"
	"net/http"
	"time"
)

// deadlineHeader names the time after which the caller no longer wants a call carried out.
// TCP can deliver a request long after its caller gave up, and nothing else shows that.
const deadlineHeader = "Brightrelay-Deadline"

// timeHeader gives the node's time with each answer, so that a deadline need not go by the caller's clock.
const timeHeader = "Brightrelay-Time"

// trustTimeFor keeps the drift between a caller's clock and the node's to milliseconds.
const trustTimeFor = time.Minute

var errStarting = &Error{Code: CodeUnavailable, Message: "this node is starting"}

// timeReading is what a node said, and when that arrived by the monotonic clock.
type timeReading struct{ said, at time.Time }

func (c *Client) noteTime(answer *http.Response) {
	if said, err := time.Parse(time.RFC3339, answer.Header.Get(timeHeader)); err == nil {
		c.nodeTime.Store(&timeReading{said, time.Now()})
	}
}

// setDeadline puts the end of the request's context in the node's time. The reading
// was already old when it arrived, so the node gives up before the caller does.
func (c *Client) setDeadline(r *http.Request) error {
	if known := c.nodeTime.Load(); known == nil || time.Since(known.at) > trustTimeFor {
		if err := c.do(r.Context(), http.MethodGet, "/v1/time", nil, nil); err != nil {
			return err
		}
	}
	known := c.nodeTime.Load()
	if known == nil {
		return fmt.Errorf("%s answered without a %s header; a proxy must pass it on", c.URL, timeHeader)
	}
	end, _ := r.Context().Deadline()
	r.Header.Set(deadlineHeader, known.said.Add(end.Sub(known.at)).Format(time.RFC3339Nano))
	return nil
}

// getTime is the cheapest call that is answered with timeHeader.
func (s *server) getTime(*http.Request) (any, error) {
	if !s.Clock.Settled() {
		return nil, errStarting
	}
	return nil, nil
}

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
