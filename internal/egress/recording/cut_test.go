package recording

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"image"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/track"
)

func as(role room.Role, p person) person {
	p.Role = role
	return p
}

func membersOf(tracks []Track) (members []string) {
	for _, t := range tracks {
		members = append(members, t.Member)
	}
	return slices.Compact(members)
}

func TestEachLessonIsARecordingOfItsOwn(t *testing.T) {
	a := newArchive(t)
	ms := func(at int64) int64 { return noon.UnixMilli() + at }
	play := func(member string, lesson, take, from int64) *script {
		s := newScriptOf(t, a, lesson, take, 1, from, sending(member, track.Microphone))
		s.sound(member, from, from+1000, false)
		return s
	}
	play("ann", 0, 0, 0).finish(1000) // as version 0.5 names them
	play("ann", 0, 0, 2000).finish(3000)
	play("ben", 0, 0, 4000).finish(5000)
	play("cy", 0, ms(6000), 6000).finish(7000) // as 0.6 does
	play("cy", 0, ms(8000), 8000).finish(9000)
	play("di", 0, ms(11_000), 11_000).finish(12_000)
	play("di", ms(10_000), ms(11_000), 12_000).finish(13_000)
	stayed := play("di", ms(10_000), ms(14_000), 14_000)
	stayed.roster(15_000)
	stayed.roster(30_100, sending("eve", track.Microphone))
	stayed.sound("eve", 30_100, 30_400, false)
	stayed.finish(30_400)
	play("eve", ms(30_000), ms(30_000), 30_400).finish(31_400)

	var got []string
	for _, r := range recordings(a) {
		got = append(got, fmt.Sprint(int64(must(room.ParseLessonID("", r.Lesson)).Started)-ms(0), membersOf(r.Tracks), len(r.sessions)))
	}
	if want := "0 [ann] 2, 4000 [ben] 1, 6000 [cy] 1, 8000 [cy] 1, 10000 [di] 3, 30000 [eve] 1"; strings.Join(got, ", ") != want {
		t.Errorf("got %s, want %s", strings.Join(got, ", "), want)
	}
}

func TestAMembersExportHasOnlyTheirTimeAndOnlyThemAndTheTutors(t *testing.T) {
	a := newArchive(t)
	e := exporter(t, a)
	tutor, ben := as(room.Tutor, sending("tutor", track.Microphone, track.Camera)), as(room.Student, sending("ben", track.Camera))
	s := newScript(t, a, 0, as(room.Student, ann), tutor)
	// The tutor beeps in Ann's time alone, and from 4.5 s. She is bright from 3.5 s.
	s.send("tutor", track.Microphone, track.Opus, 0, 20, false, encodeSound(t, "aevalsrc='0.5*sin(6000*t)*(lt(t,0.9)+between(t,2.1,2.9)+gte(t,4.5))':d=6")[:300])
	s.send("tutor", track.Camera, track.VP8, 0, 40, false, encodeVideo(t, track.VP8, strings.Replace(flashing("160x90", 6), "0.48", "3.48", 1)))
	s.send("ann", track.Microphone, track.Opus, 0, 20, false, encodeSound(t, "aevalsrc='0.5*sin(6000*t)':d=6")[:300])
	s.send("ann", track.Camera, track.VP8, 0, 40, false, encodeVideo(t, track.VP8, flashing("160x90", 6)))
	for _, visit := range []Span{{1000, 2000}, {3000, 5000}} {
		s.roster(visit.From, as(room.Student, ann), ben, tutor)
		s.send("ben", track.Camera, track.VP8, visit.From, 40, false, encodeVideo(t, track.VP8, flashing("160x90", int(visit.Until-visit.From)/1000)))
		s.roster(visit.Until, as(room.Student, ann), tutor)
	}
	s.finish(6000)

	r, file := recordings(a)[0], filepath.Join(t.TempDir(), "ben.mp4")
	cut := must(r.For("ben"))
	if got := membersOf(cut.Tracks); !slices.Equal(got, []string{"ben", "tutor"}) || cut.LengthMS() != 3000 {
		t.Errorf("it has %q for %d ms", got, cut.LengthMS())
	}
	check(t, e.Export(t.Context(), cut, file))
	wantPicture(t, file, 400, 450, "dim", 0, "bright", 480, "dim", 1000, "bright", 1480, "blank", 3000)
	wantPicture(t, file, 1200, 450, "dim", 0, "bright", 1480)
	wantSound(t, file, "quiet", 0, "beep", 2500)
	if _, err := r.For("cy"); !errors.Is(err, ErrNotThere) {
		t.Errorf("for a stranger, it said %v", err)
	}
}

