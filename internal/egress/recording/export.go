package recording

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/platform/durable"
	"github.com/brightbay/brightrelay/internal/platform/tether"
)

// encoders are ffmpeg's arguments, by the file's extension. x264 gets its quickest search, with the tools that cost little and keep
// the file small. A fixed quantiser needs no look ahead. See journal/export-speed.md.
var encoders = map[string]string{
	".mp4": "-c:v libx264 -preset ultrafast -qp 25 -x264-params cabac=1:deblock=0,0:8x8dct=1:subme=1:bframes=3:b-adapt=0:b-pyramid=0 " +
		"-c:a aac -aac_coder fast -b:a 128k -movflags +faststart",
	".webm": "-c:v libvpx-vp9 -deadline realtime -cpu-used 8 -row-mt 1 -crf 32 -b:v 0 -c:a libopus",
}

// colours are the canvas's: BT.601's matrix, which VP8 always has, over sRGB. With no tag a player would take a picture of this size for BT.709.
const colours = "-colorspace smpte170m -color_range tv -color_primaries bt709 -color_trc iec61966-2-1"

// Exporter makes playable files through ffmpeg.
type Exporter struct {
	Archive archive.Archive
	FFmpeg  string
	// Nice leaves the cores to other work.
	Nice bool
	// Progress, unless nil, is told how many milliseconds are done.
	Progress func(ms int64)
	// Undecodable is told of a stretch that is left out: video that ffmpeg could not decode, or sound that no time has room for.
	Undecodable func(error)
}

// Export mixes a cut's sound and tiles its pictures into a new file, whole or not at all.
func (e *Exporter) Export(ctx context.Context, r Cut, path string) error {
	extension := strings.ToLower(filepath.Ext(path))
	if encoders[extension] == "" {
		return fmt.Errorf("%q must end in .mp4 or .webm", path)
	}
	if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(err, fmt.Errorf("%q exists; choose another name", path))
	}
	if _, err := exec.LookPath(e.FFmpeg); err != nil {
		return fmt.Errorf("an export needs ffmpeg: %w", err)
	}
	if !slices.ContainsFunc(r.Tracks, func(t Track) bool { return len(t.Segments) > 0 }) {
		return errors.New("that recording has no sound and no picture")
	}
	// ffmpeg works in here, and so sees no name that it might take for an option or a protocol.
	dir, err := os.MkdirTemp(filepath.Dir(path), ".brightrelay-export-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	made := "lesson" + extension
	if err := e.encode(ctx, r, dir, append(strings.Fields(encoders[extension]), made)); err != nil {
		return err
	}
	file, err := os.Open(filepath.Join(dir, made))
	if err != nil {
		return err
	}
	if err := errors.Join(file.Chmod(0o600), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	return durable.SyncDirs(filepath.Dir(path))
}

func (e *Exporter) encode(ctx context.Context, r Cut, dir string, output []string) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	canvas := newCanvas(e, r)
	args := strings.Fields("-max_error_rate 1 " + colours + " -f ivf -i pipe:0")
	sounds := ""
	for i, lane := range soundLanes(r.Tracks) {
		paths, err := e.saveSound(ctx, lane, r, filepath.Join(dir, fmt.Sprint("sound", i)))
		if err != nil {
			return err
		}
		for _, path := range paths {
			args, sounds = append(args, "-i", filepath.Base(path)), sounds+fmt.Sprintf("[%d:a]", strings.Count(sounds, "[")+1)
		}
	}
	if sounds != "" {
		args = append(args, "-filter_complex", fmt.Sprintf("%samix=inputs=%d:normalize=0,alimiter=level=0:attack=1[sound]", sounds, strings.Count(sounds, "[")), "-map", "[sound]")
	}
	encoder := e.ffmpeg(ctx, slices.Concat(args, strings.Fields("-map 0:v -fps_mode vfr "+colours), output)...)
	encoder.Dir = dir
	pictures, err := encoder.StdinPipe()
	if err != nil {
		return err
	}
	widen(pictures.(*os.File))
	if err := encoder.Start(); err != nil {
		return err
	}
	err = canvas.paint(ctx, pictures.(*os.File))
	_ = pictures.Close()
	if err != nil && !errors.Is(err, errFFmpegEnded) {
		cancel()
		_ = encoder.wait()
		return err
	}
	if err = cmp.Or(encoder.wait(), err); err == nil && unfinished.Match(encoder.log) {
		return fmt.Errorf("ffmpeg: %s", bytes.TrimSpace(encoder.log))
	}
	return err
}

// unfinished is what ffmpeg 5 logs if its last writes fail, after which it exits 0. With -xerror, one bad packet of sound would end the export too.
var unfinished = regexp.MustCompile(`Error (writing trailer|closing file)`)

type process struct {
	*exec.Cmd
	log tail
}

func (e *Exporter) ffmpeg(ctx context.Context, args ...string) *process {
	p := &process{Cmd: exec.CommandContext(ctx, e.FFmpeg, append([]string{"-nostdin", "-hide_banner", "-loglevel", "error"}, args...)...)}
	if path, err := filepath.Abs(p.Path); err == nil { // it may run elsewhere
		p.Path = path
	}
	if e.Nice {
		p.Cmd = exec.CommandContext(ctx, "nice", slices.Concat([]string{"-n", "19", p.Path}, p.Args[1:])...)
	}
	p.Stderr = &p.log
	return p
}

// Start ends ffmpeg with this process, which may be killed.
func (p *process) Start() error { return tether.Start(p.Cmd) }

func (p *process) wait() error {
	if err := p.Wait(); err != nil {
		return fmt.Errorf("ffmpeg: %w: %s", err, bytes.TrimSpace(p.log))
	}
	return nil
}

// tail keeps the end of what is written to it.
type tail []byte

func (t *tail) Write(data []byte) (int, error) {
	const kept = 1000
	*t = append(*t, data...)
	*t = (*t)[max(0, len(*t)-kept):]
	return len(data), nil
}

// eachSegment gives the frames of each in turn, on the recording's clock. It reads ahead.
func (e *Exporter) eachSegment(ctx context.Context, segments []Segment, take func(s Segment, private []byte, frames []frame) error) error {
	type file struct {
		Segment
		private []byte
		frames  []frame
	}
	for f, err := range readAhead(segments, readers, func(s Segment) (f file, err error) {
		data, err := e.Archive.Read(ctx, s.File)
		if f.Segment = s; err != nil {
			return f, err
		} else if f.private, f.frames, err = readFile(data); err != nil {
			return f, damaged(s.File, err)
		}
		return f, nil
	}) {
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		for i := range f.frames {
			f.frames[i].at += f.From
		}
		if err := take(f.Segment, f.private, f.frames); err != nil {
			return err
		}
	}
	return nil
}

// errFFmpegEnded is a failure to write to ffmpeg, whose own error says more.
var errFFmpegEnded = errors.New("ffmpeg ended early")
