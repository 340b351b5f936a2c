package plan

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
)

// A relay that is short of CPU for its own load sheds video in place, since each move costs both relays more
// CPU than the room does in seconds. Only one that is starved by something else is drained at once.
const (
	// shortageLasts bridges the brief relief that losing the first rooms, or pausing the first videos, brings.
	shortageLasts = time.Second
	// shedsAloneFor is how long a relay sheds before it offers rooms. That outlasts a dead neighbour's handshakes.
	shedsAloneFor = 5 * time.Second

	// shedsWithin lets a relay whose socket overflows make three cuts, and leaves a real cut from its clients the time
	// to be cured within 3 s. A peer gets that wait once in awaitedEvery.
	shedsWithin, awaitedEvery = 1200 * time.Millisecond, 10 * time.Second
	// A peer that lags without a break for longer than shedding takes will not cure itself. A standby that has
	// time to spare leaves it its rooms for shedsAloneFor, and one that has none for lagBorneFor.
	lagBorneFor = 30 * time.Second

	// A tick that is later than leastAbsence shows that the process stood still. Less than a frame harms nobody.
	leastAbsence = 30 * time.Millisecond
	// Up to longestHitch that is a wait for a processor, and not a pause. On a full machine such
	// waits come seconds apart, and one that would pass for death follows within hitchWarnsFor.
	longestHitch, hitchWarnsFor = time.Second, 5 * time.Second
	// awayOver is as long as starvation takes to show.
	awayOver = 500 * time.Millisecond
	// A relay that is away for less than seldomAway keeps time. From mostlyAway on, any relay that does is better.
	seldomAway, mostlyAway = detect.SeldomAway, 0.5
	// provenAfter outlasts a peer's report of starvation, when the same cause has just let go of both.
	provenAfter = 3 * time.Second

	// usableShare of its cores is what a relay can spend before it is saturated.
	usableShare = 0.85
	// ampleSpare, in cores, pays for changes of standby at their full pace. Even a saturated relay keeps leastPace of that.
	ampleSpare, leastPace = 0.7, 0.04
)

// shortage is what a relay has seen of its own lack of CPU.
type shortage struct {
	// away is measured on the heartbeats' ticks, which run also on a relay without lessons.
	away    float64
	hitchAt time.Duration
	// The last tick, and the last with starvation, with shed video, and with starvation or lasting shedding.
	tickAt, starvedAt, shedAt, graveAt                   time.Duration
	saturatedAt, laggedAt, sheddingSince, keepsTimeSince time.Duration

	peersLagSince map[string]time.Duration
}

func (s *shortage) tick(now time.Duration, health Health) {
	if gap := now - s.tickAt; s.tickAt != 0 && gap > 0 {
		var lost float64
		if late := gap - detect.TickEvery; late >= leastAbsence {
			lost = float64(late) / float64(gap)
			if late < longestHitch {
				s.hitchAt = now
			}
		}
		s.away = lost + (s.away-lost)*math.Exp(-float64(gap)/float64(awayOver))
	}
	if s.away >= seldomAway {
		s.keepsTimeSince = now
	}
	if s.tickAt = now; health.Starved {
		s.starvedAt = now
	}
	if health.Saturated {
		s.saturatedAt = now
	}
	if health.Lagging {
		s.laggedAt = now
	}
	if slices.ContainsFunc(health.Shed, func(streams int) bool { return streams > 0 }) {
		if now-s.shedAt >= shortageLasts {
			s.sheddingSince = now
		}
		s.shedAt = now
	}
	if health.Starved || s.sheddingLasts(now) {
		s.graveAt = now
	}
}

func (s *shortage) starved(now time.Duration) bool { return now-s.starvedAt < shortageLasts }

func (s *shortage) saturated(now time.Duration) bool { return now-s.saturatedAt < shortageLasts }

func (s *shortage) lagging(now time.Duration) bool { return now-s.laggedAt < shortageLasts }

