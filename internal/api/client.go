package api

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"github.com/brightbay/brightrelay/internal/wait"
)

// Client calls one node's API. Each method makes one try; see Retry.
// An answer that is not a success is returned as an *Error.
//
// A change carries the time at which the call times out, and the node refuses it after
// that. If a call is cancelled or its connection breaks, it may take effect until then.
// A read goes on for as long as its answer keeps arriving, unless HTTP has a Timeout.
type Client struct {
	URL  string       // such as https://relay1.example:7440
	Key  string       // the API key
	HTTP *http.Client // nil means http.DefaultClient

	nodeTime atomic.Pointer[timeReading]
}

// defaultCallTimeout is twice the longest that a node takes to answer.
const defaultCallTimeout = 12 * time.Second

// retryPause is short because the server has already waited before it refused.
const retryPause = 100 * time.Millisecond

// Retry repeats call while it fails in a way that time may mend: pending,
// unavailable, busy, or no answer. When ctx ends it returns the last error.
func Retry(ctx context.Context, call func() error) error {
	for {
		err := call()
		_, noAnswer := errors.AsType[*url.Error](err)
		if code := CodeOf(err); !noAnswer && code != CodePending && code != CodeUnavailable && code != CodeBusy {
			return err
		}
		if !wait.Sleep(ctx, retryPause) {
			return err
		}
	}
}

// PutRoom creates a room, or changes the one that exists.
func (c *Client) PutRoom(ctx context.Context, id string, change RoomChange) (Room, error) {
	return request[Room](ctx, c, http.MethodPut, roomPath(id), change)
}

// Room returns one room.
func (c *Client) Room(ctx context.Context, id string) (Room, error) {
	return request[Room](ctx, c, http.MethodGet, roomPath(id), nil)
}

// DeleteRoom ends a lesson. It succeeds if there is no such room.
func (c *Client) DeleteRoom(ctx context.Context, id string) error {
	return c.do(ctx, http.MethodDelete, roomPath(id), nil, nil)
}

// Rooms returns up to limit rooms whose IDs sort after the given one.
func (c *Client) Rooms(ctx context.Context, after string, limit int) (RoomPage, error) {
	query := url.Values{"after": {after}, "limit": {strconv.Itoa(limit)}}
	return request[RoomPage](ctx, c, http.MethodGet, "/v1/rooms?"+query.Encode(), nil)
}

// PutMember adds a member, or changes their name and role.
func (c *Client) PutMember(ctx context.Context, roomID string, m Member) (Member, error) {
	if !utf8.ValidString(m.Name) { // the encoder would silently replace the bytes
		return Member{}, invalid("name", "is not UTF-8")
	}
	return request[Member](ctx, c, http.MethodPut, memberPath(roomID, m.ID), m)
}

// RemoveMember ends a member's media and voids their tokens.
func (c *Client) RemoveMember(ctx context.Context, roomID, member string) error {
	return c.do(ctx, http.MethodDelete, memberPath(roomID, member), nil, nil)
}

// Token makes a token for a member. Zero ttl means DefaultTokenTTL.
func (c *Client) Token(ctx context.Context, roomID, member string, ttl time.Duration) (Token, error) {
	var body TokenRequest
	if ttl != 0 { // it is rounded away from zero
		body.TTLSeconds = new(int(ttl/time.Second) + cmp.Compare(ttl%time.Second, 0))
	}
	return request[Token](ctx, c, http.MethodPost, memberPath(roomID, member)+"/token", body)
}

// SetBudget changes a room's budget and returns the values in force.
func (c *Client) SetBudget(ctx context.Context, roomID string, change BudgetChange) (Budget, error) {
	return request[Budget](ctx, c, http.MethodPatch, roomPath(roomID)+"/budget", change)
}

// Stats returns the recent state of each person's link.
func (c *Client) Stats(ctx context.Context, roomID string) (LessonStats, error) {
	return request[LessonStats](ctx, c, http.MethodGet, roomPath(roomID)+"/stats", nil)
}

// Relays lists the cluster's nodes.
func (c *Client) Relays(ctx context.Context) ([]Relay, error) {
	list, err := c.RelayList(ctx)
	return list.Relays, err
}

// RelayList is Relays with the state of the store's members.
func (c *Client) RelayList(ctx context.Context) (RelayList, error) {
	return request[RelayList](ctx, c, http.MethodGet, "/v1/relays", nil)
}

