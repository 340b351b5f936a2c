package lesson

import (
	"time"

	"github.com/brightbay/brightrelay/internal/control/negotiate"
	"github.com/brightbay/brightrelay/internal/control/protocol"
)

// A client reports its state and its views to each relay with which it has a channel, and the owner passes them on. Either way
// may have died in silence, so on a standby the report that arrived last holds. A welcome with no report after it means "empty".

// reportWithin is a welcome's round trip on a poor link. A client that is slower is set right by its message.
const reportWithin = time.Second

// reported holds when the state and the views in force reached a relay, and when the present channel was welcomed.
type reported struct {
	state, views, welcome time.Time
	toOwner               protocol.State // on a standby, by the owner's last list
	passingUp             bool           // see passUpSoon
}

// channelReports is what has come on one channel.
type channelReports struct {
	states, viewLists int // how many
	state             protocol.State
	views             []protocol.View
	doubted           bool // see askAgainSoon
}

// StateReport is a client's state, and the time since it arrived.
type StateReport struct {
	State protocol.State `json:"state,omitzero"`
	Age   time.Duration  `json:"age"`
}

func (l *Lesson) takeState(s *Session, state protocol.State) {
	s.channel.reports.states++
	l.heedOf(s).guessed = false
	s.channel.reports.state, s.reported.state = state, l.now
	l.setState(s, state)
	l.limit(s)
	l.passUpSoon(s)
}

func (l *Lesson) takeViews(s *Session, views []protocol.View) {
	s.channel.reports.viewLists++
	s.channel.reports.views, s.reported.views = views, l.now
	l.setViews(s, views)
}

// takeOwnersReports brings a standby's session up to date with what the client has told the owner.
func (l *Lesson) takeOwnersReports(s *Session, guest Guest) {
	s.reported.toOwner = guest.State
	if l.takeLater(&s.reported.state, guest.StateAge) || s.channel == nil || s.channel.reports.states == 0 {
		l.setState(s, guest.State)
		l.askAgainSoon(s)
	}
	l.takeOwnersHeed(s, guest.Heeded)
	if l.takeLater(&s.reported.views, guest.ViewsAge) || s.channel == nil || s.channel.reports.viewLists == 0 {
		l.setViews(s, guest.Views)
	}
}

// askAgainSoon closes a standby's channel that the owner has overruled, unless it says the same in time. Either it has stalled, or
// the owner got an older report late, and the client's next channel says what holds. A channel's only report is not asked for twice.
func (l *Lesson) askAgainSoon(s *Session) {
	c := s.channel
	if c == nil || c.reports.states < 2 || c.reports.state == s.state || c.reports.doubted {
		return
	}
	c.reports.doubted = true
	l.after(reportWithin, func() {
		if c.reports.doubted = false; c.attached() && c.reports.state != s.state && !l.owned() {
			l.dropStalled(s)
		}
	})
}

// ownerIsBehind reports whether a standby has had a state for longer than it should take the owner to hear of it.
func (l *Lesson) ownerIsBehind(s *Session) bool {
	return s.state != s.reported.toOwner && l.ageOf(s.reported.state) >= reportWithin
}

// passUpSoon has the owner fetch a state that it has missed. It would drop an unmuted track for as long as no channel reaches it.
func (l *Lesson) passUpSoon(s *Session) {
	if s.reported.passingUp || s.stage == ended || s.state == s.reported.toOwner || l.owned() {
		return
	}
	s.reported.passingUp = true
	l.after(reportWithin, func() {
		if s.reported.passingUp = false; s.stage != ended && l.ownerIsBehind(s) {
			l.askOwner()
		}
		l.passUpSoon(s)
	})
}

// takeStandbysReports takes the states that reached a standby after the owner's own. Either way may be the
// stalled one, so the owner also closes its channel: a client that can dial says again what holds.
func (l *Lesson) takeStandbysReports(byClient map[string]StateReport) {
	for _, s := range l.sessions {
		report, ok := byClient[s.client]
		if !ok || !s.mirrored() || !l.owned() || report.State == s.state || !l.takeLater(&s.reported.state, report.Age) {
			continue
		}
		l.setState(s, report.State)
		if s.channel != nil {
			l.dropStalled(s)
		}
	}
}

// trustChannel is for one that has just said "switched". It has brought all that was sent on it, so
// what the old owner passed on was no newer, however late it arrived there.
func (l *Lesson) trustChannel(c *Channel) {
	s := c.session
	if c.attached() && c.reports.states > 0 {
		s.reported.state = l.now
		l.setState(s, c.reports.state)
	}
	if c.attached() && c.reports.viewLists > 0 {
		s.reported.views = l.now
		l.setViews(s, c.reports.views)
	}
}

// forgetUnreported drops what a client reported on an earlier channel and has not repeated,
// since it leaves out a state or a list of views that is empty.
func (l *Lesson) forgetUnreported(c *Channel) {
	s := c.session
	if !c.attached() || s.features.SaysAll {
		return
	}
	if c.reports.states == 0 && !s.reported.state.After(s.reported.welcome) {
		s.reported.state = l.now
		// The welcome may have been lost, so silence must not stop a screen.
		s.media.SetOff(negotiate.SwitchedOff(protocol.State{Screen: s.state.Screen}))
		l.showState(s, protocol.State{})
	}
	if c.reports.viewLists == 0 && !s.reported.views.After(s.reported.welcome) {
		s.reported.views = l.now
		l.setViews(s, nil)
	}
}

// ageOf is zero only for what has never happened.
func (l *Lesson) ageOf(at time.Time) time.Duration {
	if at.IsZero() {
		return 0
	}
	return max(l.since(at), 1)
}

// takeLater moves a time on to an age, if that is known and later.
func (l *Lesson) takeLater(at *time.Time, age time.Duration) bool {
	then := l.now.Add(-age)
	if age == 0 || !then.After(*at) {
		return false
	}
	*at = then
	return true
}
