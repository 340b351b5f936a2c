package lesson

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/lesson/reach"
)

// A complaint says that a member reaches this standby, and not the owner. The planner decides whether the room moves for it.
// This file, unreached.go and unsignalled.go feed the rules of package reach, and turn their proofs into complaints.

// complaintLasts spans several repeats of a complaint.
const complaintLasts = 500 * time.Millisecond

type complaint struct {
	epoch uint64
	at    time.Time
}

// evidence is what a relay knows of how well one client reaches it.
type evidence struct {
	againstOwner
	pongs      reach.Pongs
	channelDue time.Time // since when the client should have had a channel here, or zero
	search     search
	probing    bool // between the owner's silences
}

// againstOwner says nothing of the next owner.
type againstOwner struct {
	silences     reach.Silences
	roomSilences reach.Silences // those in which the owner hears nobody in the room
	losses       reach.Losses
	replies      reach.Replies
}

// search is a standby's view of a client that has lost its room.
type search struct {
	complaint
	channel *Channel
	ends    time.Time // zero once it has
}

// complain notes that a member reaches this standby, and not the owner of an epoch.
func (l *Lesson) complain(member string, epoch uint64) {
	if l.standsBy() && epoch == l.record.Epoch {
		l.complaints[member] = complaint{epoch, l.now}
		l.emit(Complained{})
	}
}

func (l *Lesson) complainFor(members []string) {
	for _, member := range members {
		l.complain(member, l.record.Epoch)
	}
}

func (l *Lesson) stands(c complaint) bool {
	return c.epoch == l.record.Epoch && l.since(c.at) < complaintLasts
}

func (s *Session) probe() {
	s.evidence.losses.Probed()
	s.media.Probe()
}

// TellUnheard takes an owner's list of the members with whom it has lost touch, and whether it keeps up with its sockets.
func (l *Lesson) TellUnheard(owner string, members []string, keepsUp bool) {
	if l.record.Owner != owner {
		return // a former owner has lost touch with everyone, which is no fault of its successor
	}
	if l.since(l.unheardAt) < reach.CopyWithin {
		return // the two relays must probe in step
	}
	l.unheardAt = l.now
	canReply := false
	for _, s := range l.sessions {
		if s.role == Active || !slices.Contains(members, s.member()) {
			continue
		}
		contact, carried := s.media.Contact()
		if s.evidence.silences.Probes(l.now, contact) {
			s.probe()
		}
		canReply = canReply || carried
		if s.evidence.silences.AwaitsOwner(l.now, contact.SinceMove) {
			continue
		}
		l.weighReplies(s, contact, members)
		if keepsUp && !s.evidence.probing && l.record.Standby == l.config.Relay {
			l.keepProbing(s)
		}
	}
	if !canReply {
		l.weighDials(members)
	}
}

func (l *Lesson) keepProbing(s *Session) {
	e := &s.evidence
	contact, _ := s.media.Contact()
	e.roomSilences.Between(l.now, contact)
	probe, shaky := e.silences.Between(l.now, contact)
	if probe {
		s.probe()
	}
	if e.probing = shaky && s.stage != ended; e.probing {
		l.after(reach.UnheardEvery, func() { l.keepProbing(s) })
	}
}

// weighReplies makes a complaint of a member's replies to this standby, once they prove that the owner fails them.
// If the owner has heard nobody else in the room meanwhile, they speak for all: a move then harms no one,
// and the others may have no connection here yet on which to agree.
func (l *Lesson) weighReplies(s *Session, contact reach.Contact, unheard []string) {
	e := &s.evidence
	if e.silences.Proves(l.now, contact) {
		l.complain(s.member(), l.record.Epoch)
	}
	if len(unheard) >= len(l.record.Clients) && e.roomSilences.Proves(l.now, contact) && !e.silences.Held(l.now) {
		l.complainFor(unheard)
	}
}

// weighDials is weighReplies for a room in which nobody can reply.
func (l *Lesson) weighDials(unheard []string) {
	if len(unheard) >= len(l.record.Clients) && l.dials.Proves(l.now) {
		l.complainFor(unheard)
	}
}

// TellLossy takes an owner's counts for the members who answer few of its probes.
func (l *Lesson) TellLossy(owner string, byMember map[string]reach.Count) {
	for _, s := range l.sessions {
		e := &s.evidence
		count, isLossy := byMember[s.member()]
		if l.record.Owner != owner || !isLossy || e.losses.IsCopy(l.now) {
			continue
		}
		contact, _ := s.media.Contact()
		if contact.Tunnelled {
			continue // TCP loses no probe, and its delays are silences
		}
		if e.losses.Proves(l.now, contact, count) {
			l.complain(s.member(), l.record.Epoch)
		}
		if !e.probing { // or more replies would count within a silence than its length warrants
			e.losses.Probed()
			l.after(l.jitter(reach.ProbeSpread), s.media.Probe)
		}
	}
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
	l.dials.Searched(l.now) // a connection that was offered, and never came up, carries no reply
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
