package api

import (
	"net/http"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/store"
)

func (s *server) attendance(r *http.Request) (any, error) {
	if err := s.Store.Require(r.Context(), store.Attendance); err != nil {
		return nil, err
	}
	record, err := s.openRoom(r)
	if err != nil {
		return nil, err
	}
	earlier, err := s.Store.EarlierStays(r.Context(), record)
	if err != nil {
		return nil, err
	}
	return apiclient.AttendanceOf(append(earlier, s.Cluster.Stays(r.Context(), record)...)), nil
}
