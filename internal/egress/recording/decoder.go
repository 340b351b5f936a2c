package recording

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strings"

	"github.com/brightbay/brightrelay/internal/track"
)

// A decoder starts startAheadMS before its piece, and keeps picturesAhead ready, so that the encoder waits for none.
const startAheadMS, picturesAhead = 2000, 8

// decoder gives one piece's pictures, at the canvas's rate and its tile's size.
type decoder struct {
	*process
	pictures chan []byte
	spare    chan []byte // takes back a picture, or nil, for each that was taken
	next     int64       // the number of the next one
	cancel   context.CancelFunc
	fed      chan error // of reading the archive
}

func (c *canvas) decode(ctx context.Context, t *tile) (*decoder, error) {
	piece, size := t.pieces[0], t.area.Size()
	d := &decoder{next: pictureAt(piece[0].From), fed: make(chan error, 1)}
	d.pictures, d.spare = make(chan []byte, picturesAhead), make(chan []byte, picturesAhead)
	ctx, d.cancel = context.WithCancel(ctx)
	// Its clock begins a picture early, since WebM has no time below zero.
	origin := timeOf(d.next) - timeOf(1)
	// A second thread costs CPU, and pays only on cores that would idle. Scaling comes first, since a still screen has few pictures.
	threads := min(2, max(1, runtime.GOMAXPROCS(0)/(len(c.tiles)+1)))
	scaler := "area"
	if t.Source == track.Screen { // text needs the sharper one, which takes two thirds longer
		scaler = "bicubic"
	}
	d.process = c.ffmpeg(ctx, strings.Fields(fmt.Sprintf("-copyts -threads %[5]d -filter_threads 1 -probesize 32 -f webm -i pipe:0 -vf "+
		"scale=%[2]d:%[3]d:force_original_aspect_ratio=decrease:force_divisible_by=2:out_color_matrix=bt601:out_range=tv:flags=%[6]s,pad=%[2]d:%[3]d:-1:-1,"+
		"tpad=stop_mode=clone:stop=1,fps=%[1]d:start_time=%[4]f:eof_action=pass -pix_fmt yuv420p -threads 1 -avioflags direct -f rawvideo pipe:1",
		framesPerSecond, size.X, size.Y, 1.0/framesPerSecond, threads, scaler))...)
	input, err := d.StdinPipe()
	if err != nil {
		return nil, err
	}
	output, err := d.StdoutPipe()
	if err != nil {
		return nil, err
	}
	widen(output.(*os.File))
	if err := d.Start(); err != nil {
		return nil, err
	}
	go d.read(ctx, output, size.X*size.Y*3/2)
	go func() {
		defer input.Close()
		w := bufio.NewWriterSize(input, 64<<10)
		err := c.eachSegment(ctx, piece, func(s Segment, private []byte, frames []frame) error {
			if s.File == piece[0].File {
				_ = header{s.Format, private}.write(w, 0) // the flush tells
			}
			for i := range frames {
				for _, correction := range t.Corrections {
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

func (d *decoder) read(ctx context.Context, output io.Reader, size int) {
	defer close(d.pictures)
	for n := 0; ; n++ {
		var picture []byte
		if n >= picturesAhead {
			select {
			case picture = <-d.spare:
			case <-ctx.Done():
				return
			}
		}
		if picture == nil {
			picture = make([]byte, size)
		}
		if _, err := io.ReadFull(output, picture); err != nil {
			return
		}
		d.pictures <- picture
	}
}

// shortage is what ffmpeg logs if the machine lacks memory, threads or files.
var shortage = regexp.MustCompile(`Cannot allocate memory|Resource temporarily unavailable|Too many open files`)

// blamesInput reports whether a decoder that has failed would do so again. One that was killed or could not run says nothing of its video.
func (d *decoder) blamesInput() bool {
	const killed, unrunnable, missing, interrupted, forced = -1, 126, 127, 255, 123 // the last two are ffmpeg's own, after signals
	return !slices.Contains([]int{killed, unrunnable, missing, interrupted, forced}, d.ProcessState.ExitCode()) && !shortage.Match(d.log)
}

// stop ends a decoder early, if there is one. It fails if the archive did, and so cut the piece short.
func (d *decoder) stop() error {
	if d == nil {
		return nil
	}
	d.cancel()
	_ = d.wait() // it was killed
	if err := <-d.fed; !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}
