package apiclient

import (
	"context"
	"net/http"
	"time"

	"github.com/brightbay/brightrelay/internal/store/room"
)

// LinkRequest asks for a link to a lesson's video.
type LinkRequest struct {
	// TTLSeconds is a day if it is zero.
	TTLSeconds int64 `json:"ttl_seconds,omitempty"`
	// Member, unless nil, keeps only their time, with them and the tutors.
	Member *string `json:"member,omitempty"`
}

// LinkState says what a link would now give.
type LinkState string

// The states.
const (
	LinkReady     LinkState = "ready"
	LinkPreparing LinkState = "preparing" // the lesson runs, or its video is being made
	LinkNone      LinkState = "none"      // nothing was recorded of the lesson or the member, or it is gone
	LinkFailed    LinkState = "failed"    // the recorder's log says why
)

// LinkStateHeader is how a recorder tells it.
const LinkStateHeader = "Brightrelay-Link-State"

// Link leads anyone who has it to one video.
type Link struct {
	State   LinkState `json:"state"`
	URL     string    `json:"url"`
	Expires time.Time `json:"expires"`
}

// LinkGrant is what a link allows.
type LinkGrant struct {
	Lesson string `json:"lesson"`
	Member string `json:"member,omitempty"`
	// Erasure is the jobs' counter when it was made.
	Erasure room.JobNumber `json:"erasure"`
	// Unfinished says that the lesson runs, a recorder has files of it, or the archive has yet to apply an erasure in it.
	Unfinished bool `json:"unfinished,omitempty"`
}

// LinkCheck is the body of CheckLink, since paths are logged.
type LinkCheck struct {
	Token string `json:"token"`
	// Place is the ID of the recorder's archive's.
	Place string `json:"place"`
}

// Link needs a key of recordings.key.
func (c *Client) Link(ctx context.Context, lesson string, asked LinkRequest) (Link, error) {
	return request[Link](ctx, c, http.MethodPost, "/v1/lessons/"+segment(lesson)+"/link", asked)
}

// CheckLink is for a recorder. A link that is false, expired or erased is forbidden.
func (c *Client) CheckLink(ctx context.Context, check LinkCheck) (LinkGrant, error) {
	return request[LinkGrant](ctx, c, http.MethodPost, "/v1/links", check)
}
