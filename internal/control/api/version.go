package api

import (
	"net/http"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/store/compat"
	"github.com/brightbay/brightrelay/internal/store/room"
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
	if body.Version >= room.Erasing.Since && s.Store.Version() < room.Erasing.Since {
		if s.Cluster.Holdings().HearsOlder() {
			return nil, compat.Error("a recorder of an earlier release is running, or was until a moment ago: upgrade it first")
		} else if err := s.Store.RepeatJobs(ctx); err != nil { // for what earlier programs have written since
			return nil, err
		}
	}
	if err = s.Store.RaiseWithListed(ctx, body.Version); err == nil && body.Version >= room.Erasing.Since {
		_, err = s.Store.RaiseCounter(ctx, room.JobCounter{Since: room.MillisOf(s.Clock.Now())})
	}
	return nil, err
}
