package quality

import (
	"fmt"
	"strings"
)

// Sent is the bytes that a relay sent to a person, by cause, with their IP headers.
type Sent struct {
	// Camera is large cameras, Thumbnail small ones that are shown, and Cover small ones that wait behind a large one.
	Camera    int `json:"camera,omitempty"`
	Thumbnail int `json:"thumbnail,omitempty"`
	Cover     int `json:"cover,omitempty"`
	Screen    int `json:"screen,omitempty"`
	Audio     int `json:"audio,omitempty"`
	Resend    int `json:"resend,omitempty"`
	Probe     int `json:"probe,omitempty"`
	Feedback  int `json:"feedback,omitempty"`
}

var causeNames = [...]string{"large cameras", "thumbnails", "covers", "screens", "sound", "resends", "probes", "feedback"}

// Causes returns the fields, in the order of the media's counters.
func (s *Sent) Causes() [len(causeNames)]*int {
	return [...]*int{&s.Camera, &s.Thumbnail, &s.Cover, &s.Screen, &s.Audio, &s.Resend, &s.Probe, &s.Feedback}
}

// SentBetween returns what two readings of the media's counters differ by.
func SentBetween(before, after [len(causeNames)]uint64) (s Sent) {
	for i, bytes := range s.Causes() {
		*bytes = int(after[i] - before[i])
	}
	return s
}

// Plus adds two counts.
func (s Sent) Plus(other Sent) Sent {
	more := other.Causes()
	for i, bytes := range s.Causes() {
		*bytes += *more[i]
	}
	return s
}

func (s Sent) share(part, whole int) Sent {
	for _, bytes := range s.Causes() {
		*bytes = *bytes * part / whole
	}
	return s
}

// Total is the bytes of all causes.
func (s Sent) Total() (total int) {
	for _, bytes := range s.Causes() {
		total += *bytes
	}
	return total
}

// String gives the total, and each cause that has a hundredth of it.
func (s Sent) String() string {
	var shares []string
	for i, bytes := range s.Causes() {
		if share := 100 * float64(*bytes) / float64(s.Total()); share >= 1 {
			shares = append(shares, fmt.Sprintf("%s %.0f%%", causeNames[i], share))
		}
	}
	return fmt.Sprintf("%.1f MB (%s)", float64(s.Total())/1e6, strings.Join(shares, ", "))
}

// SentTo sums what a report's members were sent.
func SentTo(members []Member) (sum Sent) {
	for _, m := range members {
		sum = sum.Plus(m.Totals.Sent)
	}
	return sum
}
