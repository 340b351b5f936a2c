package api

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/control/recorders"
	"github.com/brightbay/brightrelay/internal/control/token"
	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/compat"
	"github.com/brightbay/brightrelay/internal/store/room"
)

const (
	maxClaims = 100
	// doubtsClockFor is the time that an operator has to notice a lone node's wrong clock, before recordings expire by it.
	doubtsClockFor = 30 * 24 * time.Hour
	// maxHoldingsBody fits apiclient.MaxHeldTakes with the longest IDs.
	maxHoldingsBody = 4 << 20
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
	recorder := r.URL.Query().Get("recorder")
	if err := room.ValidateID("recorder", recorder); err != nil && recorder != "" {
		return nil, err
	}
	if asked.Limit > 0 && recorders.IsOlder(recorder) && s.Store.Version() >= room.Erasing.Since {
		return nil, compat.Error("this recorder is of an earlier release, which heeds no erasure: upgrade it")
	}
	rooms, relays := s.Cluster.ClaimUnrecorded(recorder, asked.Limit)
	claims := apiclient.Claims{Lessons: []apiclient.Claim{}, Relays: append([]string{}, relays...), Archive: archive.FullLocation(s.Archive), Time: s.Clock.Now().UTC()}
	claims.ArchiveID, claims.Proven = s.recordingsName().ID, s.Cluster.ProvenTime(doubtsClockFor).UTC()
	claims.Erasure = s.Reports.Counter()
	for _, record := range rooms {
		m, _ := record.Member(room.RecorderID)
		lesson := int64(record.Attendance.Started) // a relay that was cut off may be wrong, so the token binds the recorder to it
		signed, err := s.SignToken(r.Context(), token.Claims{Room: record.ID, Member: m.ID, Incarnation: m.Incarnation, Lesson: lesson, Expires: s.Clock.Foremost().Add(DefaultTokenTTL)})
		if err != nil {
			return nil, err
		}
		claims.Lessons = append(claims.Lessons, apiclient.Claim{
			Room: record.ID, Created: record.Created.UnixMilli(), Take: int64(record.Take.Running()), Lesson: lesson,
			Token: signed, URLs: s.Cluster.JoinURLs(record),
		})
	}
	return claims, nil
}

func (s *server) reportHoldings(r *http.Request) (any, error) {
	holdings, err := readBody[apiclient.Holdings](r, maxHoldingsBody)
	if err := cmp.Or(err, room.ValidateID("recorder", r.PathValue("recorder"))); err != nil {
		return nil, err
	}
	if holdings.Archive = r.URL.Query().Get("archive"); len(holdings.Archive) > room.MaxLocation {
		return nil, invalid("archive", "must have up to %d bytes", room.MaxLocation)
	}
	if !s.Cluster.Holdings().Report(r.PathValue("recorder"), holdings) {
		return nil, &Error{Code: CodeBusy, Message: "too many recorders report to this node"}
	}
	if recorders.IsOlder(r.PathValue("recorder")) && s.Store.Version() < room.Erasing.Since {
		s.followOlderRecorder(r)
	}
	return nil, nil
}

// isOver reports whether nothing more of a take will be recorded. Zero is any of the room's, which may have been deleted.
func (s *server) isOver(r *http.Request, take int64) (bool, error) {
	record, err := s.Store.Get(r.Context(), r.PathValue("room"))
	switch {
	case err != nil && !errors.Is(err, store.ErrNotFound):
		return false, err
	case take == 0:
		return !record.NeedsRecorder(s.Clock.Now()), nil
	}
	return int64(record.Take.Running()) != take, nil
}

// ofRoom serves a take's path under its room. Recorders of version 0.6 call that after the room has gone, until the cluster has left them behind.
func (s *server) ofRoom(handle handler) handler {
	return func(r *http.Request) (any, error) {
		if s.Store.Version() >= room.ArchiveMoves.Since || r.Method == http.MethodGet && !r.URL.Query().Has("take") {
			if _, err := s.getRoom(r); err != nil {
				return nil, err
			}
		}
		return handle(r)
	}
}

func (s *server) getTake(r *http.Request) (any, error) {
	take, err := strconv.ParseInt(cmp.Or(r.URL.Query().Get("take"), "0"), 10, 64)
	if err != nil || take < 0 {
		return nil, invalid("take", "must be that of a claim, or 0")
	}
	over, err := s.isOver(r, take)
	var ended room.Take
	if over && take != 0 {
		ended, err = s.Store.EndedTake(r.Context(), r.PathValue("room"), room.Millis(take))
	}
	holdings := s.Cluster.Holdings()
	return apiclient.TakeState{Over: over, Ended: int64(ended.Ended), After: int64(ended.After), Held: s.recordingsName().Moving || !holdings.Complete() || holdings.Held(r.PathValue("room"), take)}, err
}

func checkLocation(location string) error {
	if location == "" || len(location) > room.MaxLocation {
		return invalid("location", "must have 1 to %d bytes", room.MaxLocation)
	}
	return nil
}

func (s *server) announceRecording(r *http.Request) (any, error) {
	ready, err := readBody[apiclient.RecordingReady](r, maxBody)
	if err := cmp.Or(err, checkLocation(ready.Location)); err != nil {
		return nil, err
	}
	id, started, take := r.PathValue("room"), ready.Started.UnixMilli(), int64(0)
	if started <= 0 {
		return nil, invalid("started", "must be the time at which the recording began")
	} else if ready.IsTake {
		take = started
	}
	if over, err := s.isOver(r, take); !over || s.recordingsName().Moving || s.Cluster.Holdings().Held(id, take) {
		return apiclient.Announcement{}, err
	}
	if waits, err := s.Store.TakeAwaitsRestore(r.Context(), id, room.Millis(take)); waits || err != nil {
		return apiclient.Announcement{}, err
	}
	missing, err := s.Store.OtherPlaces(r.Context(), room.RecordingsArchive, s.Cluster.Holdings().Archives())
	if err != nil {
		return nil, err
	}
	outbox := id + "/recordings" // which with the start gives a repeat the same ID
	if ready.LateFiles > 0 {
		outbox += fmt.Sprint("/", ready.LateFiles)
	}
	return apiclient.Announcement{Announced: true}, s.Store.AnnounceTake(r.Context(), room.Millis(take), room.Batch{Room: id, Outbox: outbox, Events: []room.Event{{
		Number: uint64(started), Type: room.RecordingReady, At: room.Millis(s.Clock.Now().UnixMilli()), Started: room.Millis(started), Location: ready.Location, Missing: missing,
	}}})
}
