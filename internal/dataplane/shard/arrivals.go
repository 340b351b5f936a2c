package shard

import (
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/prefetch"
	"github.com/brightbay/brightrelay/internal/dataplane/tunnel"
	"github.com/brightbay/brightrelay/internal/dataplane/udp"
	"github.com/brightbay/brightrelay/internal/media"
	"github.com/brightbay/brightrelay/internal/transport"
)

// A tick finds each room's state out of the cache. So media waits in its inbox for its room's turn,
// and the room then receives and sends back to back: journal/room-order.md.

// maxInboxes hold what a full shard receives in one tick.
const maxInboxes = 16

// arrival is a media packet that is still encrypted.
type arrival struct {
	session *Session
	packet  *udp.Packet
	kind    transport.Kind
	entered tunnel.Arrival
}

// deliver gives a room the media that waits for it, in the order of arrival. Anything else
// that comes for one of its sessions must call it first, so as not to overtake.
func (r *Room) deliver() {
	for i, a := range r.arrivals {
		if i+1 < len(r.arrivals) {
			prefetch.Slice(r.arrivals[i+1].packet.Data)
		}
		a.session.handleMedia(a.packet, a.kind, a.entered)
	}
	clear(r.arrivals)
	r.arrivals = r.arrivals[:0]
}

func (s *shard) deliverAll() {
	for _, room := range s.active {
		room.deliver()
	}
}

// freeInbox returns an inbox in which no media waits.
func (s *shard) freeInbox() *udp.Inbox {
	if s.inboxesUsed == maxInboxes {
		s.deliverAll()
		s.inboxesUsed = 0
	}
	if s.inboxesUsed == len(s.inboxes) {
		s.inboxes = append(s.inboxes, udp.NewInbox())
	}
	s.inboxesUsed++
	return s.inboxes[s.inboxesUsed-1]
}

// countTick counts a late tick as two, so that no room rests through it.
func (s *shard) countTick(now time.Duration) {
	if s.ticks++; now-s.tickedAt > 3*media.TickInterval/2 {
		s.ticks++
	}
	s.tickedAt = now
}

// rests reports whether this tick passes the room by. The next one never does.
func (s *shard) rests(r *Room) bool { return r.restsIn == s.ticks }
