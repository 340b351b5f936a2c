package meter

import "time"

const (
	// InitialRTT is what browsers assume before they have measured.
	InitialRTT = 100 * time.Millisecond
	// A sample of the round trip includes the wait for a report's timer, so low ones are believed sooner.
	fallingGain, risingGain = 1.0 / 4, 1.0 / 16
)

// Link is the model of the way to one peer and back. Repair in both directions goes by it.
type Link struct {
	rtt Average
	// Down is of what the peer is sent, Up of what it publishes, and Feedback of its reports on Down.
	Down, Up, Feedback Loss
}

// NewLink returns one of which nothing has been measured.
func NewLink() Link { return Link{rtt: Average{Mean: float64(InitialRTT)}} }

// RTT is the round trip.
func (l *Link) RTT() time.Duration { return time.Duration(l.rtt.Mean) }

// AddRTT takes a sample of it.
func (l *Link) AddRTT(sample time.Duration) {
	gain := risingGain
	if sample < l.RTT() {
		gain = fallingGain
	}
	l.rtt.Blend(float64(sample), gain)
}

// Roll takes in the losses that were added. Call it at each upkeep.
func (l *Link) Roll() {
	l.Down.roll()
	l.Up.roll()
	l.Feedback.roll()
}
