package lesson

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/lesson/reach"
	"github.com/brightbay/brightrelay/internal/control/protocol"
)

// promptsFor spans a client's dials to three nodes.
const promptsFor = 2 * time.Second

// Unreached is a relay's question about one room.
type Unreached struct {
	// Members have answered its offer, and have no path to it. Reached are connected to it.
	Members []string `json:"members"`
	Reached []string `json:"reached,omitempty"`
	Shard   int      `json:"-"`
	// Unsignalled, in place of Members, have its media while nobody has a channel with it. No client at all has signalled there for Quiet.
	// Reached are then only those who must not be moved to a relay that they have not tried.
	Unsignalled []string      `json:"unsignalled,omitempty"`
	Quiet       time.Duration `json:"quiet,omitempty"`
}

// Ask returns this relay's question and whom to ask, which may be nobody. It is due every reach.UnreachedEvery. An owner asks its standbys,
// and a standby its owner: about media only if asStandby is set.
func (l *Lesson) Ask(asStandby bool, quiet Quiet) (question Unreached, relays []string) {
	l.promptSearch()
	question = Unreached{Unsignalled: l.unsignalled(quiet), Reached: l.broughtBack(), Quiet: quiet.Relay}
	if len(question.Unsignalled) == 0 && (l.owned() || asStandby) {
		question = l.unreached()
	}
	switch {
	case len(question.Members)+len(question.Unsignalled) == 0:
		return question, nil
	case l.owned():
		return question, l.record.Standbys()
	}
	return question, []string{l.record.Owner}
}

func (l *Lesson) unreached() (question Unreached) {
	if !slices.ContainsFunc(l.sessions, func(s *Session) bool { return s.stage != connected }) {
		return question
	}
	for _, s := range l.sessions {
		switch {
		case !s.mirrored(): // it has no connection with the others
		case s.stage == connected:
			question.Reached = append(question.Reached, s.member())
		case s.media.Unreached(reach.UnreachedAfter):
			question.Members = append(question.Members, s.member())
		}
	}
	question.Shard = l.media.Shard()
	return question
}

// TellUnreached takes another relay's question, and reports whether one of those members has proved to reach this relay.
func (l *Lesson) TellUnreached(from string, question Unreached) (proven bool) {
	if from != l.record.Owner && !l.owned() {
		return false
	}
	strands := !l.owned() && l.wouldStrand(question.Unsignalled)
	members := append(l.reachedBy(question.Members), l.signalledBy(question)...)
	if len(members) == 0 {
		return false
	}
	switch complained := !strands && l.weighReach(members, question.Reached); {
	case len(question.Unsignalled) == 0 || l.owned():
	case complained:
		l.emit(countOwnerUnsignalled)
	default:
		l.emit(countUnsignalledStays)
	}
	return true
}

// reachedBy probes some members, and returns those with a proof. TURN proves nothing of a media port.
func (l *Lesson) reachedBy(members []string) (proven []string) {
	for _, s := range l.sessions {
		contact, _ := s.media.Contact()
		if s.stage != connected || contact.Tunnelled || !slices.Contains(members, s.member()) {
			continue
		}
		// The reply to the last probe may be nearly as old as that question, however late this one is.
		answered := contact.SinceAny < max(reach.UnreachedEvery, s.evidence.newConnection.SinceTurn(l.now))
		if s.media.Probe(); s.evidence.newConnection.Missed(l.now, reach.NewConnection, answered) {
			proven = append(proven, s.member())
		}
	}
	return proven
}

// weighReach makes a complaint of such proofs, if a move would leave out none of those whom the owner carries. So no room goes to and fro
// between members who reach different relays. The complaint is one member's alone, since two who agree could move a room without end.
func (l *Lesson) weighReach(proven, onOwner []string) (complained bool) {
	if slices.ContainsFunc(onOwner, func(member string) bool { s := l.sessionOf(member); return s == nil || !l.ready(s) }) {
		return false
	}
	heededAt := l.record.Complained
	l.complain(slices.MinFunc(proven, func(a, b string) int { return heededAt[a].Compare(heededAt[b]) }), l.record.Epoch)
	return true
}

// promptSearch is for an owner that has just stopped hearing everybody. Clients that still get its packets would not look for another
// relay, and a standby that they are not connected to has no other proof that their links are up.
func (l *Lesson) promptSearch() {
	isWarm := func(s *standby) bool { return s.warm && s.name == l.record.Standby }
	isNotMissed := func(s *Session) bool {
		contact, carried := s.media.Contact()
		return carried && (contact.SinceAny < reach.UnreachedEvery || contact.SinceAny > promptsFor)
	}
	if !l.owned() || l.record.Standby == "" || slices.ContainsFunc(l.mirroring.standbys, isWarm) || slices.ContainsFunc(l.sessions, isNotMissed) {
		return
	}
	for _, s := range l.sessions {
		if _, carried := s.media.Contact(); carried && s.mirrored() {
			l.send(s, protocol.Message{Type: protocol.TypeIsolated})
		}
	}
}
