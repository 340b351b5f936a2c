package signal

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/room"
)

// A client that has never reached a relay's media makes no silence there, and its dials succeed. So that relay asks the room's
// others about it. If the client goes on answering one of them without TURN, its own link is not at fault.

const (
	// UnreachedEvery is how often Unreached must be called, and its result passed on.
	UnreachedEvery = 250 * time.Millisecond
	// unreachedAfter spares an ordinary join the question.
	unreachedAfter = 500 * time.Millisecond
	// provingQuestions outlast a client's first connection, so that two must fail, each through several repeats.
	provingQuestions = 10
	// questionsLast spans the pause between those connections.
	questionsLast = 3 * time.Second
)

// Unreached is a relay's question about one room.
type Unreached struct {
	// Members have answered its offer, and have no path to it. Reached are connected to it.
	Members []string `json:"members"`
	Reached []string `json:"reached,omitempty"`
	Shard   int      `json:"-"`
	// Unsignalled, in place of Members, have its media while nobody has a socket with it. No client at all has signalled there for Quiet.
	// Reached are then only those who must not be moved to a relay that they have not tried.
	Unsignalled []string      `json:"unsignalled,omitempty"`
	Quiet       time.Duration `json:"quiet,omitempty"`
}

// reach is a relay's view of a run of such questions about one client.
type reach struct {
	askedAt  time.Time
	answered int // questions at which the client had just been heard
}

func (r *reach) proves(now time.Time, sinceHeard time.Duration) bool {
	gap := now.Sub(r.askedAt)
	if gap > questionsLast {
		r.answered = 0
	}
	if gap >= UnreachedEvery/2 { // or it is another relay's, or a late one
		if r.askedAt = now; sinceHeard < UnreachedEvery {
			r.answered++
		}
	}
	return r.answered >= provingQuestions
}

// Unreached returns the questions to ask, by relay and room. An owner asks its standbys, and a standby its owner:
// about media only if asStandby is set.
func (h *Hub) Unreached(asStandby bool) room.ByRelay[Unreached] {
	questions := room.ByRelay[Unreached]{}
	for _, id := range h.lessonIDs() {
		h.with(id, func(l *lesson) {
			question := Unreached{Unsignalled: l.unsignalled(), Reached: l.broughtBack(), Quiet: h.SinceSignalled()}
			if len(question.Unsignalled) == 0 && (l.owned() || asStandby) {
				question = l.unreached()
			}
			if len(question.Members)+len(question.Unsignalled) == 0 {
				return
			}
			asked := []string{l.record.Owner}
			if l.owned() {
				asked = l.record.Standbys()
			}
			questions.Add(id, question, asked...)
		})
	}
	return questions
}

func (l *lesson) unreached() (question Unreached) {
	if !slices.ContainsFunc(l.sessions, func(s *session) bool { return !s.connected }) {
		return question
	}
	for _, s := range l.sessions {
		switch {
		case !s.mirrored: // it has no connection with the others
		case s.connected:
			question.Reached = append(question.Reached, s.claims.Member)
		case s.media.Unreached(unreachedAfter):
			question.Members = append(question.Members, s.claims.Member)
		}
	}
	question.Shard = l.media.Shard()
	return question
}

// TellUnreached takes another relay's questions. It returns the rooms in which one of those members has proved to reach this relay.
func (h *Hub) TellUnreached(from string, questions map[string]Unreached) (proven []string) {
	for id, question := range questions {
		h.with(id, func(l *lesson) {
			if from != l.record.Owner && !l.owned() {
				return
			}
			strands := !l.owned() && l.wouldStrand(question.Unsignalled)
			members := append(l.reachedBy(question.Members), l.signalledBy(question)...)
			if len(members) == 0 {
				return
			}
			proven = append(proven, id)
			switch complained := !strands && l.weighReach(members, question.Reached); {
			case len(question.Unsignalled) == 0 || l.owned():
			case complained:
				h.count("owner_unsignalled")
			default:
				h.count("unsignalled_stays")
			}
		})
	}
	return proven
}

// reachedBy probes some members, and returns those with a proof. TURN proves nothing of a media port.
func (l *lesson) reachedBy(members []string) (proven []string) {
	for _, s := range l.sessions {
		contact, _ := s.media.Contact()
		if !s.connected || contact.Tunnelled || !slices.Contains(members, s.claims.Member) {
			continue
		}
		if s.probe(); s.doubt.reach.proves(time.Now(), contact.SinceAny) {
			proven = append(proven, s.claims.Member)
		}
	}
	return proven
}

// weighReach makes a complaint of such proofs, if a move would leave out none of those whom the owner carries. So no room goes to and fro
// between members who reach different relays. The complaint is one member's alone, since two who agree could move a room without end.
func (l *lesson) weighReach(proven, onOwner []string) (complained bool) {
	if slices.ContainsFunc(onOwner, func(member string) bool { s := l.sessionOf(member); return s == nil || !s.ready() }) {
		return false
	}
	heededAt := l.record.Complained
	l.complain(slices.MinFunc(proven, func(a, b string) int { return heededAt[a].Compare(heededAt[b]) }), l.record.Epoch)
	return true
}
