// Package channel is a thin control channel beside a connection's media. A browser sees an
// unordered data channel with no retransmissions. Over that, each side repeats what is unconfirmed
// every 40 ms, where TCP and SCTP would wait for a timer that doubles.
//
// From the wire up: records.go is DTLS 1.3, association.go is SCTP, and lane.go is order and repair.
// Nothing here has a socket, clock, lock or goroutine, so a shard can own a Channel.
package channel

import (
	"errors"
	"time"

	"github.com/brightbay/brightrelay/internal/media/unit"
	"github.com/brightbay/brightrelay/internal/transport"
)

// Lane is one order of values. A loss or a backlog in one lane does not delay the other.
type Lane uint8

const (
	// Control carries signalling.
	Control Lane = iota
	// Messages carries the application's messages. Poll it only when the pacer has room.
	Messages
	lanes
)

const (
	// MaxValue is the most that one call of Send or Set takes.
	MaxValue = 64 << 10
	// MaxDatagram is the most that Poll appends.
	MaxDatagram = 1200
)

var (
	// ErrTooLarge refuses a value of over MaxValue.
	ErrTooLarge = errors.New("a value on the control channel has at most 64 KiB")
	// ErrBacklog refuses a value while too many are unconfirmed. The channel goes on.
	ErrBacklog = errors.New("256 KiB wait on the control channel")

	// ErrClosed is the Err of a channel that the peer has ended.
	ErrClosed = errors.New("the peer closed the control channel")
	// ErrViolation is the Err of a channel whose peer broke its rules.
	ErrViolation = errors.New("the peer broke the control channel's rules")
	// ErrKeysSpent is the Err of a channel that has used its keys as often as is safe.
	ErrKeysSpent = errors.New("the control channel's keys are spent")
)

// Drop is why a datagram was ignored, for the caller's counters.
type Drop uint8

// The reasons for a Drop.
const (
	None      Drop = iota
	Handshake      // it belongs to the DTLS handshake
	Malformed
	Unauthentic
	Replayed
	Ended
)

// Channel is one end of a control channel. It belongs to one goroutine at a time.
type Channel struct {
	sealer      sealer
	opener      opener
	association association
	lanes       [lanes]lane
	err         error
}

// New returns the relay's end, which opens the association, or a client's.
// Make only one from the same secrets, or nonces would repeat.
func New(secrets transport.TrafficSecrets, relay bool) *Channel {
	c := &Channel{
		sealer:      newSealer(secrets.Send),
		opener:      newOpener(secrets.Receive),
		association: association{initiates: relay},
	}
	for i := range c.lanes {
		c.lanes[i] = lane{id: Lane(i), repeatEvery: repeatOverUDP, maxFlight: clientFlight}
		if relay {
			c.lanes[i].maxFlight = relayFlight
		}
	}
	// The relay has to ask even if it has nothing to say, or a browser's channel would never open.
	c.lanes[Control].greeting = relay
	return c
}

// SetOverTCP says whether the path is TURN over TCP, which repairs nearly every loss by itself.
func (c *Channel) SetOverTCP(overTCP bool) {
	for i := range c.lanes {
		if c.lanes[i].repeatEvery = repeatOverUDP; overTCP {
			c.lanes[i].repeatEvery = repeatOverTCP
		}
	}
}

// SetSparing says whether bytes matter more than a round trip. A value is then sent again only once a probe has shown it lost.
func (c *Channel) SetSparing(sparing bool) {
	for i := range c.lanes {
		c.lanes[i].sparing = sparing
	}
}

// Send queues a value, which the peer gets once and in order. The Channel keeps the slice, so do not change it.
func (c *Channel) Send(lane Lane, value []byte) error { return c.Set(lane, "", value) }

// Set is Send for state. The peer gets the latest value of a key, and may never get those before it. A key never goes
// back, but its value may overtake others, since it takes the place in line of the one that it replaces.
func (c *Channel) Set(lane Lane, key string, value []byte) error {
	if c.err != nil {
		return c.err
	}
	return c.lanes[lane].out.add(key, value)
}

// Confirmed reports whether the peer has all that was queued on a lane.
func (c *Channel) Confirmed(lane Lane) bool { return len(c.lanes[lane].out.queue) == 0 }

// Err is why the channel has ended, or nil. Values that were not confirmed may then be lost.
func (c *Channel) Err() error { return c.err }

// Due is when Poll next has something for a lane, if nothing else is called before. It may be unit.Never.
func (c *Channel) Due(lane Lane) time.Duration {
	switch {
	case c.err != nil:
		return unit.Never
	case lane == Control && c.association.owes():
		return 0
	case c.association.carries():
		return c.lanes[lane].due()
	case lane == Control && c.association.initiates:
		return c.lanes[lane].repeatAt // which repeats the association's handshake
	}
	return unit.Never
}

// Hurry makes what a lane has yet to have confirmed due at once.
func (c *Channel) Hurry(lane Lane) { c.lanes[lane].hurry() }

// Poll appends a lane's next datagram to dst. Call it until it appends nothing.
// It allocates nothing if dst has room for MaxDatagram.
func (c *Channel) Poll(now time.Duration, lane Lane, dst []byte) []byte {
	if c.Due(lane) > now {
		return dst
	}
	if c.sealer.spent() {
		c.err = ErrKeysSpent
		return dst
	}
	record := len(dst)
	dst = beginRecord(dst)
	packet := len(dst)
	dst = c.association.begin(dst)
	if l, data := &c.lanes[lane], len(dst); !c.association.carries() {
		l.repeated(now)
	} else if l.due() <= now && data-packet <= maxBeforeData {
		dst = c.association.endData(l.appendFrame(now, c.association.beginData(dst)), data)
	}
	endPacket(dst[packet:])
	return c.sealer.seal(dst, record)
}

// Receive takes a DTLS datagram and overwrites it, so give a running handshake its copy first.
// deliver may call Send and Set, and must not keep the value.
func (c *Channel) Receive(datagram []byte, deliver func(Lane, []byte)) (drop Drop) {
	for len(datagram) > 0 {
		var why Drop
		datagram, why = c.receiveRecord(datagram, deliver)
		drop = max(drop, why)
	}
	return drop
}

func (c *Channel) receiveRecord(datagram []byte, deliver func(Lane, []byte)) (rest []byte, _ Drop) {
	if c.err != nil {
		return nil, Ended
	}
	content, kind, rest, drop := c.opener.open(datagram)
	switch {
	case c.opener.spent():
		c.err = ErrKeysSpent
	case drop != None:
	case kind == alertRecord:
		c.err = ErrClosed
	case kind != dataRecord:
		drop = Handshake
	default:
		drop = c.receivePacket(content, deliver)
	}
	return rest, drop
}

func (c *Channel) receivePacket(packet []byte, deliver func(Lane, []byte)) Drop {
	opening := !c.association.established
	drop, err := c.association.receive(packet, func(frame []byte) error {
		if id := Lane(frame[0] & laneBits); id < lanes {
			return c.lanes[id].receive(frame, deliver)
		}
		return nil // a lane of a later version
	})
	if c.err = err; opening && drop == None {
		for i := range c.lanes {
			c.lanes[i].hurry()
		}
	}
	return drop
}
