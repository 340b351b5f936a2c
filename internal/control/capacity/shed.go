package capacity

import (
	"math"
	"time"

	"github.com/brightbay/brightrelay/internal/media"
)

const (
	// Window is how often a shard is measured. A pause of a video also takes so long to act.
	Window = 100 * time.Millisecond

	// A shard that is never idle does more in each tick, and loses nothing until its socket overflows.
	// At longTicks they have outgrown the longest Cadence, and lossy links lack the time for repair.
	longTicks = 30 * time.Millisecond
	// From then on, and for thriftyFor longer, it sends no packet that is only a precaution.
	thriftyFor = time.Second
	// It is patient with that for as long as a takeover's signalling lasts, since a pause is the greater harm.
	patience = 3 * time.Second
	// Time counts so many times over once ticks are veryLongTicks or the socket overflows, once video
	// is shed already, and while a cut would only make cameras small. That still outlasts a hiccup.
	urgency       = 8
	veryLongTicks = 80 * time.Millisecond
	// A camera that is made small adds to the load for switchTakes, until its publisher has stopped the large encoding.
	switchTakes = 700 * time.Millisecond
	// Ticks grow without bound at any shortage, so they do not tell its size. Each cut in a row takes twice the share of the last.
	// An urgent one starts at urgentCut, and any other stops at mostMildCut.
	leastCut, mostMildCut, urgentCut, mostCut = 0.05, 0.1, 0.2, 0.45
	// cutShowsIn is how long ticks must stay long after a cut, without shrinking, before the next.
	cutShowsIn = 3 * Window

	// leastRefill, as a share of all video, gets a shard going that has paused nearly everything.
	leastRefill = 0.05
	// That average is taken over twice as long whenever a cut comes within onTrial of a refill.
	onTrial             = 2 * time.Second
	leastCalm, mostCalm = 3 * Window, 32 * time.Second
)

// Measure is how a shard fared in one Window.
type Measure struct {
	Elapsed time.Duration
	Ticks   int
	// Busy is the share of the time that it was awake, or of its CPU quota that it used.
	Busy float64
	// Overflowed says that its socket's buffer did.
	Overflowed bool
}

// Period is the mean time from one tick to the next.
func (m Measure) Period() time.Duration { return m.Elapsed / time.Duration(max(1, m.Ticks)) }

// Short reports whether the shard has more work than its longest Cadence takes.
func (m Measure) Short() bool { return m.Busy >= saturated && m.Period() >= longTicks }

// Lagging reports whether the shard may have missed its clients' packets for lack of time, whoever took that.
func (m Measure) Lagging() bool { return m.Overflowed || m.Period() >= longTicks }

// fullness is the share of its time that the shard's work would take at the longest Cadence.
func (m Measure) fullness() float64 {
	return m.Busy * Unbatched(m.Period()) / Unbatched(longestCadence)
}

// Room is a lesson as a Shedder sees it.
type Room struct {
	Loads media.Loads
	Limit media.VideoLimit
	Place Place
	// Held is the most that a Lender and the Network let it have.
	Held media.VideoLimit
	// Watchers counts those present who publish nothing.
	Watchers int
}

// cost is that of the room's video under a limit. Each counts once on its way in, and once for each viewer.
func (r *Room) cost(limit media.VideoLimit) float64 {
	with, without := r.Loads[max(limit, r.Held)], r.Loads[media.NoVideo]
	return with.In + with.Out - without.In - without.Out
}

// Carried is what the room forwards under its Limit.
func (r *Room) Carried() Lessons {
	return Lessons{Streams: r.Loads[r.Limit].Out, People: r.Loads[r.Limit].In}
}

// Shed is how many outgoing streams' worth of video its Limit holds back.
func (r *Room) Shed() float64 { return r.Loads[media.AllVideo].Out - r.Loads[r.Limit].Out }

// Shedder decides which videos an overloaded shard makes small or pauses. It keeps an allowance
// and not a list, so videos come back as soon as other rooms leave. The zero value pauses none.
type Shedder struct {
	limited   bool
	allowance float64 // in Room.cost

	short        time.Duration // since the last break or cut, weighed by urgency
	cut          float64       // the last share, since the last break
	period       time.Duration // in the last window
	thriftyUntil time.Duration
	// now is the sum of all windows. The others are when it last cut, when those cameras will have switched, and when its last refill will have stood.
	now, cutAt, switchedAt, trialEnds time.Duration
	// A refill goes by fullness summed over so many windows, for at least calmFor.
	fullness float64
	windows  int
	calmFor  time.Duration
}

