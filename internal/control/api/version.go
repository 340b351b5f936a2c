package api

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/control/recorders"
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
		if err := s.checkRaise(ctx, body.Version); err != nil {
			return nil, err
		} else if err := s.Store.RepeatJobs(ctx); err != nil { // for what earlier programs have written since
			return nil, err
		}
	}
	if err = s.Store.RaiseWithListed(ctx, body.Version); err == nil && body.Version >= room.Erasing.Since {
		_, err = s.Store.RaiseCounter(ctx, room.JobCounter{Since: room.MillisOf(s.Clock.Now())})
	}
	return nil, err
}

// checkRaise names the relays first, since they are upgraded first.
func (s *server) checkRaise(ctx context.Context, to compat.Version) error {
	return cmp.Or(s.Store.CheckRaise(ctx, to), s.refuseOlderRecorder(ctx, "a recorder of an earlier release is running, or was until a moment ago: upgrade it first"))
}

func (s *server) noteOlderRecorder() {
	ctx, cancel := context.WithTimeout(context.Background(), recorders.ReportEvery)
	defer cancel()
	_ = s.Store.NoteOlderRecorder(ctx, room.MillisOf(s.Clock.Now())) // its next report tries again
}

// refuseOlderRecorder returns nil only if no node has heard one of release 0.6 lately, and this node would have.
func (s *server) refuseOlderRecorder(ctx context.Context, refusal compat.Error) error {
	heard, err := s.Store.OlderRecorder(ctx)
	if s.Cluster.Holdings().HearsOlder() || s.Clock.Now().Sub(heard.Time()).Abs() <= recorders.HeardAllAfter {
		return refusal
	} else if s.ServesSince != nil && (s.ServesSince().IsZero() || time.Since(s.ServesSince()) < recorders.HeardAllAfter) {
		return &Error{Code: CodeUnavailable, Message: "this node has just started, and has yet to hear every recorder", Unstored: true}
	}
	return err
}
