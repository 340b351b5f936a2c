package recording

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"slices"
	"strings"
	"testing"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/track"
)

var ann = sending("ann", track.Microphone, track.Camera)

func TestTheManifestListsEveryGapWithItsCause(t *testing.T) {
	a := newArchive(t)
	s := newScript(t, a, 0, ann)
	both := func(s *script, from, until int64, follows bool) {
		s.sound("ann", from, until, follows)
		s.video("ann", from, until, follows)
	}
	both(s, 0, 3000, false)
	s.roster(3050, sending("ann")) // a browser's numbers go on through a mute
	s.roster(3450, ann)
	both(s, 3500, 7000, true)
	both(s, 7300, 10_000, false)
	s.connected(10_600, false)
	s.connected(11_000, true)
	both(s, 11_500, 15_000, false)
	s.roster(15_200)
	s.roster(20_000, ann)
	both(s, 20_500, 25_900, false)
	s.run(25_900)

	s = newScript(t, a, 26_500, ann)
	both(s, 27_000, 30_000, false)
	s.finish(40_000)

	all := recordings(a)
	if len(all) != 1 || !all[0].Start.Equal(noon) || all[0].LengthMS != 40_000 || len(all[0].Tracks) != 2 || all[0].Tracks[0].Name != "ANN" {
		t.Fatalf("got %+v", all)
	}
	for _, each := range all[0].Tracks {
		wantGaps(t, each, "muted 3.0-3.5, loss 7.0-7.3, relay 10.0-11.5, absent 15.0-20.5, recorder 24.0-27.0, loss 30.0-40.0")
		for _, segment := range each.Segments {
			_, frames, err := readFile(must(a.Read(t.Context(), segment.File)))
			check(t, err)
			if last := frames[len(frames)-1].at; frames[0].key != segment.Key || segment.Until-segment.From-last > pictureMS || last > 2000 {
				t.Errorf("%+v holds %v", segment, frames)
			}
		}
	}
}

func TestAPauseInSpeechIsNoGapAndMakesNoMoreFiles(t *testing.T) {
	a := newArchive(t)
	s := newScript(t, a, 0, sending("ann", track.Microphone))
	s.sound("ann", 0, 1000, false)
	s.send("ann", track.Microphone, track.Opus, 1400, 420, true, slices.Repeat([]frame{{key: true, data: silences[0]}}, 20))
	s.sound("ann", 12_000, 13_000, true) // some encoders send nothing at all
	s.finish(13_400)
	sound := recordings(a)[0].Tracks[0]
	if wantGaps(t, sound, ""); len(sound.Segments) > 7 {
		t.Errorf("%d segments", len(sound.Segments))
	}
}

func TestAFailoverThatTakesTheRecorderNoTimeIsStillTheCause(t *testing.T) {
	a := newArchive(t)
	s := newScript(t, a, 0, ann)
	s.sound("ann", 0, 3000, false)
	s.connected(3420, false)
	s.connected(3420, true)
	s.sound("ann", 3400, 6000, false)
	s.finish(6000)
	wantGaps(t, recordings(a)[0].Tracks[0], "relay 3.0-3.4")
}

func TestAPausedRecorderIsTheCauseOfItsGap(t *testing.T) {
	a := newArchive(t)
	paused := newScript(t, a, 0, ann)
	paused.running(at(0))
	paused.sound("ann", 0, 3000, false)
	for _, ms := range []int64{1000, 2000, 3000, 13_000} {
		paused.steps = append(paused.steps, step{ms, func() { paused.running(at(ms)) }})
	}
	paused.finish(13_100)
	successor := newScript(t, a, 3800, ann)
	successor.sound("ann", 4000, 15_000, false)
	successor.finish(15_000)
	wantGaps(t, recordings(a)[0].Tracks[0], "recorder 3.0-4.0")
}

func TestAPausedRecorderCannotSayThatAnyoneWasAbsentOrMuted(t *testing.T) {
	for _, before := range [][]person{{}, {sending("ann")}} {
		a := newArchive(t)
		s := newScript(t, a, 0, ann)
		s.running(at(0))
		s.sound("ann", 0, 1000, false)
		s.roster(1000, before...)
		for _, ms := range []int64{1000, 2000, 12_000} {
			s.steps = append(s.steps, step{ms, func() { s.running(at(ms)) }})
		}
		s.roster(12_001, ann)
		s.sound("ann", 12_020, 13_000, false)
		s.finish(13_000)
		gaps := recordings(a)[0].Tracks[0].Gaps
		if !slices.ContainsFunc(gaps, func(g Gap) bool { return g.Cause == NoRecorder && g.Until-g.From >= 10_000 }) {
			t.Errorf("after the roster %+v, the gaps are %+v", before, gaps)
		}
	}
}

