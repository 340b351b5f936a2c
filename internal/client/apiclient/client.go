// Package apiclient calls the HTTP API, for the admin commands and for applications, which reach it as client.API.
// web/sdk/server is its twin for Node.js. See journal/api-clients.md.
package apiclient

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/brightbay/brightrelay/internal/store/compat"
)

const (
	// DeadlineHeader names the time after which the caller no longer wants a call carried out.
	// TCP can deliver a request long after its caller gave up, and nothing else shows that.
	DeadlineHeader = "Brightrelay-Deadline"
	// TimeHeader gives the node's time with each answer, so that a deadline need not go by the caller's clock.
	TimeHeader = "Brightrelay-Time"

	// UserAgent is that of the commands and of client.API.
	UserAgent = "Brightrelay"

	// DefaultTimeout is twice the longest that a node takes to answer.
	DefaultTimeout = 12 * time.Second
	// trustTimeFor keeps the drift between a caller's clock and the node's to milliseconds.
	trustTimeFor = time.Minute
)

// Client calls a cluster's API. Each method makes one try; see Repeat.
// An answer that is not a success is returned as an *Error.
//
// A change carries the time at which the call times out, and the node refuses it after
// that. If a call is cancelled or its connection breaks, it may take effect until then.
// A read goes on for as long as its answer keeps arriving, unless HTTP has a Timeout.
type Client struct {
	URL string // such as https://relay1.example:7440
	// Others are further nodes. After a failure that time may mend, tries go to the next one.
	Others []string
	Key    string       // the API key
	HTTP   *http.Client // nil means http.DefaultClient
	// Settles has a room settled before it is read, if a change to it has failed and may still land.
	Settles bool
	// Strays, with Settles, keeps a change that was given up from undoing the next. Clients of one caller share it.
	Strays  *Strays
	Timeout time.Duration // of one try; zero means HTTP's, or else DefaultTimeout
	// ByToken says that Key is a tutor's token. A node from before tutors' controls refuses those, so every node is asked.
	ByToken bool

	unauthorized atomic.Int64 // answers in a row
	doubts       doubts
	turn         atomic.Uint64
	times        sync.Map // a timeReading by node
}

// timeReading is what a node said, and when that arrived by the monotonic clock.
type timeReading struct {
	said, at time.Time
}

// rotate makes one try, and turns to the next node if another may succeed.
func (c *Client) rotate(ctx context.Context, method, path string, body, answer any) error {
	node, turn := c.URL, c.turn.Load()
	if i := turn % uint64(1+len(c.Others)); i > 0 {
		node = c.Others[i-1]
	}
	err := c.try(ctx, method, strings.TrimSuffix(node, "/"), path, body, answer)
	if code := CodeOf(err); code != CodeUnauthorized && code != "" {
		c.unauthorized.Store(0)
	} else if code != "" && c.ByToken && c.unauthorized.Add(1) <= int64(len(c.Others)) {
		err = &doubtedError{err}
	}
	if repeatable(err) {
		c.turn.CompareAndSwap(turn, turn+1) // calls that fail together move on by one
	}
	return err
}

func (c *Client) try(ctx context.Context, method, node, path string, body, answer any) (err error) {
	client := *cmp.Or(c.HTTP, http.DefaultClient)
	client.CheckRedirect = keepMethod
	ctx, progress, cancel := limitCall(ctx, method, cmp.Or(c.Timeout, client.Timeout, DefaultTimeout))
	defer cancel()
	var payload bytes.Buffer
	if body != nil {
		if err := json.NewEncoder(&payload).Encode(body); err != nil {
			return err
		}
	}
	var connected atomic.Bool
	traced := httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { connected.Store(true) }})
	req, err := http.NewRequestWithContext(traced, method, node+path, &payload)
	if err != nil {
		return err
	}
	req.Header.Set("Authorization", "Bearer "+c.Key)
	req.Header.Set("Content-Type", "application/json")
	req.Header.Set(VersionHeader, strconv.Itoa(int(compat.Newest)))
	req.Header.Set("User-Agent", UserAgent) // with Go's own, a node takes an empty name for one that was left out
	if generation, has := ctx.Value(generationKey{}).(string); has {
		req.Header.Set(GenerationHeader, generation)
	}
	var reading timeReading
	if method != http.MethodGet {
		if reading, err = c.setDeadline(ctx, node, req.Header); err != nil {
			return err
		}
	}
	if tries := triesOf(ctx, method, path); tries != nil {
		end, refusal := tries.begin(reading, req.Header)
		if refusal != nil {
			return refusal
		}
		defer func() { end(err) }()
	}
	resp, err := client.Do(req)
	if err == nil {
		defer resp.Body.Close()
		if said, err := time.Parse(time.RFC3339, resp.Header.Get(TimeHeader)); err == nil {
			c.times.Store(node, timeReading{said, time.Now()})
		}
		err = read(req, resp, progress, answer)
	}
	harmless := method == http.MethodGet || method == http.MethodPost && strings.HasSuffix(path, "/token") // if it lands late
	if unanswered(err) && connected.Load() && !harmless {
		end, _ := ctx.Deadline()
		return &unsettledError{err, end}
	}
	return err
}

