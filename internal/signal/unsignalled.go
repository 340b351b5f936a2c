package signal

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/brightbay/brightrelay/internal/protocol"
	"github.com/brightbay/brightrelay/internal/udp"
)

// A relay whose media works may have no socket with anybody, as when the proxy in front of it has died. Rosters and offers then
// reach nobody. So it asks the room's other relays as in reach.go, and they try the members' sockets in place of their media.

const (
	// pingQuietAfter is how long all of a room's sockets may be idle before one is pinged, since they can die without closing.
	pingQuietAfter = 2 * time.Second
	// unsignalledAfter leaves time for that ping, and for one to each of the others.
	unsignalledAfter = pingQuietAfter + 4*UnreachedEvery
	// pingQuietEvery paces the pings of one socket, and pongLasts spans several of them, or a new dial.
	pingQuietEvery, pongLasts = 2 * UnreachedEvery, 2 * time.Second
	// ProofTakes is how long a client must answer one relay's socket, and not another's. After its own outage, its dials may be that far apart.
	ProofTakes = dialLasts
	// loneWitnessAfter outlasts TCP's back-off on a lossy link.
	loneWitnessAfter = 20 * time.Second
)

// moment is when something last happened. It needs no lock.
type moment struct{ at atomic.Int64 }

func (m *moment) mark()                { m.at.Store(int64(udp.Now())) }
func (m *moment) since() time.Duration { return udp.Now() - time.Duration(m.at.Load()) }

// signalling is what a relay knows of one client's way to its WebSockets.
type signalling struct {
	heard moment // on any socket of the session
	// The lesson's lock guards the rest.
	dueSince time.Time // the client should have had a socket here, or zero
	// These are of a run of another relay's questions.
	askedAt, answersSince time.Time
}

// proves reports whether a client has answered here for as long as its tries at the asking relay take.
func (g *signalling) proves(now time.Time, sinceHeard time.Duration) bool {
	if now.Sub(g.askedAt) > pongLasts || sinceHeard > pongLasts {
		g.answersSince = now
	}
	g.askedAt = now
	return now.Sub(g.answersSince) >= ProofTakes
}

// SinceSignalled is the time since any client dialled this relay, or said anything on a socket.
func (h *Hub) SinceSignalled() time.Duration { return h.signalled.since() }

// noteDial takes the start or the end of a member's dial. It has reached this relay, even if it waits at the door or is refused.
func (h *Hub) noteDial(roomID string) {
	h.signalled.mark()
	h.mu.Lock()
	defer h.mu.Unlock()
	if l := h.lessons[roomID]; l != nil {
		l.dialled.mark()
	}
}

func (s *session) noteSignal() {
	s.signalling.heard.mark()
	s.lesson.hub.signalled.mark()
}

// pingSocket does not wait. A socket has one such ping under way at most.
func (s *session) pingSocket() {
	k := s.socket
	if k == nil || k.pinged.since() < pingQuietEvery-UnreachedEvery/2 || !k.pinging.CompareAndSwap(false, true) {
		return
	}
	k.pinged.mark()
	go func() {
		defer k.pinging.Store(false)
		if k.conn.Ping(context.Background()) == nil { // it ends with the socket
			s.noteSignal()
		}
	}()
}

// unsignalled returns the members who should have a socket here, if nobody in the room has one that answers.
func (l *lesson) unsignalled() (members []string) {
	quiet, waited := l.dialled.since(), time.Duration(0)
	if !l.owned() { // a standby loses no room by this, so any client will do
		quiet = l.hub.SinceSignalled()
	}
	var latest *session
	for _, s := range l.sessions {
		g := &s.signalling
		if s.socket != nil && (latest == nil || g.heard.since() < latest.signalling.heard.since()) {
			latest = s
		}
		quiet = min(quiet, g.heard.since())
		switch isDue := s.mirrored && s.connected && (l.owned() || l.record.Standby == l.hub.config.Relay); {
		case !isDue:
			g.dueSince = time.Time{}
		case g.dueSince.IsZero():
			g.dueSince = time.Now()
		default:
			waited, members = max(waited, time.Since(g.dueSince)), append(members, s.claims.Member)
		}
	}
	quiet = min(quiet, waited)
	for _, s := range l.sessions {
		if quiet >= pingQuietAfter && s == latest || quiet >= pingQuietAfter+pingQuietEvery {
			s.pingSocket()
		}
	}
	if quiet < unsignalledAfter {
		return nil
	}
	return members
}

// signalledBy pings some members, and returns those with a proof, if they are enough. One member's own TCP may be at fault.
func (l *lesson) signalledBy(question Unreached) (proven []string) {
	for _, s := range l.sessions {
		if !slices.Contains(question.Unsignalled, s.claims.Member) {
			continue
		}
		if s.pingSocket(); s.signalling.proves(time.Now(), s.signalling.heard.since()) {
			proven = append(proven, s.claims.Member)
		}
	}
	if len(proven) < 2 && question.Quiet < loneWitnessAfter {
		return nil
	}
	return proven
}

// wouldStrand probes the members whom the owner carries, and reports whether one has tried this standby's media and does not answer.
// One who has not tried is no obstacle: without a socket, the owner can pass on no offer.
func (l *lesson) wouldStrand(carried []string) (strands bool) {
	for _, member := range carried {
		if s := l.sessionOf(member); s != nil && s.party.Answered() {
			s.probe()
			contact, _ := s.media.Contact()
			strands = strands || !s.connected || contact.SinceAny > pongLasts
		} else {
			strands = strands || l.pathless[member]
		}
	}
	return strands
}

// notePathless takes the end of a session. A member who tries in vain has no answered one between tries.
func (l *lesson) notePathless(s *session, reason *protocol.Error) {
	if s.party.Answered() && (!s.hasPath() || reason == errNoPath) {
		l.pathless[s.claims.Member] = true
	}
}

// broughtBack returns the members whom the room has brought back to this relay, and who have not said so on a socket.
// The last move did not help them, so the next is not left to chance.
func (l *lesson) broughtBack() (members []string) {
	for _, s := range l.sessions {
		if s.active && s.served && s.switched < l.record.Epoch {
			members = append(members, s.claims.Member)
		}
	}
	return members
}
