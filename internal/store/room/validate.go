package room

import (
	"cmp"
	"encoding/json"
	"fmt"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Limits on what the application chooses. An ID has room for a prefixed UUID.
const (
	MaxIDLength      = 64
	MaxNameLength    = 100 // in characters
	MaxMetadataBytes = 4 << 10
)

// IDs appear in URL paths, store keys and logs, so they need no escaping anywhere.
var idPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._:@-]*$`)

// FieldError says which field of the input is wrong, and why.
type FieldError struct{ Field, Problem string }

func (e *FieldError) Error() string { return e.Field + ": " + e.Problem }

// ValidateID checks the ID of a room, member or relay, and blames the given field.
func ValidateID(field, id string) error {
	if len(id) > MaxIDLength || !idPattern.MatchString(id) {
		return &FieldError{field, fmt.Sprintf(
			"must be 1 to %d letters, digits or . _ : @ -, and start with a letter or digit", MaxIDLength)}
	}
	return nil
}

// Validate returns a FieldError for the first field that is wrong.
func (m Member) Validate() error {
	if err := ValidateID("id", m.ID); err != nil {
		return err
	}
	switch {
	case !utf8.ValidString(m.Name) || strings.ContainsFunc(m.Name, unicode.IsControl):
		return &FieldError{"name", "must be UTF-8 text without control characters"}
	case utf8.RuneCountInString(m.Name) > MaxNameLength:
		return &FieldError{"name", fmt.Sprintf("must be at most %d characters", MaxNameLength)}
	case m.Role != Tutor && m.Role != Student && m.Role != Observer && m.Role != Assistant:
		return &FieldError{"role", `must be "tutor", "student", "observer" or "assistant"`}
	}
	return nil
}

// Validate checks the whole record. The store writes no record that fails it.
func (r Room) Validate() error {
	if err := ValidateID("room", r.ID); err != nil {
		return err
	}
	if err := r.CheckSize(); err != nil {
		return err
	}
	for i, m := range r.Members {
		if err := m.Validate(); err != nil {
			return err
		}
		if r.indexOf(m.ID) != i {
			return &FieldError{"members", fmt.Sprintf("%s is listed twice", m.ID)}
		}
	}
	for _, relay := range r.Relays() {
		if err := ValidateID("relay", relay); err != nil {
			return err
		}
	}
	if r.Region != "" {
		if err := ValidateID("region", r.Region); err != nil {
			return err
		}
	}
	return cmp.Or(validateMetadata(r.Metadata), r.Budget.Validate())
}

func validateMetadata(text string) error {
	if text != "" && (len(text) > MaxMetadataBytes || text[0] != '{' || !utf8.ValidString(text) || !json.Valid([]byte(text))) {
		return &FieldError{"metadata", fmt.Sprintf("must be a JSON object of up to %d bytes of UTF-8, or null", MaxMetadataBytes)}
	}
	return nil
}

// Validate checks a batch that comes from a backup.
func (b Batch) Validate() error {
	if len(b.Events) == 0 || b.Outbox == "" {
		return &FieldError{"events", "must not be empty, and nor must outbox"}
	}
	for _, past := range b.PastMetadata {
		if err := validateMetadata(past.Text); err != nil {
			return err
		}
	}
	return cmp.Or(ValidateID("room", b.Room), validateMetadata(b.Metadata))
}
