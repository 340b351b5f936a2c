package apiclient

import (
	"context"
	"net/http"
	"time"
)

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
}

// Claim lets a recorder join one lesson.
type Claim struct {
	Room  string   `json:"room"`
	Token string   `json:"token"`
	URLs  []string `json:"urls"`
}

// RecordingReady says that the archive has a recording.
type RecordingReady struct {
	Started  time.Time `json:"started"`
	Location string    `json:"location"`
}

// Announcement says whether a RecordingReady became an event. It does not while the lesson is still to be recorded.
type Announcement struct {
	Announced bool `json:"announced"`
}

// ClaimLessons is for a recorder.
func (c *Client) ClaimLessons(ctx context.Context, limit int) (Claims, error) {
	return request[Claims](ctx, c, http.MethodPost, "/v1/recordings", ClaimRequest{limit})
}

// AnnounceRecording is for a recorder.
func (c *Client) AnnounceRecording(ctx context.Context, roomID string, ready RecordingReady) (Announcement, error) {
	return request[Announcement](ctx, c, http.MethodPost, roomPath(roomID)+"/recordings", ready)
}
