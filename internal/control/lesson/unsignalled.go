package lesson

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/lesson/reach"
	"github.com/brightbay/brightrelay/internal/control/protocol"
)

// Quiet is what the caller knows of signalling, beside the lesson's channels.
type Quiet struct {
	// Room is the time since a member's dial reached this relay, even if it waits or was refused. Relay is that since any client's dial or message.
	Room, Relay time.Duration
}

// check pings a session's channel. A channel has one such ping under way at most.
func (l *Lesson) check(s *Session) {
	if c := s.channel; l.mayCheck(s) {
		c.checkedAt, c.checkID = l.now, l.ping(c, 0)
	}
}

func (l *Lesson) mayCheck(s *Session) bool {
	c := s.channel
	return c != nil && c.checkID == 0 && l.since(c.checkedAt) >= reach.PingQuietEvery-reach.UnreachedEvery/2
}

// lastHeard returns the session whose channel is the likeliest to answer, if any has one.
func (l *Lesson) lastHeard() (latest *Session) {
	for _, s := range l.sessions {
		if s.channel != nil && (latest == nil || s.heardAt.After(latest.heardAt)) {
			latest = s
		}
	}
	return latest
}

// unsignalled returns the members who should have a channel here, if nobody in the room has one that answers.
func (l *Lesson) unsignalled(outside Quiet) (members []string) {
	quiet, waited := outside.Room, time.Duration(0)
	if !l.owned() { // a standby loses no room by this, so any client will do
		quiet = outside.Relay
	}
	for _, s := range l.sessions {
		e := &s.evidence
		quiet = min(quiet, l.since(s.heardAt))
		switch isDue := s.mirrored() && s.stage == connected && (l.owned() || l.record.Standby == l.config.Relay); {
		case !isDue:
			e.channelDue = time.Time{}
		case e.channelDue.IsZero():
			e.channelDue = l.now
		default:
			waited, members = max(waited, l.since(e.channelDue)), append(members, s.member())
		}
	}
	quiet = min(quiet, waited)
	for _, s := range l.sessions {
		if quiet >= reach.PongLasts && s == l.lastHeard() || quiet >= reach.PongLasts+reach.PingQuietEvery {
			l.check(s)
		}
	}
	if quiet < reach.UnsignalledAfter {
		return nil
	}
	return members
}

// signalledBy pings some members, and returns those with a proof, if they are enough. One member's own TCP may be at fault.
func (l *Lesson) signalledBy(question Unreached) (proven []string) {
	for _, s := range l.sessions {
		if !slices.Contains(question.Unsignalled, s.member()) {
			continue
		}
		if l.check(s); s.evidence.signalling.Missed(l.now, reach.Signalling, l.since(s.heardAt) <= reach.PongLasts) {
			proven = append(proven, s.member())
		}
	}
	if len(proven) < 2 && question.Quiet < reach.LoneWitnessAfter {
		return nil
	}
	return proven
}

// wouldStrand probes the members whom the owner carries, and reports whether one has tried this standby's media and does not answer.
// One who has not tried is no obstacle: without a channel, the owner can pass on no offer.
func (l *Lesson) wouldStrand(carried []string) (strands bool) {
	for _, member := range carried {
		if s := l.sessionOf(member); s != nil && s.party.Answered() {
			s.media.Probe()
			contact, _ := s.media.Contact()
			strands = strands || s.stage != connected || contact.SinceAny > reach.PongLasts
		} else {
			strands = strands || l.pathless[member]
		}
	}
	return strands
}

// notePathless takes the end of a session. A member who tries in vain has no answered one between tries.
func (l *Lesson) notePathless(s *Session, reason *protocol.Error) {
	if s.party.Answered() && (!s.hasPath() || reason == errNoPath) {
		l.pathless[s.member()] = true
	}
}

// broughtBack returns the members whom the room has brought back to this relay, and who have not said so on a channel.
// The last move did not help them, so the next is not left to chance.
func (l *Lesson) broughtBack() (members []string) {
	for _, s := range l.sessions {
		if s.role == Active && s.stepDowns > 0 && s.switched < l.record.Epoch {
			members = append(members, s.member())
		}
	}
	return members
}
