package recording

import (
	"errors"
	"slices"
	"testing"

	"github.com/brightbay/brightrelay/internal/store/room"
)

// Ann has both devices off. She is erased at 1 s, and the lesson ends at 12 s.
func TestAnErasedMemberWhoSendsNothingIsNamedAgainOnlyIfTheRelayHearsThem(t *testing.T) {
	ann := as(room.Student, sending("ann"))
	gone := ann
	gone.Unheard = at(900).UnixMilli()
	for name, c := range map[string]struct {
		then func(*script)
		want []Span
	}{
		"she listens":             {func(*script) {}, []Span{{0, 11_000}}},
		"she has just gone":       {func(s *script) { s.roster(3900, gone) }, nil},
		"the recorder is cut off": {func(s *script) { s.connected(3000, false); s.connected(8000, true); s.roster(8100, gone) }, nil},
	} {
		for _, j := range []room.Job{{Member: "ann"}, {}} {
			a := newArchive(t)
			s := newScriptOf(t, a, noon.UnixMilli(), noon.UnixMilli(), 1, 0, ann)
			s.steps = append(s.steps, step{1000, func() {
				void := s.folder
				s.moveTo(at(1000), newFolder(takeID{roomID, noon.UnixMilli()}, noon.UnixMilli(), 1, 1, at(1000)), room.Jobs{j})
				must(a.Remove(t.Context(), void))
			}})
			for ms := int64(0); ms < 12_000; ms += 100 {
				s.steps = append(s.steps, step{ms, func() { s.running(at(ms)) }})
			}
			c.then(s)
			s.finish(12_000)
			var got []Span
			for _, f := range must(listFolders(t.Context(), a, roomID)) {
				files := must(readSession(t.Context(), a, f.name, nil))
				cut, err := newRecording(files.Span, []*stored{files}, nil).For("ann")
				if got = cut.spans; err != nil && !errors.Is(err, ErrNotThere) {
					t.Fatal(err)
				}
			}
			if !slices.Equal(got, c.want) {
				t.Errorf("%s, after %+v: her time is %v, want %v", name, j, got, c.want)
			}
		}
	}
}
