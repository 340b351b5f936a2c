package apiclient

import (
	"context"
	"net/http"

	"github.com/brightbay/brightrelay/internal/store/compat"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// ArchiveNames has one for each kind that has been used.
type ArchiveNames struct {
	Names []room.ArchiveName `json:"names"`
	// Version is the cluster's, so that a move is refused before it has copied anything.
	Version compat.Version `json:"cluster_version"`
}

// ArchiveMove is the body of MoveArchive.
type ArchiveMove struct {
	Replaces string           `json:"replaces"`
	Name     room.ArchiveName `json:"name"`
}

// ArchiveNames says which archive is the cluster's.
func (c *Client) ArchiveNames(ctx context.Context) (ArchiveNames, error) {
	return request[ArchiveNames](ctx, c, http.MethodGet, "/v1/archive", nil)
}

// OfferArchive is the store's, for a recorder.
func (c *Client) OfferArchive(ctx context.Context, offer room.ArchiveName) (room.ArchiveAnswer, error) {
	return request[room.ArchiveAnswer](ctx, c, http.MethodPost, "/v1/archive", offer)
}

// MoveArchive is the store's, for `brightrelay archive move`.
func (c *Client) MoveArchive(ctx context.Context, replaces string, next room.ArchiveName) error {
	return c.do(ctx, http.MethodPut, "/v1/archive", ArchiveMove{replaces, next}, nil)
}
