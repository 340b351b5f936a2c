package recording

import (
	"cmp"
	"context"
	"fmt"
	"image"
	"os"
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
func (c *canvas) paint(ctx context.Context, w *os.File) error {
	defer func() {
		for _, t := range c.tiles {
			_, _ = t.decoder.stop(), t.coming.stop() // what they have yet to read is past the end
		}
	}()
	picture := newSheet()
	reel, err := newReel(w, c.cut.LengthMS()*framesPerSecond/1000+1)
	if err != nil {
		return cmp.Or(ctx.Err(), errFFmpegEnded)
	}
	for n := range reel.length {
		at := c.cut.toRecording(timeOf(n))
		var cells []cell
		var screens []*tile
		for _, t := range c.tiles {
			switch err := c.advance(ctx, t, pictureAt(at)); {
			case err != nil:
				return err
			case !t.shown || !t.shownAt(at):
			case t.Source == track.Screen:
				screens = append(screens, t)
			case t.seat(at):
				cells = append(cells, t.cell(0, 1))
			}
		}
		for i, t := range screens {
			cells = append(cells, t.cell(i, columnsFor(len(screens))))
		}
		picture.draw(cells)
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
