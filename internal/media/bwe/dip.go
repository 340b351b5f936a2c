package bwe

import (
	"time"

	"github.com/brightbay/brightrelay/internal/media/unit"
)

const (
	// scatteredLoss is more runs of loss than a link that loses in bursts has.
	scatteredLoss = 0.05
	// A connection dips in its first youngFor, at most once in a dipPeriod.
	youngFor  = 10 * time.Second
	dipPeriod = 2 * time.Second
	// A dip sends dipGain of the media for dipLength. The backlog that it leaves is soon made up.
	dipLength = 400 * ms
	dipGain   = 0.4
)

// dip is for a call that begins behind a full queue, and so takes the queue for
// its link's own delay. Scattered loss is the only sign. All young connections that
// see it, on any relay, slow down at the same time of day, which drains the queue and shows it.
type dip struct {
	startedAt time.Duration
	period    time.Duration
	due       bool
	until     time.Duration
}

// observe follows a report. scattered says that loss has lately been so.
func (d *dip) observe(now, timeOfDay time.Duration, scattered bool) {
	if d.startedAt == 0 {
		d.startedAt = now
	}
	d.due = (d.due || scattered) && now-d.startedAt < youngFor
	if period := timeOfDay / dipPeriod; period != d.period {
		if d.due {
			d.until = now + dipLength
		}
		d.period, d.due = period, false
	}
}

// Dipping reports whether the pace should be held to DipPace.
func (e *Estimator) Dipping(now time.Duration) bool { return now < e.dip.until }

// DipPace is the pace for this media in a dip.
func DipPace(demand unit.Rate) unit.Rate { return demand.Times(dipGain) }
