package recording

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/track"
)

// exportedSound has the packets of the first track, from all of its layers.
func exportedSound(t *testing.T, a archive.Archive) (all []frame) {
	r := recordings(a)[0]
	e := Exporter{Archive: a, Undecodable: func(err error) { t.Error(err) }}
	for _, path := range must(e.saveSound(t.Context(), r.Tracks[:1], r.Whole(), filepath.Join(t.TempDir(), "sound"))) {
		_, frames, err := readFile(must(os.ReadFile(path)))
		check(t, err)
		all = append(all, frames...)
	}
	return all
}

// A microphone 2% fast, whose time also goes back by 160 ms at its second beep. ffmpeg mixes it.
func TestSoundThatOverlapsIsHeardWholeAndInStep(t *testing.T) {
	a := newArchive(t)
	e, s := exporter(t, a), newScript(t, a, 0, sending("ann", track.Microphone))
	said := encodeSound(t, "aevalsrc='0.5*sin(6000*t)*(between(t,4.48,4.7)+between(t,5.06,5.12))':d=6")
	var last int64
	for n := range int64(300) {
		last = max(last, 100+n*196/10-min(n/250, 1)*160)
		s.send("ann", track.Microphone, track.Opus, last, 0, n > 0, said[n:n+1])
	}
	s.finish(6000)
	file := filepath.Join(t.TempDir(), "lesson.webm")
	check(t, e.Export(t.Context(), recordings(a)[0].Whole(), file))
	wantSound(t, file, "quiet", 0, "beep", 4500, "quiet", 4720, "beep", 5000, "quiet", 5060)
}

func TestSoundThatNoTimeHasRoomForIsRefused(t *testing.T) {
	ls := layers{path: filepath.Join(t.TempDir(), "sound")}
	ls.current = ls.free(0)
	placed := 0
	for ; placed < 100 && ls.place(soundPacket{frame: frame{data: silences[0]}}, 0); placed++ {
	}
	if paths := must(ls.close()); placed != 3*mostLayers || len(paths) != mostLayers {
		t.Errorf("%d packets of one instant were placed, in %d files", placed, len(paths))
	}
}

func TestSoundThatAQueueMadeLateIsAllExportedWhereItWasSaid(t *testing.T) {
	said := make([]frame, 600)
	for n := range said {
		said[n] = frame{key: true, data: []byte{0xf8, byte(n >> 8), byte(n), 0}}
	}
	a := newArchive(t)
	s := newScript(t, a, 0, sending("ann", track.Microphone))
	s.send("ann", track.Microphone, track.Opus, 100, 20, false, said[:50])
	s.send("ann", track.Microphone, track.Opus, 4900, 20, true, said[50:350])  // 3.8 s late
	s.send("ann", track.Microphone, track.Opus, 10900, 1, true, said[350:550]) // the queue empties
	s.send("ann", track.Microphone, track.Opus, 11100, 20, true, said[550:])
	s.finish(12_200)
	frames := exportedSound(t, a)
	count := 0
	for _, f := range frames {
		if len(f.data) != len(said[0].data) { // silence
			continue
		}
		n := int64(f.data[1])<<8 | int64(f.data[2])
		if out := f.at - (100 + 20*n); max(out, -out) > slackMS {
			t.Fatalf("packet %d is %d ms out", n, out)
		}
		count++
	}
	if count != len(said) {
		t.Errorf("%d packets of %d were exported", count, len(said))
	}
}

func TestNeitherWaveringTimesNorASecondRecordersCopyMoveSound(t *testing.T) {
	for _, next := range []int64{0, 1000, 1980, 2000} {
		var moved, placed int
		u := unstacker{place: func(p soundPacket) {
			if p.at != int64(placed/100)*next+int64(placed%100)*20 {
				moved++
			}
			placed++
		}}
		for _, from := range []int64{0, next} {
			var frames []frame
			for n := range int64(100) {
				frames = append(frames, frame{from + 20*n, true, silences[0]})
			}
			u.add(frames, true)
		}
		if u.flush(); moved > 0 || placed != 200 {
			t.Errorf("with the next segment at %d ms, %d of %d packets moved", next, moved, placed)
		}
	}
}

func TestAFastMicrophonesSoundIsNotTakenForAQueues(t *testing.T) {
	var placed int64
	at := func(n int64) int64 { return n * 198 / 10 } // 1% fast
	u := unstacker{place: func(p soundPacket) {
		if p.at != at(placed) {
			t.Fatalf("the sound of %d ms was moved to %d", at(placed), p.at)
		}
		placed++
	}}
	for from := int64(0); from < 6000; from += 100 {
		var frames []frame
		for n := range int64(100) {
			frames = append(frames, frame{at(from + n), true, silences[0]})
		}
		u.add(frames, true)
	}
	if u.flush(); placed != 6000 {
		t.Errorf("%d packets were placed", placed)
	}
}
