package recording

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/at-wat/ebml-go"
	"github.com/at-wat/ebml-go/webm"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/av1"
	"github.com/pion/webrtc/v4/pkg/media/ivfreader"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/track"
)

const roomID = "maths.41:a"

var (
	noon     = time.Date(2030, 1, 1, 12, 0, 0, 0, time.UTC)
	keyframe = []byte{0x10, 0x20, 0, 0x9d, 0x01, 0x2a, 64, 0, 36, 0}
	delta    = []byte{0x11, 0, 0}
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// script plays a session by hand. Its times are milliseconds from noon.
type script struct {
	session
	t       testing.TB
	archive archive.Archive
	now     int64
	// refuse, unless nil, says which files neither the archive nor the spool takes.
	refuse func(name string) bool
	asked  []int64 // for keyframes
	steps  []step
}

type step struct {
	at int64
	do func()
}

func newArchive(t *testing.T) archive.Archive { return must(archive.Open(t.TempDir())) }

func at(ms int64) time.Time { return noon.Add(time.Duration(ms) * time.Millisecond) }

func newScript(t testing.TB, a archive.Archive, from int64, people ...person) *script {
	return newScriptOf(t, a, 0, 0, 0, from, people...)
}

// newScriptOf plays a session of a take.
func newScriptOf(t testing.TB, a archive.Archive, lesson, take, created, from int64, people ...person) *script {
	s := &script{t: t, archive: a, now: from}
	s.session = newSession(newFolder(takeID{roomID, take}, lesson, created, 0, at(from)), at(from))
	s.askForKeyframe = func(trackID) { s.asked = append(s.asked, s.now) }
	s.store = func(f file) {
		if s.refuse != nil && s.refuse(f.name) {
			s.steps = append(s.steps, step{s.now + 1, f.lost})
		} else {
			check(t, a.Create(t.Context(), f.name, must(f.encode())))
		}
	}
	s.connected(from, true)
	s.roster(from, people...)
	return s
}

func sending(member string, sources ...track.Source) person {
	return person{Member: member, Name: strings.ToUpper(member), Sending: sources}
}

func (s *script) roster(ms int64, people ...person) {
	s.steps = append(s.steps, step{ms, func() { s.note(at(ms), func(state *state) { state.People = people }) }})
}

func (s *script) connected(ms int64, is bool) {
	s.steps = append(s.steps, step{ms, func() { s.note(at(ms), func(state *state) { state.Connected = is }) }})
}

// send delivers frames at a steady rate. Only the first may not follow.
func (s *script) send(member string, source track.Source, codec track.Codec, from, everyMS int64, follows bool, frames []frame) {
	for i, f := range frames {
		ms := from + int64(i)*everyMS
		s.steps = append(s.steps, step{ms, func() {
			s.add(&client.Frame{Member: member, Stream: client.Stream{Track: source}, Codec: codec, Data: f.data, Keyframe: f.key, Follows: follows || i > 0, Captured: at(ms)})
		}})
	}
}

func (s *script) sound(member string, from, until int64, follows bool) {
	s.send(member, track.Microphone, track.Opus, from, 20, follows, slices.Repeat([]frame{{key: true, data: silences[0]}}, int(until-from)/20))
}

// video begins with a keyframe unless it follows.
func (s *script) video(member string, from, until int64, follows bool) {
	frames := slices.Repeat([]frame{{data: delta}}, int(until-from)/pictureMS)
	if !follows {
		frames[0] = frame{key: true, data: keyframe}
	}
	s.send(member, track.Camera, track.VP8, until-int64(len(frames))*pictureMS, pictureMS, follows, frames)
}

// run plays until the recorder dies.
func (s *script) run(until int64) {
	began := s.now
	for s.now < until {
		slices.SortStableFunc(s.steps, func(a, b step) int { return cmp.Compare(a.at, b.at) })
		flushAt := s.now + flushEvery.Milliseconds() - (s.now-began)%flushEvery.Milliseconds()
		for len(s.steps) > 0 && s.steps[0].at < min(flushAt, until) {
			next := s.steps[0]
			s.now, s.steps = next.at, s.steps[1:]
			next.do()
		}
		if s.now = min(flushAt, until); s.now == flushAt {
			s.flush(at(s.now))
		}
	}
}

// finish plays until the recorder is stopped.
func (s *script) finish(until int64) {
	s.run(until)
	s.end(at(until))
}

func recordings(a archive.Archive) []Recording {
	return must(ReadManifest(context.Background(), a, roomID)).Recordings
}

// wantGaps compares times in seconds, to a tenth.
func wantGaps(t *testing.T, track Track, want string) {
	t.Helper()
	var got []string
	for _, gap := range track.Gaps {
		if gap.Until-gap.From >= pictureMS {
			got = append(got, fmt.Sprintf("%s %.1f-%.1f", gap.Cause, float64(gap.From)/1000, float64(gap.Until)/1000))
		}
	}
	if strings.Join(got, ", ") != want {
		t.Errorf("the %s of %s has the gaps\n%s, want\n%s", track.Source, track.Member, strings.Join(got, ", "), want)
	}
}

func ffmpeg(t testing.TB, args string, more ...string) []byte {
	t.Helper()
	command := exec.Command("ffmpeg", slices.Concat([]string{"-v", "error", "-xerror"}, more, strings.Fields(args), []string{"-"})...)
	var log bytes.Buffer
	command.Stderr = &log
	output, err := command.Output()
	if err != nil || log.Len() > 0 {
		t.Fatalf("%v: %v: %s", command, err, &log)
	}
	return output
}

// encodeVideo makes real frames of one of ffmpeg's own sources. Only the first is a keyframe.
func encodeVideo(t testing.TB, codec track.Codec, source string, options ...string) (frames []frame) {
	encoder := map[track.Codec]string{track.VP8: "libvpx -deadline realtime -auto-alt-ref 0", track.AV1: "libaom-av1 -usage realtime -cpu-used 8"}[codec]
	reader, _, err := ivfreader.NewWith(bytes.NewReader(ffmpeg(t,
		fmt.Sprintf("-f lavfi -i %s -pix_fmt yuv420p -c:v %s -lag-in-frames 0 -g 9999 -keyint_min 9999 %s -f ivf", source, encoder, strings.Join(options, " ")))))
	check(t, err)
	for {
		data, _, err := reader.ParseNextFrame()
		if err == io.EOF { //nolint:errorlint // it is not wrapped
			return frames
		}
		check(t, err)
		if codec == track.AV1 { // RTP carries no temporal delimiter
			var units av1.Bitstream
			check(t, units.Unmarshal(data))
			data = must(units[1:].Marshal())
		}
		frames = append(frames, frame{key: len(frames) == 0, data: data})
	}
}

func encodeSound(t testing.TB, source string) []frame {
	file := ffmpeg(t, "-f lavfi -i "+source+" -ar 48000 -c:a libopus -application lowdelay -b:a 64k -f webm")
	var parsed struct {
		Segment struct {
			Cluster []webm.Cluster `ebml:"Cluster"`
		} `ebml:"Segment"`
	}
	check(t, ebml.Unmarshal(bytes.NewReader(file), &parsed, ebml.WithIgnoreUnknown(true)))
	var frames []frame
	for _, cluster := range parsed.Segment.Cluster {
		for _, block := range cluster.SimpleBlock {
			frames = append(frames, frame{key: true, data: block.Data[0]})
		}
	}
	return frames
}
