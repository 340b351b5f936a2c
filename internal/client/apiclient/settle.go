package apiclient

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/brightbay/brightrelay/internal/platform/wait"
)

// doubts are the rooms with a change that failed and may still land.
type doubts struct {
	mu sync.Mutex
	// until has, by a room's path, the time after which no node accepts that change. It may still wait in the store then.
	until map[string]time.Time
}

var (
	roomPrefix  = regexp.MustCompile(`^/v1/rooms/[^/?]+`)
	recordPaths = regexp.MustCompile(`^/v1/rooms/[^/?]+(/budget|/end|/members/[^/]+)?$`)
	// A room that is missing is settled too. Nothing lands on a damaged one, under an invalid ID, or by a key that only reads.
	unchangeable = []Code{CodeNotFound, CodeInternal, CodeInvalid, CodeForbidden}
)

// SettledRoom is Room, after which no change that has failed can take effect. It costs a write.
func (c *Client) SettledRoom(ctx context.Context, id string) (Room, error) {
	return request[Room](ctx, c, http.MethodGet, roomPath(id)+settleQuery, nil)
}

const settleQuery = "?settle=true"

// do settles a room in doubt before anything is read of it, so that the answer shows all that will ever land.
func (c *Client) do(ctx context.Context, method, path string, body, answer any) error {
	room := roomPrefix.FindString(path)
	if !c.Settles {
		return c.rotate(ctx, method, path, body, answer)
	}
	if method != http.MethodGet && recordPaths.MatchString(path) {
		if !c.Strays.await(ctx, room) {
			return ctx.Err()
		}
		began, end := time.Now(), c.Strays.begin(ctx, room)
		err := c.rotate(ctx, method, path, body, answer)
		c.doubts.note(room, began, err)
		end(err)
		return err
	}
	for doubted, until := range c.doubts.all() {
		if doubted != room && !strings.HasPrefix(path, "/v1/rooms?") {
			continue
		}
		if !wait.Sleep(ctx, time.Until(until)) {
			return ctx.Err()
		}
		began := time.Now()
		if err := c.rotate(ctx, http.MethodGet, doubted+settleQuery, nil, &struct{}{}); err != nil && !slices.Contains(unchangeable, CodeOf(err)) {
			return err
		}
		c.doubts.note(doubted, began, nil)
	}
	return c.rotate(ctx, method, path, body, answer)
}

func (d *doubts) all() map[string]time.Time {
	d.mu.Lock()
	defer d.mu.Unlock()
	return maps.Clone(d.until)
}

// note takes the outcome of a write that began at a time.
func (d *doubts) note(room string, began time.Time, err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	until := time.Now()
	refusal, _ := errors.AsType[*Error](err)
	if unsettled, ok := errors.AsType[*unsettledError](err); ok && unsettled.until.After(until) {
		until = unsettled.until
	} else if !ok && (refusal == nil || refusal.Code != CodeUnavailable || refusal.Unstored) {
		if err == nil && !d.until[room].After(began) {
			delete(d.until, room)
		}
		return
	}
	if d.until == nil {
		d.until = map[string]time.Time{}
	}
	if until.After(d.until[room]) {
		d.until[room] = until
	}
}
