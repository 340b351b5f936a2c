package lesson

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/lesson/reach"
)

// A complaint says that a member reaches this standby, and not the owner. The planner decides whether the room moves for it.
// This file, unreached.go and unsignalled.go feed the rule of package reach, and turn its proofs into complaints.

// complaintLasts spans several repeats of a complaint.
const complaintLasts = 500 * time.Millisecond

type complaint struct {
	epoch uint64
	at    time.Time
}

// evidence is what a relay knows of how well one client reaches it.
type evidence struct {
	media                     reach.Witness
	newConnection, signalling reach.Comparison
	channelDue                time.Time // since when the client should have had a channel here, or zero
	search                    search
}

// deafness is a standby's view of a time in which the owner hears nobody in the room.
type deafness struct {
	reach.Comparison
	searched bool // a member has dialled here meanwhile
	outage   reach.Outage
}

// search is a standby's view of a client that has lost its room.
type search struct {
	complaint
	channel *Channel
	ends    time.Time // zero once it has
}

// complain notes that a member reaches this standby, and not the owner of an epoch.
func (l *Lesson) complain(member string, epoch uint64) {
	if l.StandsBy() && epoch == l.record.Epoch {
		l.complaints[member] = complaint{epoch, l.now}
		l.emit(Complained{})
	}
}

func (l *Lesson) stands(c complaint) bool {
	return c.epoch == l.record.Epoch && l.since(c.at) < complaintLasts
}

// TellUnheard takes an owner's list of the members with whom it has lost touch.
func (l *Lesson) TellUnheard(owner string, members []string) {
	if l.record.Owner != owner {
		return // a former owner has lost touch with everyone, which is no fault of its successor
	}
	way, anyProven := reach.Search, false
	for _, s := range l.sessions {
		if s.role != Active && slices.Contains(members, s.member()) {
			if _, carried := s.media.Contact(); carried {
				way = reach.Media
			}
			anyProven = l.witness(s, nil) || anyProven
		}
	}
	if len(members) < len(l.record.Clients) {
		return
	}
	// One member then speaks for all: a move harms no one, and the others may have no connection here yet on which to agree.
	d := &l.deafness
	d.searched = d.searched && !d.Lapsed(l.now, way)
	returning := d.outage.Ending(l.now, d.searched)
	if d.Missed(l.now, way, way == reach.Media || d.searched) && (anyProven || way == reach.Search && !returning) {
		for _, member := range members {
			l.complain(member, l.record.Epoch)
		}
	}
}

// TellLossy takes an owner's counts for the members who answer few of its probes.
func (l *Lesson) TellLossy(owner string, byMember map[string]reach.Count) {
	for _, s := range l.sessions {
		if count, isLossy := byMember[s.member()]; isLossy && l.record.Owner == owner {
			l.witness(s, &count)
		}
	}
}

// witness takes the owner's report on a member, probes them, and makes a complaint of a proof.
func (l *Lesson) witness(s *Session, owner *reach.Count) bool {
	contact, _ := s.media.Contact()
	probe, proven := s.evidence.media.Report(l.now, contact, owner)
	if probe && owner == nil {
		s.media.Probe()
	} else if probe {
		for range owner.PerTurn() {
			l.after(l.jitter(reach.UnheardEvery), s.media.Probe)
		}
	}
	if proven && s.evidence.media.MayBeItsFlow(l.now, contact) && l.troubledAlone(s) {
		proven = false
	}
	if proven = proven || l.stallsWithAnother(s); proven {
		l.complain(s.member(), l.record.Epoch)
	}
	return proven
}

// stallsWithAnother reports a flap of the owner's link, as two members on TURN show it.
func (l *Lesson) stallsWithAnother(s *Session) bool {
	return s.evidence.media.KeepsStalling(l.now) && slices.ContainsFunc(l.sessions, func(other *Session) bool {
		return other != s && other.evidence.media.KeepsStalling(l.now)
	})
}

// troubledAlone reports whether the owner has other members, and misses none of them. Its own fault would hit them too.
func (l *Lesson) troubledAlone(s *Session) bool {
	return len(l.sessions) > 1 && !slices.ContainsFunc(l.sessions, func(other *Session) bool {
		return other != s && other.evidence.media.Troubled(l.now)
	})
}

// noteUnreached takes a member's claim that their dials to an owner fail, unless one has just arrived
// there. On a lossy link, the owner's welcome is now and then lost three times in a row.
func (l *Lesson) noteUnreached(member, owner string) {
	if s := l.sessionOf(member); owner == l.record.Owner && (s == nil || l.since(s.dialledOwner) > reach.DialLasts) {
		l.complain(member, l.record.Epoch)
	}
}

// noteSearch takes a client's search for its room, which then waits on this channel. It counts as a complaint only if this relay hears no peer.
func (l *Lesson) noteSearch(s *Session, c *Channel) {
	l.deafness.searched = true // a connection that was offered, and never came up, carries no reply
	search := &s.evidence.search
	noting := !search.ends.IsZero()
	if search.channel, search.ends = c, l.now.Add(reach.DialLasts); !noting {
		l.repeatSearch(search)
	}
}

func (l *Lesson) repeatSearch(search *search) {
	if l.owned() || !search.channel.attached() || l.now.After(search.ends) {
		search.ends = time.Time{}
		return
	}
	search.complaint = complaint{l.record.Epoch, l.now}
	l.emit(Searched{})
	l.after(complaintLasts/2, func() { l.repeatSearch(search) })
}
