package api

import (
	"cmp"
	"errors"
	"net/http"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

func (s *server) getArchive(r *http.Request) (any, error) {
	names, err := s.Store.ArchiveNames(r.Context())
	return apiclient.ArchiveNames{Names: append([]room.ArchiveName{}, names...), Version: s.Store.Version()}, err
}

func (s *server) offerArchive(r *http.Request) (any, error) {
	offer, err := readBody[room.ArchiveName](r, maxBody)
	if err := cmp.Or(err, offer.ValidateOffer()); err != nil {
		return nil, err
	}
	return s.Store.OfferArchive(r.Context(), offer)
}

func (s *server) moveArchive(r *http.Request) (any, error) {
	move, err := readBody[apiclient.ArchiveMove](r, maxBody)
	if err := cmp.Or(err, move.Name.Validate()); err != nil {
		return nil, err
	}
	if err = s.Store.MoveArchive(r.Context(), move.Replaces, move.Name); errors.Is(err, store.ErrOtherArchive) {
		err = &Error{Code: apiclient.CodeStale, Field: "replaces", Message: err.Error()}
	}
	return nil, err
}

// recordingsName is zero until this node has heard of one.
func (s *server) recordingsName() room.ArchiveName {
	if s.RecordingsName == nil {
		return room.ArchiveName{}
	}
	return s.RecordingsName()
}
