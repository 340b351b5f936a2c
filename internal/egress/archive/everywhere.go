package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/brightbay/brightrelay/internal/store/room"
)

var errInherited = errors.New("only a restored backup names it, so it was left alone: " +
	"run `brightrelay recordings adopt-archive` if this cluster replaces the backup's, or `forget-archive` if it is a trial")

// EraseElsewhere erases at each location of some uses, apart from that of the caller's own archive, which may be nil.
// It fails for each that is out of reach, unless its ID was found at another: it has then been moved, or is mounted elsewhere on this machine.
// It also fails for each that the cluster does not own, and changes nothing there.
func EraseElsewhere(ctx context.Context, uses []room.Archive, ownLocation string, own Archive, erase func(location string, a Archive) error) (err error) {
	uses = slices.DeleteFunc(slices.Clone(uses), func(use room.Archive) bool { return use.Location == ownLocation })
	reached, unreached := []Archive{own}, map[string]error{}
	for _, use := range uses {
		if _, tried := unreached[use.Location]; tried {
			continue
		}
		a, failed := openUsed(use.Location)
		if unreached[use.Location] = failed; failed == nil && !room.OwnsArchive(uses, use.Location) {
			err = errors.Join(err, fmt.Errorf("the archive %s: %w", use.Location, errInherited))
		} else if failed == nil {
			reached, err = append(reached, a), errors.Join(err, notErased(use.Location, erase(use.Location, a)))
		}
	}
	for _, use := range uses {
		if unreached[use.Location] != nil && slices.ContainsFunc(reached, func(a Archive) bool { return hasID(ctx, a, use.ID) }) {
			delete(unreached, use.Location)
		}
	}
	for location, failed := range unreached {
		err = errors.Join(err, notErased(location, failed))
	}
	return err
}

func openUsed(location string) (Archive, error) {
	if isBucket(location) {
		return Open(location)
	}
	d := &directory{root: location}
	RequireMarker(d)
	return d, d.check()
}

func hasID(ctx context.Context, a Archive, id string) bool {
	if a == nil {
		return false
	}
	text, err := a.Read(ctx, marker)
	return err == nil && idOf(text) == id
}

func notErased(location string, cause error) error {
	if cause == nil {
		return nil
	}
	return fmt.Errorf("the cluster has also used the archive %s (if that is gone for good, see `brightrelay recordings forget-archive`): %w", location, cause)
}
