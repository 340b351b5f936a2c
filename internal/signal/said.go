package signal

import "time"

// A client tells its state and its views to each relay on whose socket it is, and the owner passes them on. Either
// way may have died in silence, so on a standby the word that arrived last holds. A welcome with no word after it means "empty".

// said holds when the state and the views in force reached a relay, and when the present socket was welcomed.
type said struct{ state, views, welcome time.Time }

func ageOf(at time.Time) time.Duration {
	if at.IsZero() {
		return 0
	}
	return max(time.Since(at), 1)
}

// takeWords brings a standby's session up to date with what the client has told the owner.
func (l *lesson) takeWords(s *session, guest Guest) {
	if takeLater(&s.said.state, guest.StateAge) || s.socket == nil || !s.socket.saidState {
		l.setState(s, guest.State)
	}
	if takeLater(&s.said.views, guest.ViewsAge) || s.socket == nil || !s.socket.saidViews {
		l.setViews(s, guest.Views)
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
