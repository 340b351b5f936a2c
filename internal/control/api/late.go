package api

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/brightbay/brightrelay/internal/platform/wait"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// Without a deadline, a node cannot know that a change's caller has given up. So it dates
// each change once, stores nothing long after that date, and lets no change undo a later one.
const (
	// maxSocketWait is far longer than a running node leaves a request unread, and clearly under the manual's 1 s.
	maxSocketWait = 800 * time.Millisecond
	// together is how close the dates of two calls are when neither waited for the other.
	together = 50 * time.Millisecond
)

const repeatIt = "; repeat it, or send a " + deadlineHeader

var (
	errStale = &Error{
		Code:    CodeUnavailable,
		Message: "the call may have waited so long that its caller has given up" + repeatIt,
	}
	errMayPrecedeRemoval = &Error{
		Code:    CodeUnavailable,
		Message: "the call may have been sent before a removal that it would undo" + repeatIt,
	}
	errOvertaken = &Error{
		Code:    CodeUnavailable,
		Message: "a later call changed the same thing while this one waited; repeat it",
	}
	errMayBeCopy = &Error{
		Code:    CodeUnavailable,
		Message: "the same call was made before, and this may be a late copy that would undo a change since; repeat it",
	}
)

// call is what a node knows of when a request was sent.
type call struct {
	// heard is the earliest that it can have been sent. Sent is the earliest, short of a brief cut or a proxy.
	heard, sent time.Time
	// arrived is the latest.
	arrived     time.Time
	hasDeadline bool
	// id is a digest of the request with its deadline, so a proxy's copies share it.
	id string
	// part is the path below the room's.
	part, body string

	name naming
	// done says that an earlier try has made the change. MayBeStored says that this one or that may have.
	done, mayBeStored bool
}

// noted is the call as a room remembers it, by the cluster's clock. It has the latest date, so it bars any call that may be earlier.
func (c *call) noted(now time.Time) room.Call {
	noted := room.Call{ID: cmp.Or(c.name.id, c.id), Part: c.part, Sent: now.Add(-time.Since(c.arrived))}
	if noted.Sent.Before(c.name.since) { // a later try goes by that to tell whether this one is forgotten
		noted.Sent = c.name.since
	}
	return noted
}

type callKey struct{}

// dated notes the dates of a request whose headers have just been read.
func dated(r *http.Request) *http.Request {
	socket := socketOf(r)
	c := &call{
		heard: socket.lastHeard(), sent: socket.sent(), arrived: time.Now().Add(-socket.unreadFor()),
		hasDeadline: r.Header.Get(deadlineHeader) != "",
	}
	return r.WithContext(context.WithValue(r.Context(), callKey{}, c))
}

func callOf(r *http.Request) *call { return r.Context().Value(callKey{}).(*call) }

// change wraps a handler that alters something. It reads the whole body first, since the
// wait for that counts towards lateness, and Go sees a caller's close only afterwards.
func change(bodyLimit int, handle handler) handler {
	return func(r *http.Request) (any, error) {
		body, err := readAtMost(r.Body, bodyLimit)
		if err != nil {
			return nil, err
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		c := callOf(r)
		if !c.hasDeadline && (socketOf(r).unreadFor() > maxSocketWait || time.Since(c.sent) >= store.CallTimeout) {
			return nil, errStale
		}
		c.body = string(body)
		c.id = digest(r.Method, r.URL.Path+r.URL.Query().Get("only"), r.Header.Get(deadlineHeader), c.body)
		_, c.part, _ = strings.Cut(strings.TrimPrefix(r.URL.Path, "/v1/rooms/"), "/")
		return handle(r)
	}
}

func digest(parts ...string) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%q", parts))
	return base64.RawURLEncoding.EncodeToString(sum[:9])
}

// whileWanted bounds the storing of a change. The wait for relays comes on top.
func whileWanted(r *http.Request) (context.Context, context.CancelFunc) {
	if c := callOf(r); !c.hasDeadline {
		return context.WithDeadline(r.Context(), c.sent.Add(store.CallTimeout))
	}
	return context.WithCancel(r.Context())
}

