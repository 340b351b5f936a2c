package api

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path"
	"reflect"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/brightbay/brightrelay/internal/store/room"
)

const (
	// maxBody is about ten times a full room with the longest names.
	maxBody = 64 << 10
	// requestTimeout is several times what the slowest call takes.
	requestTimeout = 30 * time.Second
)

func invalid(field, format string, args ...any) *Error {
	return &Error{Code: CodeInvalid, Field: field, Message: fmt.Sprintf(format, args...)}
}

// within moves the blame of a FieldError to that field of a larger value.
func within(prefix string, err error) error {
	if e, ok := errors.AsType[*room.FieldError](err); ok {
		return &room.FieldError{Field: prefix + "." + e.Field, Problem: e.Problem}
	}
	return err
}

// RefuseUncleanPaths goes before any ServeMux. That would redirect the removal of the member ".." to the deletion of the room.
func RefuseUncleanPaths(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		given := strings.TrimSuffix(r.URL.EscapedPath(), "/")
		if strings.HasPrefix(given, "/v1/") && given != path.Clean(given) {
			respond(w, http.StatusBadRequest, invalid("", `the path has an ID that is empty, "." or ".."`))
			return
		}
		next.ServeHTTP(w, r)
	})
}

func validatePath(r *http.Request) error {
	for _, name := range []string{"room", "member", "relay", "holder"} {
		if id := r.PathValue(name); id != "" {
			if err := room.ValidateID(name, id); err != nil {
				return err
			}
		}
	}
	return nil
}

// readBody decodes a JSON object. An empty body counts as {}.
func readBody[T any](r *http.Request, limit int) (T, error) {
	var value T
	data, err := readAtMost(r.Body, limit)
	if err == nil {
		err = decodeJSON(data, &value)
	}
	return value, err
}

func readAtMost(body io.Reader, limit int) ([]byte, error) {
	data, err := io.ReadAll(io.LimitReader(body, int64(limit)+1))
	if err != nil {
		return nil, invalid("", "the body could not be read: %v", err)
	}
	if len(data) > limit {
		return nil, &Error{Code: CodeTooLarge, Message: fmt.Sprintf("the body is over %d bytes", limit)}
	}
	return data, nil
}

// plainChange is a change whose body has no fields. One that names a member must not delete their room.
func plainChange(handle handler) handler {
	return change(maxBody, func(r *http.Request) (any, error) {
		if _, err := readBody[struct{}](r, maxBody); err != nil {
			return nil, err
		}
		return handle(r)
	})
}

func decodeJSON(data []byte, value any) error {
	data = bytes.TrimSpace(bytes.TrimPrefix(data, []byte("\ufeff")))
	if len(data) == 0 {
		return nil
	}
	if !utf8.Valid(data) { // the decoder would silently replace the bytes
		return invalid("", "the body is not UTF-8")
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	err := decoder.Decode(value)
	if err == nil {
		if decoder.InputOffset() < int64(len(data)) {
			return invalid("", "the body has more after its JSON object")
		}
		return nil
	}
	if e, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		return invalid(strings.TrimPrefix(e.Field, "RoomChange."), "must be %s, not this %s", jsonKind(e.Type), e.Value)
	}
	if field, ok := strings.CutPrefix(err.Error(), "json: unknown field "); ok {
		return invalid(strings.Trim(field, `"`), "no such field")
	}
	return invalid("", "the body cannot be decoded: %v", err)
}

func jsonKind(t reflect.Type) string {
	switch t.Kind() {
	case reflect.Struct, reflect.Map:
		return "an object"
	case reflect.Slice:
		return "an array"
	case reflect.String:
		return "a string"
	case reflect.Float64:
		return "a number"
	case reflect.Bool:
		return "true or false"
	default:
		return "a whole number"
	}
}
