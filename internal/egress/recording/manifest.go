package recording

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/track"
)

const (
	// A take's first joinMS and last skewMS are not listed as lost, since a recorder cannot be there at once.
	joinMS = 3000
	// readers hide a bucket's round trips.
	readers = 16
)

// Manifest lists all that an archive holds of a room.
type Manifest struct {
	Room       string      `json:"room"`
	Recordings []Recording `json:"recordings"` // the oldest first
}

// Recording is one lesson, on one clock.
type Recording struct {
	Lesson   string    `json:"lesson"`
	Start    time.Time `json:"start"`
	LengthMS int64     `json:"length_ms"`
	Tracks   []Track   `json:"tracks"`

	sessions []*stored
	pauses   []Span
}

// Track is one member's microphone, camera, screen or screen's sound, through every failover and recorder.
type Track struct {
	Member string       `json:"member"`
	Name   string       `json:"name"`
	Source track.Source `json:"source"`
	// Segments can all be decoded in this order. Where two recorders ran at once, they may overlap.
	Segments    []Segment    `json:"segments"`
	Gaps        []Gap        `json:"gaps"`
	Corrections []Correction `json:"corrections,omitempty"`

	only []Span // unless nil, all that an export may have
}

// LostMS adds up the gaps in which there may have been something to record.
func (t Track) LostMS() (total int64) {
	for _, gap := range t.Gaps {
		if gap.Cause.Lost() {
			total += gap.Until - gap.From
		}
	}
	return total
}

// stored is one session as the archive has it.
type stored struct {
	Span
	states      []state
	segments    map[trackID][]Segment // by number
	corrections []trackCorrection
	lostScreens []lostScreen
}

// stretch is a take with its sessions, or one session that has none.
type stretch struct {
	Span
	take     int64
	after    int64 // as in its closing note
	sessions []*stored
}

// pauseSince returns the pause before a take, given when the last one that has files ended.
func (s *stretch) pauseSince(recorded int64) Span {
	if s.after-recorded > skewMS {
		recorded = s.after
	}
	return Span{recorded, min(s.From, s.take+joinMS)}
}

// ReadManifest reads every lesson of a room. It lists no Recordings for one that has none.
func ReadManifest(ctx context.Context, a archive.Archive, room string) (Manifest, error) {
	manifest := Manifest{Room: room, Recordings: []Recording{}}
	lessons, err := Lessons(ctx, a, room)
	for r, err := range ReadEach(ctx, a, lessons) {
		if err == nil {
			manifest.Recordings = append(manifest.Recordings, r)
		} else if !errors.Is(err, ErrNoRecording) {
			return manifest, err
		}
	}
	return manifest, err
}

// ReadEach gives what Read does for each lesson, in their order.
func ReadEach(ctx context.Context, a archive.Archive, lessons []Lesson) iter.Seq2[Recording, error] {
	return readAhead(lessons, readers, func(l Lesson) (Recording, error) { return l.Read(ctx, a) })
}

// ErrNoRecording says that a lesson's recorders stored nobody.
var ErrNoRecording = errors.New("the archive has no recording")

// Read opens no file of another lesson.
func (l Lesson) Read(ctx context.Context, a archive.Archive) (r Recording, err error) {
	stretches, err := readStretches(ctx, a, l.folders)
	if err != nil {
		return r, err
	}
	var whole stretch
	var pauses []Span
	for _, next := range stretches {
		if whole.take != 0 && next.take != 0 {
			pauses = append(pauses, next.pauseSince(whole.Until))
		}
		whole.extend(next.Span)
		whole.take, whole.sessions = next.take, append(whole.sessions, next.sessions...)
	}
	slices.SortFunc(whole.sessions, func(a, b *stored) int { return cmp.Compare(a.From, b.From) })
	dropLatecomers(whole.sessions, l.next)
	r = newRecording(whole.Span, whole.sessions, pauses)
	if r.Lesson = l.ID.String(); len(stretches) == 0 || len(r.Tracks) == 0 && whole.take != 0 {
		return r, fmt.Errorf("%w of the lesson %s", ErrNoRecording, l.ID)
	}
	return r, nil
}

