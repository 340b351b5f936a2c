package room

import (
	"cmp"
	"slices"
	"strings"
	"time"
)

// Of a member's two clients the older is replaced, also if it is away while the younger comes and goes. So the record
// keeps the clients that went without a word, and the owner marks them when a younger one has shown that it is there.
//
// Invariant: no time of day is compared, only ages, and that of an absent client is never too high.

const (
	// ClearlyOlder is the lead by which an absent client counts as the older. The other's age lacks the time that its dial took.
	ClearlyOlder = time.Second
	// maxAbsent for each member keep the record small. The oldest are forgotten.
	maxAbsent = 6
)

// Absent is a client that has gone without saying "leave", and so may come back.
type Absent struct {
	Client string `json:"client"`
	// AgeMS is the least that its stay had lasted when this was stored.
	AgeMS    int64 `json:"age_ms"`
	Replaced bool  `json:"replaced,omitempty"`
}

// Age is AgeMS as a duration.
func (a Absent) Age() time.Duration { return time.Duration(a.AgeMS) * time.Millisecond }

// Stay is what a relay knows of a client that has a session there, or has just had one.
type Stay struct {
	Client string
	Age    time.Duration
	// Shown says that its dial was not given up, Ended that the session is over, and Left that it said "leave".
	Shown, Ended, Left bool
	// Found are the Rivals that the room had when the session began.
	Found []string
}

func memberOf(client string) string {
	member, _, _ := strings.Cut(client, "/")
	return member
}

// Listed returns the clients of the owner and of the former owners. One may come twice.
func (r Room) Listed() []string {
	clients := slices.Clip(r.Clients)
	for _, former := range r.Former {
		clients = append(clients, former.Clients...)
	}
	return clients
}

// Rivals returns the other clients of the same member that are listed or absent.
func (r Room) Rivals(client string) (rivals []string) {
	note := func(other string) {
		if other != client && memberOf(other) == memberOf(client) && !slices.Contains(rivals, other) {
			rivals = append(rivals, other)
		}
	}
	for _, listed := range r.Listed() {
		note(listed)
	}
	for _, a := range r.Absent {
		note(a.Client)
	}
	return rivals
}

// Replaces reports whether a stay keeps out a client of that age. It never keeps out one that came after it, whatever
// that says of its age: a page that was reloaded may have had its clock set forward.
func (r Room) Replaces(stay Stay, client string, age time.Duration) bool {
	return stay.Shown && slices.Contains(stay.Found, client) && age > stay.Age+ClearlyOlder && !r.IsReplaced(stay.Client)
}

func (r Room) absentIndex(client string) int {
	return slices.IndexFunc(r.Absent, func(a Absent) bool { return a.Client == client })
}

// IsReplaced reports whether a younger client of the same member has been in the room while this one was away.
func (r Room) IsReplaced(client string) bool {
	i := r.absentIndex(client)
	return i >= 0 && r.Absent[i].Replaced
}

// NoteStays brings Absent into line with the owner's presence, before departed clients are taken off the list.
// knownFor is how long a client has been known at least. It reports whether the change needs a write of its own.
func (r *Room) NoteStays(p Presence, knownFor func(client string) time.Duration) (urgent bool) {
	for _, client := range r.Listed() {
		if !slices.Contains(p.Clients, client) && r.absentIndex(client) < 0 {
			r.Absent = append(r.Absent, Absent{Client: client})
		}
	}
	for i, a := range r.Absent {
		r.Absent[i].AgeMS = max(a.AgeMS, knownFor(a.Client).Milliseconds())
	}
	for _, stay := range p.Stays {
		switch i := r.absentIndex(stay.Client); {
		case i < 0:
		case stay.Left || stay.Shown && !stay.Ended:
			urgent = urgent || r.Absent[i].Replaced && !stay.Left // an earlier release has let it in
			r.Absent = slices.Delete(r.Absent, i, i+1)
		default:
			r.Absent[i].AgeMS = max(r.Absent[i].AgeMS, stay.Age.Milliseconds())
		}
	}
	for _, stay := range p.Stays {
		if slices.Contains(r.Clients, stay.Client) {
			urgent = r.replaceOlder(stay, p.Clients) || urgent
		}
	}
	r.trimAbsent()
	return urgent
}

// replaceOlder leaves out a client that is coming back just now, since the owner compares the two sessions.
func (r *Room) replaceOlder(younger Stay, present []string) (changed bool) {
	for i, a := range r.Absent {
		if !a.Replaced && r.Replaces(younger, a.Client, a.Age()) && !slices.Contains(present, a.Client) {
			r.Absent[i].Replaced, changed = true, true
		}
	}
	return changed
}

// trimAbsent keeps a client that a former owner lists, or it would be noted and replaced again and again.
func (r *Room) trimAbsent() {
	if len(r.Absent) == 0 {
		return
	}
	slices.SortStableFunc(r.Absent, func(a, b Absent) int { return cmp.Compare(a.AgeMS, b.AgeMS) })
	seen, listed := map[string]int{}, r.Listed()
	r.Absent = slices.DeleteFunc(r.Absent, func(a Absent) bool {
		member := memberOf(a.Client)
		seen[member]++
		return (r.indexOf(member) < 0 || seen[member] > maxAbsent) && (!a.Replaced || !slices.Contains(listed, a.Client))
	})
}
