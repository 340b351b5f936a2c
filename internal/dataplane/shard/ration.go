package shard

import (
	"bytes"
	"time"
)

// A rationed handshake sends a flight once in rationedFlightEvery. Its datagrams follow each other within flightTakes.
const rationedFlightEvery, flightTakes = 450 * time.Millisecond, 50 * time.Millisecond

// SetRationed says whether the relay's network is so full that it must leave out the packets that are only a precaution.
func (e *Engine) SetRationed(rationed bool) { e.rationed.Store(rationed) }

// flightRation thins out the copies and repeats of one handshake.
type flightRation struct {
	began time.Duration
	last  []byte
}

func (r *flightRation) allows(now time.Duration, datagram []byte) bool {
	if now-r.began >= rationedFlightEvery {
		*r = flightRation{began: now}
	}
	if now-r.began > flightTakes || bytes.Equal(datagram, r.last) {
		return false
	}
	r.last = datagram
	return true
}