// upsert stores a change to the room that the path names, unless it is late. Adds are the members that it may add.
func (s *server) upsert(r *http.Request, edit store.Change, adds ...MemberChange) (stored room.Room, err error) {
	ctx, cancel := whileWanted(r)
	defer cancel()
	err = s.inMembersTurn(ctx, r, func(ctx context.Context) (err error) {
		stored, err = s.storeCall(ctx, r, edit, adds)
		return err
	})
	if errors.Is(err, errMayBeHeld) {
		wait.Sleep(r.Context(), doubtFor)
	}
	return stored, err
}

func (s *server) storeCall(ctx context.Context, r *http.Request, edit store.Change, adds []MemberChange) (room.Room, error) {
	c, isRemoval := callOf(r), r.Method == http.MethodDelete
	var refusal error
	stored, err := s.Store.Upsert(ctx, r.PathValue("room"), func(record *room.Room) error {
		now := s.Clock.Now()
		c.mayBeStored = false // this runs again only if the last write has lost
		if refusal = refuseUnlessTutor(r, *record, now); refusal != nil {
			return refusal
		}
		if recalled := c.recall(record.Calls, now); !c.done { // a repeat still writes, which shows that the record is the latest
			if refusal = c.refuseIfLate(*record, now, adds); refusal != nil && !c.mayBeDoubted(*record, adds) {
				return refusal
			}
			late, edited := refusal, record.Clone()
			if refusal = edit(&edited); refusal == nil && c.noteDoubts(record, edited, now) { // first, so that one repeat answers both
				refusal = errMayBeHeld
				return nil
			} else if late != nil {
				refusal = late
				return late
			}
			if refusal = verdict(recalled, refusal, isRemoval, *record, edited); errors.Is(refusal, errForgotten) {
				return refusal
			} else if refusal == nil {
				if s.ExpectChange != nil {
					s.ExpectChange(*record)
				}
				edited.CountDenials(*record, now)
				edited.NoteRulings(*record, r.PathValue("member"), byMember(r), now)
				*record, c.mayBeStored = edited, true
			}
			record.Calls.Note(c.outcome(refusal, isRemoval, now), now)
		}
		if record.Revision == 0 && (c.done || refusal != nil) {
			return store.ErrNotFound
		}
		return nil
	})
	if (c.done || refusal != nil) && (err == nil || errors.Is(err, store.ErrNotFound)) {
		err = refusal
	}
	return stored, err
}

// outcome is noted for a refusal too, or a copy of the call could pass once the room has changed.
func (c *call) outcome(refusal error, isRemoval bool, now time.Time) room.Call {
	noted := c.noted(now)
	if errors.Is(refusal, store.ErrNotFound) && (isRemoval || c.name.id == "") {
		noted.ID = c.id // it bars earlier calls as a change does, but a restore may yet bring the room for its next try
	} else {
		noted.Refused = refusal != nil
	}
	return noted
}

// noteCall is storeCall's part for a relay.
func (c *call) noteCall(calls *room.Calls, now time.Time) error {
	if err := cmp.Or(c.recall(*calls, now), c.refuseIfUndoing(*calls, now)); err != nil {
		return err
	}
	c.mayBeStored = true
	calls.Note(c.noted(now), now)
	return nil
}

// refuseIfLate keeps a call from undoing one that may have been sent after it. A caller
// who is still waiting repeats it, and the repeat is known to be later.
func (c *call) refuseIfLate(record room.Room, now time.Time, adds []MemberChange) error {
	if err := c.refuseIfUndoing(record.Calls, now); err != nil || c.hasDeadline {
		return err
	}
	for _, m := range adds {
		if record.RemovedBetween(m.ID, now.Add(-time.Since(c.heard)), now.Add(maxLead)) {
			return errMayPrecedeRemoval
		}
	}
	return nil
}

func (c *call) refuseIfUndoing(calls room.Calls, now time.Time) error {
	noted, later := c.noted(now), now.Add(together-time.Since(c.sent))
	if c.hasDeadline { // the age of its connection does not count, but its caller may have had the answer to a copy
		later = noted.Sent.Add(together)
	}
	switch until := now.Add(room.MaxSkew); {
	case calls.CopyBetween(noted, now.Add(-time.Since(c.heard)), until):
		return errMayBeCopy
	case later.Before(now) && calls.RivalBetween(noted, later, until):
		return errOvertaken
	}
	return nil
}