func wantSound(t *testing.T, file string, want ...any) {
	t.Helper()
	sound := ffmpeg(t, "-ac 1 -ar 8000 -f s16le", "-i", file)
	states, times := changes(len(sound)/80, 5, func(i int) string {
		for at := i * 80; at < i*80+80; at += 2 {
			if int16(binary.LittleEndian.Uint16(sound[at:])) > 8000 {
				return "beep"
			}
		}
		return "quiet"
	})
	if last := len(states) - 1; last > 0 && float64(len(sound)/16)-times[last] < 50 { // the encoder's padding
		states, times = states[:last], times[:last]
	}
	wantChanges(t, "the sound", states, times, want...)
}

func TestAMembersCutGoesByEachRoleAtItsTimeAndOutlastsAFault(t *testing.T) {
	a := newArchive(t)
	ben, cy := as(room.Student, sending("ben")), sending("cy", track.Microphone)
	s := newScript(t, a, 0, as(room.Student, ann), ben, cy)
	s.sound("ann", 0, 4000, false)
	s.sound("cy", 0, 4000, false)
	s.roster(1000, as(room.Tutor, ann), ben, cy)
	s.connected(4000, false)
	s.connected(6000, true)
	s.finish(8000)
	r := recordings(a)[0]
	cut := must(r.For("ben"))
	if !slices.Equal(cut.spans, []Span{{0, 8000}}) || !slices.Equal(membersOf(cut.Tracks), []string{"ann"}) || !slices.Equal(cut.Tracks[0].only, []Span{{1000, 4000}, {6000, 8000}}) {
		t.Errorf("got %+v", cut)
	}
	if named := must(r.For("ben", "cy")); r.HasRoles() || !slices.Equal(membersOf(named.Tracks), []string{"ann", "cy"}) {
		t.Errorf("with a tutor whose role was not noted, it has %q", membersOf(named.Tracks))
	}
}

func TestAMembersExportNeitherShowsNorPlaysAClassmateBeforeTheyTeach(t *testing.T) {
	a := newArchive(t)
	e, ben := exporter(t, a), as(room.Student, sending("ben"))
	s := newScript(t, a, 0, as(room.Student, ann), ben)
	s.send("ann", track.Microphone, track.Opus, 0, 20, false, encodeSound(t, "aevalsrc='0.5*sin(6000*t)*(lt(t,0.95)+gte(t,1.2))':d=2")[:100])
	s.send("ann", track.Camera, track.VP8, 0, 40, false, encodeVideo(t, track.VP8, flashing("160x90", 2)))
	s.roster(1000, as(room.Tutor, ann), ben)
	s.finish(1900)
	file := filepath.Join(t.TempDir(), "ben.mp4")
	check(t, e.Export(t.Context(), must(recordings(a)[0].For("ben")), file))
	wantPicture(t, file, 800, 450, "blank", 0, "bright", 1000)
	wantSound(t, file, "quiet", 0, "beep", 1200)
}

// Ann teaches in the first of Ben's six seconds, and the recorder's process stands still in the third and fourth.
func TestAMembersExportNeitherShowsNorPlaysAFormerTutorAtAFault(t *testing.T) {
	a := newArchive(t)
	e, ben := exporter(t, a), as(room.Student, sending("ben"))
	s := newScript(t, a, 0, as(room.Tutor, ann), ben)
	s.send("ann", track.Microphone, track.Opus, 0, 20, false, encodeSound(t, "aevalsrc='0.5*sin(6000*t)*(lt(t,0.8)+gte(t,1.2))':d=6")[:300])
	s.send("ann", track.Camera, track.VP8, 0, 40, false, encodeVideo(t, track.VP8, flashing("160x90", 6)))
	s.roster(1000, as(room.Student, ann), ben)
	s.steps = append(s.steps, step{4000, func() { s.ranAt = at(2000); s.running(at(4000)) }})
	s.finish(6000)
	file := filepath.Join(t.TempDir(), "ben.mp4")
	check(t, e.Export(t.Context(), must(recordings(a)[0].For("ben")), file))
	wantPicture(t, file, 800, 450, "dim", 0, "bright", 480, "blank", 1000)
	wantSound(t, file, "beep", 0, "quiet", 800)
}

func TestAMembersCutHasNoTrackOfOneWhoTaughtOnlyBeforeTheyCame(t *testing.T) {
	a := newArchive(t)
	s := newScript(t, a, 0, as(room.Tutor, ann))
	s.sound("ann", 0, 4000, false)
	s.roster(1000, as(room.Student, ann))
	s.roster(2000, as(room.Student, ann), as(room.Student, sending("ben")))
	s.finish(4000)
	if cut := must(recordings(a)[0].For("ben")); cut.Tracks != nil {
		t.Errorf("it has %q", membersOf(cut.Tracks))
	}
}

