package recording

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/track"
)

func TestAVideoHasAnotherNameWhileOneOfItsLessonsFilesIsMissing(t *testing.T) {
	ctx, a := t.Context(), newArchive(t)
	id := room.LessonID{Room: roomID, Started: room.MillisOf(noon)}
	files := must(a.Files(ctx, fillLesson(t, a, 0, 4000).folder))
	whole, lost := must(findVideo(ctx, a, id, "ann")), files[len(files)-1].Name
	data := must(a.Read(ctx, lost))
	must(a.Remove(ctx, lost))
	cut := must(findVideo(ctx, a, id, "ann"))
	check(t, a.Create(ctx, lost, data))
	if again := must(findVideo(ctx, a, id, "ann")); cut.folder == whole.folder || again.folder != whole.folder {
		t.Errorf("it is %s, then %s, and then %s", whole.folder, cut.folder, again.folder)
	}
}

func TestAVideoThatLacksAPieceIsNotServedAndIsMadeAgain(t *testing.T) {
	ctx, a := t.Context(), newArchive(t)
	v := must(findVideo(ctx, a, teach(t, a), ""))
	check(t, v.store(ctx, a, bytes.NewReader(make([]byte, 2*pieceBytes+1))))
	must(a.Remove(ctx, v.pieceName(must(v.open(ctx, a)).Edition, 1)))
	if _, err := v.open(ctx, a); !errors.Is(err, fs.ErrNotExist) {
		t.Fatal("it opens:", err)
	}
	check(t, newStudio(a, "ffmpeg", t.TempDir(), quiet).make(ctx, v))
	if file := must(v.open(ctx, a)); file.Bytes >= pieceBytes {
		t.Errorf("it has %d bytes", file.Bytes)
	}
}

func TestAnErasureRemovesOnlyTheVideosThatItHasAShareIn(t *testing.T) {
	for _, j := range []room.Job{{}, {Member: "ann"}, {Lesson: room.MillisOf(noon)}} {
		ctx, a := t.Context(), newArchive(t)
		j.Number, j.Room = 5, roomID
		store := func(started int64) video {
			v := must(findVideo(ctx, a, room.LessonID{Room: roomID, Started: room.MillisOf(at(started))}, ""))
			check(t, v.store(ctx, a, strings.NewReader("a video")))
			return v
		}
		fillLesson(t, a, 0, 2000)
		check(t, archive.RecordingNotes.Apply(ctx, a, room.Job{Number: 6, Room: roomID, Member: "cy"}, func() error { return nil })) // which has overtaken it
		before := store(0)
		check(t, Apply(ctx, a, j))
		later := newFolder(takeID{roomID, at(60_000).UnixMilli()}, at(60_000).UnixMilli(), 1, 6, at(60_000))
		check(t, a.Create(ctx, later.name+"000001.json", []byte("{}")))
		kept := []video{store(60_000)}
		if j.Member != "" {
			kept = append(kept, store(0))
		}
		check(t, Apply(ctx, a, j))
		if left := must(a.Files(ctx, before.folder)); left != nil {
			t.Errorf("%+v leaves %v", j, left)
		}
		for _, v := range kept {
			if _, err := v.open(ctx, a); err != nil {
				t.Errorf("a repeat of %+v takes %s", j, v.folder)
			}
		}
	}
}

func TestAnExportFailsIfADecoderIsKilledOrCannotRun(t *testing.T) {
	a := newArchive(t)
	e, s := exporter(t, a), newScript(t, a, 0, sending("ann", track.Camera))
	s.send("ann", track.Camera, track.VP8, 0, 40, false, encodeVideo(t, track.VP8, flashing("160x90", 1)))
	s.finish(1000)
	for _, fate := range []string{"kill -KILL $$", "exit 255", "exit 127", "echo Cannot allocate memory >&2; exit 1"} {
		dir := t.TempDir()
		e.FFmpeg = filepath.Join(dir, "ffmpeg")
		writeProgram(t, e.FFmpeg, fmt.Sprintf("#!/bin/sh\ncase \"$*\" in *copyts*) %s;; esac\nexec ffmpeg \"$@\"\n", fate))
		if err := e.Export(t.Context(), recordings(a)[0].Whole(), filepath.Join(dir, "lesson.mp4")); !strings.Contains(fmt.Sprint(err), "decoding the camera") {
			t.Errorf("after %q, it gives %v", fate, err)
		}
	}
}

// writeProgram keeps other goroutines from forking meanwhile, since a child's copy of the file would make it busy.
func writeProgram(t *testing.T, path, text string) {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	check(t, os.WriteFile(path, []byte(text), 0o700))
}

func TestAnExportHasTheColoursOfEachSource(t *testing.T) {
	for codec, tags := range map[track.Codec]string{track.VP8: "bt601:out_range=tv", track.AV1: "bt709:out_range=pc"} {
		a := newArchive(t)
		e, s := exporter(t, a), newScript(t, a, 0, sending("ann", track.Camera))
		options := map[track.Codec][]string{track.AV1: {"-colorspace bt709 -color_range pc"}}[codec]
		s.send("ann", track.Camera, codec, 0, 40, false, encodeVideo(t, codec, "color=0xdc1e1e:s=160x90:d=0.2,format=rgb24,scale=out_color_matrix="+tags+",format=yuv420p", options...))
		s.finish(200)
		for _, name := range []string{"lesson.mp4", "lesson.webm"} {
			file := filepath.Join(t.TempDir(), name)
			check(t, e.Export(t.Context(), recordings(a)[0].Whole(), file))
			// A player goes by the tag. With none, it takes this size for BT.709.
			matrix := "bt709"
			if tag := must(exec.Command("ffprobe", "-v", "error", "-show_entries", "stream=color_space", "-of", "csv", file).Output()); bytes.Contains(tag, []byte("smpte170m")) {
				matrix = "bt601"
			}
			got := ffmpeg(t, "-frames:v 1 -vf crop=16:16:800:450,scale=1:1:in_color_matrix="+matrix+" -pix_fmt rgb24 -f rawvideo", "-i", file)
			if !slices.EqualFunc(got, []byte{0xdc, 0x1e, 0x1e}, func(a, b byte) bool { return max(a, b)-min(a, b) <= 6 }) {
				t.Errorf("from %s, %s has %v", codec, name, got)
			}
		}
	}
}