// dropLatecomers leaves out those who came only once the next lesson had begun. A recorder that has stayed hears of that after it has seen them.
func dropLatecomers(sessions []*stored, next int64) {
	belongs := map[string]bool{}
	for _, s := range sessions {
		for id, segments := range s.segments {
			belongs[id.member] = belongs[id.member] || segments[0].From < next
		}
		for _, state := range s.states {
			for _, p := range state.People {
				belongs[p.Member] = belongs[p.Member] || state.At < next
			}
		}
	}
	for _, s := range sessions {
		maps.DeleteFunc(s.segments, func(id trackID, _ []Segment) bool { return !belongs[id.member] })
		for i := range s.states {
			s.states[i].People = slices.DeleteFunc(s.states[i].People, func(p person) bool { return !belongs[p.Member] })
		}
	}
}

// readStretches returns those of some folders, the oldest first.
func readStretches(ctx context.Context, a archive.Archive, folders []folder) (stretches []*stretch, err error) {
	// An erasure may be pending, and a backup of the archive may have brought files back.
	erased, err := archive.RecordingNotes.Read(ctx, a, folders[0].room)
	if err != nil && !errors.Is(err, fs.ErrPermission) { // a key may be for the rooms alone
		return nil, err
	}
	takes := map[takeID]*stretch{}
	for _, f := range folders {
		jobs := f.voiding(erased)
		if jobs.Whole() {
			continue
		}
		s, err := readSession(ctx, a, f.name, jobs)
		if err != nil {
			return nil, err
		} else if s.Until == 0 {
			continue
		}
		if takes[f.takeID] == nil || f.take == 0 {
			takes[f.takeID] = &stretch{take: f.take}
			stretches = append(stretches, takes[f.takeID])
		}
		takes[f.takeID].extend(s.Span)
		takes[f.takeID].sessions = append(takes[f.takeID].sessions, s)
	}
	for id, each := range takes {
		if id.take == 0 {
			continue
		}
		note, err := id.readClosing(ctx, a)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return nil, err
		}
		if each.after = note.After; each.From-note.From > joinMS {
			each.From = note.From
		}
		if note.Until-each.Until > skewMS {
			each.Until = note.Until
		}
	}
	slices.SortFunc(stretches, func(a, b *stretch) int { return cmp.Compare(a.From, b.From) })
	return stretches, nil
}

// notesName has a second number once a member has been erased from them.
var notesName = regexp.MustCompile(`^(\d+)(\.\d+)?\.json$`)

