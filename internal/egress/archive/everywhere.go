package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/brightbay/brightrelay/internal/store/room"
)

// Invariant: the store says where an erasure is needed, and never by itself that it is allowed, since a store may be a copy.
// That follows from a setting: the location is one, or has been tied to one by room.Archive.Heir.

var (
	errNotOwn = errors.New("nothing that is running has it, so it may be another cluster's and was left alone: " +
		"if it is this cluster's, run `brightrelay recordings adopt-archive` or give it to `erase` as --archive; if this is a trial or it is gone, run `forget-archive`")
	errOtherServer = errors.New("it was on another S3 server: erase there too, with that " + endpointVariable)
)

// Reach is what an erasure has been given.
type Reach struct {
	// Own, unless nil, is the archive at Location. The caller erases there.
	Own      Archive
	Location string
	// Present has the settings of running nodes and recorders.
	Present []string
}

// EraseElsewhere erases at each other location of some uses that is the cluster's own. It fails for any that is not, or is out of reach,
// unless that is one of the erased archives under another name: it has then been moved, or is mounted elsewhere on this machine.
func (r Reach) EraseElsewhere(ctx context.Context, uses []room.Archive, erase func(location string, a Archive) error) (err error) {
	var reached []Archive
	if r.Own != nil {
		reached = append(reached, r.Own)
	}
	missed := map[string]error{r.Location: nil}
	for _, use := range uses {
		if _, tried := missed[use.Location]; tried {
			continue
		}
		a, failed := r.open(uses, use.Location)
		if missed[use.Location] = failed; failed == nil {
			reached, err = append(reached, a), errors.Join(err, notErased(use.Location, erase(use.Location, a)))
		}
	}
	judged := map[[2]string]bool{}
	for _, use := range uses {
		place, cause := [2]string{use.Location, use.Server}, missed[use.Location]
		if cause == nil && use.Stamp != "" && use.Server != ServerOf(use.Location) {
			cause = fmt.Errorf("%w, %s", errOtherServer, use.Server)
		}
		if cause == nil || judged[place] {
			continue
		}
		judged[place] = true
		if !slices.ContainsFunc(uses, func(same room.Archive) bool {
			return place == [2]string{same.Location, same.Server} && slices.ContainsFunc(reached, func(a Archive) bool { return r.isUsed(ctx, a, same) })
		}) {
			err = errors.Join(err, notErased(use.Location, cause))
		}
	}
	return err
}

func (r Reach) open(uses []room.Archive, location string) (Archive, error) {
	if !room.OwnsArchive(uses, location, slices.Concat(r.Present, []string{r.Location})) {
		return nil, errNotOwn
	} else if isBucket(location) {
		return Open(location)
	}
	d := &directory{root: location}
	RequireMarker(d)
	return d, d.check()
}

// isUsed reports whether an archive is the very one of a use. A directory that is in use now needs only its ID,
// since it cannot be forgotten, and not every file server keeps a stamp.
func (r Reach) isUsed(ctx context.Context, a Archive, use room.Archive) bool {
	if isApart(a, use.Location) {
		return false
	} else if !isBucket(use.Location) && slices.Contains(r.Present, use.Location) {
		text, err := a.Read(ctx, marker)
		return err == nil && idOf(text) == use.ID
	}
	stamp, err := StampOf(ctx, a)
	if b, ok := a.(*bucket); ok && errors.Is(err, fs.ErrPermission) { // a relay's key need not reach the marker
		return b.location == use.Location
	}
	return err == nil && stamp == use.Stamp
}

// isApart reports whether a location shows itself to be another archive. A volume's clone and a bucket's replica keep even the stamp.
func isApart(a Archive, location string) bool {
	if b, ok := a.(*bucket); ok && isBucket(location) {
		other, err := openBucket(location)
		return err != nil || other.name != b.name || other.prefix != b.prefix
	}
	_, err := os.Stat(filepath.Join(location, marker))
	return err == nil && !IsDirectory(a, location)
}

func notErased(location string, cause error) error {
	if cause == nil {
		return nil
	} else if errors.Is(cause, errNotOwn) {
		return fmt.Errorf("the cluster's store names the archive %s, but %w", location, cause)
	}
	return fmt.Errorf("the cluster has also used the archive %s (if that is gone for good, see `brightrelay recordings forget-archive`): %w", location, cause)
}
