package recording

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/track"
)

// speak plays a session of the lesson and the take that began at those times.
func speak(t *testing.T, a archive.Archive, member string, lesson, take, from, until int64) {
	s := newScriptOf(t, a, at(lesson).UnixMilli(), at(take).UnixMilli(), 1, from, sending(member, track.Microphone))
	s.sound(member, from, until, false)
	s.finish(until)
}

func TestAManifestListsATakesUnrecordedTimeAsLostAndAPauseAsNot(t *testing.T) {
	a := newArchive(t)
	speak(t, a, "ann", 0, 0, 5000, 7000)
	speak(t, a, "ann", 0, 30_000, 30_300, 32_000)
	speak(t, a, "ann", 0, 30_000, 700_000, 702_000)
	speak(t, a, "ann", 720_000, 720_000, 720_000, 722_000)
	for _, take := range []Span{{0, 20_000}, {30_000, 702_000}} {
		take.shift(noon.UnixMilli())
		check(t, a.Create(t.Context(), takeID{roomID, take.From}.closingName(), must(json.Marshal(closing{Span: take}))))
	}
	all := recordings(a)
	if len(all) != 2 || !all[0].Start.Equal(noon) {
		t.Fatalf("got %+v", all)
	}
	wantGaps(t, all[0].Tracks[0], "recorder 0.0-5.0, recorder 7.0-20.0, absent 20.0-30.3, recorder 32.0-700.0")
}

func TestExpiryTakesAWholeLessonAndNotTheNext(t *testing.T) {
	a := newArchive(t)
	speak(t, a, "ann", 0, 0, 0, 2000)
	speak(t, a, "ann", 0, 0, 3000, 5000)
	speak(t, a, "ann", 0, 9000, 9000, 11_000)
	speak(t, a, "bob", 12_000, 12_000, 12_000, 14_000)
	check(t, a.Create(t.Context(), takeID{roomID, noon.UnixMilli()}.closingName(), nil))
	must(Expire(t.Context(), a, at(1000)))
	if all := recordings(a); len(all) != 1 || !all[0].Start.Equal(at(12_000)) || len(must(a.Folders(t.Context(), archive.RoomFolder(roomID)))) != 1 {
		t.Errorf("it left %+v", all)
	}
}

func TestAVideoWhoseSizeKeepsChangingMakesFewFilesAndCostsNoOtherTrack(t *testing.T) {
	a := &memory{files: map[string][]byte{}}
	wider := slices.Clone(keyframe)
	wider[6]++
	s := newScript(t, a, 0, ann)
	s.send("ann", track.Camera, track.VP8, 0, 1, false, slices.Repeat([]frame{{key: true, data: keyframe}, {key: true, data: wider}}, 2000))
	s.video("ann", 4000, 6000, false)
	s.sound("ann", 0, 6000, false)
	s.finish(6000)
	tracks := recordings(a)[0].Tracks
	wantGaps(t, tracks[0], "")
	if video := tracks[1].Segments; len(video) != 2*maxVideoSegments+1 || !strings.Contains(video[len(video)-1].File, "_1980ms_") || s.overLimit == 0 {
		t.Errorf("the video has %d segments, and %d frames were dropped", len(video), s.overLimit)
	}
}

func TestARoomThatIsMadeAgainHasARecordingOfItsOwn(t *testing.T) {
	a := newArchive(t)
	speak(t, a, "ann", 0, 0, 0, 2000)
	s := newScriptOf(t, a, at(5000).UnixMilli(), at(5000).UnixMilli(), at(4000).UnixMilli(), 5000, sending("bob", track.Microphone))
	s.sound("bob", 5000, 6000, false)
	s.finish(6000)
	if all := recordings(a); len(all) != 2 || len(all[1].Tracks) != 1 {
		t.Errorf("got %+v", all)
	}
}

func TestASlideStandsUntilSomethingShowsALoss(t *testing.T) {
	a := newArchive(t)
	replaced := newScript(t, a, 0, sending("ann", track.Microphone)) // it sleeps through the share
	replaced.finish(60_000)
	s := newScript(t, a, 10, sending("ann", track.Microphone, track.Screen))
	for _, ms := range []int64{20, 10_000, 20_000, 40_000} {
		s.send("ann", track.Screen, track.VP8, ms, 1, ms == 10_000, []frame{{key: true, data: keyframe}})
	}
	s.sound("ann", 20, 30_000, false)
	s.sound("ann", 40_000, 60_000, false)
	s.finish(60_000)
	wantGaps(t, recordings(a)[0].Tracks[1], "loss 15.0-20.0, loss 30.0-40.0")
}
