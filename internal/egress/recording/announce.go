package recording

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"path"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/egress/archive"
)

// A take has a mark in the archive before it has a file there, and until the cluster has stored its recording.ready.
// So any recorder can announce what a dead one had recorded. That waits until the take has ended, and no recorder holds it.
//
// A session with no take has a loose mark, which is empty. A room's loose marks are announced together, by the earliest.

const (
	unannounced    = archive.Unannounced // + room + "/" + the take, or else the session's start
	leftoversEvery = 30 * time.Second
	// A take that has just ended is tried each promptEvery, for promptFor.
	promptEvery, promptFor = time.Second, time.Minute
	settleWithin           = time.Minute
	// witnesses is how many relays must know of no holder, since a recorder may be cut off from some.
	witnesses = 3
	// skewMS allows for a recorder's clock against the cluster's.
	skewMS = 1000
)

type mark struct {
	name  string
	at    int64
	loose bool
}

func marksOf(room string) string { return unannounced + archive.Escape(room) + "/" }

func leaveMark(ctx context.Context, a archive.Archive, f folder) error {
	var content []byte
	if f.take != 0 {
		content = []byte("take\n")
	}
	return archive.Ensure(ctx, a, fmt.Sprint(marksOf(f.room), cmp.Or(f.take, f.began)), content)
}

// listMarks returns those in a folder by their room, the earliest first.
func listMarks(ctx context.Context, a archive.Archive, folder string) (map[string][]mark, error) {
	files, err := a.Files(ctx, folder)
	slices.SortFunc(files, func(a, b archive.File) int { return strings.Compare(a.Name, b.Name) })
	marks := map[string][]mark{}
	for _, file := range files {
		if at, err := strconv.ParseInt(path.Base(file.Name), 10, 64); err == nil {
			room := archive.Unescape(path.Base(path.Dir(file.Name)))
			marks[room] = append(marks[room], mark{file.Name, at, file.Size == 0})
		}
	}
	return marks, err
}

func (s *Service) announceLeftovers(ctx context.Context) error {
	listing, cancel := context.WithTimeout(ctx, settleWithin)
	defer cancel()
	marks, err := listMarks(listing, s.Archive, unannounced)
	var rooms []takeID
	for room := range marks {
		rooms = append(rooms, takeID{room: room})
	}
	return cmp.Or(err, s.settleAll(ctx, rooms, marks))
}

func (s *Service) announcePromptly(ctx context.Context) error {
	s.mu.Lock()
	maps.DeleteFunc(s.prompt, func(_ takeID, until time.Time) bool { return time.Now().After(until) })
	takes := slices.Collect(maps.Keys(s.prompt))
	s.mu.Unlock()
	return s.settleAll(ctx, takes, nil)
}

// promptUntil has a take tried often, up to a time.
func (s *Service) promptUntil(id takeID, until time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.prompt[id] = until
}

// settleAll settles the takes' rooms. It lists their marks, unless it is given them.
func (s *Service) settleAll(ctx context.Context, takes []takeID, listed map[string][]mark) error {
	var all errgroup.Group
	all.SetLimit(readers)
	for _, id := range takes {
		all.Go(func() (err error) {
			ctx, cancel := context.WithTimeout(ctx, settleWithin)
			defer cancel()
			marks := listed
			if marks == nil {
				marks, err = listMarks(ctx, s.Archive, marksOf(id.room))
			}
			if err == nil {
				err = s.settle(ctx, id, marks[id.room])
			}
			if err != nil {
				return fmt.Errorf("room %s: %w", id.room, err)
			}
			return nil
		})
	}
	return all.Wait()
}

// settle announces what is ready of one room. The given take need have no mark: another recorder may have withdrawn that just as late files came.
func (s *Service) settle(ctx context.Context, id takeID, marks []mark) (err error) {
	loose := slices.DeleteFunc(slices.Clone(marks), func(m mark) bool { return !m.loose })
	if id.take != 0 && !slices.ContainsFunc(marks, func(m mark) bool { return m.at == id.take }) {
		marks = append(marks, mark{at: id.take})
	}
	for _, m := range marks {
		if !m.loose {
			var failed error
			loose, failed = s.settleTake(ctx, takeID{id.room, m.at}, m, loose)
			err = errors.Join(err, failed)
		}
	}
	return errors.Join(err, s.settleLoose(ctx, takeID{room: id.room}, loose))
}

// settleTake also settles the loose marks from the take's time, which an upgrade leaves. It returns the others.
func (s *Service) settleTake(ctx context.Context, id takeID, own mark, loose []mark) (others []mark, err error) {
	earlier, later := splitMarks(loose, id.take-skewMS)
	state, err := s.stateOf(ctx, id)
	if state.Ended != 0 && state.Held && time.Since(time.UnixMilli(state.Ended)) < promptFor {
		s.promptUntil(id, time.Now().Add(leftoversEvery))
	}
	if err != nil || !state.Over || state.Held {
		return earlier, err
	}
	note, segments, err := s.closeTake(ctx, id, state)
	if err != nil {
		return earlier, err
	}
	if segments > note.Segments {
		if err := id.removeVideos(ctx, s.Archive); err != nil {
			return earlier, err
		}
	}
	within, after := splitMarks(later, note.Until+skewMS)
	if late := max(0, segments-note.Segments); segments > 0 && own.name != "" || late > 0 {
		if announced, err := s.announce(ctx, id.room, apiclient.RecordingReady{Started: time.UnixMilli(id.take), IsTake: true, LateFiles: late}); !announced {
			return earlier, err
		}
	}
	return slices.Concat(earlier, after), s.withdraw(ctx, id, slices.Concat([]mark{own}, within))
}

