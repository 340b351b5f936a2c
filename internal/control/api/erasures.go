package api

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/control/quality"
	"github.com/brightbay/brightrelay/internal/platform/wait"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/compat"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// relayMemory is shown as a holder's kind, for a running relay that has yet to learn of a job.
const relayMemory room.HolderKind = "memory"

// unraised is shown as a holder while programs may run that apply no job.
var unraised = room.Holder{ID: "cluster-version", Kind: "upgrade", Place: fmt.Sprintf("run `brightrelay relays raise-version %d`", room.Erasing.Since)}

// scopeField tells an empty or null field from one that is left out, since only that may widen an erasure.
type scopeField struct {
	given bool
	text  string
}

func (f *scopeField) UnmarshalJSON(data []byte) error {
	f.given = true
	_ = json.Unmarshal(data, &f.text) // or else it is empty, which is no ID
	return nil
}

func (s *server) startErasure(r *http.Request) (any, error) {
	asked, err := readBody[struct{ Room, Lesson, Member scopeField }](r, maxBody)
	if err != nil {
		return nil, err
	}
	j := room.Job{Room: asked.Room.text, Member: asked.Member.text}
	if asked.Lesson.given {
		id, err := room.ParseLessonID("lesson", asked.Lesson.text)
		if err != nil {
			return nil, err
		} else if asked.Room.given && id.Room != j.Room {
			return nil, invalid("lesson", "is of another room")
		}
		j.Room, j.Lesson = id.Room, id.Started
	}
	if err = room.ValidateID("room", j.Room); err == nil && asked.Member.given {
		err = room.ValidateID("member", j.Member)
	}
	if err == nil && j.Lesson != 0 {
		if err = s.checkNamed(r.Context(), j.Lesson); err == nil {
			j.From, j.Until, err = s.timeOf(r.Context(), room.LessonID{Room: j.Room, Started: j.Lesson})
		}
	}
	if err == nil {
		err = s.checkNoOlderSession(r.Context(), j.Room)
	}
	if err != nil {
		return nil, err
	}
	if j, err = s.addJob(r, j); err != nil {
		return nil, err
	}
	e, err := s.stateOf(r.Context(), j.Number)
	if err != nil { // it is stored all the same
		e = erasureOf(j, apiclient.ErasurePending, nil)
	}
	return created{e}, nil
}

// checkNamed refuses a lesson whose files may not say that they are its own.
func (s *server) checkNamed(ctx context.Context, lesson room.Millis) error {
	if err := s.Store.Require(ctx, room.Erasing); err != nil {
		return err
	}
	counter, err := s.Store.RaiseCounter(ctx, room.JobCounter{})
	if err == nil && counter.Since == 0 {
		return errStarting
	} else if err == nil && lesson < counter.Since {
		return invalid("lesson", "began before this cluster, or the one whose backup it has, had version %d, so its files may not name it: erase the room, or a member of the room", room.Erasing.Since)
	}
	return err
}

// checkNoOlderSession spares the rest of a running lesson. An earlier release's recorder would go on in the folder that the job voids.
func (s *server) checkNoOlderSession(ctx context.Context, id string) error {
	if s.Store.Version() >= room.Erasing.Since {
		return nil
	}
	record, err := s.Store.Get(ctx, id)
	if errors.Is(err, store.ErrNotFound) || errors.Is(err, store.ErrUnreadable) {
		return nil
	} else if err != nil || !record.NeedsRecorder(s.Clock.Now()) {
		return err
	}
	return s.refuseOlderRecorder(ctx, "a recorder of an earlier release may be recording this room, and the rest of its lesson would be erased too: upgrade the recorders first, or let the lesson end")
}

