package api

import (
	"cmp"
	"context"
	"errors"
	"net/http"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/compat"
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

// useArchive keeps a recorder of version 0.6 from an empty mount point, and notes its archive for the raise.
func (s *server) useArchive(r *http.Request) (any, error) {
	use, err := readBody[struct {
		Location string `json:"location"`
		Used     bool   `json:"used"`
	}](r, maxBody)
	if err := cmp.Or(err, checkLocation(use.Location)); err != nil {
		return nil, err
	}
	if !use.Used {
		use.Used, err = s.Store.HasUsed(r.Context(), use.Location)
		return use, err
	}
	query := r.URL.Query()
	noted := room.Archive{Location: use.Location, Server: query.Get("server"), ID: query.Get("id"), Stamp: query.Get("stamp"), Heir: archive.FullLocation(s.Archive)}
	if noted.Validate() != nil {
		return nil, invalid("id", "and stamp must be up to 64 hexadecimal digits, and server up to %d bytes", room.MaxLocation)
	} else if s.Store.Version() >= room.ArchiveMoves.Since {
		return nil, compat.Error("this cluster names one archive: upgrade this recorder or command")
	}
	return use, s.Store.ListArchives(r.Context(), noted)
}

// restoreArchives stores the names of another store's backup before any room, and its erasures.
func (s *server) restoreArchives(ctx context.Context, page BackupPage) error {
	for i := range page.Archives {
		page.Archives[i].Restored = true
	}
	if err := cmp.Or(s.Store.RestoreArchiveNames(ctx, page.Names), s.restoreErasures(ctx, page)); err != nil {
		return err
	}
	return s.Store.RestoreListed(ctx, page.Archives)
}
