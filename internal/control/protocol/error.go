package protocol

import "time"

// Code says why a relay ended a session.
type Code string

// After these, the client's part in the lesson is over.
const (
	CodeBadToken   Code = "bad_token"
	CodeBadMessage Code = "bad_message"
	CodeBadVersion Code = "bad_version"
	CodeNoRoom     Code = "no_room"
	CodeRemoved    Code = "removed"
	CodeReplaced   Code = "replaced"
	CodeFull       Code = "full"
	CodeNotOpen    Code = "not_open"
	CodeClosed     Code = "closed"
)

// After these, the client connects again by the latest route.
const (
	CodeElsewhere    Code = "elsewhere"
	CodeUnavailable  Code = "unavailable"
	CodeSSRCConflict Code = "ssrc_conflict"
	CodeReconnect    Code = "reconnect"
)

// Codes lists them all.
var Codes = []Code{
	CodeBadToken, CodeBadMessage, CodeBadVersion, CodeNoRoom, CodeRemoved, CodeReplaced, CodeFull, CodeNotOpen, CodeClosed,
	CodeElsewhere, CodeUnavailable, CodeSSRCConflict, CodeReconnect,
}

// Error is the last message of a session.
type Error struct {
	Code    Code   `json:"code"`
	Message string `json:"message"`
	Final   bool   `json:"final"` // do not connect again
	// At is when the room opens, with CodeNotOpen, or closed, with CodeClosed.
	At time.Time `json:"at,omitzero"`
}

// NewError returns an Error that is final if its code is.
func NewError(code Code, message string) *Error {
	retry := code == CodeElsewhere || code == CodeUnavailable || code == CodeSSRCConflict || code == CodeReconnect
	return &Error{Code: code, Message: message, Final: !retry}
}

func (e *Error) Error() string { return string(e.Code) + ": " + e.Message }