func TestAFileThatIsNotKeptIsAGapAndItsVideoGoesOnAtAKeyframe(t *testing.T) {
	a := newArchive(t)
	s := newScript(t, a, 0, ann)
	s.refuse = func(name string) bool { return s.now == 4000 || s.now == 2000 && strings.HasSuffix(name, ".json") }
	s.sound("ann", 0, 10_000, false)
	s.video("ann", 0, 5000, false)
	s.send("ann", track.Camera, track.VP8, 5000, 1, true, []frame{{key: true, data: keyframe}})
	s.video("ann", 5033, 10_000, true)
	s.finish(10_000)
	tracks := recordings(a)[0].Tracks
	wantGaps(t, tracks[0], "archive 2.0-4.0")
	wantGaps(t, tracks[1], "archive 2.0-5.0")
	if len(s.asked) != 1 || s.asked[0] > 4100 || tracks[0].Name != "ANN" {
		t.Errorf("it asked for keyframes at %v, and the name is %q", s.asked, tracks[0].Name)
	}

	must(a.Remove(t.Context(), tracks[1].Segments[2].File))
	wantGaps(t, recordings(a)[0].Tracks[1], "archive 2.0-5.0, archive 6.0-10.0")
}

func TestAKeyframeIsAskedForOnceAMinute(t *testing.T) {
	s := newScript(t, newArchive(t), 0, ann)
	s.video("ann", 0, 60_500, false)
	s.finish(60_500)
	if len(s.asked) != 1 || s.asked[0] < 60_000 {
		t.Errorf("it asked at %v", s.asked)
	}
}

func TestNothingIsKeptOfAnyoneFromBeforeTheyWereTold(t *testing.T) {
	a := newArchive(t)
	s := newScript(t, a, 0, ann)
	for _, member := range []string{"late", "never"} {
		s.sound(member, 0, 6000, false)
		s.video(member, 0, 6000, false)
	}
	s.roster(3000, ann, sending("late", track.Microphone, track.Camera))
	s.steps = append(s.steps, step{3001, func() { // it had waited for a repair
		s.add(&client.Frame{Member: "late", Stream: client.Stream{Track: track.Screen}, Codec: track.VP8, Data: keyframe, Keyframe: true, Captured: at(2900)})
	}})
	s.finish(6000)
	kept := 0
	for _, file := range must(a.Files(t.Context(), archive.Rooms)) {
		id, segment, _ := parseSegment(s.folder, file.Name)
		if kept++; strings.Contains(file.Name, "never") || bytes.Contains(must(a.Read(t.Context(), file.Name)), []byte("never")) ||
			id.member == "late" && (id.source != track.Microphone || segment.From < at(3000).UnixMilli()) {
			t.Errorf("%s was kept", file.Name)
		}
	}
	if kept < 3 || len(s.asked) == 0 {
		t.Errorf("%d files were kept, and keyframes asked for at %v", kept, s.asked)
	}
}

func TestTwoRecordersAtOnceLeaveNoGapAndALaterLessonIsAnotherRecording(t *testing.T) {
	const week = 7 * 24 * 3600_000
	a := newArchive(t)
	for _, span := range []Span{{0, 6000}, {1000, 3000}, {4000, 10_000}, {week, week + 4000}} {
		s := newScript(t, a, span.From, ann)
		s.sound("ann", span.From, span.Until, false)
		s.video("ann", span.From, span.Until, false)
		s.finish(span.Until)
		check(t, a.Create(t.Context(), s.folder+"ann/camera/.DS_Store", nil))
	}
	all := recordings(a)
	if len(all) != 2 || all[0].LengthMS != 10_000 || !all[1].Start.Equal(at(week)) || len(all[0].Tracks[1].Segments) != 6 {
		t.Fatalf("got %+v", all)
	}
	wantGaps(t, all[0].Tracks[0], "")
	wantGaps(t, all[0].Tracks[1], "")

	if rooms := must(Rooms(t.Context(), a)); len(rooms) != 1 || rooms[0].ID != roomID || !rooms[0].First.Equal(noon) || !rooms[0].Last.Equal(at(week)) {
		t.Errorf("the rooms are %+v", rooms)
	}
	if must(Expire(t.Context(), a, noon)) != 0 || must(Expire(t.Context(), a, at(week))) == 0 || len(recordings(a)) != 1 || !recordings(a)[0].Start.Equal(at(week)) {
		t.Errorf("expiry left %+v", recordings(a))
	}
	must(Expire(t.Context(), a, at(2*week)))
	if left := must(a.Folders(t.Context(), archive.Rooms)); left != nil {
		t.Errorf("expiry left %q", left)
	}
}

