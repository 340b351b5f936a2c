package lesson

import (
	"slices"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/track"
)

// pause is a video that a session is not sent, for lack of bandwidth.
type pause struct {
	member string
	track  track.Source
}

func (p pause) message(kind protocol.Type) protocol.Message {
	return protocol.Message{Type: kind, Member: p.member, Track: p.track}
}

// setViews takes effect at once here, and on the standbys with the next announcement.
func (l *Lesson) setViews(s *Session, views []protocol.View) {
	if !slices.Equal(s.views, views) {
		s.views = views
		s.applyViews()
		if s.lacksAV1() {
			l.reviewFormats()
		}
		l.announceSoon(offersDue)
	}
}

// knownViews leaves out those that name nothing in the room, so that no client can swell a Mirror.
func (l *Lesson) knownViews(s *Session) []protocol.View {
	return slices.DeleteFunc(slices.Clone(s.views), func(v protocol.View) bool {
		_, isMember := l.record.Member(v.Member)
		return !isMember || !v.Track.Known()
	})
}

// applyViews tells the packet path what to send. It must follow each offer and answer.
func (s *Session) applyViews() { s.media.SetViews(s.party.Views(s.views)) }

// reviewSizes tells each publisher when all who get its large camera show it at half size, and when that ends.
func (l *Lesson) reviewSizes() {
	for _, s := range l.sessions {
		if half := l.isShownAtHalfSize(s); half != s.halfSize && l.owned() {
			s.halfSize = half
			l.sendNeeds(s)
		}
	}
}

func (l *Lesson) isShownAtHalfSize(publisher *Session) (half bool) {
	for _, viewer := range l.sessions {
		if viewer == publisher || l.memberOf(viewer).Waiting {
			continue
		}
		i := slices.IndexFunc(viewer.views, func(v protocol.View) bool { return v.Member == publisher.member() && v.Track == track.Camera })
		switch {
		case i >= 0 && viewer.views[i].Size != track.Large:
		case i >= 0 && viewer.views[i].HalfSize:
			half = true
		default:
			return false
		}
	}
	return half
}
