package apiclient

import (
	"context"
	"crypto/rand"
	"errors"
	"net/http"
	"time"
)

// CallHeader gives all the tries of a change one name, so that at most one of them takes effect.
const CallHeader = "Brightrelay-Call"

// VersionHeader is in every answer. The clients of release 0.6 send CallHeader only once they have seen it.
// In a request, it tells this client from that release's, whose backups leave out what it does not know.
const VersionHeader = "Brightrelay-Version"

var errTimeUp = errors.New("the call's time ran out before it could be sent")

// tries is what a change's caller knows of them.
type tries struct {
	name   string
	began  time.Time
	within time.Duration // in which each must begin
	// since is the earliest date, by its node's clock, of one that may be stored. It is zero if there is none.
	since  time.Time
	stored bool
}

type triesKey struct{}

// Once is Repeat for a call that makes one change, with the context that it is given. That takes effect at most once.
func Once(ctx context.Context, patience time.Duration, call func(context.Context) error) error {
	return once(ctx, patience, 1, call)
}

// Once is the function of that name, but however short the patience, it gives up on no node's word until all have had a try.
func (c *Client) Once(ctx context.Context, patience time.Duration, call func(context.Context) error) error {
	return once(ctx, patience, 1+len(c.Others), call)
}

func once(ctx context.Context, patience time.Duration, nodes int, call func(context.Context) error) error {
	named := ctx
	if patience > 0 || nodes > 1 {
		named = context.WithValue(ctx, triesKey{}, &tries{name: rand.Text(), began: time.Now(), within: max(patience, time.Duration(nodes)*DefaultTimeout)})
	}
	var last error
	err := repeat(ctx, patience, nodes, func() error {
		err := call(named)
		if !errors.Is(err, errTimeUp) && CodeOf(last) != CodePending {
			last = err
		}
		return err
	})
	// A tutor may lose their say while their change is pending.
	if last != nil && errors.Is(err, errTimeUp) || CodeOf(err) == CodeForbidden {
		return last
	}
	return err
}

// triesOf returns nil unless the call is a change that Once repeats.
func triesOf(ctx context.Context, method, path string) *tries {
	if t, ok := ctx.Value(triesKey{}).(*tries); ok && method != http.MethodGet && (method != http.MethodPost || path == erasuresPath || recordPaths.MatchString(path)) {
		return t
	}
	return nil
}

// begin names a try whose deadline is set, and returns what takes its result.
func (t *tries) begin(node timeReading, header http.Header) (end func(error), _ error) {
	// The monotonic clock stands still while the machine sleeps.
	if max(time.Since(t.began), time.Since(t.began.Round(0))) > t.within {
		return nil, errTimeUp
	}
	since := node.said.Add(time.Since(node.at))
	if !t.since.IsZero() && t.since.Before(since) {
		since = t.since
	}
	if header.Set(CallHeader, t.name+" "+since.Format(time.RFC3339Nano)); t.stored {
		header.Set(CallHeader, t.name+" stored")
	}
	return func(err error) { t.note(since, err) }, nil
}

func (t *tries) note(since time.Time, err error) {
	refusal, answered := errors.AsType[*Error](err)
	switch _, unsettled := errors.AsType[*unsettledError](err); {
	case unsettled, answered && !refusal.Unstored:
		t.since, t.stored = since, t.stored || CodeOf(err) == CodePending
	case answered && refusal.Spent && t.since.IsZero(): // no try can have been stored, so it begins again
		t.name, refusal.Spent = rand.Text(), false
	}
}
