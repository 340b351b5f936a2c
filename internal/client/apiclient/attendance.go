package apiclient

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"time"

	"github.com/brightbay/brightrelay/internal/store/room"
)

// Attendance lists those who have been in a room, in the order in which they first came.
type Attendance struct {
	Members []MemberAttendance `json:"members"`
}

// MemberAttendance is one member's stays, and their sum to the nearest second. An assistant's are not billed, and add nothing.
type MemberAttendance struct {
	ID string `json:"id"`
	// Role is that of their last stay. It is empty for those from before cluster version 4.
	Role    room.Role `json:"role,omitempty"`
	Seconds int       `json:"seconds"`
	Stays   []Stay    `json:"stays"`
}

// Stay is a time that a member spent in a lesson.
type Stay struct {
	// Lesson is the lesson's ID, from cluster version 4.
	Lesson string    `json:"lesson,omitempty"`
	From   time.Time `json:"from"`
	Until  time.Time `json:"until"`
	// Ongoing says that the member has not left yet, so that Until may still rise.
	Ongoing bool `json:"ongoing,omitempty"`
	// Estimated says that no relay saw its end, so that it may be short.
	Estimated bool `json:"estimated,omitempty"`
}

// EventData is the "data" of a webhook. Its type says which fields are set beside Room.
type EventData struct {
	Room string `json:"room"`
	// Lesson is the lesson's ID, from cluster version 4.
	Lesson string `json:"lesson,omitempty"`
	Member string `json:"member,omitempty"`
	// Stay is the one that a member.left ends.
	Stay *Stay `json:"stay,omitempty"`
	// Started is when the lesson of a lesson.ended or a report.ready began, or the recording of a recording.ready.
	Started time.Time `json:"started,omitzero"`
	// Attendance is that of the lesson that has ended.
	Attendance *Attendance `json:"attendance,omitempty"`
	// Metadata is the room's.
	Metadata json.RawMessage `json:"metadata,omitempty"`
	// Further marks a lesson.ended that adds stays to an earlier one of the same Lesson.
	Further bool `json:"further,omitempty"`
	// Location is the folder of a recording's files, or a report's path in the API.
	Location string `json:"location,omitempty"`
	// Missing lists the former archives that may have more of a recording.
	Missing []string `json:"missing,omitempty"`
}

// LessonIDOf gives a stored lesson's ID its form on the wire. Zero has none.
func LessonIDOf(roomID string, started room.Millis) string {
	if started == 0 {
		return ""
	}
	return room.LessonID{Room: roomID, Started: started}.String()
}

// StayOf gives a stored stay its form on the wire.
func StayOf(roomID string, s room.Stay) Stay {
	return Stay{Lesson: LessonIDOf(roomID, s.Lesson), From: s.From.Time(), Until: s.Until.Time(), Ongoing: !s.Final, Estimated: s.Estimated}
}

// AttendanceOf sorts stored stays by member. Every release must render a stored event alike.
func AttendanceOf(roomID string, stays []room.Stay) Attendance {
	all, places := Attendance{Members: []MemberAttendance{}}, map[string]int{}
	var sums []time.Duration
	for _, s := range stays {
		i, known := places[s.Member]
		if !known {
			i, places[s.Member] = len(sums), len(sums)
			all.Members, sums = append(all.Members, MemberAttendance{ID: s.Member}), append(sums, 0)
		}
		m, stay := &all.Members[i], StayOf(roomID, s)
		if s.Lesson != 0 {
			m.Role = s.Role
		}
		if s.Role != room.Assistant {
			sums[i] += stay.Until.Sub(stay.From)
		}
		m.Stays, m.Seconds = append(m.Stays, stay), int(sums[i].Round(time.Second).Seconds())
	}
	return all
}

// Attendance returns who has been in a room, and when, over all of its lessons.
func (c *Client) Attendance(ctx context.Context, roomID string) (Attendance, error) {
	return c.AttendanceIn(ctx, roomID, time.Time{}, time.Time{})
}

// AttendanceIn cuts the attendance to a period. A zero time leaves that end open.
func (c *Client) AttendanceIn(ctx context.Context, roomID string, from, until time.Time) (Attendance, error) {
	return request[Attendance](ctx, c, http.MethodGet, roomPath(roomID)+"/attendance"+periodQuery(url.Values{}, from, until), nil)
}

func periodQuery(query url.Values, from, until time.Time) string {
	for name, at := range map[string]time.Time{"from": from, "until": until} {
		if !at.IsZero() {
			query.Set(name, at.UTC().Format(time.RFC3339Nano))
		}
	}
	if len(query) == 0 {
		return ""
	}
	return "?" + query.Encode()
}
