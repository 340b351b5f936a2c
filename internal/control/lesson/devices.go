package lesson

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// The store orders a member's devices: see room.Device. Of two that are both here, the younger stays. But a dial says how old it was
// when it set out, so one that was given up and arrives late passes for the younger. So the one that would stay must answer a ping.

// answersWithin spans a few of TCP's repeats. A client that is slower dials again.
const answersWithin = 2 * time.Second

var (
	errReplaced    = protocol.NewError(protocol.CodeReplaced, "this member joined from somewhere else")
	errGivenUp     = protocol.NewError(protocol.CodeUnavailable, "this member has another connection, and this one does not answer")
	errSilentRival = protocol.NewError(protocol.CodeUnavailable, "this member has a newer connection, which does not answer")
)

// challenge holds the pings that one dial has caused.
type challenge struct {
	pingID uint64   // of the last
	passed bool     // the dial's own channel has answered
	alive  *Session // the member's other session, if that has
	silent *Channel // its channel, if it has not
}

// weighDevices lets an admitted channel enter, refuses it, or pings a channel and is called again.
func (l *Lesson) weighDevices(c *Channel) {
	ch, old := &c.dial.challenge, l.sessionOf(c.Claims.Member)
	switch {
	case old != nil && old.client == c.Client():
		l.enter(c)
	case l.device(c.Claims.Member).Replaces(c.Client(), c.Join.Seen.AmongDevices()):
		l.refuse(c, errReplaced)
	case old == nil:
		l.enter(c)
	case !c.began().Before(old.began) && !ch.passed:
		ch.pingID = l.ping(c, answersWithin)
	case !c.began().Before(old.began) || old == ch.alive:
		l.enter(c) // which keeps the younger
	case old.channel != nil && old.channel != ch.silent:
		ch.pingID = l.ping(old.channel, answersWithin)
	case old.stage == connected:
		l.refuse(c, errSilentRival) // it may be the page from before a reload, and then it ends by itself
	default:
		l.end(old, nil) // if it is there after all, it dials again
		l.enter(c)
	}
}

func (l *Lesson) takeChallenge(pinged *Channel, id uint64, answered bool) {
	for _, c := range l.joining {
		switch ch := &c.dial.challenge; {
		case ch.pingID != id:
			continue
		case pinged == c && !answered:
			l.refuse(c, errGivenUp)
			return
		case pinged == c:
			ch.passed = true
		case answered:
			ch.alive = pinged.session
			l.confirm(ch.alive)
		default:
			ch.silent = pinged
		}
		l.weighDevices(c)
		return
	}
}

// evictFor checks a new session's token, and ends the member's present session, unless that is
// the newer one. Age is the client's when it dialled. A client that replaces its own connection has not left,
// so the caller tells everyone, once it has tried to open the new session.
func (l *Lesson) evictFor(s *Session, age time.Duration) *protocol.Error {
	if _, refusal := membership(l.record, s.claims); refusal != nil {
		return refusal
	}
	switch old := l.sessionOf(s.member()); {
	case old == nil:
	case old.client == s.client && old.channel != nil && age < old.channel.Join.Age:
		return protocol.NewError(protocol.CodeReconnect, "a later connection of this client got here first")
	case old.client == s.client:
		l.makeWay(old, s)
	case s.began.Before(old.began):
		return errReplaced
	default:
		l.claimDevice(old) // so that the device after it names it, since it may not hear of this
		l.end(old, errReplaced)
	}
	return nil
}

// makeWay ends a session for the next of the same client, with no roster that lacks its member.
func (l *Lesson) makeWay(old, next *Session) {
	l.endEach(nil, func(s *Session) bool { return s == old })
	for _, viewer := range l.sessions {
		for _, video := range slices.Clone(viewer.paused) {
			if video.member == old.member() {
				l.VideoResumed(viewer, video.member, video.track)
			}
		}
	}
	if next.features.SaysAll { // any other client leaves out a state that has become empty
		next.state = old.state
		l.announceSoon(offersDue)
	}
}

// device is the record's, unless this owner knows better.
func (l *Lesson) device(member string) room.Device {
	if device, ok := l.devices[member]; ok {
		return device
	}
	return l.record.Devices[member]
}

// confirm takes proof that a client is still there after its dial has arrived.
func (l *Lesson) confirm(s *Session) {
	if s.stage == opened {
		s.stage = confirmed
		l.claimDevice(s)
	}
}

func (l *Lesson) claimDevice(s *Session) {
	if !l.owned() {
		return
	}
	l.devices[s.member()] = l.device(s.member()).Confirm(s.client, s.revision)
}

// Leave takes the "leave" of a client that has no channel. It may have overtaken that client's dial. The caller has its departure stored.
func (l *Lesson) Leave(member, client string) {
	l.left[client] = l.now
	if s := l.sessionOf(member); s != nil && s.client == client {
		l.leave(s)
	} else if s == nil && l.device(member).Client == client { // its session may have ended with its socket
		delete(l.dropouts, member)
		l.releaseDevice(member, client)
		l.reviewTutors(member)
		l.updateMessages()
	}
}

// releaseLeavers follows a new record, which may be of the write that admitted a dial whose client had left.
func (l *Lesson) releaseLeavers() {
	for _, member := range l.record.Members {
		device := l.device(member.ID)
		if _, hasLeft := l.left[device.Client]; hasLeft && l.owned() {
			l.devices[member.ID] = device.Leave(device.Client)
		}
	}
}

func (l *Lesson) leave(s *Session) {
	l.releaseDevice(s.member(), s.client)
	l.end(s, nil)
	delete(l.dropouts, s.member())
	l.reviewTutors(s.member())
}

func (l *Lesson) releaseDevice(member, client string) {
	delete(l.expectedTutors, client)
	l.left[client] = l.now
	if device := l.device(member); l.owned() && device.Client == client {
		l.devices[member] = device.Leave(client)
	}
}

// ForwardLeave has the room's owner told of a "leave" that it seems to have missed.
type ForwardLeave struct{ Departure room.Departure }

func (ForwardLeave) action() {}

// forwardLeaveSoon is for a standby. An owner that has heard the same sends a Mirror without that client.
func (l *Lesson) forwardLeaveSoon(left *Session) {
	lastMirror := l.hosting
	l.after(ownerStoresWithin, func() {
		if s := l.sessionOf(left.member()); l.StandsBy() && (l.hosting == lastMirror || s != nil && s.client == left.client) {
			l.emit(ForwardLeave{l.departure(left.client, room.EveryEpoch)})
		}
	})
}