// timeOf runs from the end of the lesson before to that of a lesson's report. So it has those who came early, and those who were refused.
// Where the room's visits are gone or damaged only its reports part its lessons' times, and in doubt an erasure must not leave any.
func (s *server) timeOf(ctx context.Context, id room.LessonID) (from, until room.Millis, err error) {
	from, until = room.MillisOf(id.Started.Time().Add(-quality.MaxPeriod)), room.MillisOf(s.Clock.Now())
	record, err := s.Store.Get(ctx, id.Room)
	var stays []room.Stay
	if err == nil {
		stays, err = s.stays(ctx, id.Room, id.Started, id.Started, func([]room.Stay) store.Enough { return store.Since(from) })
	}
	if err != nil && asError(err).Code == CodeUnavailable && !errors.Is(err, store.ErrUnreadable) {
		return 0, 0, err
	}
	lessons := room.LessonsOf(id.Room, stays)
	i := slices.IndexFunc(lessons, func(l room.Lesson) bool { return l.ID == id })
	switch {
	case i < 0 && err == nil && record.Created.After(id.Started.Time()): // it was an earlier room's
		until = room.MillisOf(record.Created)
	case i < 0 && err == nil:
		return 0, 0, nil
	case i >= 0 && !lessons[i].Running:
		until = min(until, room.MillisOf(quality.Around(id.Started.Time(), lessons[i].Until.Time()).Until))
	}
	if i > 0 {
		from = max(from, min(lessons[i-1].Until, id.Started))
	} else if i < 0 {
		from, until = s.narrowed(ctx, id, max(0, from), until)
	}
	return max(0, from), until, nil
}

func (s *server) addJob(r *http.Request, j room.Job) (room.Job, error) {
	ctx, cancel := whileWanted(r)
	defer cancel()
	j.Asked = room.MillisOf(s.Clock.Now())
	c := callOf(r)
	j, err := s.Store.AddJobOnce(ctx, j, c.name.id, c.name.since)
	if c.mayBeStored = !errors.As(err, new(compat.Error)); errors.Is(err, store.ErrJobForgotten) {
		c.mayBeStored, err = false, &Error{Code: CodeUnavailable, Spent: true, Message: "an earlier try may have started this erasure, too long ago to tell; a new call starts another"}
	}
	return j, err
}

func (s *server) getErasure(r *http.Request) (any, error) {
	number, err := strconv.ParseInt(r.PathValue("erasure"), 10, 64)
	if err != nil || number < 1 {
		return nil, invalid("erasure", "must be the id that POST /v1/erasures gave")
	}
	return s.stateOf(r.Context(), room.JobNumber(number))
}

// stateOf also tells the relays of a job that is pending, so that none waits for its next round.
func (s *server) stateOf(ctx context.Context, number room.JobNumber) (apiclient.Erasure, error) {
	var early compat.Error
	if err := s.Store.Require(ctx, room.Erasing); err != nil && !errors.As(err, &early) { // first, since the raise sets cursors back
		return apiclient.Erasure{}, err
	}
	j, waiting, err := s.Store.Job(ctx, number)
	if early != "" && err == nil {
		_, err = s.Reports.Spread(ctx, j)
		return erasureOf(j, apiclient.ErasurePending, append(waiting, unraised)), err
	}
	if err == nil && (!j.Spread || len(waiting) > 0) {
		var behind []string
		if behind, err = s.Reports.Spread(ctx, j); err == nil && !j.Spread && len(behind) == 0 {
			err = s.Store.MarkSpread(ctx, j)
		}
		if err == nil && !j.Spread { // a relay that was writing may have become a holder
			_, waiting, err = s.Store.Job(ctx, number)
			for _, relay := range behind {
				waiting = append(waiting, room.Holder{ID: relay, Kind: relayMemory, Host: relay, Place: "its memory"})
			}
		}
	}
	if len(waiting) > 0 {
		return erasureOf(j, apiclient.ErasurePending, waiting), err
	}
	return erasureOf(j, apiclient.ErasureDone, nil), err
}

func erasureOf(j room.Job, state string, waiting []room.Holder) apiclient.Erasure {
	return apiclient.Erasure{
		ID: fmt.Sprint(j.Number), Room: j.Room, Lesson: apiclient.LessonIDOf(j.Room, j.Lesson), Member: j.Member, ReportsOnly: j.Reports,
		FromMS: int64(j.From), UntilMS: int64(j.Until), Asked: j.Asked.Time(), State: state, WaitingFor: plain(waiting),
	}
}

// eraseReport succeeds once its job is done.
func (s *server) eraseReport(r *http.Request) (any, error) {
	within := reportWithin
	if deadline, has := r.Context().Deadline(); has { // so that the caller hears for whom it waits
		within = min(within, time.Until(deadline)*9/10)
	}
	ctx, cancel := context.WithTimeout(r.Context(), within)
	defer cancel()
	j, err := s.addJob(r, room.Job{Room: r.PathValue("room"), Reports: true})
	if err != nil {
		return nil, err
	}
	var unfinished error
	for pause := 20 * time.Millisecond; ; pause = min(2*pause, time.Second) {
		e, err := s.stateOf(ctx, j.Number)
		if err == nil {
			if unfinished = e.Unfinished(); unfinished == nil {
				return nil, nil
			}
		}
		if !wait.Sleep(ctx, pause) {
			return nil, cmp.Or(unfinished, error(store.UnavailableError(fmt.Sprintf("the erasure %d goes on, and its state is unknown: %v", j.Number, err))))
		}
	}
}

