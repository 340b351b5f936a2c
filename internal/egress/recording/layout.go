package recording

import (
	"cmp"
	"image"
	"math"
	"slices"

	"github.com/brightbay/brightrelay/internal/track"
)

// canvasSize is that of every export. It has space for a screen of 1280 by 720, with nine cameras around it.
var canvasSize = image.Pt(1600, 900)

// stay is a time for which a camera has one cell.
type stay struct {
	Span
	corner image.Point
}

// layOut makes a cell for each of the most cameras that are there at once. Screens share a large area, with the cells around it.
func layOut(tiles []*tile) {
	type turn struct {
		*stay
		camera int
	}
	cameras := slices.DeleteFunc(slices.Clone(tiles), func(t *tile) bool { return t.Source != track.Camera })
	var turns []turn
	for i, t := range cameras {
		t.stays = staysOf(t.Track)
		for j := range t.stays {
			turns = append(turns, turn{&t.stays[j], i})
		}
	}
	slices.SortStableFunc(turns, func(a, b turn) int { return cmp.Compare(a.From, b.From) })
	most, there := 0, []turn{}
	for _, each := range turns {
		there = append(slices.DeleteFunc(there, func(other turn) bool { return other.Until <= each.From }), each)
		most = max(most, len(there))
	}
	screen, size, corners := cellsFor(most, len(cameras) < len(tiles))
	takenUntil := slices.Repeat([]int64{math.MinInt64}, len(corners))
	for _, each := range turns {
		cell := each.camera % len(corners) // so nobody moves, unless there are more cameras than cells
		if takenUntil[cell] > each.From {
			cell = slices.IndexFunc(takenUntil, func(until int64) bool { return until <= each.From })
		}
		each.corner, takenUntil[cell] = corners[cell], each.Until
	}
	for _, t := range tiles {
		if t.area.Max = size; t.Source == track.Screen {
			t.area.Max = screen
		}
	}
}

// staysOf lasts from a camera's first picture until its member leaves, or its last is held no longer.
func staysOf(t Track) (stays []stay) {
	absences := slices.DeleteFunc(slices.Clone(t.Gaps), func(g Gap) bool { return g.Cause != Absent })
	for _, s := range t.Segments {
		left := false
		for ; len(absences) > 0 && absences[0].From < s.From; absences = absences[1:] {
			left = true
		}
		if left || stays == nil {
			stays = append(stays, stay{Span: s.Span})
		}
		until := s.Until + holdMS
		if len(absences) > 0 {
			until = min(until, absences[0].From)
		}
		stays[len(stays)-1].Until = max(stays[len(stays)-1].Until, until)
	}
	return stays
}

// cellsFor returns the size of the screens' area and of a cell, and the corners of at least so many cells.
func cellsFor(cameras int, besideScreen bool) (screen, size image.Point, corners []image.Point) {
	const fifths, around = 5, 5*5 - 4*4
	if cameras == 0 {
		return canvasSize, size, nil
	} else if !besideScreen {
		columns := columnsFor(cameras)
		rows := (cameras + columns - 1) / columns
		size = even(canvasSize.Div(columns))
		margin := even(canvasSize.Sub(image.Pt(columns*size.X, rows*size.Y)).Div(2))
		for i := range rows * columns {
			corners = append(corners, margin.Add(image.Pt(i%columns*size.X, i/columns*size.Y)))
		}
		return screen, size, corners
	}
	side := fifths * columnsFor((cameras+around-1)/around)
	screen, size = canvasSize.Mul(fifths-1).Div(fifths), even(canvasSize.Div(side))
	for x := side - 1; x >= 0; x-- {
		for y := range side {
			if corner := even(image.Pt(x*canvasSize.X, y*canvasSize.Y).Div(side)); !corner.In(image.Rectangle{Max: screen}) {
				corners = append(corners, corner)
			}
		}
	}
	return screen, size, corners
}

func columnsFor(tiles int) int { return int(math.Ceil(math.Sqrt(float64(tiles)))) }

// even rounds down, since a sample of colour covers two pixels each way.
func even(p image.Point) image.Point { return p.Div(2).Mul(2) }

// seat moves a camera to its cell at a time, and reports whether it has one.
func (t *tile) seat(at int64) bool {
	for len(t.stays) > 0 && t.stays[0].Until <= at {
		t.stays = t.stays[1:]
	}
	if len(t.stays) == 0 || pictureAt(t.stays[0].From) > pictureAt(at) {
		return false
	}
	t.area = image.Rectangle{Max: t.area.Size()}.Add(t.stays[0].corner)
	return true
}
