package plan

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
)

// Each change of standby costs a write, and most a handshake for every client. While a zone is lost or coming back,
// joins wait for the store, or the owner is strained, a room that still has a standby can wait. So a fault makes no rush of its own. See journal/three-zones.md.
const (
	// standbysPerRound is for rooms that cannot wait: 200 a second.
	standbysPerRound = 50
	// The others get repairsPerRound on a relay, and clusterRepairsPerRound on all. That mends the whole peak in repairsTake.
	repairsPerRound, clusterRepairsPerRound = 5, 60
	repairsTake                             = 150 * time.Second
	// repairsRestFor leaves the time after a zone's loss to its takeovers and resumes.
	repairsRestFor = 12 * time.Second
)

// pace is the most changes in a round among which a room's may be.
func (l *lineup) pace(h *held, standbys []*standby, onTrial, storeBusy bool) int {
	p := l.p
	full := p.health.affords(standbysPerRound)
	slow := min(full*repairsPerRound/standbysPerRound, 1+(clusterRepairsPerRound-1)/max(len(p.ring.relays), 1))
	if storeBusy { // beside takeovers, more would slow its answers until their callers gave up
		slow = min(slow, 1)
	}
	leaving := p.Draining() || p.shortage.starved(l.now) || slices.ContainsFunc(standbys, func(s *standby) bool { return s.draining })
	scarce := storeBusy || p.intake.strain > 0 || p.zones.silentWithin(l.now, repairsTake)
	canWait := scarce && !leaving && !onTrial && slices.ContainsFunc(standbys, (*standby).works)
	switch settling := l.now-h.since < settleFor; {
	case canWait && (p.zones.justLost(l.now) || storeBusy && p.health.StoreBehind), settling && h.SecondStandby != "":
		return 0
	case settling: // its move has used up a standby, and the next needs that warm: journal/browser-sdk.md
		return slow
	case canWait:
		return max(slow, 1)
	}
	return full
}

// justLost goes by each zone, since on a busy machine a sound one seems silent for a moment now and then.
func (z *zoneWatch) justLost(now time.Duration) bool {
	for zone, since := range z.silentSince {
		if now-since < repairsRestFor && now-z.silentAt[zone] < detect.DeadAfter {
			return true
		}
	}
	return false
}

func (z *zoneWatch) silentWithin(now, d time.Duration) bool {
	for _, at := range z.silentAt {
		if now-at < d {
			return true
		}
	}
	return false
}
