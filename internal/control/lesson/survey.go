package lesson

import (
	"slices"

	"github.com/brightbay/brightrelay/internal/store/room"
)

// surveyedFrom is the loss at which a short round trip begins to matter: see plan/survey.go.
const surveyedFrom = 0.03

// measuresLinks reports whether the planner may want this relay's round trips to the members.
func (l *Lesson) measuresLinks() bool {
	isLossy := func(s *Session) bool { return s.loss() >= surveyedFrom && !s.access.Watcher }
	return l.record.Surveys(l.config.Relay) || l.owned() && l.record.Region == "" && slices.ContainsFunc(l.sessions, isLossy)
}

func (s *Session) loss() float64 { return max(s.sampled.Loss, s.sampled.UplinkLoss) }

// measureLinks probes the clients whose round trip is unknown.
func (l *Lesson) measureLinks() {
	for member, link := range l.links() {
		if link.RoundTrip == 0 {
			l.prove(l.sessionOf(member))
		}
	}
}

// links leaves out those who only watch, since they must cost the class nothing.
func (l *Lesson) links() map[string]room.Link {
	if !l.measuresLinks() {
		return nil
	}
	links := map[string]room.Link{}
	for _, s := range l.sessions {
		if contact, _ := s.media.Contact(); !s.access.Watcher {
			links[s.member()] = room.Link{Loss: s.loss(), RoundTrip: contact.RoundTrip}
		}
	}
	return links
}
