package recording

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/track"
)

// filmed is a lesson in which each camera has a loss every 10 s.
type filmed struct {
	name    string
	codec   track.Codec
	people  int
	cameras bool
	slides  bool
	ending  string
}

var filmedLessons = []filmed{
	{"pair-vp8", track.VP8, 2, true, false, ".mp4"},
	{"pair-av1", track.AV1, 2, true, false, ".mp4"},
	{"pair-slides", track.AV1, 2, true, true, ".mp4"},
	{"eight", track.AV1, 8, true, false, ".mp4"},
	{"slides-only", track.AV1, 2, false, true, ".mp4"},
	{"sound-only", track.AV1, 2, false, false, ".mp4"},
	{"pair-webm", track.AV1, 2, true, false, ".webm"},
}

const filmedRunMS = 10_000

// film has cameras of 1280 by 720. They show the video file that CLIP names, or else a test pattern, which decodes sooner than a face.
func (f filmed) film(t testing.TB, a archive.Archive, lengthMS int64) {
	source := "testsrc2=s=1280x720:r=30"
	if clip := os.Getenv("CLIP"); clip != "" {
		source = "movie=" + clip + ":loop=0,settb=1/30,setpts=N,scale=1280:720:force_original_aspect_ratio=increase,crop=1280:720,noise=c0s=3:c0f=t"
	}
	rate := map[track.Codec]string{track.VP8: "1500k", track.AV1: "900k"}[f.codec]
	var video, slides []frame
	sound, sources := encodeSound(t, "anoisesrc=c=pink:a=0.2:d=10"), []track.Source{track.Microphone}
	if f.cameras {
		video, sources = encodeVideo(t, f.codec, source, "-frames:v 300 -b:v", rate), []track.Source{track.Microphone, track.Camera}
	}
	var people []person
	for i := range f.people {
		people = append(people, sending(fmt.Sprint("m", i), sources...))
	}
	if f.slides {
		people[0].Sending, slides = append(people[0].Sending, track.Screen), encodeVideo(t, f.codec, "testsrc=s=1920x1080:r=2:d=10")
	}
	s := newScript(t, a, 0, people...)
	for from := int64(0); from < lengthMS; from += filmedRunMS {
		for _, p := range people {
			s.send(p.Member, track.Camera, f.codec, from, pictureMS, false, video)
			s.send(p.Member, track.Microphone, track.Opus, from, 20, true, sound[:filmedRunMS/20])
		}
		s.send(people[0].Member, track.Screen, f.codec, from, 500, true, slides)
		s.run(from + filmedRunMS)
	}
	s.finish(lengthMS)
}

func cpuWithChildren() (total time.Duration) {
	for _, who := range []int{syscall.RUSAGE_SELF, syscall.RUSAGE_CHILDREN} {
		var usage syscall.Rusage
		_ = syscall.Getrusage(who, &usage) // it fails only for another who
		total += time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	return total
}

// BenchmarkExport exports a minute, or as long as LENGTH says, and reports what an hour takes.
func BenchmarkExport(b *testing.B) {
	length := must(time.ParseDuration(cmp.Or(os.Getenv("LENGTH"), "1m")))
	for _, f := range filmedLessons {
		b.Run(f.name, func(b *testing.B) {
			a, file := must(archive.Open(b.TempDir())), ""
			f.film(b, a, length.Milliseconds())
			began := cpuWithChildren()
			for b.Loop() {
				e := Exporter{Archive: a, FFmpeg: "ffmpeg", Undecodable: func(err error) { b.Error(err) }}
				file = filepath.Join(b.TempDir(), "lesson"+f.ending)
				check(b, e.Export(b.Context(), recordings(a)[0].Whole(), file))
			}
			hours := length.Hours() * float64(b.N)
			b.ReportMetric(b.Elapsed().Minutes()/hours, "min/hour")
			b.ReportMetric((cpuWithChildren()-began).Minutes()/hours, "cpu-min/hour")
			b.ReportMetric(float64(must(os.Stat(file)).Size())/1e6/length.Hours(), "MB/hour")
		})
	}
}
