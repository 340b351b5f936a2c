package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/brightbay/brightrelay/internal/store/room"
)

// Invariant: an archive confirms no job while it has the marker of a spool that the store has neither listed nor forgotten.
// So a store that has gone back learns of later spools, even if every node's disk has gone back too.

func spoolMarkersOf(place Archive) string { return markersOf(place) + "spools/" }

func markerName(place Archive, m room.SpoolMarker) string {
	return fmt.Sprint(spoolMarkersOf(place), m.ID, "~", int64(m.Generation))
}

func spoolMarkers(ctx context.Context, place Archive) (markers []room.SpoolMarker, err error) {
	files, err := place.Files(ctx, spoolMarkersOf(place))
	for _, file := range files {
		id, text, _ := strings.Cut(path.Base(file.Name), "~")
		generation, _ := strconv.ParseInt(text, 10, 64)
		if m := (room.SpoolMarker{ID: id, Generation: room.Millis(generation)}); generation > 0 && m.Validate() == nil {
			markers = append(markers, m)
		}
	}
	return markers, err
}

// MarkSpool leaves one marker of a spool that is listed, unless it has one that is no older. With no generation it leaves none.
func MarkSpool(ctx context.Context, a Archive, own room.SpoolMarker) error {
	place, err := Locate(ctx, a)
	if err != nil {
		return err
	}
	markers, err := spoolMarkers(ctx, place.Archive)
	markers = slices.DeleteFunc(markers, func(m room.SpoolMarker) bool { return m.ID != own.ID })
	if err == nil && own.Generation != 0 {
		if slices.ContainsFunc(markers, func(m room.SpoolMarker) bool { return m.Generation >= own.Generation }) {
			return nil
		}
		err = Ensure(ctx, place.Archive, markerName(place.Archive, own), nil)
	}
	if err == nil {
		withdrawMarkers(ctx, place.Archive, markers)
	}
	return err
}

// copyMarkers is for a move, since a spool that is down cannot mark the target itself.
func copyMarkers(ctx context.Context, from, to Archive) error {
	markers, err := spoolMarkers(ctx, from)
	for _, m := range markers {
		err = cmp.Or(err, Ensure(ctx, to, markerName(to, m), nil))
	}
	return err
}

// withdrawMarkers leaves any that it may not remove, since the store knows that they are spent.
func withdrawMarkers(ctx context.Context, place Archive, markers []room.SpoolMarker) {
	for _, m := range markers {
		_ = place.Withdraw(ctx, markerName(place, m))
	}
}

// RecallSpools has the store list the lost ones, and removes spent markers. It passes over those that these keys may not list.
func (h Holding) RecallSpools(ctx context.Context) error {
	markers, err := spoolMarkers(ctx, h.Place)
	if errors.Is(err, fs.ErrPermission) {
		return nil
	} else if len(markers) == 0 {
		return err
	}
	spent, failed := h.Registry.RecallSpools(ctx, markers)
	withdrawMarkers(ctx, h.Place, spent)
	return cmp.Or(err, failed)
}
