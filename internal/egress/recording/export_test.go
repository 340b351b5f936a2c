package recording

import (
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/egress/archive/archivetest"
	"github.com/brightbay/brightrelay/internal/track"
)

// flashing is dim, and bright from half a second on.
func flashing(size string, seconds int) string {
	return fmt.Sprintf("color=s=%s:r=25:d=%d,geq=lum='if(gte(T,0.48),220,90)':cb=128:cr=128", size, seconds)
}

// changes lists when a series enters each of its states, with times in milliseconds.
func changes(count int, stepMS float64, state func(i int) string) (states []string, times []float64) {
	for i := range count {
		if now := state(i); len(states) == 0 || now != states[len(states)-1] {
			states, times = append(states, now), append(times, float64(i)*stepMS)
		}
	}
	return states, times
}

func wantChanges(t *testing.T, what string, states []string, times []float64, want ...any) {
	t.Helper()
	const withinMS = 25
	ok := len(want) == 2*len(states)
	for i := 0; ok && i < len(states); i++ {
		ok = states[i] == want[2*i] && math.Abs(times[i]-float64(want[2*i+1].(int))) <= withinMS
	}
	if !ok {
		t.Errorf("%s is %q at %.0f, want %v", what, states, times, want)
	}
}

func wantPicture(t *testing.T, file string, x, y int, want ...any) {
	t.Helper()
	luma := ffmpeg(t, fmt.Sprintf("-vf crop=2:2:%d:%d,scale=1:1 -pix_fmt gray -f rawvideo", x, y), "-i", file)
	states, times := changes(len(luma), 1000.0/framesPerSecond, func(i int) string { return []string{"blank", "dim", "dim", "bright", "bright", "bright"}[luma[i]/50] })
	wantChanges(t, fmt.Sprintf("the picture at %d,%d", x, y), states, times, want...)
}

func exporter(t *testing.T, a archive.Archive) *Exporter {
	archivetest.Need(t, "ffmpeg")
	return &Exporter{Archive: a, FFmpeg: "ffmpeg", Undecodable: func(err error) { t.Error(err) }}
}

func TestAnExportAppliesACorrectionThatCameAfterItsFramesWereStored(t *testing.T) {
	a := newArchive(t)
	e, s := exporter(t, a), newScript(t, a, 0, sending("ann", track.Camera))
	frames := encodeVideo(t, track.VP8, flashing("160x90", 3))
	s.send("ann", track.Camera, track.VP8, 0, 40, false, frames[:74])
	s.steps = append(s.steps, step{3080, func() {
		s.add(&client.Frame{
			Member: "ann", Stream: client.Stream{Track: track.Camera}, Codec: track.VP8, Data: frames[74].data, Follows: true,
			Captured: at(3080), EarlySince: at(200), EarlyBy: 120 * time.Millisecond,
		})
	}})
	s.finish(3100)
	file := filepath.Join(t.TempDir(), "lesson.mp4")
	check(t, e.Export(t.Context(), recordings(a)[0].Whole(), file))
	wantPicture(t, file, 600, 300, "dim", 0, "bright", 600)
}