func (s *shortage) halting(now time.Duration) bool { return now-s.hitchAt < hitchWarnsFor }

func (s *shortage) present(now time.Duration) bool {
	return now-max(s.starvedAt, s.shedAt) < shortageLasts
}

func (s *shortage) sheddingLasts(now time.Duration) bool {
	return s.shedAt == s.tickAt && s.shedAt != 0 && now-s.sheddingSince >= shedsAloneFor
}

// sound reports whether this relay keeps time, and has not been short at all for a while.
func (s *shortage) sound(now time.Duration) bool {
	return now-s.keepsTimeSince >= provenAfter && now-max(s.starvedAt, s.shedAt) >= shunFor
}

// betterOff reports whether this relay has shown that it would serve a starved peer's lessons better. One that was
// lately short itself may only seem so for being empty, so it relieves only a peer that hardly runs.
func (s *shortage) betterOff(now time.Duration, peer detect.Report) bool {
	proven := now-s.keepsTimeSince >= provenAfter && now-s.graveAt >= shunFor && !s.saturated(now)
	return !s.present(now) && !s.lagging(now) && s.away < seldomAway && (proven || peer.Away >= mostlyAway)
}

// noteLags keeps the start of each peer's unbroken lag.
func (p *Planner) noteLags(now time.Duration) {
	var lags map[string]time.Duration
	for _, name := range p.Peers.Watched() {
		if p.Peers.LastReport(name).Lagging {
			if lags == nil {
				lags = map[string]time.Duration{}
			}
			lags[name] = cmp.Or(p.shortage.peersLagSince[name], now)
		}
	}
	p.shortage.peersLagSince = lags
}

// bearsLag reports whether this relay is short of CPU itself, and a peer has not lagged for too long.
func (p *Planner) bearsLag(now time.Duration, peer string) bool {
	lasted := now - cmp.Or(p.shortage.peersLagSince[peer], now)
	return p.shortage.saturated(now) && lasted < lagBorneFor || p.shortage.halting(now) && lasted < shedsAloneFor
}

// carriesLoad reports whether a peer has anything to shed. One that its clients have never reached has not, so no wait would cure it.
func (p *Planner) carriesLoad(peer string) bool {
	r := p.Peers.LastReport(peer)
	return r.Streams > 0 || r.Deaf
}

// awaitsShedding reports whether to wait before taking rooms from a peer that misses its clients. If it and this relay are both past their
// limits, and one sheds video, its socket may only be overflowing, and its rooms would do the same to this one's.
// While the peer says that it lags, that is known to be so. A real cut shows once it has shed enough, or has nothing left to read, or its lag lasts.
func (p *Planner) awaitsShedding(now time.Duration, peer string) bool {
	r := p.Peers.LastReport(peer) // its pongs may be late too
	if r.Lagging && p.Peers.Silence(now, peer) < detect.StrainedDeadAfter && p.bearsLag(now, peer) {
		return true
	}
	if !r.Saturated || !p.shortage.saturated(now) || r.Limit > 0 && !p.shortage.present(now) {
		return false
	}
	awaited := p.takeovers.awaitedSince
	maps.DeleteFunc(awaited, func(_ string, since time.Duration) bool { return now-since >= awaitedEvery })
	if _, began := awaited[peer]; !began {
		awaited[peer] = now
	}
	return now-awaited[peer] < shedsWithin
}

// spareCores is what the shards leave for signalling, short of the load at which it makes their ticks late.
func (h Health) spareCores() float64 {
	spare := usableShare * h.Cores
	for _, busy := range h.Busy {
		spare -= busy * h.Cores / float64(len(h.Busy))
	}
	return spare
}

// affords scales a round's changes of standby to the time that the shards leave. Each costs the owner
// some milliseconds of signalling, and a round that outruns its core holds up the heartbeats behind it.
func (h Health) affords(most int) int {
	return int(float64(most) * min(max(h.spareCores()/ampleSpare, leastPace), 1))
}
