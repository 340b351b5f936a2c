package apiclient

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
	"time"
)

// Lesson is one of a room's, from its first tutor's or student's join to the last one's leave.
type Lesson struct {
	ID      string    `json:"id"`
	Room    string    `json:"room"`
	Started time.Time `json:"started"`
	// Ended is zero while it runs.
	Ended      time.Time  `json:"ended,omitzero"`
	Attendance Attendance `json:"attendance"`
	// Report is its path in the API.
	Report string `json:"report"`
	// Recording is the folder of the room's recordings, if the lesson was to be recorded.
	Recording string `json:"recording,omitempty"`
}

// LessonPage is part of a room's lessons, the latest first. Next is empty on the last page.
type LessonPage struct {
	Lessons []Lesson `json:"lessons"`
	Next    string   `json:"next,omitempty"`
}

// LessonQuery selects a page. Each zero field is left to the API.
type LessonQuery struct {
	// From and Until bound the lessons' starts.
	From, Until time.Time
	// After is the Next of the page before.
	After string
	Limit int
}

// Lessons returns a page of a room's.
func (c *Client) Lessons(ctx context.Context, roomID string, q LessonQuery) (LessonPage, error) {
	query := url.Values{}
	if q.After != "" {
		query.Set("after", q.After)
	}
	if q.Limit != 0 {
		query.Set("limit", strconv.Itoa(q.Limit))
	}
	return request[LessonPage](ctx, c, http.MethodGet, roomPath(roomID)+"/lessons"+periodQuery(query, q.From, q.Until), nil)
}

// Lesson returns one by its ID.
func (c *Client) Lesson(ctx context.Context, id string) (Lesson, error) {
	return request[Lesson](ctx, c, http.MethodGet, "/v1/lessons/"+url.PathEscape(id), nil)
}

// EndLesson sends everyone out of a room, and keeps their tokens.
func (c *Client) EndLesson(ctx context.Context, roomID string) error {
	return c.do(ctx, http.MethodPost, roomPath(roomID)+"/end", nil, nil)
}
