package plan

import (
	"cmp"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/room"
)

// A takeover does not wait for the store. The first standby claims the next epoch, one other of the
// room's relays seconds the claim, and both act on it at once and write it afterwards.
//
// That loses no acknowledged change. A change needs the word of the owner and of one standby, so
// the claimant or its seconder has it. The seconder hands the claimant the later of their
// records, and from then on confirms no change until the store shows the takeover.

// Claim is a takeover that the store may not show yet.
type Claim struct {
	Owner string `json:"owner"`
	Epoch uint64 `json:"epoch"`
	// Clients came along, and stay listed even if the old owner writes that they have left it.
	Clients    []string             `json:"clients,omitempty"`
	Complained map[string]time.Time `json:"complained,omitempty"`
}

func (c Claim) apply(r *room.Room) {
	if r.Epoch < c.Epoch {
		r.Promote(c.Owner, c.Epoch)
		r.AddClients(c.Clients)
		r.Complained = c.Complained
	}
}

// Record is a room as the store had it, with the seconded claims that it does not show.
type Record struct {
	Stored   room.Room `json:"stored"`
	Revision int64     `json:"revision"`
	Claims   []Claim   `json:"claims,omitempty"` // by epoch
}

// RecordOf wraps what the store has returned.
func RecordOf(stored room.Room) Record { return Record{Stored: stored, Revision: stored.Revision} }

// Room returns the room as it is served. It shares memory with the record.
func (r Record) Room() room.Room {
	served := r.Stored
	if served.Revision = r.Revision; len(r.Claims) > 0 {
		served = served.Clone()
	}
	for _, claim := range r.Claims {
		claim.apply(&served)
	}
	return served
}

// merge returns the later of two records of a room, with the claims of both that it does not show.
func (r Record) merge(other Record) Record {
	if other.Revision > r.Revision {
		r, other = other, r
	}
	claims := slices.Clone(r.Claims)
	if r.Stored.Created.Equal(other.Stored.Created) { // or else it was deleted and made again
		claims = append(claims, other.Claims...)
	}
	claims = slices.DeleteFunc(claims, func(c Claim) bool { return c.Epoch <= r.Stored.Epoch })
	slices.SortStableFunc(claims, func(a, b Claim) int { return cmp.Compare(a.Epoch, b.Epoch) })
	r.Claims = slices.CompactFunc(claims, func(a, b Claim) bool { return a.Epoch == b.Epoch })
	return r
}

// Merge returns what this relay should serve, given a record from anywhere. Put it once it is in
// force. The two calls must not overlap with those for another record of the same room.
func (p *Planner) Merge(r Record) Record {
	if h := p.rooms.held[r.Stored.ID]; h != nil {
		return h.record.merge(r)
	}
	return r
}

// Overlay brings a room that is about to be written up to the claims that this relay knows of.
func (p *Planner) Overlay(r *room.Room) {
	if h := p.rooms.held[r.ID]; h != nil && h.record.Stored.Created.Equal(r.Created) {
		for _, claim := range h.record.Claims {
			claim.apply(r)
		}
	}
}

// Second reports whether to accept the last claim of a record. If so, it returns the record for both
// relays to serve, which has any change that the claimant has missed. Merge and Put it before saying so.
func (p *Planner) Second(r Record) (Record, bool) {
	h := p.rooms.held[r.Stored.ID]
	if h == nil || len(r.Claims) == 0 || !h.record.Stored.Created.Equal(r.Stored.Created) {
		return r, false
	}
	claim, before := r.Claims[len(r.Claims)-1], r
	before.Claims = r.Claims[:len(r.Claims)-1]
	served := h.record.merge(before).Room()
	isNext, isRepeat := served.Epoch+1 == claim.Epoch && served.Standby == claim.Owner, served.Epoch == claim.Epoch && served.Owner == claim.Owner
	return h.record.merge(r), isNext || isRepeat
}

// Confirms reports whether to say that a revision of a room is in force here.
func (p *Planner) Confirms(id string, revision int64) bool {
	h := p.rooms.held[id]
	return h != nil && h.Revision >= revision && !p.Withholds(id)
}

// Withholds reports whether another relay may be serving a room that the store does not give it yet.
func (p *Planner) Withholds(id string) bool {
	h := p.rooms.held[id]
	return h != nil && slices.ContainsFunc(h.record.Claims, func(c Claim) bool { return c.Owner != p.self.Name })
}

// Confirmers lists who must confirm a change before it is acknowledged, by the room as the store has it
// then or later: each relay that may carry its media, and one of two standbys that could claim it together.
func Confirmers(r room.Room) (all, oneOf []string) {
	if len(r.Clients) > 0 {
		all = append(all, r.Owner)
	}
	for _, former := range r.Former {
		if !slices.Contains(all, former.Relay) {
			all = append(all, former.Relay)
		}
	}
	if standbys := r.Standbys(); len(standbys) > 1 {
		oneOf = standbys
	}
	return all, oneOf
}

// Unconfirmed lists those of the Confirmers whose word is still needed.
func Unconfirmed(r room.Room, confirmed func(relay string) bool) []string {
	all, oneOf := Confirmers(r)
	if slices.ContainsFunc(oneOf, confirmed) {
		oneOf = nil
	}
	return slices.Compact(slices.Sorted(slices.Values(append(slices.DeleteFunc(all, confirmed), oneOf...))))
}
