package api

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/platform/wait"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// moveWithin is how long a read of attendance waits for a room's next owner.
const moveWithin = 3 * time.Second

// ErrStaysUnknown says that a room's owner has not told its stays.
var ErrStaysUnknown = &Error{Code: CodeUnavailable, Message: "the room is moving or its relay does not answer, so its attendance is not known now"}

var errRestoring = &Error{Code: CodeUnavailable, Message: "a restore has brought back only part of this room's attendance; if it has stopped, run it again"}

func errRecovering(awaited []string) error {
	when := "in a minute or two"
	if len(awaited) > 0 {
		when = "once these relays have started or are forgotten: " + strings.Join(awaited, ", ")
	}
	return &Error{Code: CodeUnavailable, Message: "the store has gone back, and the visits of that time return " + when}
}

func (s *server) attendance(r *http.Request) (any, error) {
	from, until, err := endsOf(r)
	if err != nil {
		return nil, err
	}
	stays, err := s.stays(r.Context(), r.PathValue("room"), from, until, func([]room.Stay) store.Enough { return store.Since(from) })
	return apiclient.AttendanceOf(r.PathValue("room"), room.Within(stays, from, until)), err
}

// endsOf returns zero for an end of the period that the query leaves open.
func endsOf(r *http.Request) (from, until room.Millis, _ error) {
	query := r.URL.Query()
	var ends [2]room.Millis
	for i, field := range []string{"from", "until"} {
		if !query.Has(field) {
			continue
		}
		at, err := time.Parse(time.RFC3339, strings.ReplaceAll(query.Get(field), " ", "+")) // a "+" that was not escaped arrives as a space
		if err != nil {
			return 0, 0, invalid(field, `must be an RFC 3339 time with its zone, such as "2027-03-01T16:00:00Z"`)
		}
		ends[i] = max(1, room.MillisOf(at))
	}
	if ends[1] != 0 && ends[1] < ends[0] {
		return 0, 0, invalid("until", "must not be before from")
	}
	return ends[0], ends[1], nil
}

// stays returns a room's last ones in order, and waits out a move. Given those in the record, enough says how many more to read.
// The caller needs all those between two times, of which until may be zero.
func (s *server) stays(ctx context.Context, id string, from, until room.Millis, enough func(latest []room.Stay) store.Enough) ([]room.Stay, error) {
	for began := time.Now(); ; {
		stays, err := s.readStays(ctx, id, from, until, enough)
		if !errors.Is(err, ErrStaysUnknown) || time.Since(began) > moveWithin || !wait.Sleep(ctx, moveWithin/30) {
			return stays, err
		}
	}
}

func (s *server) readStays(ctx context.Context, id string, from, until room.Millis, enough func(latest []room.Stay) store.Enough) ([]room.Stay, error) {
	record, err := s.Store.Get(ctx, id)
	switch {
	case err != nil:
		return nil, err
	case record.Closed:
		return nil, store.ErrNotFound
	case record.Restoring.Done > 0:
		return nil, errRestoring
	}
	if lacks, awaited, err := s.Store.LacksVisits(ctx, record, from, until); err != nil || lacks {
		return nil, cmp.Or(err, errRecovering(awaited))
	}
	latest, err := s.Cluster.Stays(ctx, record)
	if err != nil {
		return nil, err
	}
	earlier, err := s.Store.EarlierStays(ctx, record, enough(latest))
	if err != nil {
		return nil, err
	}
	if s.Store.Version() < room.Lessons.Since {
		return room.InOrder(append(earlier, latest...)), nil
	}
	return room.WithLessons(append(earlier, latest...)), nil
}
