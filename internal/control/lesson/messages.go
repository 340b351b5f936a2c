package lesson

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/message"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// awaitFor is the longest outage that messages outlast, and the time that a client may then take to connect again.
const awaitFor = room.LeaveAfter + 5*time.Second

// awaitAtMost bounds the wait for a member while nobody else is heard either, so that the outage may be the relay's.
const awaitAtMost = time.Minute

// messaging is a session's part in the application's messages.
type messaging struct {
	repostDue bool     // its client may have posted some that this relay has dropped
	socket    *Channel // that carries them, if the connection has no control channel
}

// ReceiveMessageValue takes a value from the lane of messages, and keeps it.
func (l *Lesson) ReceiveMessageValue(s *Session, value []byte) {
	if s.stage == ended || !l.owned() {
		s.messaging.repostDue = true
		return
	}
	if l.exchange == nil {
		rules := messageRules{l}
		l.exchange = &message.Exchange{
			Epoch: l.record.Epoch, Began: l.hearing.since, Rules: rules, Undecided: rules.undecided, Suspended: rules.suspended,
			MayFollow: rules.mayFollow, Count: l.countMessage, Audiences: l.audiences,
		}
		l.updateMessages()
	}
	if err := l.exchange.Receive(l.now, s.member(), value); err != nil {
		l.end(s, protocol.NewError(protocol.CodeBadMessage, err.Error()))
	}
}

func (l *Lesson) countMessage(failure message.Code) {
	if failure == "" {
		l.emit(countMessagesDelivered)
	} else {
		l.emit(countMessagesFailed)
	}
}

// updateMessages must follow a change of the record, of mayReach, or of who is connected. On return it binds.
func (l *Lesson) updateMessages() {
	moved := l.exchange != nil && (!l.owned() || l.exchange.Epoch != l.record.Epoch)
	if moved {
		l.exchange.Close()
		l.exchange, l.audiences = nil, l.exchange.Audiences
	}
	for _, s := range l.sessions {
		m := &s.messaging
		if s.features.Messages && s.stage == connected && !s.media.HasChannel() && m.socket != s.channel {
			m.socket, m.repostDue = s.channel, true
		}
		if m.repostDue = m.repostDue || moved; m.repostDue && l.owned() && l.downlink(s) != nil {
			m.repostDue = false
			l.downlink(s).Send(message.Repost(l.record.Epoch))
		}
	}
	if l.exchange != nil {
		l.exchange.Isolated = l.since(l.isolatedAt) <= isolatedFor
		l.exchange.Update(l.now, l.parties())
	}
}

// knownAudiences is for a Mirror.
func (l *Lesson) knownAudiences() map[string]message.Audience {
	if l.exchange == nil {
		return l.audiences
	}
	return maps.Clone(l.exchange.Audiences)
}

func (l *Lesson) parties() (parties []message.Party) {
	for _, s := range l.sessions {
		l.hear(s)
	}
	for _, member := range l.record.Members {
		s, device := l.sessionOf(member.ID), l.device(member.ID)
		switch {
		case s != nil && s.features.Messages:
			parties = append(parties, l.partyOf(s))
		case s == nil && device.Client != "" && !l.record.EndedOn(device):
			parties = append(parties, message.Party{Member: member.ID, Client: device.Client, Gone: l.isGone(member.ID, time.Time{}), Came: l.comingOf(member.ID)})
		}
	}
	return parties
}

func (l *Lesson) partyOf(s *Session) message.Party {
	party := message.Party{Member: s.member(), Client: s.client, Link: l.downlink(s), Came: l.comingOf(s.member())}
	if silence := s.media.Silence(); s.stage == connected {
		party.Listed = true
		party.Gone, party.Heard = l.isGone(s.member(), l.now.Add(-silence)), silence < upkeepEvery
	} else {
		// A first try to connect is waited for. The tries after a failed one do not end an absence.
		party.Gone = l.unconnected[s.member()] && l.isGone(s.member(), s.began)
	}
	return party
}

