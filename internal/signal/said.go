package signal

import (
	"time"

	"github.com/brightbay/brightrelay/internal/protocol"
)

// A client tells its state and its views to each relay on whose socket it is, and the owner passes them on. Either
// way may have died in silence, so on a standby the word that arrived last holds. A welcome with no word after it means "empty".

// said holds when the state and the views in force reached a relay, and when the present socket was welcomed.
type said struct {
	state, views, welcome time.Time
	toOwner               protocol.State // on a standby, by the owner's last list
	passingUp             bool
}

// Word is a client's state, and the time since it arrived.
type Word struct {
	State protocol.State `json:"state,omitzero"`
	Age   time.Duration  `json:"age"`
}

func ageOf(at time.Time) time.Duration {
	if at.IsZero() {
		return 0
	}
	return max(time.Since(at), 1)
}

// takeWords brings a standby's session up to date with what the client has told the owner.
func (l *lesson) takeWords(s *session, guest Guest) {
	s.said.toOwner = guest.State
	if takeLater(&s.said.state, guest.StateAge) || s.socket == nil || !s.socket.saidState {
		l.setState(s, guest.State)
		l.askAgainSoon(s)
	}
	if takeLater(&s.said.views, guest.ViewsAge) || s.socket == nil || !s.socket.saidViews {
		l.setViews(s, guest.Views)
	}
}

// askAgainSoon closes a standby's socket that the owner's word has overruled, unless it says the same in time. Either it has
// stalled, or the owner heard an older word late, and the client's next socket says what holds. One word alone is not asked for twice.
func (l *lesson) askAgainSoon(s *session) {
	k := s.socket
	if k == nil || !k.changedState || k.state == s.state || k.doubted {
		return
	}
	k.doubted = true
	l.after(sayWithin, func() {
		if k.doubted = false; !s.ended && s.socket == k && k.state != s.state && !l.owned() {
			s.dropSocket()
		}
	})
}

// ownerIsBehind reports whether a standby has had a state for longer than it should take the owner to hear of it.
func (s *session) ownerIsBehind() bool {
	return s.state != s.said.toOwner && ageOf(s.said.state) >= sayWithin
}

// passUpSoon has the owner fetch a state that it has missed. It would drop an unmuted track for as long as no socket reaches it.
func (l *lesson) passUpSoon(s *session) {
	if s.said.passingUp || s.ended || !s.mirrored || s.state == s.said.toOwner || l.owned() {
		return
	}
	s.said.passingUp = true
	l.after(sayWithin, func() {
		if s.said.passingUp = false; !s.ended && s.ownerIsBehind() {
			l.askOwner()
		}
		l.passUpSoon(s)
	})
}

// takeUnheard takes the states that reached a standby after the owner's own. Either way may be the stalled one, so
// the owner also closes its socket: a client that can dial says again what holds.
func (l *lesson) takeUnheard(call *mirrorCall) {
	for _, s := range l.sessions {
		word, ok := call.hosted.Unheard[s.client]
		if !ok || !s.mirrored || !l.owned() || word.State == s.state || !takeLater(&s.said.state, word.Age) {
			continue
		}
		l.setState(s, word.State)
		if s.socket != nil {
			s.dropSocket()
		}
	}
}

// trustSocket is for a socket that has just said "switched". It has brought all that was sent on it, so
// what the old owner passed on was no newer, however late it arrived there.
func (l *lesson) trustSocket(s *session, k *socket) {
	if s.ended || s.socket != k {
		return
	}
	if k.saidState {
		s.said.state = time.Now()
		l.setState(s, k.state)
	}
	if k.saidViews {
		s.said.views = time.Now()
		l.setViews(s, k.views)
	}
}

// takeLater moves a time on to an age, if that is known and later.
func takeLater(at *time.Time, age time.Duration) bool {
	then := time.Now().Add(-age)
	if age == 0 || !then.After(*at) {
		return false
	}
	*at = then
	return true
}

// forgetUnsaidSoon is for a takeover. The old owner may not have lived to pass on what a new socket has left unsaid.
func (l *lesson) forgetUnsaidSoon(s *session) {
	if k := s.socket; k != nil {
		l.after(sayWithin-time.Since(s.said.welcome), func() { l.forgetUnsaid(s, k) })
	}
}
