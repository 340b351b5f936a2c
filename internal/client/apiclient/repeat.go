package apiclient

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"sync"
	"time"

	"github.com/brightbay/brightrelay/internal/platform/wait"
)

// retryPause is short because the server has already waited before it refused.
const retryPause = 100 * time.Millisecond

// promptly spans a handshake with a far node.
const promptly = 2 * time.Second

// unsettledError is a change that got no answer, and may still take effect until its deadline.
type unsettledError struct {
	error
	until time.Time
}

func (e *unsettledError) Unwrap() error { return e.error }

// doubtedError is one node's refusal of a member's token, which another node may know.
type doubtedError struct{ error }

func (e *doubtedError) Unwrap() error { return e.error }

func unanswered(err error) bool {
	_, is := errors.AsType[*url.Error](err)
	return is
}

// repeatable reports a failure that time may mend: pending, unavailable, busy, doubted, or no answer.
func repeatable(err error) bool {
	if refusal, ok := errors.AsType[*Error](err); ok && refusal.Spent {
		return false
	}
	_, doubted := errors.AsType[*doubtedError](err)
	code := CodeOf(err)
	return unanswered(err) || doubted || code == CodePending || code == CodeUnavailable || code == CodeBusy
}

// Retry repeats call while its failure is repeatable. When ctx ends it returns the last error.
func Retry(ctx context.Context, call func() error) error {
	for {
		if err := call(); !repeatable(err) || !wait.Sleep(ctx, retryPause) {
			return err
		}
	}
}

// Repeat is Retry for so long. It returns only once no try that went unanswered can still undo
// the caller's next change, unless ctx ends first: then it fails, whatever a later try said.
func Repeat(ctx context.Context, patience time.Duration, call func() error) error {
	return repeat(ctx, patience, 1, call)
}

// Choose passes over the nodes that do not answer promptly. A paused one would hold up a call for its whole timeout.
func (c *Client) Choose(ctx context.Context) {
	for range c.Others {
		asking, cancel := context.WithTimeout(ctx, promptly)
		err := c.do(asking, http.MethodGet, "/v1/time", nil, nil)
		if cancel(); !repeatable(err) {
			return
		}
	}
}

func repeat(ctx context.Context, patience time.Duration, untried int, call func() error) error {
	repeating, giveUp := context.WithCancel(ctx)
	defer giveUp()
	patient, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	giveUpInTime := sync.OnceFunc(func() { context.AfterFunc(patient, giveUp) })
	var settled time.Time
	var pending error
	err := Retry(repeating, func() error {
		err := call()
		if unsettled, ok := errors.AsType[*unsettledError](err); ok {
			settled = unsettled.until
		} else if CodeOf(err) == CodePending {
			pending = err
		}
		if untried--; untried <= 0 || pending != nil {
			giveUpInTime()
		}
		return err
	})
	if repeatable(err) && pending != nil { // that the change is stored says more than a later silence
		err = pending
	}
	if left := time.Until(settled); left > 0 && !wait.Sleep(ctx, left) && err == nil {
		return ctx.Err()
	}
	return err
}