// setDeadline puts the end of a context in the node's time. The reading
// was already old when it arrived, so the node gives up before the caller does.
func (c *Client) setDeadline(ctx context.Context, node string, header http.Header) (timeReading, error) {
	if known, ok := c.times.Load(node); !ok || time.Since(known.(timeReading).at) > trustTimeFor {
		if err := c.try(ctx, http.MethodGet, node, "/v1/time", nil, nil); err != nil {
			return timeReading{}, err
		}
	}
	known, ok := c.times.Load(node)
	if !ok {
		return timeReading{}, fmt.Errorf("%s answered without a %s header; a proxy must pass it on", node, TimeHeader)
	}
	end, _ := ctx.Deadline()
	reading := known.(timeReading)
	header.Set(DeadlineHeader, reading.said.Add(end.Sub(reading.at)).Format(time.RFC3339Nano))
	return reading, nil
}

func read(req *http.Request, resp *http.Response, progress io.Writer, answer any) error {
	noAnswer := func(err error) error { return &url.Error{Op: req.Method, URL: req.URL.String(), Err: err} }
	data, err := io.ReadAll(io.TeeReader(resp.Body, progress))
	if err != nil {
		return noAnswer(err)
	}
	if target, err := resp.Location(); err == nil && resp.StatusCode/100 == 3 {
		return fmt.Errorf("%s %s was redirected to %s and not carried out: use that address", req.Method, req.URL, target)
	}
	// A proxy's own page may come with 200, and a call with no answer to decode would take it for a success.
	if resp.StatusCode >= http.StatusMultipleChoices || answer == nil && resp.StatusCode != http.StatusNoContent {
		failure := &Error{}
		if json.Unmarshal(data, failure) == nil && failure.Code != "" {
			return failure
		}
		page := fmt.Errorf("%s: %.200s", resp.Status, bytes.TrimSpace(data))
		if resp.StatusCode >= http.StatusBadGateway && resp.StatusCode <= http.StatusGatewayTimeout { // a proxy got none
			return noAnswer(page)
		}
		return fmt.Errorf("%s %s: %w", req.Method, req.URL, page)
	}
	if answer == nil {
		return nil
	}
	return json.Unmarshal(data, answer)
}

// keepMethod follows no redirect that turns a change into a GET, whose success would pass for the change's.
func keepMethod(next *http.Request, via []*http.Request) error {
	const maxRedirects = 10
	if next.Method != via[0].Method || len(via) >= maxRedirects {
		return http.ErrUseLastResponse
	}
	return nil
}

// limitCall ends a change after the timeout, and a read once nothing has been written to progress for as long.
func limitCall(ctx context.Context, method string, timeout time.Duration) (_ context.Context, progress io.Writer, _ context.CancelFunc) {
	if method != http.MethodGet {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		return ctx, io.Discard, cancel
	}
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(timeout, func() { cancel(context.DeadlineExceeded) })
	return ctx, watchdog{timer, timeout}, func() { timer.Stop(); cancel(nil) }
}

// watchdog puts its timer off at each write.
type watchdog struct {
	timer   *time.Timer
	timeout time.Duration
}

func (w watchdog) Write(data []byte) (int, error) {
	w.timer.Reset(w.timeout)
	return len(data), nil
}
