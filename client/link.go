package client

import (
	"context"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
)

type (
	// LinkRequest has TTLSeconds, which is a day if it is zero, and a Member, a pointer. With one, the video has only their time, and only them and the tutors.
	LinkRequest = apiclient.LinkRequest
	// Link has a URL, when it Expires, and a State: "ready", "preparing", "none" or "failed".
	Link = apiclient.Link
)

// Link makes one to a lesson's video. Repeat it while that is being prepared. The API's Key must be a line of recordings.key.
func (a *API) Link(ctx context.Context, lesson string, asked LinkRequest) (Link, error) {
	return repeat(ctx, a, func(ctx context.Context) (Link, error) { return a.calls.Link(ctx, lesson, asked) })
}
