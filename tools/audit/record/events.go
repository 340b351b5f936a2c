package record

import "time"

// Event is a webhook that the application took.
type Event struct {
	ID   string `json:"-"`
	At   Time   `json:"-"`
	Body string `json:"-"`

	Type      string
	Timestamp time.Time
	Data      struct {
		Room, Member string
		Started      time.Time
		Further      bool
		Stay         BilledStay
		Attendance   struct {
			Members []struct {
				ID    string
				Stays []BilledStay
			}
		}
	}
}

// BilledStay is a stay as the cluster tells it.
type BilledStay struct {
	From, Until time.Time
	Estimated   bool
}
