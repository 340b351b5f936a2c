package capacity

import (
	"math"
	"time"

	"github.com/brightbay/brightrelay/internal/media"
)

const (
	// MbitPerStream is what admission books: 1.78 for a video with its sound, headers and repairs, and some space below cutAbove.
	MbitPerStream = 2
	// Video is cut above one share of the bandwidth, and comes back below another.
	cutAbove, refillBelow = 0.95, 0.85
	// sentOver outlasts the keyframes of a takeover.
	sentOver = time.Second
	// Rationing gets rationsFor to clear a queue, unless that is urgentQueue: two of those in a row nearly depose the store's leader.
	rationsFor, urgentQueue = time.Second, 300 * time.Millisecond
	// Behind such a queue a relay gives up queueCut of its traffic in each second, and in proportion behind others.
	queueCut = 0.5
	// It takes back firstRefill in each second, and half as much each time that the queue returns within returnsWithin of having it all.
	firstRefill, slowestRefill, returnsWithin = 0.4, 0.1, 2 * time.Second
	// What the same lessons want varies by this share.
	wantedVaries = 0.1
	// headerBytes are those of UDP, IPv4 and Ethernet.
	headerBytes = 8 + 20 + 38
)

// Unevenness is how many streams more than its share a relay may get of a dead neighbour's, since lessons do not split:
// one class of eight, or an eighth of a small relay.
func Unevenness(capacity int) int { return min(capacity/8, 56) }

// Network is what an operator has stated of a relay's. Zero is no bound.
type Network struct {
	Streams       int
	BitsPerSecond float64
}

// Traffic is in outgoing streams' worth of video and sound.
type Traffic struct {
	Wanted, Carried float64
	BitsPerSecond   float64
}

// TrafficOf describes some rooms, which have sent so much in a time.
func TrafficOf(rooms []Room, packets, bytes uint64, elapsed time.Duration) Traffic {
	t := Traffic{BitsPerSecond: 8 * float64(bytes+headerBytes*packets) / elapsed.Seconds()}
	for i := range rooms {
		t.Wanted, t.Carried = t.Wanted+rooms[i].Loads[media.AllVideo].Out, t.Carried+rooms[i].Carried().Streams
	}
	return t
}

// Valve keeps a relay's traffic within its Network, and within what that turns out to carry.
type Valve struct {
	Network
	// Queue is the one that the traffic keeps standing, if any.
	Queue time.Duration
	// Brimful says that the present traffic has lately filled the network.
	Brimful bool

	queuedFor             time.Duration // without a break
	givenUp               float64       // for that, as a share of what is wanted
	refill                float64
	doubtedFor            time.Duration // what is left of returnsWithin
	wanted, carried, sent float64       // means
	allowed               float64       // in streams, by the bandwidth
	at                    time.Duration
}

// Opening takes the traffic of all shards, and returns the share of what is wanted that each may send.
func (v *Valve) Opening(now time.Duration, t Traffic) float64 {
	elapsed := min(now-v.at, sentOver)
	v.at = now
	approach(&v.carried, t.Carried, elapsed, sentOver)
	approach(&v.sent, t.BitsPerSecond, elapsed, sentOver)
	most := math.Inf(1)
	if v.BitsPerSecond > 0 && v.sent > 0 && v.carried > 0 {
		fits := v.BitsPerSecond * v.carried / v.sent
		if v.allowed == 0 || v.allowed >= t.Wanted {
			v.allowed = cutAbove * fits
		}
		v.allowed = min(max(v.allowed, refillBelow*fits), cutAbove*fits)
		most = v.allowed
	}
	if v.Streams > 0 { // so little more lowers every rate a little, which does less harm than a pause
		most = min(most, float64(v.Streams+Unevenness(v.Streams)))
	}
	v.followGrowth(elapsed, t.Wanted)
	if v.followQueue(elapsed); t.Wanted <= most {
		return 1 - v.givenUp
	}
	return min(most/t.Wanted, 1-v.givenUp)
}

// followGrowth gives up what a dead neighbour's lessons add to a brimful network, and leaves it to the refill.
// Sent at once, it would make a long queue before any heartbeat had shown one, and the remaining takeovers would wait behind that.
func (v *Valve) followGrowth(elapsed time.Duration, wanted float64) {
	approach(&v.wanted, wanted, elapsed, sentOver)
	if usual := (1 + wantedVaries) * v.wanted; v.Brimful && wanted > usual {
		if v.givenUp == 0 && v.doubtedFor <= 0 {
			v.refill = firstRefill
		}
		v.givenUp, v.wanted = 1-(1-v.givenUp)*usual/wanted, wanted/(1+wantedVaries)
	}
}

func (v *Valve) followQueue(elapsed time.Duration) {
	if v.Queue == 0 {
		if v.givenUp == 0 {
			v.doubtedFor -= elapsed
		}
		v.queuedFor, v.givenUp = 0, max(0, v.givenUp-v.refill*elapsed.Seconds())
		return
	}
	if v.queuedFor == 0 {
		if v.refill = max(v.refill/2, slowestRefill); v.doubtedFor <= 0 {
			v.refill = firstRefill
		}
	}
	if v.queuedFor += elapsed; v.queuedFor > rationsFor || v.Queue >= urgentQueue || v.givenUp > 0 {
		v.givenUp, v.doubtedFor = min(1, v.givenUp+queueCut*elapsed.Seconds()*float64(v.Queue)/float64(urgentQueue)), returnsWithin
	}
}

// HoldTo raises the Held of a shard's rooms, by the same ladder as for CPU, until they send at most so many streams' worth.
func HoldTo(streams float64, rooms []Room) {
	for i := range rooms {
		streams -= rooms[i].Loads[media.NoVideo].Out
	}
	out := func(r *Room, limit media.VideoLimit) float64 { return r.Loads[max(limit, r.Held)].Out }
	climb(streams, rooms, out, func(r *Room, limit media.VideoLimit) { r.Held = limit })
}
