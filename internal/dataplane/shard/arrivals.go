package shard

import (
	"net/netip"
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

// inbox is one batch of datagrams, with a place in line for each.
type inbox struct {
	*udp.Inbox
	arrivals [udp.InboxSize]arrival
}

// arrival is a media packet that is still encrypted.
type arrival struct {
	session *Session
	packet  udp.Packet
	kind    transport.Kind
	entered tunnel.Arrival
}

// turn is all that a tick needs of an active room. Turns lie side by side, so that packets
// are sorted and rooms are passed by without a look at any room or session.
type turn struct {
	*Room
	media    *media.Room
	arrivals []*arrival
	state    prefetch.List // as of the last sweep
	timers   prefetch.List // the part of it that a turn with nothing to do reads
	restsIn  int           // the tick that passes it by
}

// holder is whose an address is.
type holder struct {
	session *Session
	room    *Room
	turn    int // as last found; rooms move up when one before them ends
}

// turnOf returns that of an address's room, or nil if it gets none.
func (s *shard) turnOf(addr netip.AddrPort, h holder) *turn {
	if h.turn >= len(s.active) || s.active[h.turn].Room != h.room {
		if h.room.peers == 0 {
			return nil
		}
		h.turn = h.room.turn
		s.byAddr[addr] = h
	}
	return &s.active[h.turn]
}

func (t *turn) deliver() {
	for i, a := range t.arrivals {
		if i+1 < len(t.arrivals) {
			prefetch.Slice(t.arrivals[i+1].packet.Data)
		}
		a.session.handleMedia(&a.packet, a.kind, a.entered)
		a.session = nil
	}
	t.arrivals = t.arrivals[:0]
}

// deliver gives a room the media that waits for it, in the order of arrival. Anything else
// that comes for one of its sessions must call it first, so as not to overtake.
func (r *Room) deliver() {
	if r.peers > 0 {
		r.shard.active[r.turn].deliver()
	}
}

func (s *shard) deliverAll() {
	for i := range s.active {
		s.active[i].deliver()
	}
}

// freeInbox returns an inbox in which no media waits.
func (s *shard) freeInbox() *inbox {
	if s.inboxesUsed == maxInboxes || s.conn.Overdrawn() {
		s.deliverAll()
		s.conn.Return(s.conn.Loan())
		s.releaseInboxes(false)
	}
	next := s.inboxesHeld + s.inboxesUsed
	if next == len(s.inboxes) {
		s.inboxes = append(s.inboxes, &inbox{Inbox: udp.NewInbox()})
	}
	s.inboxesUsed++
	return s.inboxes[next]
}

// releaseInboxes frees those of the tick before, and this tick's too unless media still waits in them.
func (s *shard) releaseInboxes(mediaWaits bool) {
	if !mediaWaits {
		s.inboxesUsed = 0
	}
	for i := range s.inboxesUsed {
		s.inboxes[i], s.inboxes[s.inboxesHeld+i] = s.inboxes[s.inboxesHeld+i], s.inboxes[i]
	}
	s.inboxesHeld, s.inboxesUsed = s.inboxesUsed, 0
}

// countTick counts a late tick as two, so that no room rests through it.
func (s *shard) countTick(now time.Duration) {
	if s.ticks++; now-s.tickedAt > 3*media.TickInterval/2 {
		s.ticks++
	}
	s.tickedAt = now
}

// rests reports whether this tick passes the room by. The next one never does.
func (s *shard) rests(t *turn) bool { return t.restsIn == s.ticks }
