package recording

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"image"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/brightbay/brightrelay/internal/track"
)

const (
	framesPerSecond = 30
	// holdMS is how long a picture stays while the next ones are lost.
	holdMS = 5000
)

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
	picture []byte // in yuv420p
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
			_ = t.stop() // what it has yet to read is past the end
		}
	}()
	const black, grey = 16, 128
	luma := canvasSize.X * canvasSize.Y
	blank := append(slices.Repeat([]byte{black}, luma), slices.Repeat([]byte{grey}, luma/2)...)
	picture := make([]byte, len(blank))
	for n := range c.cut.LengthMS()*framesPerSecond/1000 + 1 {
		copy(picture, blank)
		at := c.cut.toRecording(timeOf(n))
		var screens []*tile
		for _, t := range c.tiles {
			switch err := c.advance(ctx, t, pictureAt(at)); {
			case err != nil:
				return err
			case !t.shown || covers(t.hidden, at):
			case t.Source == track.Screen:
				screens = append(screens, t)
			case t.seat(at):
				c.draw(picture, t, 0, 1)
			}
		}
		for cell, t := range screens {
			c.draw(picture, t, cell, columnsFor(len(screens)))
		}
		if _, err := w.Write(picture); err != nil {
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
	for len(t.pieces) > 0 && pictureAt(t.pieces[0][0].From) <= n {
		if err := t.stop(); err != nil {
			return err
		}
		if t.picture == nil {
			t.picture = make([]byte, t.area.Dx()*t.area.Dy()*3/2)
		}
		var err error
		if t.decoder, err = c.decode(ctx, t.pieces[0], t.Corrections, t.area.Size()); err != nil {
			return err
		}
		t.pieces = t.pieces[1:]
	}
	for d := t.decoder; t.decoder != nil && d.next <= n; d.next++ {
		if _, err := io.ReadFull(d.pictures, t.picture); err == nil {
			t.shown = true
			continue
		}
		t.decoder = nil
		failed := d.wait()
		err := cmp.Or(<-d.fed, ctx.Err())
		if d.cancel(); err != nil {
			return err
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

// decoder gives one piece's pictures, at the canvas's rate and its tile's size.
type decoder struct {
	*process
	pictures io.Reader
	next     int64 // the number of the next one
	cancel   context.CancelFunc
	fed      chan error // of reading the archive
}

func (c *canvas) decode(ctx context.Context, piece []Segment, corrections []Correction, size image.Point) (*decoder, error) {
	d := &decoder{next: pictureAt(piece[0].From), fed: make(chan error, 1)}
	ctx, d.cancel = context.WithCancel(ctx)
	// Its clock begins a picture early, since WebM has no time below zero.
	origin := timeOf(d.next) - timeOf(1)
	d.process = c.ffmpeg(ctx, strings.Fields(fmt.Sprintf("-copyts -threads 2 -probesize 32 -f webm -i pipe:0 -vf "+
		"tpad=stop_mode=clone:stop=1,fps=%[1]d:start_time=%[4]f:eof_action=pass,scale=%[2]d:%[3]d:force_original_aspect_ratio=decrease:force_divisible_by=2,"+
		"pad=%[2]d:%[3]d:-1:-1 -pix_fmt yuv420p -f rawvideo pipe:1", framesPerSecond, size.X, size.Y, 1.0/framesPerSecond))...)
	input, err := d.StdinPipe()
	if err != nil {
		return nil, err
	}
	if d.pictures, err = d.StdoutPipe(); err != nil {
		return nil, err
	}
	if err := d.Start(); err != nil {
		return nil, err
	}
	go func() {
		defer input.Close()
		w := bufio.NewWriterSize(input, 64<<10)
		err := c.eachSegment(ctx, piece, func(s Segment, private []byte, frames []frame) error {
			if s.File == piece[0].File {
				_ = header{s.Format, private}.write(w, 0) // the flush tells
			}
			for i := range frames {
				for _, correction := range corrections {
					frames[i].at = correction.apply(frames[i].at)
				}
				frames[i].at = max(0, frames[i].at-origin)
			}
			if writeFrames(w, frames) != nil || w.Flush() != nil {
				return errFFmpegEnded
			}
			return nil
		})
		if errors.Is(err, errFFmpegEnded) {
			err = nil
		}
		d.fed <- err
	}()
	return d, nil
}

// stop ends a tile's decoder early. It fails if the archive did, and so cut the piece short.
func (t *tile) stop() error {
	d := t.decoder
	if d == nil {
		return nil
	}
	t.decoder = nil
	d.cancel()
	_ = d.wait() // it was killed
	if err := <-d.fed; !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}
