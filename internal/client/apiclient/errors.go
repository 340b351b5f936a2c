package apiclient

import "errors"

// Code says what went wrong, for programs.
type Code string

// The codes. After the last three the same call can be repeated as it is.
const (
	CodeInvalid      Code = "invalid"
	CodeUnauthorized Code = "unauthorized"
	CodeForbidden    Code = "forbidden"
	CodeNotFound     Code = "not_found"
	CodeMethod       Code = "method_not_allowed"
	CodeRoomFull     Code = "room_full"
	CodeStale        Code = "stale"
	CodeRelayAlive   Code = "relay_alive"
	CodeRelayAwaited Code = "relay_awaited"
	CodeVersion      Code = "cluster_version"
	CodeTooLarge     Code = "too_large"
	CodeInternal     Code = "internal"
	CodeBusy         Code = "busy"
	CodeUnavailable  Code = "unavailable" // the change may or may not be stored
	CodePending      Code = "pending"     // the change is stored, but a relay has yet to apply it
)

// Error is the body of every answer that is not a success.
type Error struct {
	Code    Code   `json:"code"`
	Message string `json:"message"`
	Field   string `json:"field,omitempty"`
	// Unstored says that this try has changed nothing. Spent says that no further try under its name can.
	Unstored bool `json:"unstored,omitempty"`
	Spent    bool `json:"spent,omitempty"`
	// Stored is what a restore has done that is pending, or has refused some rooms. A repeat counts those rooms as kept, unless it names the same run.
	Stored *RestoreResult `json:"stored,omitempty"`
	// Relays are those that a pending change waits for.
	Relays []string `json:"relays,omitempty"`
	// Started has the ProcessName of those relays, which a forget must give.
	Started map[string]string `json:"started,omitempty"`
}

func (e *Error) Error() string {
	if e.Field != "" {
		return e.Field + ": " + e.Message
	}
	return e.Message
}

// CodeOf returns the code of an API error, or "" for any other, such as a network error.
func CodeOf(err error) Code {
	if e, ok := errors.AsType[*Error](err); ok {
		return e.Code
	}
	return ""
}
