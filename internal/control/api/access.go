package api

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/track"
)

// roomBody is a RoomChange as it is read. Its times stay undecoded, since null clears one and absence keeps it.
type roomBody struct {
	RoomChange
	Members []MemberChange  `json:"members"`
	Opens   json.RawMessage `json:"opens"`
	Closes  json.RawMessage `json:"closes"`
}

func (b roomBody) applyRules(rules *room.Rules) error {
	if err := cmp.Or(applyTime("opens", b.Opens, &rules.Opens), applyTime("closes", b.Closes, &rules.Closes)); err != nil {
		return err
	}
	if rules.ClosedBy(rules.Opens) {
		return invalid("closes", "is %s, and must be after opens, which is %s", rules.Closes.Format(time.RFC3339), rules.Opens.Format(time.RFC3339))
	}
	rules.NeedsTutor, rules.Record = *cmp.Or(b.NeedsTutor, &rules.NeedsTutor), *cmp.Or(b.Record, &rules.Record)
	if b.Video != "" {
		return rules.SetVideo(b.Video)
	}
	return nil
}

// applyMetadata leaves the checks to the record's.
func applyMetadata(given json.RawMessage, record *room.Room) {
	var compact bytes.Buffer
	if json.Compact(&compact, given) == nil { // or else it was left out
		record.Metadata = jsonEscape.ReplaceAllStringFunc(strings.TrimPrefix(compact.String(), "null"), unescaped)
	}
}

// jsonEscape takes a pair of surrogates as one.
var jsonEscape = regexp.MustCompile(`\\u(?i:d[89ab]..\\ud[c-f]..|....)|\\.`)

// unescaped is an escape's shortest form, so that JSON's size is the same from any library.
func unescaped(escape string) string {
	var text string
	_ = json.Unmarshal([]byte(`"`+escape+`"`), &text) // Compact has checked it
	switch char, _ := utf8.DecodeRuneInString(text); {
	case char == utf8.RuneError: // which may stand for half a pair
		return escape
	case char < ' ' || char == '"' || char == '\\':
		quoted, _ := json.Marshal(text)
		return string(quoted[1 : len(quoted)-1])
	}
	return text
}

func applyTime(field string, given json.RawMessage, to *time.Time) error {
	if given == nil {
		return nil
	}
	var at time.Time
	if string(given) != `""` && at.UnmarshalJSON(given) != nil {
		return invalid(field, `must be an RFC 3339 time with its zone, such as "2027-03-01T16:00:00+01:00", or null`)
	}
	const firstYear, lastYear = 1970, 9999 // JSON has no form for a later one
	if at = at.UTC(); !at.IsZero() && (at.Year() < firstYear || at.Year() > lastYear) {
		return invalid(field, "must be in the years %d to %d", firstYear, lastYear)
	}
	*to = at
	return nil
}

func hasPermissions(m MemberChange) bool { return m.MayPublish != nil || m.Waiting != nil }

// applyMember adds a member, or changes what is named of one. It leaves the room's size unchecked, since two may be trading roles.
func applyMember(m MemberChange, record *room.Room) error {
	next, _ := record.Member(m.ID)
	// Earlier releases took this for a demotion, and a caller who still means one must not leave a tutor their powers.
	if onlyPermissions := m.Name == nil && hasPermissions(m); next.Role == room.Tutor && m.Role == "" && !onlyPermissions {
		return &room.FieldError{Field: "role", Problem: `is needed, since ` + m.ID + ` is a tutor: send "tutor" to keep that, or "student" to end it`}
	}
	next.ID, next.Name, next.Role = m.ID, *cmp.Or(m.Name, &next.Name), cmp.Or(m.Role, next.Role, room.Student)
	if err := applyPermissions(Permissions{MayPublish: m.MayPublish, Waiting: m.Waiting}, &next); err != nil {
		return err
	}
	return record.PutMember(next)
}

func applyPermissions(p Permissions, m *room.Member) error {
	m.Waiting = *cmp.Or(p.Waiting, &m.Waiting)
	for i, source := range p.MayPublish {
		if !slices.Contains(track.Sources, source) {
			return &room.FieldError{Field: fmt.Sprintf("may_publish[%d]", i), Problem: `must be "microphone", "camera" or "screen"`}
		}
	}
	// What the role rules out is not stored as denied, so it comes back with another role.
	switch possible, allowed := m.Role.Sources(), track.SetOf(p.MayPublish...); {
	case allowed&^possible != 0:
		return &room.FieldError{Field: "may_publish", Problem: "has more than the role allows: an observer publishes nothing, and an assistant only a microphone"}
	case p.MayPublish != nil:
		m.Denied = m.Denied&^possible | possible&^allowed
	}
	return nil
}

// setPermissions never adds a member, so a mute cannot bring back one who was removed meanwhile.
func (s *server) setPermissions(r *http.Request) (any, error) {
	permissions, err := readBody[Permissions](r, maxBody)
	if err != nil {
		return nil, err
	}
	kept, err := keptSources(r)
	if err != nil {
		return nil, err
	}
	var m room.Member
	_, err = s.update(r, func(record *room.Room) error {
		var exists bool
		if m, exists = record.Member(r.PathValue("member")); !exists {
			m = room.Member{ID: r.PathValue("member"), Role: room.Student} // for the answer to a repeat
			_ = applyPermissions(permissions, &m)
			return room.ErrNoMember
		}
		denied := m.Denied
		if err := applyPermissions(permissions, &m); err != nil {
			return err
		}
		m.Denied = m.Denied&^kept | denied&kept
		return record.PutMember(m)
	})
	return s.loneMemberOf(r, m), err
}

// keptSources are those that a call leaves as they are, whatever its may_publish says.
// The one to change is named in the query, since an older node would refuse a new field.
func keptSources(r *http.Request) (track.SourceSet, error) {
	query := r.URL.Query()
	if !query.Has("only") {
		return 0, nil
	}
	only := track.Source(query.Get("only"))
	if !slices.Contains(track.Sources, only) {
		return 0, invalid("only", `must be only=microphone, only=camera or only=screen`)
	}
	return track.AllSources &^ track.SetOf(only), nil
}

// loneMemberOf is the answer to a change of one member. Its version says nothing of the others.
func (s *server) loneMemberOf(r *http.Request, m room.Member) Member {
	shown := memberOf(m)
	v := versionOf(room.Room{ID: r.PathValue("room")}, m)
	v.list = ""
	shown.Version = v.String()
	return shown
}

func memberOf(m room.Member) Member {
	return Member{ID: m.ID, Name: m.Name, Role: m.Role, MayPublish: m.MayPublish().List(), Waiting: &m.Waiting}
}
