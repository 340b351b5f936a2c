package bench

import "time"

// timetableSlots reach past the delay of an ordinary link.
const timetableSlots = 32

// timetable holds a worker's packets until they leave, in a slot for each tick. It is read
// from end to end, where finding each packet in its own person's link would miss the cache several times.
type timetable struct {
	slots [timetableSlots]slot
	first int           // the slot that is being sent
	at    time.Duration // its time
}

type slot struct {
	departures []departure
	bytes      []byte // of their datagrams
}

// departure is a packet on its way from a link to a relay.
type departure struct {
	leg      *leg
	datagram []byte
	holds    published     // if it is RTP
	left     time.Duration // zero until it has
}

// horizon is the latest time that add takes.
func (t *timetable) horizon() time.Duration { return t.at + (timetableSlots-1)*tick }

// add copies a datagram into the first slot that is not before its time.
func (t *timetable) add(due time.Duration, d departure) {
	ahead := max(0, int((due-t.at+tick-1)/tick))
	s := &t.slots[(t.first+ahead)%timetableSlots]
	start := len(s.bytes)
	s.bytes = append(s.bytes, d.datagram...)
	d.datagram = s.bytes[start:]
	s.departures = append(s.departures, d)
}

// take passes on each departure that is due. Its datagram stays valid until the next add.
func (t *timetable) take(now time.Duration, send func(departure)) {
	for t.at <= now {
		s := &t.slots[t.first]
		for _, d := range s.departures {
			send(d)
		}
		s.departures = s.departures[:0]
		if t.at+tick > now {
			return
		}
		s.bytes = s.bytes[:0]
		t.first, t.at = (t.first+1)%timetableSlots, t.at+tick
	}
}
