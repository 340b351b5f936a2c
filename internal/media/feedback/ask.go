package feedback

import (
	"cmp"
	"time"
)

// A browser reports every 62 ms, and never repeats a report that was lost. Chromium also reports at once on
// a packet that asks. On a lossy link that brings word of a loss sooner, and several times over.
// journal/reports-on-request.md has the measurements.
const (
	// askAbove is the loss from which that is worth its bytes. Below it, hardly a repair is late.
	askAbove = 0.04
	// askEvery is the least time between two requests.
	askEvery = 12 * ms
	// mostAsked keeps a report under 200 bytes.
	mostAsked = 128
	// A crowdedQueue on the way back that lasts for crowdedAfter shows reports to be filling an uplink, perhaps one that many share.
	crowdedQueue, crowdedAfter = 30 * ms, 100 * ms
	// Requests then rest for shortestRest, which doubles up to longestRest each time that they soon bring it back.
	shortestRest, longestRest = time.Second, time.Minute
	soon                      = 5 * time.Second
	// For forgetAfter they are then further apart, by the rest over restPerGap, since a crowd that all
	// came back at the full rate would overflow the queue before any of them saw it.
	restPerGap  = 64
	forgetAfter = 30 * time.Second
	// A subscriber who ignores requests also ignores the numbers that they carry, and so seems to lose those packets.
	// Until one has been confirmed they are trialGap apart, and they end after mostTrials.
	trialGap   = 200 * ms
	mostTrials = 15
)

// asking is the state of the requests to one subscriber.
type asking struct {
	nextAt            time.Duration
	queuedSince       time.Duration // or zero
	rest, restedUntil time.Duration
	trials            int
	answered          bool
}

// WatchCrowding follows a report with News from a subscriber whose uplink nothing else measures.
// waited is how long its newest packet waited on the way there.
func (p *Path) WatchCrowding(now, waited time.Duration) {
	a := &p.asking
	if !a.answered || p.lastRTT-waited <= p.leastRTT+crowdedQueue || now < a.restedUntil {
		a.queuedSince = 0
	} else if a.queuedSince = cmp.Or(a.queuedSince, now); now-a.queuedSince > crowdedAfter {
		a.backOff(now)
	}
}

// Ask returns how many numbers the next send should ask to have reported, or zero. That is all
// that no report has covered, so a lost report costs nothing, and those that may still come late. The send must then have the flag Asks.
func (p *Path) Ask(now time.Duration) (count uint16) {
	a := &p.asking
	if now < a.nextAt || p.Down.Share() < askAbove || p.recovering() || !a.answered && a.trials >= mostTrials {
		return 0
	}
	if a.nextAt = now + a.gap(now); !a.answered {
		a.nextAt, a.trials = now+trialGap, a.trials+1
	}
	return uint16(min(p.sends.End()+1-p.unsettled(now), mostAsked))
}

func (a *asking) gap(now time.Duration) time.Duration {
	if now-a.restedUntil > forgetAfter {
		return askEvery
	}
	return askEvery + a.rest/restPerGap
}

func (a *asking) backOff(now time.Duration) {
	if a.rest = min(2*a.rest, longestRest); now-a.restedUntil > soon {
		a.rest = shortestRest
	}
	a.nextAt = now + a.rest
	a.restedUntil = a.nextAt
}