func TestAnExportKeepsItsTimesThroughChangesOfCodecAndSizeALossAMuteAndAStillScreen(t *testing.T) {
	a := newArchive(t)
	e := exporter(t, a)
	beep := encodeSound(t, "aevalsrc='0.5*sin(6000*t)*gte(t,0.48)':d=1")
	s := newScript(t, a, 0, ann)
	for i, piece := range []struct {
		codec   track.Codec
		size    string
		from    int64
		follows bool
	}{{track.VP8, "160x90", 210, false}, {track.AV1, "160x90", 1210, true}, {track.AV1, "90x160", 2210, true}, {track.VP8, "321x181", 3725, false}} {
		s.send("ann", track.Camera, piece.codec, piece.from, 40, piece.follows, encodeVideo(t, piece.codec, flashing(piece.size, 1)))
		s.send("ann", track.Microphone, track.Opus, piece.from, 20, i%3 != 0, beep[:50])
	}
	s.roster(4750, sending("ann"), sending("bob", track.Screen))
	s.send("bob", track.Screen, track.AV1, 4800, 40, false, encodeVideo(t, track.AV1, flashing("320x180", 1))[:1])
	s.roster(5900, sending("ann"), sending("bob"))
	s.roster(6000, sending("ann"), sending("bob", track.Screen))
	slides := encodeVideo(t, track.VP8, flashing("320x180", 1))
	s.send("bob", track.Screen, track.VP8, 6100, 1, false, slides[:12])
	s.send("bob", track.Screen, track.VP8, 9000, 1, true, slides[12:])
	s.finish(9500)

	for _, name := range []string{"-i $(x): Zoë.MP4", "lesson.webm"} {
		file := filepath.Join(t.TempDir(), name)
		check(t, e.Export(t.Context(), recordings(a)[0].Whole(), file))
		wantPicture(t, file, 1280+160, 90,
			"blank", 0, "dim", 210, "bright", 690, "dim", 1210, "bright", 1690, "dim", 2210, "bright", 2690, "dim", 3725, "bright", 4205, "blank", 4725)
		wantPicture(t, file, 640, 360, "blank", 0, "dim", 4800, "blank", 5900, "dim", 6100, "bright", 9000)
		wantSound(t, file,
			"quiet", 0, "beep", 690, "quiet", 1210, "beep", 1690, "quiet", 2210, "beep", 2690, "quiet", 3210, "beep", 4205, "quiet", 4725)
		if left := must(os.ReadDir(filepath.Dir(file))); len(left) != 1 || must(os.Stat(file)).Mode().Perm() != 0o600 {
			t.Errorf("the folder has %v", left)
		}
	}
}

func TestAnExportEndsWhenTheLastMemberHasLeft(t *testing.T) {
	tutor := sending("bob", track.Screen)
	for name, c := range map[string]struct {
		staying []person
		wantMS  float64
	}{"all leave": {nil, 3000}, "a still screen stays": {[]person{tutor}, 6000}} {
		a := newArchive(t)
		e, s := exporter(t, a), newScript(t, a, 0, sending("ann", track.Microphone), tutor)
		s.sound("ann", 0, 1000, false)
		s.send("bob", track.Screen, track.VP8, 0, 40, false, encodeVideo(t, track.VP8, flashing("160x90", 1))[:1])
		s.roster(1000, tutor)
		s.roster(3000, c.staying...)
		s.finish(6000)
		file := filepath.Join(t.TempDir(), "lesson.mp4")
		check(t, e.Export(t.Context(), recordings(a)[0].Whole(), file))
		pictures, samples := ffmpeg(t, "-vf scale=1:1 -pix_fmt gray -f rawvideo", "-i", file), ffmpeg(t, "-ac 1 -ar 1000 -f u8", "-i", file)
		if video, sound := float64(timeOf(int64(len(pictures)))), float64(len(samples)); math.Abs(video-c.wantMS) > 100 || math.Abs(sound-c.wantMS) > 100 {
			t.Errorf("%s: the picture lasts %v ms and the sound %v, want %v", name, video, sound, c.wantMS)
		}
	}
}

func TestAnExportShowsTwoScreensAtOnce(t *testing.T) {
	a := newArchive(t)
	e, s := exporter(t, a), newScript(t, a, 0, sending("ann", track.Screen))
	s.send("ann", track.Screen, track.VP8, 0, 40, false, encodeVideo(t, track.VP8, flashing("160x90", 2)))
	s.roster(1000, sending("ann", track.Screen), sending("bob", track.Screen))
	s.send("bob", track.Screen, track.VP8, 1000, 40, false, encodeVideo(t, track.VP8, flashing("160x90", 1)))
	s.finish(1990)
	file := filepath.Join(t.TempDir(), "lesson.mp4")
	check(t, e.Export(t.Context(), recordings(a)[0].Whole(), file))
	wantPicture(t, file, 320, 180, "dim", 0, "bright", 480)
	wantPicture(t, file, 960, 180, "dim", 0, "bright", 480, "dim", 1000, "bright", 1480)
}

