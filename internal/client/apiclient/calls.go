package apiclient

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/brightbay/brightrelay/internal/store/compat"
)

// PutRoom creates a room, or changes the one that exists.
func (c *Client) PutRoom(ctx context.Context, id string, change RoomChange) (Room, error) {
	body := struct {
		RoomChange
		Members []MemberChange `json:"members,omitzero"`
	}{RoomChange: change}
	if change.Members != nil {
		body.Members = make([]MemberChange, len(change.Members))
	}
	for i, m := range change.Members {
		body.Members[i] = m.change()
		if err := checkName(fmt.Sprintf("members[%d].name", i), m); err != nil {
			return Room{}, err
		}
	}
	return request[Room](ctx, c, http.MethodPut, roomPath(id), body)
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

// PutMember adds a member, or changes what is set of one.
func (c *Client) PutMember(ctx context.Context, roomID string, m Member) (Member, error) {
	if err := checkName("name", m); err != nil {
		return Member{}, err
	}
	return request[Member](ctx, c, http.MethodPut, memberPath(roomID, m.ID), m.change())
}

// SetPermissions changes those of a member who exists.
func (c *Client) SetPermissions(ctx context.Context, roomID, member string, p Permissions) (Member, error) {
	return request[Member](ctx, c, http.MethodPatch, memberPath(roomID, member), p)
}

// RemoveMember ends a member's media and voids their tokens.
func (c *Client) RemoveMember(ctx context.Context, roomID, member string) error {
	return c.do(ctx, http.MethodDelete, memberPath(roomID, member), nil, nil)
}

// Token makes a token for a member. Zero ttl means the default.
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

// RaiseVersion switches on a version's features for good. No older program can join the cluster afterwards.
func (c *Client) RaiseVersion(ctx context.Context, to compat.Version) error {
	return c.do(ctx, http.MethodPut, "/v1/version", VersionChange{to}, nil)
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
	return request[BackupPage](ctx, c, http.MethodGet, backupPath(next), nil)
}

// RawBackup is Backup without the cost of decoding the rooms.
func (c *Client) RawBackup(ctx context.Context, next string) (RawBackupPage, error) {
	return request[RawBackupPage](ctx, c, http.MethodGet, backupPath(next), nil)
}

func backupPath(next string) string { return "/v1/backup?mark=true&after=" + url.QueryEscape(next) }

// Restore adds those of the page's rooms that do not exist. It takes api.MaxRestoreRooms at most.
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
	if mark := page.Mark(); mark != "" {
		query.Set("mark", mark)
	}
	return request[RestoreResult](ctx, c, http.MethodPost, "/v1/restore?"+query.Encode(), page)
}

// checkName refuses bytes that the encoder would silently replace.
func checkName(field string, m Member) error {
	if !utf8.ValidString(m.Name) {
		return &Error{Code: CodeInvalid, Field: field, Message: "is not UTF-8"}
	}
	return nil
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
