package gateway

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/brightbay/brightrelay/client"
)

// What a program and the gateway say to each other. docs/assistants.md is the reference.

// The gateway's own codes. A relay's pass unchanged.
const (
	codeBadRate     = "bad_rate"
	codeBadFrame    = "bad_frame"
	codeBacklog     = "backlog"
	codeTooFast     = "too_fast"
	codeTooSlow     = "too_slow"
	codeGatewayFull = "gateway_full"
	codeUnavailable = "unavailable"
)

// failure is a socket's last event, or a message's outcome.
type failure struct {
	Code    string   `json:"code"`
	Message string   `json:"message"`
	Members []string `json:"members,omitempty"`
	// Final says that trying the same again is of no use.
	Final bool `json:"final"`
}

func (f *failure) Error() string { return f.Code + ": " + f.Message }

func final(code, format string, args ...any) *failure {
	return &failure{Code: code, Message: fmt.Sprintf(format, args...), Final: true}
}

var errStopping = &failure{Code: codeUnavailable, Message: "the gateway is stopping: connect again"}

func failureOf(err error) *failure {
	if own, is := errors.AsType[*failure](err); is {
		return own
	}
	if refusal, is := errors.AsType[*client.Error](err); is && refusal.Final {
		return final(string(refusal.Code), "%s", refusal.Message)
	}
	if undelivered, is := errors.AsType[*client.MessageError](err); is {
		return &failure{Code: string(undelivered.Code), Message: undelivered.Error(), Members: undelivered.Members, Final: true}
	}
	return &failure{Code: codeUnavailable, Message: err.Error()}
}

// rates are those that Opus decodes to, less 12 kHz, which nothing uses.
var rates = []int{8000, 16_000, 24_000, 48_000}

func rateOf(query url.Values) (int, error) {
	for name := range query {
		if name != "rate" {
			return 0, final(codeBadRate, "the only parameter is rate, and not %.40q", name)
		}
	}
	if !query.Has("rate") {
		return speechRate, nil
	}
	rate, _ := strconv.Atoi(query.Get("rate"))
	if !slices.Contains(rates, rate) || len(query["rate"]) > 1 {
		return 0, final(codeBadRate, "rate must be 8000, 16000, 24000 or 48000")
	}
	return rate, nil
}

// event is a text frame to the program. It has a "type".
type event map[string]any

type person struct {
	Member  string `json:"member"`
	Name    string `json:"name"`
	Role    string `json:"role"`
	Muted   bool   `json:"muted"`
	Waiting bool   `json:"waiting"`
}

func peopleEvent(roster []client.Person) event {
	people := make([]person, len(roster))
	for i, p := range roster {
		people[i] = person{p.Member, p.Name, p.Role, p.State.AudioMuted, p.Waiting}
	}
	return event{"type": "people", "people": people}
}

func lessonEvent(state client.LessonState) event {
	e := event{"type": "lesson", "recording": state.Recording, "awaits_tutor": state.AwaitsTutor, "closes": nil}
	if !state.Closes.IsZero() {
		e["closes"] = state.Closes
	}
	return e
}

func messageEvent(m client.Message) event {
	e := event{"type": "message", "from": m.From, "topic": m.Topic}
	if m.Text {
		e["text"] = string(m.Data)
	} else {
		e["data"] = append([]byte{}, m.Data...)
	}
	return e
}

// appendSound appends a binary frame: a line of JSON, and the samples. They begin at an even offset, which JavaScript's arrays need.
func appendSound(dst []byte, from speaker, captured time.Time, samples []int16) []byte {
	start := len(dst)
	// IDs and sources need no escaping.
	dst = fmt.Appendf(dst, `{"member":"%s","source":"%s","captured":%d}`, from.member, from.source, captured.UnixMilli())
	if (len(dst)-start)%2 == 0 {
		dst = append(dst, ' ')
	}
	dst, _ = binary.Append(append(dst, '\n'), binary.LittleEndian, samples) // it takes any slice of integers
	return dst
}

// command is a text frame from the program.
type command struct {
	Type string `json:"type"`
	// The rest is for "send".
	ID    json.RawMessage `json:"id"`
	To    []string        `json:"to"`
	Topic string          `json:"topic"`
	Text  *string         `json:"text"`
	Data  []byte          `json:"data"`
}

func parseCommand(text []byte) (c command, err error) {
	const mostID = 128
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if !utf8.Valid(text) || !json.Valid(text) {
		return c, final(codeBadFrame, "a text frame must be one JSON object, and sound goes in binary frames")
	}
	switch err := decoder.Decode(&c); {
	case err != nil:
		return c, final(codeBadFrame, "%.200v", err)
	case c.Type != "send" && c.Type != "clear":
		return c, final(codeBadFrame, `type must be "send" or "clear", not %.40q`, c.Type)
	case c.Type == "send" && (c.Text == nil) == (c.Data == nil):
		return c, final(codeBadFrame, `a "send" needs either text, or data in base64`)
	case len(c.ID) > mostID:
		return c, final(codeBadFrame, "id has at most %d bytes", mostID)
	}
	return c, nil
}

func (c command) message() client.Message {
	if c.Text != nil {
		return client.Message{To: c.To, Topic: c.Topic, Data: []byte(*c.Text), Text: true}
	}
	return client.Message{To: c.To, Topic: c.Topic, Data: c.Data}
}

// checkSound names what a program is likeliest to send in place of samples. It would all play as loud noise.
func checkSound(pcm []byte) error {
	for magic, format := range map[string]string{"RIFF": "a WAV", "OggS": "an Ogg", "fLaC": "a FLAC", "ID3\x03": "an MP3", "ID3\x04": "an MP3"} {
		if bytes.HasPrefix(pcm, []byte(magic)) {
			return final(codeBadFrame, "this is %s file: send bare samples, 16-bit little-endian mono", format)
		}
	}
	return nil
}

func clearedEvent(dropped time.Duration) event {
	return event{"type": "cleared", "dropped_ms": dropped.Milliseconds()}
}
