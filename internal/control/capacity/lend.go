package capacity

import (
	"cmp"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/media"
)

// A relay admits more rooms in which one person waits alone than it could carry with all of their classes.
// If too many of those classes come, the last to gather get only the video that the others leave time for.
const (
	// GathersIn is how far apart the members of a lesson arrive if they come together, even in a crowd.
	GathersIn = 2 * time.Second
	// SoundShare of a class's cost stays when it has no video: its audio, and cameras that still come in.
	SoundShare = 1.0 / 3
	// The allowance follows the estimate only out of this band. So its noise turns no video on and off,
	// and a class that has its video rides out a slow spell on longer batches, as any lesson does.
	lendsAtLeast, lendsAtMost = 0.9, 1.25
	// repaidAfter outlasts a swing of the estimate. A class whose relay has had space for so long is like any other.
	repaidAfter = time.Minute
)

// Place is a room's standing with a Lender. The zero value is that of a new room.
type Place struct {
	alone    time.Duration
	gathered bool
	turn     int           // among the borrowers, or zero
	fits     time.Duration // for so long, the relay has not been overbooked
}

// Lender keeps the classes that gather on an overbooked shard from overloading it.
type Lender struct {
	allowance float64 // in streams of pairs
	turns     int
	borrowers []*Room
}

// Follow returns a room's Place after a window in which so many people were there.
func (l *Lender) Follow(p Place, people int, elapsed time.Duration, overbooked bool) Place {
	if p.fits += elapsed; overbooked {
		p.fits = 0
	}
	switch {
	case p.gathered && p.fits >= repaidAfter:
		p.turn = 0
	case p.gathered:
	case people <= 1:
		p.alone += elapsed
	case overbooked && p.alone >= GathersIn:
		l.turns++
		p.gathered, p.turn = true, l.turns
	default:
		p.gathered = true
	}
	return p
}

// Plan sets the Held of each borrower, so that an overbooked shard forwards about so many streams of pairs at most.
func (l *Lender) Plan(affords float64, rooms []Room) {
	l.allowance = min(max(l.allowance, lendsAtLeast*affords), lendsAtMost*affords)
	left := 2 * l.allowance // a pair's stream counts on its way in and out
	l.borrowers = l.borrowers[:0]
	for i := range rooms {
		r := &rooms[i]
		if left -= r.Loads[media.NoVideo].In + r.Loads[media.NoVideo].Out; r.Place.turn == 0 {
			left -= r.cost(media.AllVideo)
		} else {
			l.borrowers = append(l.borrowers, r)
		}
	}
	slices.SortFunc(l.borrowers, func(a, b *Room) int { return cmp.Compare(a.Place.turn, b.Place.turn) })
	for _, r := range l.borrowers {
		wanted := r.cost(media.AllVideo)
		for r.Held < media.NoVideo && r.cost(r.Held) > left {
			r.Held++
		}
		left -= wanted // so only one room has part of its video
	}
}