// The roster changes at 3 s, and the archive lacks the notes that say so.
func TestAMembersCutTrustsNoRoleThatLostNotesMayHaveChanged(t *testing.T) {
	for role, want := range map[room.Role]bool{room.Tutor: true, room.Student: false} {
		for _, dies := range []bool{false, true} {
			a, ben := newArchive(t), as(room.Student, sending("ben"))
			s := newScriptOf(t, a, noon.UnixMilli(), noon.UnixMilli(), 1, 0, as(room.Tutor, ann), ben)
			s.sound("ann", 0, 8000, false)
			s.roster(3000, as(role, ann), ben, as(room.Student, sending("cy")))
			if s.run(4000); dies {
				newScriptOf(t, a, noon.UnixMilli(), noon.UnixMilli(), 1, 5000, as(role, ann), ben).finish(8000)
			} else {
				s.roster(7000, as(role, ann), ben)
				s.finish(8000)
			}
			must(a.Remove(t.Context(), s.folder+"000002.json"))
			if got := slices.ContainsFunc(must(recordings(a)[0].For("ben")).Tracks, func(t Track) bool { return t.shownAt(3500) }); got != want {
				t.Errorf("she became a %s, and the recorder died: %t. She is shown: %t", role, dies, got)
			}
		}
	}
}

func TestAMembersCutEndsWhenTheirLaptopShuts(t *testing.T) {
	for name, c := range map[string]struct {
		sound, muted, left, want int64
	}{
		"it shuts":                 {4000, 16_000, 16_000, 4000},
		"only the camera is lost":  {16_000, 16_000, 16_000, 16_000},
		"they listen for a minute": {4000, 4000, 64_000, 64_000},
	} {
		a, tutor := newArchive(t), as(room.Tutor, sending("tutor"))
		s := newScript(t, a, 0, as(room.Student, ann), tutor)
		s.video("ann", 0, 4000, false)
		s.sound("ann", 0, c.sound, false)
		s.roster(c.muted, as(room.Student, sending("ann", track.Camera)), tutor)
		s.roster(c.left, tutor)
		s.finish(c.left + 5000)
		if got := must(recordings(a)[0].For("ann")).LengthMS(); got > c.want || got < c.want-50 {
			t.Errorf("%s: it lasts %d ms, want %d", name, got, c.want)
		}
	}
}

// Ann has both devices off, and her laptop shuts at 4 s. Ben comes at 5 s.
func TestAMembersCutHasNoneOfTheNextChildsTime(t *testing.T) {
	tutor, ben := as(room.Tutor, sending("tutor", track.Microphone)), as(room.Student, sending("ben"))
	quiet := as(room.Student, sending("ann"))
	unheard := quiet
	unheard.Unheard = at(4000).UnixMilli()
	for name, c := range map[string]struct {
		rosters map[int64][]person
		want    []Span
	}{
		"she lingers":         {map[int64][]person{6800: {unheard, ben, tutor}, 25_000: {ben, tutor}}, []Span{{0, 4000}}},
		"she comes back":      {map[int64][]person{6800: {unheard, ben, tutor}, 20_000: {unheard, tutor}, 22_000: {quiet, tutor}}, []Span{{0, 4000}, {22_000, 30_000}}},
		"she is soon removed": {map[int64][]person{6000: {ben, tutor}}, []Span{{0, 5000}}},
		"she was only idle":   {map[int64][]person{6800: {unheard, ben, tutor}, 6900: {quiet, ben, tutor}}, []Span{{0, 30_000}}},
	} {
		a := newArchive(t)
		s := newScript(t, a, 0, quiet, tutor)
		s.sound("tutor", 0, 30_000, false)
		s.roster(5000, quiet, ben, tutor)
		for ms, people := range c.rosters {
			s.roster(ms, people...)
		}
		s.finish(30_000)
		got := must(recordings(a)[0].For("ann")).spans
		if last := &got[len(got)-1]; last.Until >= 30_000-unheardMS { // Ben's company may take the recording's end
			last.Until = 30_000
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: it has %v, want %v", name, got, c.want)
		}
	}
}

