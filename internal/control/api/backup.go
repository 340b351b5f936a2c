package api

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/compat"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// incompleteForOlder is a page's version for which the backup command of release 0.6 fails, and keeps the earlier file. It would leave out the erasures.
// That of 0.7 sends the very same request and loses nothing, but reads no version.
const incompleteForOlder compat.Version = 2

// backup pages through one revision, which the cursor carries with the store's identity.
func (s *server) backup(r *http.Request) (any, error) {
	var revision int64
	at, after, isLater := strings.Cut(r.URL.Query().Get("after"), "/")
	if at != "" || isLater {
		number, _, _ := strings.Cut(at, "@")
		if revision, _ = strconv.ParseInt(number, 10, 64); revision < 1 {
			return nil, invalid("after", "must be the `next` of the page before")
		}
	}
	found, err := s.Store.Backup(r.Context(), after, revision)
	if errors.Is(err, store.ErrCompacted) {
		return nil, invalid("after", "the backup took too long; start it again")
	}
	if err == nil && revision != 0 && at != s.instant(revision) {
		return nil, invalid("after", "the store was rebuilt during the backup; start it again")
	}
	if err != nil {
		return nil, err
	}
	page := PageOf(found)
	if r.UserAgent() == apiclient.UserAgent && r.Header.Get(versionHeader) == "" && (s.Store.Version() >= room.Erasing.Since || len(found.Jobs) > 0) {
		page.Version = incompleteForOlder
	}
	if found.Next != "" {
		page.Next = s.instant(found.Origin.Revision) + "/" + found.Next
	}
	if revision == 0 && r.URL.Query().Get("mark") != "false" {
		page.Marks, _ = s.Store.MarkBackup(r.Context()) // a store that takes no writes needs its backup most
	}
	return page, nil
}

// PageOf leaves out the cursor and the marks.
func PageOf(b store.Backup) BackupPage {
	return BackupPage{
		Version: compat.Newest, Rooms: append([]room.Room{}, b.Rooms...), Backlog: b.Backlog, Erasures: b.Erasures, Archives: b.Archives, Names: b.Names,
		Jobs: b.Jobs, Holders: b.Holders, Counter: b.Counter, Unreadable: b.Unreadable, Origin: &b.Origin,
	}
}

func (s *server) instant(revision int64) string {
	return fmt.Sprint(revision, "@", s.Store.Identity())
}
