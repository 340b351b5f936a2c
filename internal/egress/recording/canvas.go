package recording

import (
	"cmp"
	"context"
	"fmt"
	"image"
	"io"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/track"
)

const (
	framesPerSecond = 30
	// holdMS is how long a picture stays while the next ones are lost.
	holdMS = 5000
)

// pictureBytes is the canvas in yuv420p.
var pictureBytes = canvasSize.X * canvasSize.Y * 3 / 2

// canvas lays the videos out. Each stretch of one format has an ffmpeg of its own to decode it: in one filter graph,
// a change of size would restart every filter, and a change of codec is not possible at all.
type canvas struct {
	*Exporter
	cut   Cut
	tiles []*tile
}

// tile is one video, and where it is shown.
type tile struct {
	Track
	area    image.Rectangle
	stays   []stay      // of a camera, to come
	pieces  [][]Segment // to come, each of one format and with no frame missing
	decoder *decoder
	coming  *decoder // of the first of those, once that is near
	picture []byte   // in yuv420p
	shown   bool
}

func newCanvas(e *Exporter, r Cut) *canvas {
	c := &canvas{Exporter: e, cut: r}
	for _, t := range r.Tracks {
		if !t.Source.Video() || len(t.Segments) == 0 {
			continue
		}
		each := &tile{Track: t}
		for i, s := range t.Segments {
			if i == 0 || !s.Follows || s.Format != t.Segments[i-1].Format {
				each.pieces = append(each.pieces, nil)
			}
			each.pieces[len(each.pieces)-1] = append(each.pieces[len(each.pieces)-1], s)
		}
		c.tiles = append(c.tiles, each)
	}
	layOut(c.tiles)
	return c
}

// paint writes each picture of the recording. Screens that are shown at once form a grid within their area.
func (c *canvas) paint(ctx context.Context, w io.Writer) error {
	defer func() {
		for _, t := range c.tiles {
			_, _ = t.decoder.stop(), t.coming.stop() // what they have yet to read is past the end
		}
	}()
	const black, grey = 16, 128
	luma := pictureBytes * 2 / 3
	blank := append(slices.Repeat([]byte{black}, luma), slices.Repeat([]byte{grey}, luma/2)...)
	picture := make([]byte, pictureBytes)
	reel, err := newReel(w, c.cut.LengthMS()*framesPerSecond/1000+1)
	if err != nil {
		return cmp.Or(ctx.Err(), errFFmpegEnded)
	}
	for n := range reel.length {
		copy(picture, blank)
		at := c.cut.toRecording(timeOf(n))
		var screens []*tile
		for _, t := range c.tiles {
			switch err := c.advance(ctx, t, pictureAt(at)); {
			case err != nil:
				return err
			case !t.shown || !t.shownAt(at):
			case t.Source == track.Screen:
				screens = append(screens, t)
			case t.seat(at):
				c.draw(picture, t, 0, 1)
			}
		}
		for cell, t := range screens {
			c.draw(picture, t, cell, columnsFor(len(screens)))
		}
		if picture, err = reel.add(n, picture); err != nil {
			return cmp.Or(ctx.Err(), errFFmpegEnded)
		}
		if c.Progress != nil {
			c.Progress(timeOf(n))
		}
	}
	return nil
}

func timeOf(picture int64) int64 { return picture * 1000 / framesPerSecond }
func pictureAt(ms int64) int64   { return (ms*framesPerSecond + 500) / 1000 }

// advance brings a tile to the nth picture.
func (c *canvas) advance(ctx context.Context, t *tile, n int64) error {
	for len(t.pieces) > 0 && pictureAt(t.pieces[0][0].From-startAheadMS) <= n {
		var err error
		if t.coming == nil {
			if t.coming, err = c.decode(ctx, t); err != nil {
				return err
			}
		}
		if t.coming.next > n {
			break
		}
		err, t.decoder, t.coming, t.pieces = t.decoder.stop(), t.coming, nil, t.pieces[1:]
		if err != nil {
			return err
		}
	}
	for d := t.decoder; t.decoder != nil && d.next <= n; d.next++ {
		if picture, ok := <-d.pictures; ok {
			d.spare <- t.picture
			t.picture = picture
			t.shown = true
			continue
		}
		t.decoder = nil
		failed := d.wait()
		err := cmp.Or(<-d.fed, ctx.Err())
		if d.cancel(); err != nil {
			return err
		} else if failed != nil && !d.blamesInput() {
			return fmt.Errorf("decoding the %s of %q: %w", t.Source, t.Member, failed)
		} else if failed != nil {
			t.shown = false
			c.Undecodable(fmt.Errorf("the %s of %q from %v on: %w", t.Source, t.Member, time.Duration(timeOf(n))*time.Millisecond, failed))
		}
	}
	at := timeOf(n)
	for len(t.Gaps) > 0 && pictureAt(t.Gaps[0].Until) <= n {
		t.Gaps = t.Gaps[1:]
	}
	if len(t.Gaps) > 0 && at >= t.Gaps[0].From && (!t.Gaps[0].Cause.Lost() || at-t.Gaps[0].From > holdMS) {
		t.shown = false
	}
	if !t.shown && t.decoder == nil {
		t.picture = nil
	}
	return nil
}

// draw puts a tile's picture in one cell of a square grid over its area.
func (c *canvas) draw(picture []byte, t *tile, cell, columns int) {
	from, size := t.picture, t.area.Size().Div(2*columns).Mul(2)
	area := image.Rectangle{Max: size}.Add(t.area.Min).Add(image.Pt(cell%columns*size.X, cell/columns*size.Y))
	for _, scale := range []int{1, 2, 2} {
		plane, source, area := canvasSize.Div(scale), t.area.Size().Div(scale), image.Rectangle{area.Min.Div(scale), area.Max.Div(scale)}
		for y := range area.Dy() {
			shrink(picture[(area.Min.Y+y)*plane.X+area.Min.X:][:area.Dx()], from[y*columns*source.X:], source.X, columns)
		}
		picture, from = picture[plane.X*plane.Y:], from[source.X*source.Y:]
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