// isGone reports whether others have been heard without a member for so long that messages no longer wait for them,
// or the room has been shut since. Their absence began no earlier than heard.
func (l *Lesson) isGone(member string, heard time.Time) bool {
	if l.hearing.since.After(heard) && l.wasAwaited(member, l.tookOver()) {
		heard = l.hearing.since // they may be on their way from the last owner
	}
	if last := l.hearing.last[member]; last.After(heard) {
		heard = last
	}
	return !heard.After(l.shutAt) || l.since(heard) > awaitAtMost || slices.ContainsFunc(l.hearing.Spans, func(other room.Span) bool {
		until := other.Until.Time()
		return min(until.Sub(other.From.Time()), l.since(heard)-l.config.TimeOfDay().Sub(until)) > awaitFor
	})
}

// tookOver is the time of day at which this tenure began.
func (l *Lesson) tookOver() time.Time { return l.config.TimeOfDay().Add(-l.since(l.hearing.since)) }

// wasAwaited reports whether an owner may still have been waiting for a member at a time of day. Its senders post those messages again.
func (l *Lesson) wasAwaited(member string, at time.Time) bool {
	wasThere := func(s room.Stay) bool {
		return s.Member == member && (!s.Final || s.Until.Time().After(at.Add(-message.Lifetime)))
	}
	return slices.ContainsFunc(l.record.Attendance.Stays, wasThere) || slices.ContainsFunc(l.hearing.found, wasThere)
}

type messageRules struct{ *Lesson }

// mayFollow counts an absence only from the sender's own arrival. Until then the two may have gone on together at a former owner.
func (r messageRules) mayFollow(from, to string) bool {
	if !r.comings[from].joined.Before(r.hearing.since) {
		return false // the sender came here first
	}
	tookOver := r.tookOver()
	parted := tookOver // when the record lost sight of the sender
	for _, s := range r.record.Attendance.Stays {
		if s.Member == from && s.From.Time().Before(tookOver) {
			if parted = tookOver; s.Final && s.Until.Time().Before(tookOver) {
				parted = s.Until.Time()
			}
		}
	}
	return r.wasAwaited(to, parted) && !r.isGone(to, cmp.Or(r.hearing.first[from], r.now))
}

func (r messageRules) Refusal(id string) message.Code {
	if member, exists := r.record.Member(id); !exists || member.Waiting || member.Role == room.Recorder {
		return message.CodeForbidden
	}
	return ""
}

func (r messageRules) MayReach(from, to string) bool {
	sender, _ := r.record.Member(from)
	recipient, _ := r.record.Member(to)
	return sender.Role.WritesTo(recipient.Role) && r.record.MayReach(sender, recipient, r.expectsTutor() || r.tutorPresent())
}

// undecided reports whether MayReach counts on a tutor who is only expected.
func (r messageRules) undecided(from, to string) bool {
	sender, _ := r.record.Member(from)
	recipient, _ := r.record.Member(to)
	return !r.mayReach(sender, recipient)
}

// suspended reports whether only a tutor's absence keeps two members apart.
func (r messageRules) suspended(from, to string) bool {
	sender, _ := r.record.Member(from)
	recipient, _ := r.record.Member(to)
	return !r.MayReach(from, to) && sender.Role.WritesTo(recipient.Role) && r.record.HasLetIn(from) && r.record.HasLetIn(to)
}

func (l *Lesson) downlink(s *Session) message.Downlink {
	switch {
	case s.stage == connected && s.media.HasChannel():
		return channelLink{s}
	case s.messaging.socket != nil:
		return socketLink{l, s.messaging.socket}
	}
	return nil
}

type channelLink struct{ session *Session }

func (c channelLink) Send(value []byte)    { c.session.media.SendMessageValue(value) }
func (c channelLink) Cancel(prefix []byte) { c.session.media.CancelMessageValues(prefix) }

// socketLink is for a client that has no control channel, such as a browser without DTLS 1.3.
type socketLink struct {
	lesson *Lesson
	socket *Channel
}

func (s socketLink) Send(value []byte) {
	s.lesson.emit(Send{s.socket, protocol.Message{Type: protocol.TypeValue, Value: value}})
}

// Cancel has nothing to do, since a value has left once it is written to TCP.
func (socketLink) Cancel([]byte) {}
