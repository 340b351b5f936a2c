package api

import (
	"errors"
	"net/http"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/control/token"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

const (
	maxClaims   = 100
	maxLocation = 4096
)

// claimLessons needs no store, so a recorder is found as fast however busy that is.
func (s *server) claimLessons(r *http.Request) (any, error) {
	asked, err := readBody[apiclient.ClaimRequest](r, maxBody)
	if err != nil {
		return nil, err
	}
	if asked.Limit < 0 || asked.Limit > maxClaims {
		return nil, invalid("limit", "must be from 0 to %d", maxClaims)
	}
	rooms, relays := s.Cluster.ClaimUnrecorded(asked.Limit)
	claims := apiclient.Claims{Lessons: []apiclient.Claim{}, Relays: append([]string{}, relays...), Archive: s.Archive}
	for _, record := range rooms {
		m, _ := record.Member(room.RecorderID)
		signed, err := s.SignToken(r.Context(), token.Claims{Room: record.ID, Member: m.ID, Incarnation: m.Incarnation, Expires: s.Clock.Now().Add(DefaultTokenTTL)})
		if err != nil {
			return nil, err
		}
		claims.Lessons = append(claims.Lessons, apiclient.Claim{Room: record.ID, Token: signed, URLs: s.Cluster.JoinURLs(record)})
	}
	return claims, nil
}

// announceRecording takes a room that has been deleted too.
func (s *server) announceRecording(r *http.Request) (any, error) {
	ready, err := readBody[apiclient.RecordingReady](r, maxBody)
	switch {
	case err != nil:
		return nil, err
	case ready.Started.UnixMilli() <= 0:
		return nil, invalid("started", "must be the time at which the recording began")
	case ready.Location == "" || len(ready.Location) > maxLocation:
		return nil, invalid("location", "must have 1 to %d bytes", maxLocation)
	}
	id, now := r.PathValue("room"), s.Clock.Now()
	record, err := s.Store.Get(r.Context(), id)
	if err != nil && !errors.Is(err, store.ErrNotFound) || record.NeedsRecorder(now) {
		return apiclient.Announcement{}, err
	}
	started := ready.Started.UnixMilli() // which gives a repeat the same ID
	return apiclient.Announcement{Announced: true}, s.Store.AddToBacklog(r.Context(), room.Batch{Room: id, Outbox: id + "/recordings", Events: []room.Event{{
		Number: uint64(started), Type: room.RecordingReady, At: room.Millis(now.UnixMilli()), Started: room.Millis(started), Location: ready.Location,
	}}})
}
