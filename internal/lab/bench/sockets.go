package bench

import (
	"net/netip"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/udp"
	"github.com/brightbay/brightrelay/internal/lab/link"
	"github.com/brightbay/brightrelay/internal/transport"
)

const (
	// socketBuffer outlasts any stall that a run could survive.
	socketBuffer = 4 << 20
	// quarantine keeps a closed leg's address, and its tap, until the relay has surely forgotten it.
	quarantine = transport.ConsentTimeout + 5*time.Second
)

// sockets are one worker's UDP sockets. A relay tells connections apart by their
// source address, so a socket carries one leg for each media address of the cluster.
type sockets struct {
	all    []*socket
	poller *udp.Poller
	inbox  *udp.RunInbox
	outbox *udp.Outbox
	opened []byte // for decrypting at the tap

	remotes map[netip.AddrPort]*remote
	retired link.DelayLine[binding]
	filling *udp.Conn   // whose packets are in the outbox
	sent    []departure // that the taps have yet to see
}

type socket struct {
	conn *udp.Conn
	legs map[netip.AddrPort]*leg
}

// remote knows which sockets have no leg to one media address.
type remote struct {
	freed []*socket
	next  int // in all; no socket from here on has had one
}

type binding struct {
	socket *socket
	relay  netip.AddrPort
}

func newSockets(inbox *udp.RunInbox) (*sockets, error) {
	poller, err := udp.NewPoller()
	return &sockets{
		poller: poller, inbox: inbox, outbox: udp.NewOutbox(),
		opened: make([]byte, udp.MaxDatagram+1), remotes: map[netip.AddrPort]*remote{},
	}, err
}

// bind gives a leg a source address that is new to its relay.
func (s *sockets) bind(l *leg) error {
	r := s.remotes[l.relay]
	if r == nil {
		r = &remote{}
		s.remotes[l.relay] = r
	}
	for len(r.freed) == 0 {
		if r.next == len(s.all) {
			if err := s.open(l.relay.Addr()); err != nil {
				return err
			}
		}
		if socket := s.all[r.next]; socket.conn.Addr().Addr() == localFor(l.relay.Addr()) {
			r.freed = append(r.freed, socket)
		}
		r.next++
	}
	l.socket, r.freed = r.freed[0], r.freed[1:]
	l.socket.legs[l.relay] = l
	return nil
}

// localFor keeps a run on loopback from listening anywhere else.
func localFor(relay netip.Addr) netip.Addr {
	switch {
	case relay.IsLoopback() && relay.Is4():
		return netip.AddrFrom4([4]byte{127, 0, 0, 1})
	case relay.IsLoopback():
		return netip.IPv6Loopback()
	case relay.Is4():
		return netip.IPv4Unspecified()
	default:
		return netip.IPv6Unspecified()
	}
}

func (s *sockets) open(relay netip.Addr) error {
	conn, err := udp.Listen(netip.AddrPortFrom(localFor(relay), 0), socketBuffer)
	if err != nil {
		return err
	}
	conn.TakeRuns()
	s.all = append(s.all, &socket{conn: conn, legs: map[netip.AddrPort]*leg{}})
	return s.poller.Add(conn, len(s.all)-1)
}

// retire frees a binding for another leg, in time.
func (s *sockets) retire(now time.Duration, b binding) { s.retired.Push(now+quarantine, b) }

// receive passes every waiting datagram to its leg, and counts them.
func (s *sockets) receive(now time.Duration) (count int) {
	s.tapSent()
	for b, _, ok := s.retired.Pop(now); ok; b, _, ok = s.retired.Pop(now) {
		delete(b.socket.legs, b.relay)
		s.remotes[b.relay].freed = append(s.remotes[b.relay].freed, b.socket)
	}
	for _, index := range s.poller.Ready() {
		socket := s.all[index]
		for drained := false; !drained; {
			var batch []udp.Packet
			batch, drained = socket.conn.ReceiveRuns(s.inbox)
			for i := range batch {
				if l := socket.legs[batch[i].From]; l != nil {
					l.fromRelay(batch[i].Arrival, batch[i].Data, socket)
				}
			}
			count += len(batch)
		}
	}
	return count
}

// send queues a datagram until the next flush.
func (s *sockets) send(d departure) {
	l := d.leg
	if s.filling != l.socket.conn || s.outbox.Full() {
		s.flush()
	}
	s.filling = l.socket.conn
	s.outbox.Add(d.datagram, l.relay, 0)
	s.sent = append(s.sent, d)
}

// flush sends what is queued. The tap takes the end of the system call as the
// time of arrival: on loopback no packet reaches the relay later than that, so a
// stall of this thread can make a resend look younger, but never older.
func (s *sockets) flush() {
	if s.filling == nil {
		return
	}
	s.filling.Send(s.outbox)
	s.filling = nil
	left := udp.Now()
	for i := len(s.sent) - 1; i >= 0 && s.sent[i].left == 0; i-- {
		s.sent[i].left = left
	}
}

// tapSent shows the taps what has left. It must come before they see the relays' copies.
func (s *sockets) tapSent() {
	for _, d := range s.sent {
		d.leg.tap.toRelay(d.left, d.datagram, d.holds)
	}
	s.sent = s.sent[:0]
}

// drops counts the packets that the kernel lost on the harness's side.
func (s *sockets) drops() uint64 {
	drops := s.outbox.Stats.Failed
	for _, socket := range s.all {
		drops += socket.conn.KernelDrops()
	}
	return drops
}

func (s *sockets) close() {
	for _, socket := range s.all {
		_ = socket.conn.Close() // nothing is buffered
	}
	_ = s.poller.Close()
}