// Drain starts moving a relay's rooms away, or with false lets it take rooms again.
func (c *Client) Drain(ctx context.Context, relay string, drain bool) error {
	method := http.MethodPut
	if !drain {
		method = http.MethodDelete
	}
	return c.do(ctx, method, relayPath(relay)+"/drain", nil, nil)
}

// ForgetRelay takes a stopped relay that no room waits for off the list, or ends a restore's wait.
func (c *Client) ForgetRelay(ctx context.Context, relay string) error {
	return c.do(ctx, http.MethodDelete, relayPath(relay), nil, nil)
}

// ForgetProcess ends every wait for a relay, if its latest process is still the one with that ProcessName.
func (c *Client) ForgetProcess(ctx context.Context, relay, process string) error {
	return c.do(ctx, http.MethodDelete, relayPath(relay)+"?started="+url.QueryEscape(process), nil, nil)
}

// Backup returns the first page of a backup, or the one after a page's Next.
func (c *Client) Backup(ctx context.Context, next string) (BackupPage, error) {
	return request[BackupPage](ctx, c, http.MethodGet, "/v1/backup?mark=true&after="+url.QueryEscape(next), nil)
}

// Restore adds those of the page's rooms that do not exist. It takes MaxRestoreRooms at most.
func (c *Client) Restore(ctx context.Context, page BackupPage) (RestoreResult, error) {
	query := url.Values{"run": {page.Run}}
	if page.Stored {
		query.Set("stored", "true")
	}
	if page.NoWait {
		query.Set("wait", "false")
	}
	if page.EarlierNodesStopped {
		query.Set("earlier_nodes_stopped", "true")
	}
	if mark := page.mark(); mark != "" {
		query.Set("mark", mark)
	}
	return request[RestoreResult](ctx, c, http.MethodPost, "/v1/restore?"+query.Encode(), page)
}

// segment keeps any ID, however wrong, within its own part of the path. Otherwise
// removing the member ".." would be redirected, and delete the room.
func segment(id string) string {
	return strings.ReplaceAll(url.PathEscape(cmp.Or(id, " ")), ".", "%2E")
}

func roomPath(id string) string    { return "/v1/rooms/" + segment(id) }
func relayPath(name string) string { return "/v1/relays/" + segment(name) }

func memberPath(roomID, member string) string {
	return roomPath(roomID) + "/members/" + segment(member)
}

func request[T any](ctx context.Context, c *Client, method, path string, body any) (T, error) {
	var answer T
	err := c.do(ctx, method, path, body, &answer)
	return answer, err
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

func (c *Client) do(ctx context.Context, method, path string, body, answer any) error {
	client := *cmp.Or(c.HTTP, http.DefaultClient)
	client.CheckRedirect = keepMethod
	ctx, progress, cancel := limitCall(ctx, method, cmp.Or(client.Timeout, defaultCallTimeout))
	defer cancel()
	var payload bytes.Buffer
	if body != nil {
		if err := json.NewEncoder(&payload).Encode(body); err != nil {
			return err
		}
	}
	req, err := http.NewRequestWithContext(ctx, method, strings.TrimSuffix(c.URL, "/")+path, &payload)
	if err != nil {
		return err
	}
	req.Header.Set("Authorization", "Bearer "+c.Key)
	req.Header.Set("Content-Type", "application/json")
	if method != http.MethodGet {
		if err := c.setDeadline(req); err != nil {
			return err
		}
	}
	resp, err := client.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	c.noteTime(resp)
	data, err := io.ReadAll(io.TeeReader(resp.Body, progress))
	if err != nil {
		return &url.Error{Op: method, URL: req.URL.String(), Err: err}
	}
	if target, err := resp.Location(); err == nil && resp.StatusCode/100 == 3 {
		return fmt.Errorf("%s %s was redirected to %s and not carried out: use that address", method, req.URL, target)
	}
	// A proxy's own page may come with 200, and a call with no answer to decode would take it for a success.
	if resp.StatusCode >= http.StatusMultipleChoices || answer == nil && resp.StatusCode != http.StatusNoContent {
		failure := &Error{}
		if json.Unmarshal(data, failure) != nil || failure.Code == "" {
			return fmt.Errorf("%s %s: %s: %.200s", method, req.URL, resp.Status, bytes.TrimSpace(data))
		}
		return failure
	}
	if answer == nil {
		return nil
	}
	return json.Unmarshal(data, answer)
}