// readSession passes over files that no recorder made, and the members whom some jobs take.
func readSession(ctx context.Context, a archive.Archive, folder string, erased room.Jobs) (*stored, error) {
	files, err := a.Files(ctx, folder)
	if err != nil {
		return nil, err
	}
	s, all := &stored{segments: map[trackID][]Segment{}}, make([]notes, len(files))
	noted, numbers := map[int]bool{}, make([]int, len(files))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(readers)
	for i, file := range files {
		if id, segment, ok := parseSegment(folder, file.Name); ok && !erased.Take(id.member) {
			s.segments[id] = append(s.segments[id], segment)
			s.extend(segment.Span)
		} else if name := notesName.FindStringSubmatch(strings.TrimPrefix(file.Name, folder)); name != nil {
			if numbers[i], _ = strconv.Atoi(name[1]); !noted[numbers[i]] { // an erasure leaves two editions for a moment
				noted[numbers[i]] = true
				reads.Go(func() error { return readNotes(ctx, a, file.Name, &all[i]) })
			}
		}
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	var last notes
	for i, each := range all {
		if each.Version != 0 {
			last = each
		}
		s.corrections = append(s.corrections, each.Corrections...)
		s.lostScreens = append(s.lostScreens, each.LostScreens...)
		for _, state := range each.States {
			state.People = slices.DeleteFunc(state.People, func(p person) bool { return erased.Take(p.Member) })
			s.states = append(s.states, state)
			s.extend(Span{state.At, state.At})
		}
		if each.Version != 0 && !noted[numbers[i]+1] && len(s.states) > 0 {
			s.states[len(s.states)-1].unsure = true
		}
	}
	s.corrections = append(s.corrections, last.Provisional...)
	slices.SortStableFunc(s.states, func(a, b state) int { return cmp.Compare(a.At, b.At) })
	withVouched(s.states)
	for _, segments := range s.segments {
		slices.SortFunc(segments, func(a, b Segment) int { return a.number - b.number })
	}
	return s, nil
}

func readNotes(ctx context.Context, a archive.Archive, name string, into *notes) error {
	data, err := a.Read(ctx, name)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(data, into); err != nil {
		return damaged(name, err)
	} else if into.Version > notesVersion {
		return fmt.Errorf("%s is from a newer release", name)
	}
	return nil
}

func damaged(name string, err error) error {
	return fmt.Errorf("%s is damaged (%w): move it out of the archive to go on without it", name, err)
}

func (s *Span) extend(span Span) {
	s.From, s.Until = min(cmp.Or(s.From, span.From), span.From), max(s.Until, span.Until)
}

func newRecording(whole Span, sessions []*stored, pauses []Span) Recording {
	r := Recording{Start: time.UnixMilli(whole.From).UTC(), LengthMS: whole.Until - whole.From, Tracks: []Track{}, sessions: sessions, pauses: pauses}
	ids, names := map[trackID]bool{}, map[string]string{}
	for _, s := range sessions {
		for id := range s.segments {
			ids[id] = true
		}
		for _, state := range s.states {
			for _, p := range state.People {
				names[p.Member] = p.Name
				for _, source := range p.Sending {
					ids[trackID{p.Member, source}] = true
				}
			}
		}
	}
	troubles := map[string][]Span{} // by member, whose screen comes last
	for _, id := range slices.SortedFunc(maps.Keys(ids), func(a, b trackID) int {
		return cmp.Or(cmp.Compare(a.member, b.member), slices.Index(track.Publishable[:], a.source)-slices.Index(track.Publishable[:], b.source))
	}) {
		segments, missing := decodable(id, sessions)
		t := Track{Member: id.member, Name: names[id.member], Source: id.source, Segments: segments}
		t.Gaps = history{id, sessions, missing, pauses, troubles[id.member]}.gaps(whole, segments)
		for _, gap := range t.Gaps {
			if gap.Cause.Lost() && gap.Until-gap.From > troubleMS {
				troubles[id.member] = append(troubles[id.member], gap.Span)
			}
		}
		for i := range t.Segments {
			t.Segments[i].shift(-whole.From)
		}
		for i := range t.Gaps {
			t.Gaps[i].shift(-whole.From)
		}
		if t.Corrections = correctionsOf(id, sessions, whole.From); !id.source.Video() {
			t.Gaps, t.Corrections = withStalls(t.Gaps, t.Corrections), nil
		}
		r.Tracks = append(r.Tracks, t)
	}
	return r
}

func correctionsOf(id trackID, sessions []*stored, start int64) (all []Correction) {
	for _, s := range sessions {
		for _, c := range s.corrections {
			if id != (trackID{c.Member, c.Source}) {
				continue
			}
			if settled := c.settled(sessions); settled.LaterMS != 0 {
				settled.shift(-start)
				all = append(all, settled)
			}
		}
	}
	return all
}

func (s *Span) shift(by int64) { s.From, s.Until = s.From+by, s.Until+by }

// decodable returns a track's segments that a decoder can reach from a keyframe, and the times whose files are missing.
func decodable(id trackID, sessions []*stored) (segments []Segment, missing []Span) {
	var runs [][]Segment // with no frame missing
	for _, s := range sessions {
		last := Segment{Span: Span{s.From, s.From}, number: -1}
		for _, segment := range s.segments[id] {
			if segment.number != last.number+1 {
				if !segment.Key {
					continue
				}
				missing, segment.Follows = append(missing, Span{last.Until, segment.From}), false
			}
			if last = segment; !segment.Follows || len(runs) == 0 {
				runs = append(runs, nil)
			}
			runs[len(runs)-1] = append(runs[len(runs)-1], segment)
		}
		if all := s.segments[id]; len(all) > 0 && all[len(all)-1].number != last.number {
			missing = append(missing, Span{last.Until, all[len(all)-1].Until})
		}
	}
	slices.SortStableFunc(runs, func(a, b []Segment) int { return cmp.Compare(a[0].From, b[0].From) })
	segments = []Segment{}
	for _, run := range runs {
		if len(segments) == 0 || run[len(run)-1].Until > segments[len(segments)-1].Until { // or else another recorder has all of it
			segments = append(segments, run...)
		}
	}
	return segments, missing
}
