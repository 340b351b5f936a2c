package api

import (
	"errors"
	"net/http"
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

func (s *server) attendance(r *http.Request) (any, error) {
	if err := s.Store.Require(r.Context(), store.Attendance); err != nil {
		return nil, err
	}
	for began := time.Now(); ; {
		answer, err := s.readAttendance(r)
		if !errors.Is(err, ErrStaysUnknown) || time.Since(began) > moveWithin || !wait.Sleep(r.Context(), moveWithin/30) {
			return answer, err
		}
	}
}

func (s *server) readAttendance(r *http.Request) (any, error) {
	record, err := s.openRoom(r)
	if err != nil {
		return nil, err
	}
	if record.Restoring.Done > 0 {
		return nil, errRestoring
	}
	earlier, err := s.Store.EarlierStays(r.Context(), record, 0)
	if err != nil {
		return nil, err
	}
	latest, err := s.Cluster.Stays(r.Context(), record)
	if err != nil {
		return nil, err
	}
	return apiclient.AttendanceOf(room.InOrder(append(earlier, latest...))), nil
}
