package room

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/brightbay/brightrelay/internal/store/compat"
)

// Lessons is the feature of a lesson's ID in visits and events. An older node would drop it from the record.
var Lessons = compat.Feature{Name: "a lesson's ID", Since: 4}

// LessonID names a lesson by its room and its Attendance.Started. It is a name, and is never compared with a clock.
type LessonID struct {
	Room    string
	Started Millis
}

// String gives ROOM:START, as users see it.
func (id LessonID) String() string { return fmt.Sprint(id.Room, ":", int64(id.Started)) }

// ParseLessonID takes only what String gives, and blames the given field for anything else.
func ParseLessonID(field, text string) (LessonID, error) {
	last := strings.LastIndexByte(text, ':') // a room's ID may have colons
	started, _ := strconv.ParseInt(text[last+1:], 10, 64)
	id := LessonID{text[:max(last, 0)], Millis(started)}
	if started <= 0 || id.String() != text || ValidateID(field, id.Room) != nil {
		return LessonID{}, &FieldError{field, "must be a lesson's ID, such as algebra:1799550000000"}
	}
	return id, nil
}
