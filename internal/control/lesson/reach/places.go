package reach

import "encoding/binary"

// A queue at leastPlaces or more is the relay's own, also if its heartbeats go round it. Many places share a slot.
const leastPlaces, slotBits = 16, 6

// places gives each site one voice, so that a school's full link does not pass for the relay's.
type places [1 << slotBits]struct{ reporting, queued int32 }

func (p *places) add(address Address, queued bool) {
	if address == (Address{}) {
		return
	}
	place := binary.BigEndian.Uint64(address[:]) >> 16 // a school has one /48
	if place == 0 {
		place = uint64(binary.BigEndian.Uint32(address[12:]))
		if !private(place) { // or a pool of public addresses in one /24
			place >>= 8
		}
	}
	const golden = 0x9e3779b97f4a7c15 // it spreads neighbouring addresses evenly
	slot := &p[place*golden>>(64-slotBits)]
	if slot.reporting++; queued {
		slot.queued++
	}
}

// private reports whether an IPv4 address is one of RFC 1918. A lesson imports nothing from net.
func private(ip uint64) bool {
	return ip>>24 == 10 || ip>>20 == 172<<4|1 || ip>>16 == 192<<8|168
}

// queued is the share of the places that report a queue.
func (p *places) queued() (share float64, count int) {
	for _, slot := range p {
		if slot.reporting > 0 {
			share, count = share+float64(slot.queued)/float64(slot.reporting), count+1
		}
	}
	return share / float64(max(count, 1)), count
}
