package room

import "time"

// Survey is an owner's question to a second standby in another region: would the lesson do better there?
// It is never changed once it is made, and holds only at its epoch.
type Survey struct {
	Epoch uint64 `json:"epoch"`
	Relay string `json:"relay"`
	// Links are those to the owner, by member.
	Links map[string]Link `json:"links"`
}

// Link is a member's path to one relay.
type Link struct {
	Loss      float64       `json:"loss"`
	RoundTrip time.Duration `json:"round_trip_ns"`
}

// Surveys reports whether a relay has that question open.
func (r Room) Surveys(relay string) bool {
	return r.Survey != nil && r.Survey.Epoch == r.Epoch && r.Survey.Relay == relay && r.SecondStandby == relay && r.Region == ""
}
