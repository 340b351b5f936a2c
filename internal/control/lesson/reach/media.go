package reach

import "time"

// A client that has never reached a relay's media makes no silence there, and its dials succeed. So that relay asks the room's
// others about it. If the client goes on answering one of them without TURN, its own link is not at fault.

const (
	// UnreachedEvery is how often a relay asks.
	UnreachedEvery = 250 * time.Millisecond
	// UnreachedAfter spares an ordinary join the question.
	UnreachedAfter = 500 * time.Millisecond
	// provingQuestions outlast a client's first connection, so that two must fail, each through several repeats.
	provingQuestions = 10
	// questionsLast spans the pause between those connections.
	questionsLast = 3 * time.Second
)

// Replies is a relay's view of a run of such questions about one client.
type Replies struct {
	askedAt  time.Time
	answered int // questions at which the client had just been heard
}

// Proves takes one question, given the time since the client was heard here.
func (r *Replies) Proves(now time.Time, sinceHeard time.Duration) bool {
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
