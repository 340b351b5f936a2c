package api

import (
	"errors"
	"net/http"
	"regexp"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// Invariant: of the tries that bear one name in callHeader, at most one edits the room. See docs/late-calls.md.

const callHeader = apiclient.CallHeader

var (
	callPattern = regexp.MustCompile(`^([\w-]{8,64}) (\S+)( brief)?$`)

	errForgotten = &Error{
		Code: CodeUnavailable, Spent: true,
		Message: "this call may already have taken effect, and the room no longer remembers; read the room before you make it again",
	}
	errRefusedBefore = &Error{Code: CodeUnavailable, Spent: true, Message: "an earlier try of this call was refused; make the call again"}
	// errDone ends a write whose call has had its effect.
	errDone = errors.New("an earlier try was stored")
)

// naming is what callHeader says of a call.
type naming struct {
	// id is empty if the call has no name.
	id string
	// since is the earliest date of any try that may be stored.
	since time.Time
	// stored says that the caller was told so. Brief says that it will not wait long for the relays.
	stored, brief bool
}

func (s *server) readNaming(r *http.Request, body string) (naming, error) {
	if r.Header.Get(callHeader) == "" {
		return naming{}, nil
	}
	if words := callPattern.FindStringSubmatch(r.Header.Get(callHeader)); words != nil {
		n := naming{id: digest(r.Method, r.URL.Path, words[1], body), stored: words[2] == "stored", brief: words[3] != ""}
		if n.stored || n.since.UnmarshalText([]byte(words[2])) == nil {
			if now := s.Clock.Now(); n.since.After(now) {
				n.since = now
			}
			return n, nil
		}
	}
	return naming{}, invalid(callHeader, `must be 8 to 64 letters, digits, _ or -, a space, and then a time or "stored"`)
}

// once goes inside change, for a handler that stores by storeCall or noteCall. It tells a caller which tries have changed nothing.
func (s *server) once(handle handler) handler {
	return func(r *http.Request) (answer any, err error) {
		c := callOf(r)
		if c.name, err = s.readNaming(r, c.body); err != nil {
			return nil, err
		}
		if answer, err = handle(r); err != nil && c.name.id != "" && !c.mayBeStored {
			failure := *asError(err)
			failure.Unstored, err = true, &failure
		}
		return answer, err
	}
}

// recall sets c.done, and returns why no try may change anything now, if that is so.
func (c *call) recall(calls room.Calls, now time.Time) error {
	if c.name.id == "" {
		return nil
	}
	earlier, known := calls.Find(c.name.id)
	switch c.done = c.name.stored || known && !earlier.Refused; {
	case c.done:
		c.mayBeStored = true
		return errDone
	case known:
		return errRefusedBefore
	case calls.MayHaveForgotten(c.name.since, now):
		return errForgotten
	}
	return nil
}

// verdict is the edit's refusal, or else what recall said. A forgotten call may be repeated if that changes nothing.
func verdict(recalled, refusal error, isRemoval bool, before, after room.Room) error {
	same := before.Revision != 0 && slices.Equal(before.Members, after.Members) && before.Budget == after.Budget &&
		before.Region == after.Region && before.Rules == after.Rules && before.Closed == after.Closed && before.Metadata == after.Metadata && before.Ended == after.Ended
	switch {
	case recalled == nil, isRemoval && errors.Is(refusal, store.ErrNotFound):
		return refusal
	case errors.Is(recalled, errRefusedBefore) && refusal != nil, errors.Is(recalled, errForgotten) && refusal == nil && same:
		return refusal
	}
	return recalled
}
