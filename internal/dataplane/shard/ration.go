package shard

import (
	"bytes"
	"time"
)

const (
	// rationedEvery is the least time between a session's flights, its replies to checks, and its frames of signalling.
	// Behind a long queue both ends repeat those many times before the first can arrive.
	rationedEvery = 450 * time.Millisecond
	// The datagrams of one flight follow each other within flightTakes.
	flightTakes = 50 * time.Millisecond
)

// SetRationed says whether the relay's network is so full that it must leave out the packets that are only a precaution.
func (e *Engine) SetRationed(rationed bool) (was bool) { return e.rationed.Swap(rationed) }

// SetQueue says for how long the relay's media holds up its packets to other nodes. It gives up more video for as long as that lasts.
// Brimful is as in capacity.Valve.
func (e *Engine) SetQueue(queue time.Duration, brimful bool) {
	e.estimating.Lock()
	defer e.estimating.Unlock()
	e.valve.Queue, e.valve.Brimful = queue, brimful
}

// ration holds when a session last sent a flight and a reply while the network was full.
type ration struct {
	flightAt, repliedAt time.Duration
	lastDatagram        []byte
}

func (r *ration) allowsFlight(now time.Duration, datagram []byte) bool {
	if now-r.flightAt >= rationedEvery {
		r.flightAt, r.lastDatagram = now, nil
	}
	if now-r.flightAt > flightTakes || bytes.Equal(datagram, r.lastDatagram) {
		return false
	}
	r.lastDatagram = datagram
	return true
}

func (r *ration) allowsReply(now time.Duration) bool {
	if now-r.repliedAt < rationedEvery {
		return false
	}
	r.repliedAt = now
	return true
}
