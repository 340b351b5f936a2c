package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/brightbay/brightrelay/internal/store/room"
)

// Invariant: the store says where an erasure is needed, and never by itself that it is allowed, since a store may be a copy.
// That follows from a setting: the location is one, or has been tied to one by room.Archive.Heir.

var (
	errNotOwn = errors.New("nothing that is running has it, so it may be another cluster's and was left alone: " +
		"if it is this cluster's, run `brightrelay recordings adopt-archive` or give it to `erase` as --archive; if this is a trial or it is gone, run `forget-archive`")
	errOtherVolume = errors.New("another volume was at that path, and nodes cannot reach it: forget the path, and if you keep that volume, give it to each `erase` as --archive")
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
	judged := map[place]bool{}
	for _, use := range uses {
		cause := missed[use.Location]
		if cause == nil {
			cause = replaced(use)
		}
		if cause == nil || judged[placeOf(use)] {
			continue
		}
		judged[placeOf(use)] = true
		if !slices.ContainsFunc(uses, func(same room.Archive) bool {
			return placeOf(use).has(same) && slices.ContainsFunc(reached, func(a Archive) bool { return isUsed(ctx, a, same) })
		}) {
			err = errors.Join(err, notErased(use.Location, cause))
		}
	}
	return err
}

// A place is one archive, of those that a location has led to in turn. Its uses can differ in their stamps, as after a chown.
type place struct{ location, server, volume string }

func placeOf(use room.Archive) place {
	if isBucket(use.Location) { // not every key may read a bucket's ID
		return place{use.Location, use.Server, ""}
	}
	return place{use.Location, "", use.ID}
}

// has takes any volume for a place that was noted without its ID.
func (p place) has(use room.Archive) bool {
	other := placeOf(use)
	return p == other || p == place{other.location, other.server, ""}
}

// replaced says why the location of a use now leads to another archive, if it shows that it does.
func replaced(use room.Archive) error {
	if use.Stamp != "" && use.Server != ServerOf(use.Location) {
		return fmt.Errorf("%w, %s", errOtherServer, use.Server)
	} else if id := IDAt(use.Location); id != "" && use.ID != "" && id != use.ID {
		return errOtherVolume
	}
	return nil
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

// isUsed reports whether an archive is the very one of a use.
func isUsed(ctx context.Context, a Archive, use room.Archive) bool {
	if isApart(a, use) {
		return false
	}
	stamp, err := StampOf(ctx, a)
	if b, ok := a.(*bucket); ok && errors.Is(err, fs.ErrPermission) { // a relay's key need not reach the marker
		return b.location == use.Location
	}
	return err == nil && stamp == use.Stamp
}

// isApart reports whether a use shows itself to be of another archive. A volume's clone and a bucket's replica keep even the stamp.
func isApart(a Archive, use room.Archive) bool {
	if b, ok := a.(*bucket); ok && isBucket(use.Location) {
		other, err := openBucket(use.Location)
		return err != nil || other.name != b.name || other.prefix != b.prefix
	}
	if d, ok := a.(*directory); ok && IDAt(d.root) != use.ID {
		return true
	}
	return use.ID != "" && IDAt(use.Location) == use.ID && !IsDirectory(a, use.Location)
}

func notErased(location string, cause error) error {
	if cause == nil {
		return nil
	} else if errors.Is(cause, errNotOwn) {
		return fmt.Errorf("the cluster's store names the archive %s, but %w", location, cause)
	}
	return fmt.Errorf("the cluster has also used the archive %s (if that is gone for good, see `brightrelay recordings forget-archive`): %w", location, cause)
}
