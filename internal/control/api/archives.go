package api

import (
	"cmp"
	"context"
	"net/http"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/store/room"
)

func (s *server) useArchive(r *http.Request) (any, error) {
	use, err := readBody[apiclient.ArchiveUse](r, maxBody)
	if err := cmp.Or(err, checkLocation(use.Location)); err != nil {
		return nil, err
	}
	if !use.Used {
		use.Used, use.Earlier, err = s.Store.KnowsArchive(r.Context(), use.Location)
		if err == nil && !use.Used {
			use.Used, err = s.Store.HasUsed(r.Context(), use.Location)
		}
		return use, err
	}
	query := r.URL.Query()
	noted := room.Archive{Location: use.Location, Server: query.Get("server"), ID: query.Get("id"), Stamp: query.Get("stamp"), Heir: cmp.Or(query.Get("heir"), archive.FullLocation(s.Archive))}
	if noted.Validate() != nil {
		return nil, invalid("id", "and stamp must be up to 64 hexadecimal digits, and server and heir up to %d bytes", room.MaxLocation)
	}
	return use, s.Store.NoteArchives(r.Context(), noted)
}

func (s *server) listArchives(r *http.Request) (any, error) {
	uses, err := s.Store.Archives(r.Context())
	holdings := s.Cluster.Holdings()
	return apiclient.ArchiveList{
		Archives: append([]room.Archive{}, uses...), Recording: holdings.Archives(),
	}, err
}

func (s *server) forgetArchive(r *http.Request) (any, error) {
	location := r.URL.Query().Get("location")
	if err := checkLocation(location); err != nil {
		return nil, err
	}
	if location == archive.FullLocation(s.Archive) {
		present := room.Archive{Location: location, Server: archive.ServerOf(location), ID: archive.IDAt(location), Reports: true}
		if found, err := s.Store.ForgetReplaced(r.Context(), present); found || err != nil {
			return nil, err
		} else if present.Server == "" && present.ID == "" {
			return nil, invalid("location", "is this node's archive, and the node cannot read its marker: to forget a former volume, mount the present one and let the node's user read that file")
		}
		return nil, invalid("location", "is this node's archive")
	}
	return nil, s.Store.ForgetArchive(r.Context(), location)
}

// restoreArchives stores those of another store's backup, and its erasures.
func (s *server) restoreArchives(ctx context.Context, page BackupPage) error {
	for i := range page.Archives {
		page.Archives[i].Restored = true
	}
	if err := cmp.Or(s.Store.RestoreArchiveNames(ctx, page.Names), s.Store.RestoreListed(ctx, page.Archives), s.Store.NoteArchives(ctx, page.Archives...)); err != nil {
		return err
	}
	return s.restoreErasures(ctx, page)
}
