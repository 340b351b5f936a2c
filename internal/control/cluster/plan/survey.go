package plan

import (
	"maps"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/store/room"
)

// A lesson that names no region does best near its lossiest member, since each repair takes a round trip on that member's link.
// Only a connection can measure that. So the owner makes a relay of each likely region the second standby in turn, and that
// relay takes the room if it is clearly better placed. See journal/near-the-lossiest.md.

const (
	// surveyFor lets a second standby connect, measure and settle.
	surveyFor = 2 * evenAfterMove
	// A move must cut the repair delay to this share, and by leastGain, or it is not worth its keyframes.
	nearerShare, leastGain = 0.7, 30 * time.Millisecond
	// cleanLoss is added to every link's, so that the delay of healthy members counts too.
	cleanLoss = 0.01
)

// surveys is what an owner has tried for a room.
type surveys struct {
	regions []string
	began   time.Duration // the latest
	next    *room.Survey  // to be stored with its standbys
}

// nextSurvey returns the one that a room should have now, if any.
func (l *lineup) nextSurvey(h *held, present room.Presence) *room.Survey {
	p, tried := l.p, &h.surveys
	first := h.Standby
	if !p.ring.inRegions || len(present.Links) < 2 || !p.accepts(l.now, first) || slices.Contains(present.Cold, first) || p.Draining() {
		return nil
	}
	if h.Surveys(h.SecondStandby) && l.now-tried.began < surveyFor && p.accepts(l.now, h.SecondStandby) {
		return h.Survey
	}
	if h.grewAt > tried.began {
		tried.regions = nil
	}
	var farthest time.Duration
	for _, link := range present.Links {
		if farthest = max(farthest, link.RoundTrip); link.RoundTrip == 0 || l.now-max(h.since, h.grewAt) < evenAfterMove {
			return nil
		}
	}
	var likely []*standby
	for _, name := range p.ring.neighboursOf(p.self.Name).otherRegion {
		relay, _ := p.ring.relay(name)
		// A member who is near that region is about as far from here as it is.
		if far := p.regions.roundTrips[relay.Region]; far >= leastGain && far <= farthest+leastGain && p.accepts(l.now, name) && !slices.Contains(tried.regions, relay.Region) {
			likely = append(likely, l.relay(name))
		}
	}
	best := l.bestOf(likely, h)
	if i := slices.IndexFunc(likely, func(s *standby) bool { return s.name == h.SecondStandby }); i >= 0 {
		best = likely[i]
	}
	if best == nil {
		return nil
	}
	relay, _ := p.ring.relay(best.name)
	tried.regions, tried.began = append(tried.regions, relay.Region), l.now
	return &room.Survey{Epoch: h.Epoch, Relay: best.name, Links: present.Links}
}

// isNearer compares the owner's links with this relay's, by the mean round trip that a lost packet meets.
func isNearer(owners, own map[string]room.Link) bool {
	var there, here, weights float64
	for _, member := range slices.Sorted(maps.Keys(owners)) {
		if own[member].RoundTrip == 0 {
			return false
		}
		weight := owners[member].Loss + cleanLoss
		there += weight * float64(owners[member].RoundTrip)
		here += weight * float64(own[member].RoundTrip)
		weights += weight
	}
	return len(own) == len(owners) && here < nearerShare*there && there-here >= weights*float64(leastGain)
}