func splitMarks(marks []mark, at int64) (before, from []mark) {
	i, _ := slices.BinarySearchFunc(marks, at, func(m mark, at int64) int { return cmp.Compare(m.at, at) })
	return marks[:i], marks[i:]
}

// closeTake counts a take's segments. If it has any, it returns its closing note, which it writes unless someone has.
func (s *Service) closeTake(ctx context.Context, id takeID, state apiclient.TakeState) (note closing, segments int, err error) {
	for {
		found, from, notes, err := s.survivors(ctx, id.room, func(f folder) bool { return f.take == id.take })
		if err == nil && from != id.take { // an erasure came in it, perhaps while its note was on its way
			err = id.eraseClosing(ctx, s.Archive, from)
		}
		if err != nil || len(found) == 0 {
			return closing{}, 0, err
		}
		note = closing{Span{from, state.Ended}, len(found), state.After}
		for _, segment := range found {
			note.Until = max(note.Until, segment.Until)
		}
		data, _ := json.Marshal(note) // it has only numbers
		if err := archive.Ensure(ctx, s.Archive, id.closingName(), data); err != nil {
			return note, 0, err
		}
		if first, failed := id.readClosing(ctx, s.Archive); !errors.Is(failed, fs.ErrPermission) { // a recorder's keys need not read
			note, err = first, failed
		}
		if since, failed := archive.RecordingNotes.Read(ctx, s.Archive, id.room); failed != nil || reflect.DeepEqual(since, notes) {
			return note, len(found), cmp.Or(failed, err)
		}
	}
}

// survivors returns the segments in some of a room's folders, and the erasures that it has applied to them.
// Their recording runs from their take's start, or from an erasure that came in that. With no segment, it runs from never.
func (s *Service) survivors(ctx context.Context, room string, wanted func(folder) bool) (segments []Segment, from int64, notes archive.Notes, err error) {
	if notes, err = archive.RecordingNotes.Read(ctx, s.Archive, room); err != nil {
		return nil, 0, notes, err
	}
	folders, err := listFolders(ctx, s.Archive, room)
	from = math.MaxInt64
	for _, f := range folders {
		if !wanted(f) {
			continue
		}
		some, failed := f.survivors(ctx, s.Archive, notes)
		if segments, err = append(segments, some...), errors.Join(err, failed); len(some) > 0 {
			from = min(from, max(f.take, f.datedAt(notes.Dated), f.resumedAt(notes)))
		}
	}
	return segments, from, notes, err
}

func (s *Service) settleLoose(ctx context.Context, id takeID, marks []mark) error {
	if len(marks) == 0 {
		return s.withdraw(ctx, id, nil)
	}
	state, err := s.stateOf(ctx, id)
	if err != nil || !state.Over || state.Held {
		return err
	}
	// An earlier release made its mark once a member had been told, which may be long after the session began.
	first := marks[0].at
	segments, _, _, err := s.survivors(ctx, id.room, func(f folder) bool { return f.take == 0 && f.began > first-longestLessonMS })
	if err != nil {
		return err
	}
	if slices.ContainsFunc(segments, func(segment Segment) bool { return segment.Until >= first }) {
		if announced, err := s.announce(ctx, id.room, apiclient.RecordingReady{Started: time.UnixMilli(first)}); !announced {
			return err
		}
	}
	return s.withdraw(ctx, id, marks)
}

// withdraw leaves the first mark for last, since that names the event.
func (s *Service) withdraw(ctx context.Context, id takeID, marks []mark) error {
	for _, m := range slices.Backward(marks) {
		if m.name == "" {
			continue
		}
		if err := s.Archive.Withdraw(ctx, m.name); err != nil {
			return err
		}
	}
	s.promptUntil(id, time.Time{})
	return nil
}

// stateOf asks some relays, and stops at one that says that the take is not ready.
func (s *Service) stateOf(ctx context.Context, id takeID) (state apiclient.TakeState, err error) {
	if slices.ContainsFunc(s.holdings.Load().Takes, func(held apiclient.HeldTake) bool { return held.Room == id.room && held.Covers(id.take) }) {
		state.Held = true
		return state, nil
	}
	answers := 0
	err = s.askRelays(func(relay *apiclient.Client) (done bool, err error) {
		answer, err := relay.Take(ctx, id.room, id.take)
		if err != nil {
			return false, err
		}
		answer.Ended, answer.After = cmp.Or(answer.Ended, state.Ended), cmp.Or(answer.After, state.After)
		state, answers = answer, answers+1
		return !state.Over || state.Held || answers == witnesses, nil
	})
	return state, err
}

func (s *Service) announce(ctx context.Context, room string, ready apiclient.RecordingReady) (announced bool, err error) {
	ready.Started, ready.Location = ready.Started.UTC(), strings.TrimSuffix(s.bound.Where(), "/")+"/"+recordingsFolder(room)
	err = s.askRelays(func(relay *apiclient.Client) (bool, error) {
		answer, err := relay.AnnounceRecording(ctx, room, ready)
		announced = err == nil && answer.Announced
		return err == nil, err
	})
	return announced, err
}