// Plan takes a window's measure, and sets the Limit of each room, oldest first.
func (s *Shedder) Plan(m Measure, rooms []Room) {
	var carried, small, wanted float64
	for i := range rooms {
		r := &rooms[i]
		carried, small, wanted = carried+r.cost(r.Limit), small+r.cost(media.SmallCameras), wanted+r.cost(media.AllVideo)
	}
	if s.now += m.Elapsed; m.Short() {
		s.thriftyUntil = s.now + thriftyFor
	}
	s.cutIfShort(m, carried, small)
	s.refillIfCalm(m, wanted)
	if !s.limited {
		s.allowance = math.Inf(1)
	}
	climb(s.allowance, rooms, (*Room).cost, func(r *Room, limit media.VideoLimit) { r.Limit = limit })
}

// Thrifty reports whether the shard must save what it can before it touches a video, or while it does.
func (s *Shedder) Thrifty() bool { return s.limited || s.now < s.thriftyUntil }

// cutIfShort takes the cost of what is carried, and what that would be with every camera small.
func (s *Shedder) cutIfShort(m Measure, carried, small float64) {
	catchingUp := s.cut > 0 && !m.Overflowed && m.Period() < s.period-s.period/20
	if s.period = m.Period(); !m.Short() {
		s.short, s.cut = 0, 0
		return
	}
	urgent := m.Overflowed || m.Period() >= veryLongTicks
	elapsed := min(m.Elapsed, 3*Window/2) // a pause of the process is one window, however long
	if urgent || s.limited || carried*(1-leastCut) >= small {
		elapsed *= urgency
	}
	if s.now > s.switchedAt && !catchingUp {
		s.short += elapsed
	}
	if s.short < patience {
		return
	}
	if urgent {
		s.cut = min(max(2*s.cut, urgentCut), mostCut)
	} else {
		s.cut = min(max(2*s.cut, leastCut), mostMildCut)
	}
	s.limited, s.allowance, s.short = true, carried*(1-s.cut), patience-urgency*cutShowsIn
	if s.allowance >= small {
		s.switchedAt = s.now + switchTakes
	}
	if s.now < s.trialEnds {
		s.calmFor = min(2*s.calmFor, mostCalm)
	} else if s.calmFor == 0 || s.now-s.cutAt > 2*mostCalm {
		s.calmFor = leastCalm
	}
	s.cutAt, s.trialEnds, s.fullness, s.windows = s.now, 0, 0, 0
}

func (s *Shedder) refillIfCalm(m Measure, wanted float64) {
	if !s.limited {
		return
	}
	if s.fullness, s.windows = s.fullness+m.fullness(), s.windows+1; time.Duration(s.windows)*Window < s.calmFor {
		return
	}
	mean := s.fullness / float64(s.windows)
	if s.fullness, s.windows = 0, 0; mean >= mostBusy {
		return
	}
	// Audio costs the same either way, so scaling by all of its time errs on the safe side.
	grown := min(s.allowance/max(mean, leastRefill), wanted)
	s.allowance = max(grown, s.allowance+1+leastRefill*wanted)
	s.limited, s.trialEnds = s.allowance < wanted, s.now+onTrial
}

// climb spends an allowance on each step of the ladder in turn, from the oldest room on, and sets how far each room got.
// It stops at the first step that does not fit, so that a small change touches one room.
func climb(allowance float64, rooms []Room, cost func(*Room, media.VideoLimit) float64, set func(*Room, media.VideoLimit)) {
	reached, ahead := media.NoVideo, 0 // the first rooms are a step further
	for reached > media.AllVideo && len(rooms) > 0 {
		if allowance -= cost(&rooms[ahead], reached-1) - cost(&rooms[ahead], reached); allowance < 0 {
			break
		}
		if ahead++; ahead == len(rooms) {
			reached, ahead = reached-1, 0
		}
	}
	for i := range rooms {
		limit := reached
		if i < ahead {
			limit--
		}
		set(&rooms[i], max(limit, rooms[i].Held))
	}
}
