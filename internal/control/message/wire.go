// Package message carries an application's messages between the members of a lesson: once, and in each sender's order.
//
// A sender keeps a message until it is told the outcome, and posts it again to each new relay. The relay keeps it until each
// recipient has confirmed it. A recipient drops repeats. So a relay holds nothing that its death could lose.
//
// Exchange is the relay's part and Endpoint the client's. Between them travel the values of wire.go, whole and in order.
// Nothing here has a socket, clock, lock or goroutine. web/sdk/messages has the twins of Endpoint and of the format.
package message

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
	"unicode/utf8"
)

// The limits of one message.
const (
	MaxData       = 32 << 10
	MaxName       = 128 // bytes of a topic, or of a recipient's ID
	MaxRecipients = 14  // a full room, which bounds an Audience too
	// Lifetime is how long a sender waits for an outcome. It outlasts a member's longest absence that is no leave.
	Lifetime = 30 * time.Second
)

// The limits of what one sender has waiting for an outcome.
const (
	MaxPending      = 8192
	MaxPendingBytes = 2 << 20
)

// Code says why a message has failed.
type Code string

// The first three are a relay's, and the rest an Endpoint's.
const (
	CodeForbidden   Code = "forbidden"
	CodeUndelivered Code = "undelivered"
	CodeInvalid     Code = "invalid"
	CodeTooLarge    Code = "too_large"
	CodeBacklog     Code = "backlog"
	CodeTimeout     Code = "timeout"
	CodeEnded       Code = "ended"
)

// Error says that a message is not known to have reached all its recipients.
type Error struct {
	Code Code
	// Members are those who may have missed it, if the code is CodeUndelivered. All others have it.
	Members []string
}

func (e *Error) Error() string {
	return string(e.Code) + ": " + map[Code]string{
		CodeForbidden:   "a member who waits sends no messages",
		CodeUndelivered: fmt.Sprintf("the message may not have reached %q", e.Members),
		CodeInvalid:     "a message has at most 14 recipients and a topic of at most 128 bytes, and its text is valid UTF-8",
		CodeTooLarge:    "a message has at most 32 KiB",
		CodeBacklog:     "8,192 messages or 2 MiB are not yet confirmed",
		CodeTimeout:     "the message was not confirmed within 30 s",
		CodeEnded:       "the client left before the message was confirmed",
	}[e.Code]
}

// Content is what a sender chooses, and a recipient gets.
type Content struct {
	Topic string
	Data  []byte
	Text  bool // Data is UTF-8, and a page gets it as a string
}

// Check returns nil if the content may be sent to those members.
func (c Content) Check(to []string) *Error {
	badName := func(name string) bool { return len(name) > MaxName || !utf8.ValidString(name) }
	switch {
	case len(c.Data) > MaxData:
		return &Error{Code: CodeTooLarge}
	case len(to) > MaxRecipients, badName(c.Topic), slices.ContainsFunc(to, badName), c.Text && !utf8.Valid(c.Data):
		return &Error{Code: CodeInvalid}
	}
	return nil
}

// A value's first byte. docs/protocol.md gives the fields that follow. Zero is that of a value which the relay has cancelled.
const (
	kindPost = 1 + iota
	kindReceipt
	kindDelivery
	kindOutcome
	kindRepost
	kindAudience
	kindResume
	kindAges
	kindOwnAge
)

var errMalformed = errors.New("a malformed value on the lane of messages")

// writer appends numbers as varints, and puts their lengths before strings and lists.
type writer []byte

func (w writer) number(n uint64) writer { return binary.AppendUvarint(w, n) }

// numbers must end a value, since they have no length.
func (w writer) numbers(list []uint64) writer {
	for _, n := range list {
		w = w.number(n)
	}
	return w
}

func (w writer) text(s string) writer { return append(w.number(uint64(len(s))), s...) }

func (w writer) bytes(b []byte) writer { return append(w.number(uint64(len(b))), b...) }

func (w writer) audience(a Audience) writer {
	w = w.number(a.Through).number(uint64(len(a.After)))
	for _, client := range slices.Sorted(maps.Keys(a.After)) {
		w = w.number(client).number(a.After[client])
	}
	return w
}

func (w writer) list(names []string) writer {
	w = w.number(uint64(len(names)))
	for _, name := range names {
		w = w.text(name)
	}
	return w
}

func (w writer) content(c Content) writer {
	var text uint64
	if c.Text {
		text = 1
	}
	return w.text(c.Topic).number(text).bytes(c.Data)
}

// reader gives zeros once a value has proved too short.
type reader struct {
	rest  []byte
	short bool
}

func (r *reader) number() uint64 {
	n, size := binary.Uvarint(r.rest)
	if size <= 0 {
		r.rest, r.short = nil, true
		return 0
	}
	r.rest = r.rest[size:]
	return n
}

func (r *reader) numbers(most int) (list []uint64) {
	for len(r.rest) > 0 && len(list) < most {
		list = append(list, r.number())
	}
	return list
}

func (r *reader) length() int {
	n := r.number()
	if n > uint64(len(r.rest)) {
		r.rest, r.short = nil, true
		return 0
	}
	return int(n)
}

func (r *reader) bytes() (b []byte) {
	n := r.length()
	b, r.rest = r.rest[:n:n], r.rest[n:]
	return b
}

func (r *reader) text() string { return string(r.bytes()) }

func (r *reader) list() (names []string) {
	for range min(r.length(), MaxRecipients+1) {
		names = append(names, r.text())
	}
	return names
}

func (r *reader) audience() Audience {
	a := Audience{r.number(), map[uint64]uint64{}}
	for range min(r.length(), MaxRecipients) {
		client := r.number()
		a.After[client] = r.number()
	}
	return a
}

func (r *reader) content() Content {
	return Content{Topic: r.text(), Text: r.number() == 1, Data: r.bytes()}
}

// Repost returns the value that asks a client to post again all that has had no outcome.
func Repost(epoch uint64) []byte { return writer{kindRepost}.number(epoch).number(0) }

// agesAsk returns a Repost that draws only the resume and the ages. A client that does not read its last field posts again too.
func agesAsk(epoch uint64) []byte { return writer(Repost(epoch)).number(1) }
