package recording

import (
	"image"
	"slices"
)

// pictureBytes is the canvas in yuv420p.
var pictureBytes = canvasSize.X * canvasSize.Y * 3 / 2

// sheet is a picture of the canvas, which is used again and again.
type sheet struct {
	pixels []byte
	drawn  []cell // all else is black
}

// cell is where a tile is shown, shrunk so many times.
type cell struct {
	tile     *tile
	area     image.Rectangle
	shrunkBy int
}

func newSheet() *sheet {
	s := &sheet{pixels: make([]byte, pictureBytes)}
	s.clear()
	return s
}

func (s *sheet) clear() {
	const black, grey = 16, 128
	fill := func(plane []byte, value byte) {
		plane[0] = value
		for n := 1; n < len(plane); n *= 2 {
			copy(plane[n:], plane[:n])
		}
	}
	fill(s.pixels[:pictureBytes*2/3], black)
	fill(s.pixels[pictureBytes*2/3:], grey)
}

// cell returns one of a square grid over a tile's area.
func (t *tile) cell(i, columns int) cell {
	size := t.area.Size().Div(2 * columns).Mul(2)
	return cell{t, image.Rectangle{Max: size}.Add(t.area.Min).Add(image.Pt(i%columns*size.X, i/columns*size.Y)), columns}
}

// draw leaves only these cells on the sheet.
func (s *sheet) draw(cells []cell) {
	if !slices.Equal(cells, s.drawn) {
		s.clear()
	}
	s.drawn = cells
	for _, c := range cells {
		picture, from := s.pixels, c.tile.picture
		for _, scale := range []int{1, 2, 2} {
			plane, source, area := canvasSize.Div(scale), c.tile.area.Size().Div(scale), image.Rectangle{c.area.Min.Div(scale), c.area.Max.Div(scale)}
			for y := range area.Dy() {
				shrink(picture[(area.Min.Y+y)*plane.X+area.Min.X:][:area.Dx()], from[y*c.shrunkBy*source.X:], source.X, c.shrunkBy)
			}
			picture, from = picture[plane.X*plane.Y:], from[source.X*source.Y:]
		}
	}
}

// shrink fills a row with the means of squares of so many pixels a side.
func shrink(row, from []byte, stride, by int) {
	if by == 1 {
		copy(row, from)
		return
	}
	for x := range row {
		sum := 0
		for y := range by {
			for _, value := range from[y*stride+x*by:][:by] {
				sum += int(value)
			}
		}
		row[x] = byte(sum / (by * by))
	}
}
