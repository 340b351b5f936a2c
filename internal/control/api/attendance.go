package api

import (
	"net/http"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/store"
)

var errRestoring = &Error{Code: CodeUnavailable, Message: "a restore has brought back only part of this room's attendance; if it has stopped, run it again"}

func (s *server) attendance(r *http.Request) (any, error) {
	if err := s.Store.Require(r.Context(), store.Attendance); err != nil {
		return nil, err
	}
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
	return apiclient.AttendanceOf(append(earlier, latest...)), nil
}
