package lesson

import (
	"cmp"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/negotiate"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/control/token"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// A client may connect to the owner of a running lesson before it joins. A later join takes that connection over, once it is admitted like any other.
//
// Invariant: until then the session is not among l.sessions, and the packet path lacks its answer. So nothing goes to it or comes from it. See tools/model.

const (
	// preparedPerMember leaves room for a laptop, a phone and the page from before a reload.
	preparedPerMember = 3
	// preparedSilence spans two of a browser's consent checks.
	preparedSilence = 15 * time.Second
)

// Prepared reports whether the session has yet to be joined.
func (s *Session) Prepared() bool { return s.prepared }

// Running reports whether somebody is in the lesson, and this relay owns it. Any other room would have to be given capacity first.
func (l *Lesson) Running() bool { return l.owned() && l.media != nil }

// Prepare returns the first offer of a connection with a Running lesson.
func (l *Lesson) Prepare(join protocol.Join, claims token.Claims) (protocol.Message, *protocol.Error) {
	bucket := claims // of its own, so that a lobby never uses up its member's joins
	bucket.Incarnation += "/prepared"
	if refusal := cmp.Or(l.barsPrepared(claims), l.limitJoins(bucket)); refusal != nil {
		return protocol.Message{}, refusal
	}
	s := &Session{
		claims: claims, client: room.ClientKey(claims.Member, join.Client), layout: join.Tracks, features: join.Features,
		prepared: true, sendsHello: true,
	}
	s.features.Channel = true
	if refusal := l.openPeer(s); refusal != nil {
		return protocol.Message{}, refusal
	}
	s.party = l.offers.Prepare(negotiate.Config{Member: s.member(), Layout: s.layout, Features: s.features, Transport: s.media.Transport()})
	l.discardPrepared(func(other *Session) bool { return other.client == s.client })
	own := slices.DeleteFunc(slices.Clone(l.prepared), func(other *Session) bool { return other.member() != s.member() })
	l.discardPrepared(func(other *Session) bool { return len(own) >= preparedPerMember && other == own[0] })
	l.prepared = append(l.prepared, s)
	l.emit(countPrepared)

	offer := s.party.Offer(nil)
	offer.Type, offer.Relay, offer.Connection, offer.ICEServers = protocol.TypeOffer, l.config.Relay, s.id, l.config.Credentials.ICEServers(s.id)
	return offer, nil
}

// barsPrepared says why a token may not have a prepared connection, if that is so.
func (l *Lesson) barsPrepared(claims token.Claims) *protocol.Error {
	if !l.Running() {
		return errElsewhere
	}
	if !l.config.TimeOfDay().Before(claims.Expires) {
		return protocol.NewError(protocol.CodeBadToken, token.ErrExpired.Error())
	}
	_, refusal := membership(l.record, claims)
	return cmp.Or(refusal, l.outsideHours())
}

// reviewPrepared must follow each record and each upkeep, and the end of the lesson.
func (l *Lesson) reviewPrepared() {
	l.discardPrepared(func(s *Session) bool { return l.barsPrepared(s.claims) != nil || s.media.Silence() > preparedSilence })
}

func (l *Lesson) discardPrepared(ends func(*Session) bool) {
	l.prepared = slices.DeleteFunc(l.prepared, func(s *Session) bool {
		if ends(s) {
			s.stage = ended
			s.media.Close()
			l.emit(Discarded{s.id})
		}
		return s.stage == ended
	})
}

// takePrepared returns the connection that an admitted channel names, if it is still fit for that dial.
func (l *Lesson) takePrepared(c *Channel, features protocol.Features) *Session {
	l.reviewPrepared()
	l.discardPrepared(func(s *Session) bool {
		return s.client == c.Client() && (s.id != c.Join.Prepared || s.preparedAnswer == "" || s.layout != c.Join.Tracks || s.features != features)
	})
	at := slices.IndexFunc(l.prepared, func(s *Session) bool { return s.client == c.Client() })
	if at < 0 {
		return nil
	}
	s := l.prepared[at]
	l.prepared = slices.Delete(l.prepared, at, at+1)
	return s
}

// adopt is open for a joiner who has a prepared connection. The packet path knows that one's Session, so it takes the joiner's place.
func (l *Lesson) adopt(s, joiner *Session) *protocol.Error {
	answer := s.preparedAnswer
	joiner.id, joiner.media, joiner.party = s.id, s.media, s.party
	*s = *joiner
	s.lines = linesReady // its channel has brought the hello
	l.offers.Adopt(s.party)
	l.seat(s)
	if refusal := l.takeAnswer(s, answer); refusal != nil {
		l.end(s, nil)
		return protocol.NewError(protocol.CodeReconnect, refusal.Message) // a new connection may do
	}
	l.emit(countPreparedUsed)
	return nil
}