func TestAnExportThatFailsSaysWhyAndLeavesNoFile(t *testing.T) {
	a, dir := newArchive(t), t.TempDir()
	e := exporter(t, a)
	s := newScript(t, a, 0, ann)
	s.sound("ann", 0, 1000, false)
	s.video("ann", 0, 1000, false)
	s.finish(1000)
	r := recordings(a)[0]
	fails := func(e *Exporter, name, want string) {
		t.Helper()
		if err := e.Export(t.Context(), r.Whole(), filepath.Join(dir, name)); err == nil || !strings.Contains(err.Error(), want) || len(must(os.ReadDir(dir))) != 1 {
			t.Errorf("want an error with %q, got %v and %v", want, err, must(os.ReadDir(dir)))
		}
	}
	var undecodable error
	e.Undecodable = func(err error) { undecodable = err }
	if err := e.Export(t.Context(), r.Whole(), filepath.Join(dir, "made.mp4")); err != nil || !strings.Contains(fmt.Sprint(undecodable), `camera of "ann"`) {
		t.Errorf("a video of nonsense gave %v and %v", err, undecodable)
	}
	fails(e, "made.mp4", "exists")
	fails(e, "x.avi", ".mp4 or .webm")
	fails(&Exporter{Archive: a, FFmpeg: "no-such-ffmpeg"}, "x.mp4", "needs ffmpeg")
	fails(&Exporter{Archive: a, FFmpeg: "false", Undecodable: func(error) {}}, "x.mp4", "ffmpeg: exit status 1")
	for _, each := range []Track{r.Tracks[1], r.Tracks[0]} {
		name := each.Segments[0].File
		data := must(a.Read(t.Context(), name))
		must(a.Remove(t.Context(), name))
		fails(e, "x.mp4", "no such file")
		check(t, a.Create(t.Context(), name, data[:len(data)-2]))
		fails(e, "x.mp4", name+" is damaged")
	}
}

func TestAnExportWhoseLastWritesFailLeavesNoFile(t *testing.T) {
	a, dir, cramped := newArchive(t), t.TempDir(), filepath.Join(t.TempDir(), "ffmpeg")
	e := exporter(t, a)
	s := newScript(t, a, 0, sending("ann", track.Microphone))
	s.sound("ann", 0, 2000, false)
	s.finish(2000)
	// The header fits, and so short a lesson has only one cluster.
	check(t, os.WriteFile(cramped, []byte("#!/bin/sh\ntrap '' XFSZ\nulimit -f 2\nexec ffmpeg \"$@\"\n"), 0o700))
	e.FFmpeg = cramped
	if err := e.Export(t.Context(), recordings(a)[0].Whole(), filepath.Join(dir, "x.webm")); !strings.Contains(fmt.Sprint(err), "too large") || len(must(os.ReadDir(dir))) > 0 {
		t.Errorf("it got %v, and left %v", err, must(os.ReadDir(dir)))
	}
}

func TestAnExportLeavesOutPicturesThatRepeatAndKeepsItsLength(t *testing.T) {
	a := newArchive(t)
	e, s := exporter(t, a), newScript(t, a, 0, sending("bob", track.Screen))
	slides := encodeVideo(t, track.VP8, flashing("160x90", 1))
	s.send("bob", track.Screen, track.VP8, 0, 1, false, slides[:12])
	s.send("bob", track.Screen, track.VP8, 2100, 1, true, slides[12:])
	s.finish(4000)
	file := filepath.Join(t.TempDir(), "lesson.mp4")
	check(t, e.Export(t.Context(), recordings(a)[0].Whole(), file))
	wantPicture(t, file, 800, 450, "dim", 0, "bright", 2100)
	var start, length float64
	var pictures int
	probed := must(exec.Command("ffprobe", "-v", "error", "-show_entries", "stream=start_time,duration,nb_frames", "-of", "csv=p=0", file).Output())
	if must(fmt.Sscanf(string(probed), "%f,%f,%d", &start, &length, &pictures)); start != 0 || math.Abs(length-4) > 0.04 || pictures > 40 {
		t.Errorf("it has %d pictures, for %v s from %v s on", pictures, length, start)
	}
}