// unreadable is an archive in which one folder cannot be listed.
type unreadable struct {
	archive.Archive
	folder string
}

func (u unreadable) Folders(ctx context.Context, folder string) ([]string, error) {
	if folder == u.folder {
		return nil, fs.ErrPermission
	}
	return u.Archive.Folders(ctx, folder)
}

func TestAnUnreadableRoomKeepsNoOtherFromExpiring(t *testing.T) {
	a := newArchive(t)
	for _, room := range []string{"a", "b", "c"} {
		check(t, a.Create(t.Context(), newFolder(takeID{room: room}, 0, 0, 0, noon).name+"000001.json", nil))
	}
	if files, err := Expire(t.Context(), unreadable{a, recordingsFolder("a")}, at(1)); files != 2 || !errors.Is(err, fs.ErrPermission) {
		t.Errorf("it removed %d files, and said %v", files, err)
	}
}

func TestAVideoOfOnlyKeyframesOrOfNonsenseMakesFewFiles(t *testing.T) {
	a := newArchive(t)
	s := newScript(t, a, 0, sending("ann", track.Camera, track.Screen))
	s.send("ann", track.Camera, track.VP8, 0, 40, false, slices.Repeat([]frame{{key: true, data: keyframe}}, 100))
	s.send("ann", track.Screen, track.AV1, 0, 40, false, slices.Repeat([]frame{{key: true, data: delta}}, 100))
	s.finish(4000)
	tracks := recordings(a)[0].Tracks
	if wantGaps(t, tracks[1], "loss 0.0-4.0"); len(tracks[0].Segments) != 2 || s.unusable != 100 {
		t.Errorf("got %+v, and %d unusable", tracks, s.unusable)
	}
}

// Archives outlive releases, so these names and notes must always be read.
func TestTheStoredFormIsRead(t *testing.T) {
	a := newArchive(t)
	const session = "rooms/maths.41%3Aa/recordings/20300101T120000.000Z-K7RQ2MXA/"
	const file = session + "ann%40school/camera/000000_1893499200213_1980ms_av1_640x360_k1f0.webm"
	check(t, a.Create(t.Context(), file, nil))
	check(t, a.Create(t.Context(), session+"000001.json",
		[]byte(`{"version":1,"states":[{"at_ms":1893499200000,"connected":true,"people":[{"member":"ann@school","name":"Ann","sending":[]}]}]}`)))
	want := `[{"lesson":"maths.41:a:1893499200000","start":"2030-01-01T12:00:00Z","length_ms":2193,"tracks":[{"member":"ann@school","name":"Ann","source":"camera","segments":[{"file":"` + file +
		`","from_ms":213,"until_ms":2193,"codec":"av1","width":640,"height":360,"key":true,"follows":false}],"gaps":[{"from_ms":0,"until_ms":213,"cause":"muted"}]}]}]`
	if got := string(must(json.Marshal(recordings(a)))); got != want {
		t.Errorf("got %s", got)
	}
}

func FuzzHeaderOf(f *testing.F) {
	f.Add(keyframe)
	f.Add([]byte{0x0a, 0x0b, 0, 0, 0, 0x24, 0xc4, 0xff, 0xdf, 0, 0x68, 2, 0})
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, codec := range []track.Codec{track.VP8, track.AV1} {
			if h, err := headerOf(codec, data); err == nil {
				segment, id := Segment{Format: h.Format}, trackID{string(data), track.Camera}
				if got, parsed, ok := parseSegment("s/", segment.name("s/", id)); !ok || got != id || parsed.Format != h.Format {
					t.Errorf("%+v came back as %+v", h, parsed)
				}
			}
		}
	})
}
