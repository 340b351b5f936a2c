package api

import (
	"net/http"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/store/compat"
)

func (s *server) raiseVersion(r *http.Request) (any, error) {
	body, err := readBody[apiclient.VersionChange](r, maxBody)
	if err != nil {
		return nil, err
	}
	if body.Version < compat.Oldest || body.Version > compat.Newest {
		return nil, invalid("version", "must be from %d to %d, the newest that this node's program has", compat.Oldest, compat.Newest)
	}
	ctx, cancel := whileWanted(r)
	defer cancel()
	return nil, s.Store.RaiseVersion(ctx, body.Version)
}