func TestCamerasThatComeInTurnShareCellsAndThoseAtOnceNeverDo(t *testing.T) {
	for atOnce := 1; atOnce <= 40; atOnce++ {
		for _, screens := range []int{0, 1} {
			tiles := slices.Repeat([]*tile{{Track: Track{Source: track.Screen}}}, screens)
			for i := range int64(100) {
				there := Span{1000 * i, 1000 * (i + int64(atOnce))}
				tiles = append(tiles, &tile{Track: Track{Source: track.Camera, Segments: []Segment{{Span: there}}, Gaps: []Gap{{Span{there.Until, 1 << 40}, Absent}}}})
			}
			layOut(tiles)
			for at := int64(500); at < 100_000; at += 1000 {
				var areas []image.Rectangle
				for _, each := range tiles {
					if each.Source == track.Screen || each.seat(at) {
						if !each.area.In(image.Rectangle{Max: canvasSize}) || slices.ContainsFunc(areas, each.area.Overlaps) || atOnce <= 2 && each.area.Dx() < 320 {
							t.Fatalf("with %d at once, one is at %v beside %v", atOnce, each.area, areas)
						}
						areas = append(areas, each.area)
					}
				}
				if want := screens + min(atOnce, int(at/1000)+1); len(areas) != want {
					t.Fatalf("at %d it shows %d, want %d", at, len(areas), want)
				}
			}
		}
	}
}

// watched notes the names that are listed or read.
type watched struct {
	archive.Archive
	names chan string
}

func (w watched) Files(ctx context.Context, folder string) ([]archive.File, error) {
	w.names <- folder
	return w.Archive.Files(ctx, folder)
}

// fillRoom gives a room some lessons, an hour apart. Only the last has its full length.
func fillRoom(t testing.TB, a archive.Archive, lessons int, lastMS int64) (last *script) {
	for i := range int64(lessons) {
		from, length := (i-int64(lessons))*3600_000, int64(100)
		if i == int64(lessons)-1 {
			length = lastMS
		}
		last = fillLesson(t, a, from, length)
	}
	return last
}

func fillLesson(t testing.TB, a archive.Archive, from, length int64) *script {
	s := newScriptOf(t, a, at(from).UnixMilli(), at(from).UnixMilli(), 1, from, ann, sending("bob", track.Microphone, track.Camera))
	for ms := from; ms < from+length; ms += 2000 {
		for _, member := range []string{"ann", "bob"} {
			s.sound(member, ms, min(ms+2000, from+length), ms > from)
			s.video(member, ms, min(ms+2000, from+length), ms > from)
		}
		s.run(min(ms+2000, from+length))
	}
	s.finish(from + length)
	return s
}

func readLatest(t testing.TB, a archive.Archive) Recording {
	for lesson := range must(LatestLessons(t.Context(), a, roomID)) {
		return must(lesson.Read(t.Context(), a))
	}
	panic("the room has no lesson")
}

func TestAnAssistantDoesNotLengthenAnExport(t *testing.T) {
	a := newArchive(t)
	aide := sending("aide", track.Microphone)
	aide.Role = room.Assistant
	s := newScriptOf(t, a, noon.UnixMilli(), noon.UnixMilli(), 1, 0, sending("ann", track.Microphone), aide)
	s.sound("ann", 0, 1000, false)
	s.sound("aide", 0, 1000, false)
	s.roster(1000, aide)
	s.sound("aide", 1000, 9000, true)
	s.finish(9000)
	if length := readLatest(t, a).Whole().LengthMS(); length != 1000 {
		t.Errorf("it has %d ms", length)
	}
}

func TestTheLatestLessonIsReadWithoutTheOthers(t *testing.T) {
	a := watched{&memory{files: map[string][]byte{}}, make(chan string, 100)}
	last := fillRoom(t, a, 20, 3000)
	if r := readLatest(t, a); r.LengthMS != 3000 || len(a.names) != 2 || <-a.names != archive.RecordingNotes.Of(roomID) || <-a.names != last.folder {
		t.Errorf("it read %d ms, and listed %d more folders", r.LengthMS, len(a.names))
	}
}

// BenchmarkLatestLesson lists and exports the last lesson of a room, which is 50 minutes of two people. The export is of its first ten seconds of sound.
func BenchmarkLatestLesson(b *testing.B) {
	for _, lessons := range []int{1, 1001} {
		a := must(archive.Open(b.TempDir()))
		fillRoom(b, a, lessons, 3000_000)
		b.Run(fmt.Sprint("list/", lessons), func(b *testing.B) {
			for b.ReportAllocs(); b.Loop(); {
				readLatest(b, a)
			}
		})
		b.Run(fmt.Sprint("export/", lessons), func(b *testing.B) {
			for b.ReportAllocs(); b.Loop(); {
				cut := readLatest(b, a).Whole()
				cut.spans[0].Until = 10_000
				cut.Tracks = slices.DeleteFunc(cut.Tracks, func(t Track) bool { return t.Source.Video() }) // which is no real video
				check(b, (&Exporter{Archive: a, FFmpeg: "ffmpeg"}).Export(b.Context(), cut, filepath.Join(b.TempDir(), "lesson.mp4")))
			}
		})
	}
}
