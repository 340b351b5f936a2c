package bwe

import (
	"time"

	"github.com/brightbay/brightrelay/internal/media/unit"
)

const (
	// A rate rests on leastTrain bytes, which a first keyframe has. The sums are halved at trainMemory.
	leastTrain  = 8_000
	trainMemory = 80_000
	// After a fall they are also halved at trainSpan on the wire, or a link that is back would be believed slow for seconds.
	trainSpan = 100 * ms
	// longestOnWire is a full packet's time on a link of 100 kbit/s. A longer gap is a stall.
	longestOnWire = 100 * ms
)

// trainMeter measures a link's own rate, whatever the media's. A sender's frames leave in bursts,
// and a packet that has caught up with the one ahead arrives its own time on the wire behind it.
type trainMeter struct {
	train                 stretch
	lastSent, lastArrival time.Duration
	lastWaited            time.Duration
	measuredAt, halvedAt  time.Duration
	fallen                bool
}

// add takes a packet, and how long it took beyond the least delay.
func (m *trainMeter) add(sent, arrived, waited time.Duration, size int) {
	sending, arriving := sent-m.lastSent, arrived-m.lastArrival
	if sending >= 0 && sending <= m.lastWaited && arriving >= 0 && arriving < longestOnWire {
		if m.train.bytes > trainMemory || m.fallen && m.train.arriving > trainSpan && m.train.bytes > 2*leastTrain {
			m.halve(arrived)
		}
		m.train.add(size, sending, arriving)
		m.measuredAt = arrived
	}
	m.lastSent, m.lastArrival, m.lastWaited = sent, arrived, waited
}

func (m *trainMeter) halve(now time.Duration) {
	m.train.halve()
	m.halvedAt = now
}

// lapse takes the rate that arrives with no queue, or zero. On a link that is back few packets catch up, so new trains would not displace the old.
func (m *trainMeter) lapse(now time.Duration, unqueued unit.Rate) {
	switch rate := m.rate(now); {
	case rate > 0 && unqueued > rate*liftedAt:
		m.train = stretch{}
	case !m.fallen:
		m.halvedAt = now
	case now-m.halvedAt > growthRamp/2:
		m.halve(now)
	}
}

// addReported is add for a downlink that moves. follows says that no packet was lost just before this one.
func (m *trainMeter) addReported(sent, arrived, waited time.Duration, size int, follows bool) {
	if m.fallen = true; !follows {
		m.lastWaited = -1
	}
	m.add(sent, arrived, waited, size)
}

// restart forgets all but a rate that was measured otherwise.
func (m *trainMeter) restart(rate unit.Rate) {
	m.train = stretch{bytes: leastTrain, arriving: time.Duration(leastTrain / rate.BytesIn(time.Second) * float64(time.Second))}
}

// rate is zero while it is unknown.
func (m *trainMeter) rate(now time.Duration) unit.Rate {
	if m.train.bytes < leastTrain || m.train.arriving <= 0 || now-m.measuredAt > limitMemory {
		return 0
	}
	return unit.RateOf(m.train.bytes, m.train.arriving)
}
