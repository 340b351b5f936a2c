package message

import (
	"slices"
	"time"
)

// A message is for the clients that it could reach when a relay first took it. The next relay must not add those who have come
// since, and no clock could tell it exactly who they are. So a relay notes the audience by the sender's own numbers. The note
// goes to the standbys, and to the sender, who hands it to the next relay before it posts again. ages.go covers the
// messages that have no note yet.

// fixAfter is when a message's audience is noted even though nobody has come. By then a relay that was already a former
// owner when it took the message, and so knew too few clients, has found that out or is isolated.
const fixAfter = 2 * time.Second

// Audience says whom one client's messages up to a seq are for. The zero Audience rules nobody out. It never changes.
type Audience struct {
	Through uint64 `json:"through"`
	// After has, by a recipient's stream, the last seq that is not for it. For any other that is Through.
	After map[uint64]uint64 `json:"after,omitempty"`
}

func (a Audience) after(client uint64) uint64 {
	if seq, listed := a.After[client]; listed {
		return seq
	}
	return a.Through
}

// Narrow returns the Audience that rules out all that either does.
func (a Audience) Narrow(b Audience) Audience {
	if a.Through < b.Through {
		a, b = b, a
	}
	both := Audience{a.Through, map[uint64]uint64{}}
	for client, seq := range a.After {
		both.After[client] = max(seq, b.after(client))
	}
	return both
}

func (x *Exchange) audienceGrows(from *mailbox) bool {
	return slices.ContainsFunc(x.mailboxes, func(box *mailbox) bool {
		_, reached := from.reached[box.client]
		return !reached && box != from && x.Rules.MayReach(from.Member, box.Member)
	})
}

// reviewAudience notes a sender's before anybody joins it, and when somebody in it is suspended.
func (x *Exchange) reviewAudience(from *mailbox) {
	reached := map[uint64]uint64{}
	fixed := Audience{After: from.reached}
	for _, p := range from.posts {
		if x.Isolated || p.expires.Sub(x.now) > Lifetime-fixAfter {
			break
		}
		fixed.Through = p.seq
	}
	for _, box := range x.mailboxes {
		if box != from && x.Rules.MayReach(from.Member, box.Member) {
			reached[box.client] = 0
		} else if _, was := from.reached[box.client]; was && !x.Isolated && x.suspended(from.Member, box.Member) {
			fixed.Through = from.accepted
		}
	}
	if x.audienceGrows(from) {
		fixed.Through = from.accepted
	}
	from.reached = reached
	if known := x.Audiences[from.Client]; fixed.Through > known.Through {
		x.Audiences[from.Client], from.fixedHere, from.toldBy = known.Narrow(fixed), true, nil
	}
	if from.fixedHere && from.Link != nil && from.toldBy != from.Link {
		from.toldBy = from.Link
		from.Link.Send(writer{kindAudience}.number(x.Epoch).number(0).bytes(writer{}.audience(x.Audiences[from.Client])))
	}
}