func (s *server) listHolders(r *http.Request) (any, error) {
	holders, err := s.Store.Holders(r.Context())
	return apiclient.HolderList{Holders: plain(holders)}, err
}

func plain(holders []room.Holder) []room.Holder {
	shown := make([]room.Holder, len(holders))
	for i, h := range holders {
		shown[i] = h.Plain()
	}
	return shown
}

func (s *server) forgetHolder(r *http.Request) (any, error) {
	ctx, cancel := whileWanted(r)
	defer cancel()
	generation, err := generationOf(r)
	if err = cmp.Or(err, s.checkCopy(ctx, r.PathValue("holder"), room.Copy(r.URL.Query().Get("copy")))); err != nil {
		return nil, err
	}
	if err = s.Store.ForgetDisk(ctx, r.PathValue("holder"), r.URL.Query().Get("heir"), generation); errors.Is(err, room.ErrClone) {
		err = errOnlyACopy
	}
	return nil, err
}

var errOnlyACopy = &Error{Code: apiclient.CodeRelayAlive, Message: "that spool is in use, or has files that its copy may lack"}

func generationOf(r *http.Request) (room.Millis, error) {
	generation, err := strconv.ParseInt(cmp.Or(r.Header.Get(apiclient.GenerationHeader), "0"), 10, 64)
	if err != nil || generation < 0 {
		return 0, invalid(apiclient.GenerationHeader, "must be a whole number")
	}
	return room.Millis(generation), nil
}

// checkCopy keeps a machine's image from speaking for its original.
func (s *server) checkCopy(ctx context.Context, id string, kind room.Copy) error {
	holdings := s.Cluster.Holdings()
	switch {
	case kind == room.OwnFolder:
		return nil
	case kind != room.MovedFolder && kind != room.EmptyFolder:
		return invalid("copy", "must be %s or %s", room.MovedFolder, room.EmptyFolder)
	case !holdings.Complete():
		return store.UnavailableError("this node has yet to hear every recorder")
	}
	h, err := s.Store.Holder(ctx, id)
	if err == nil && (holdings.HearsSpool(id) || kind == room.EmptyFolder && (h.Spooled || holdings.HasFiles(id))) {
		return errOnlyACopy
	}
	return err
}

func (s *server) holdersWork(r *http.Request) (any, error) {
	h, err := readBody[room.Holder](r, maxBody)
	if h.ID = r.PathValue("holder"); cmp.Or(err, h.Validate()) != nil {
		return nil, cmp.Or(err, h.Validate())
	}
	if h.Generation, err = generationOf(r); err != nil {
		return nil, err
	}
	work, err := s.Store.Work(r.Context(), h)
	work.Jobs = append(room.Jobs{}, work.Jobs...)
	return work, err
}

func (s *server) confirmWork(r *http.Request) (any, error) {
	p, err := readBody[room.Progress](r, maxBody)
	if err := cmp.Or(err, p.Validate()); err != nil {
		return nil, err
	}
	return nil, s.Store.Confirm(r.Context(), r.PathValue("holder"), p)
}

func (s *server) recallSpools(r *http.Request) (any, error) {
	asked, err := readBody[apiclient.SpoolMarkers](r, maxBody)
	if err := cmp.Or(err, validateEach("markers", asked.Markers)); err != nil {
		return nil, err
	}
	spent, err := s.Store.RecallSpools(r.Context(), asked.Markers)
	return apiclient.SpoolMarkers{Markers: append([]room.SpoolMarker{}, spent...)}, err
}

// restoreErasures stores those of another store's backup. Holders come first, so that no job passes for done without them.
func (s *server) restoreErasures(ctx context.Context, page BackupPage) error {
	if err := s.Store.RestoreCounter(ctx, page.Counter); err != nil {
		return err
	} else if err := s.Store.RestoreHolders(ctx, page.Holders); err != nil {
		return err
	}
	return errors.Join(s.Store.RestoreJobs(ctx, page.Jobs), s.Store.RestoreErasures(ctx, page.Erasures))
}
