package apiclient

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/brightbay/brightrelay/internal/store/room"
)

// All of these calls are for `brightrelay record` and `recordings`. A take is named by its start in Unix milliseconds.
// Before cluster version 3 there are none, and zero stands for all that a room has recorded.

// ClaimRequest asks one relay for up to Limit of its lessons that lack a recorder.
type ClaimRequest struct {
	Limit int `json:"limit"`
}

// Claims are lessons that no other recorder is offered for a moment.
type Claims struct {
	Lessons []Claim `json:"lessons"`
	// Relays has the URL of each relay to ask.
	Relays []string `json:"relays"`
	// Archive is that relay's setting.
	Archive string `json:"archive,omitempty"`
	// ArchiveID is the one that the store names for recordings, as far as that relay knows.
	ArchiveID string `json:"archive_id,omitempty"`
	// Time is the cluster's.
	Time time.Time `json:"time,omitzero"`
	// Proven has passed, even if the cluster's only clock was set forward.
	Proven time.Time `json:"proven,omitzero"`
	// Erasure is the counter of jobs, as far as that relay knows.
	Erasure room.JobNumber `json:"erasure,omitempty"`
}

// Passed is the time to delete by. An older relay proves none.
func (c Claims) Passed() time.Time { return cmp.Or(c.Proven, c.Time) }

// Claim lets a recorder join one lesson.
type Claim struct {
	Room  string   `json:"room"`
	Take  int64    `json:"take,omitempty"`
	Token string   `json:"token"`
	URLs  []string `json:"urls"`
	// Lesson is the start of the take's lesson, as in its ID.
	Lesson int64 `json:"lesson,omitempty"`
	// Created, in Unix milliseconds, tells the room from another that has had its ID.
	Created int64 `json:"created,omitempty"`
}

// MaxHeldTakes bounds one recorder's Holdings.
const MaxHeldTakes = 20_000

// Holdings are the takes to which a recorder may still add files.
type Holdings struct {
	Takes []HeldTake `json:"takes,omitempty"`
	// Replaces names the recorders whose spools this one has taken over.
	Replaces []string `json:"replaces,omitempty"`
	// Archive is the ID of its archive's place. It goes in the query, since an older relay refuses a field that it does not know.
	Archive string `json:"-"`
}

// HeldTake is one of those.
type HeldTake struct {
	Room string `json:"room"`
	Take int64  `json:"take,omitempty"`
	// Live says that the recorder is in the lesson for it.
	Live bool `json:"live,omitempty"`
	// Unstored says that its files do not reach the archive.
	Unstored bool `json:"unstored,omitempty"`
}

// Covers reports whether this may be a take of its room. Zero, on either side, is any.
func (h HeldTake) Covers(take int64) bool { return h.Take == take || h.Take == 0 || take == 0 }

// TakeState is what one relay knows of a take.
type TakeState struct {
	Over bool `json:"over"`
	// Ended is zero unless it is over, and the time is known.
	Ended int64 `json:"ended,omitempty"`
	// After is the end of the take before. It is known when Ended is.
	After int64 `json:"after,omitempty"`
	// Held says that a recorder may still add files.
	Held bool `json:"held"`
}

// RecordingReady says that the archive has a recording.
type RecordingReady struct {
	Started  time.Time `json:"started"`
	Location string    `json:"location"`
	// IsTake says that Started names a take.
	IsTake bool `json:"is_take,omitempty"`
	// LateFiles counts those that came after the take was first announced. Each count is an event of its own.
	LateFiles int `json:"late_files,omitempty"`
}

// Announcement says whether a RecordingReady became an event. It does not while more may be recorded or stored.
type Announcement struct {
	Announced bool `json:"announced"`
}

// ClaimLessons names the recorder in the query, since an older relay refuses a field that it does not know.
func (c *Client) ClaimLessons(ctx context.Context, recorder string, limit int) (Claims, error) {
	return request[Claims](ctx, c, http.MethodPost, "/v1/recordings?recorder="+url.QueryEscape(recorder), ClaimRequest{limit})
}

// ReportHoldings replaces what one relay knows of a recorder.
func (c *Client) ReportHoldings(ctx context.Context, recorder string, holdings Holdings) error {
	return c.do(ctx, http.MethodPut, "/v1/recorders/"+url.PathEscape(recorder)+"?archive="+url.QueryEscape(holdings.Archive), holdings, nil)
}

// Take also answers for a room that has been deleted.
func (c *Client) Take(ctx context.Context, roomID string, take int64) (TakeState, error) {
	return askOfTakes[TakeState](ctx, c, http.MethodGet, roomID, fmt.Sprint("?take=", take), nil)
}

// askOfTakes goes on to the path of version 0.6 if the relay lacks its own.
func askOfTakes[T any](ctx context.Context, c *Client, method, roomID, query string, body any) (T, error) {
	answer, err := request[T](ctx, c, method, "/v1/takes/"+segment(roomID)+query, body)
	if CodeOf(err) == CodeNotFound {
		return request[T](ctx, c, method, roomPath(roomID)+"/recordings"+query, body)
	}
	return answer, err
}

// AnnounceRecording stores the event recording.ready. A repeat has the same ID.
func (c *Client) AnnounceRecording(ctx context.Context, roomID string, ready RecordingReady) (Announcement, error) {
	return askOfTakes[Announcement](ctx, c, http.MethodPost, roomID, "", ready)
}
