package recording

import (
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/clienthooks"
	"github.com/brightbay/brightrelay/internal/dataplane/udp"
)

const (
	// pollEvery delays a request for a resend by little of the relay's age limit. See journal/recording.md.
	pollEvery = 20 * time.Millisecond
	// receiveBuffer holds a second of a full room.
	receiveBuffer = 2 << 20
	// maxBatches ends a poll, however fast packets come.
	maxBatches = 32
)

var (
	inboxes  = sync.Pool{New: func() any { return udp.NewInbox() }}
	outboxes = sync.Pool{New: func() any { return udp.NewOutbox() }}
)

// network reads a client's sockets in batches. Nobody waits for what a recorder gets, and waking for each packet would be most of its cost.
// The kernel notes each arrival's time, so the relay sees no delay on the link.
type network struct {
	net.Dialer
	paths       []*socket
	lacksScreen func(member string)
}

// Records makes it a clienthooks.Recorder.
func (*network) Records() {}

// LacksScreen makes it a clienthooks.ScreenWatcher.
func (n *network) LacksScreen(member string) { n.lacksScreen(member) }

var (
	_ clienthooks.Recorder      = (*network)(nil)
	_ clienthooks.ScreenWatcher = (*network)(nil)
)

type socket struct {
	conn  *udp.Conn
	relay netip.AddrPort
	flow  *client.Flow
}

func (n *network) Open(relay netip.AddrPort, flow *client.Flow) (client.Path, error) {
	local := netip.IPv6Unspecified()
	if relay = netip.AddrPortFrom(relay.Addr().Unmap(), relay.Port()); relay.Addr().Is4() {
		local = netip.IPv4Unspecified()
	}
	conn, err := udp.Listen(netip.AddrPortFrom(local, 0), receiveBuffer)
	if err != nil {
		return nil, err
	}
	p := &socket{conn, relay, flow}
	n.paths = append(n.paths, p)
	return p, nil
}

// poll waits for the next beat, which all of a process's lessons share, and does a client's work.
func (n *network) poll(c *client.Client) {
	time.Sleep(pollEvery - client.Now()%pollEvery)
	inbox := inboxes.Get().(*udp.Inbox)
	defer inboxes.Put(inbox)
	for _, p := range n.paths {
		for i, drained := 0, false; i < maxBatches && !drained && p.conn != nil; i++ {
			batch := p.conn.Receive(inbox)
			for _, packet := range batch {
				if packet.From == p.relay {
					p.flow.Receive(packet.Arrival, packet.Data)
				}
			}
			drained = udp.Drained(batch)
		}
	}
	c.Poll(client.Now())
	n.paths = slices.DeleteFunc(n.paths, func(p *socket) bool { return p.conn == nil })
}

func (p *socket) Send(datagram []byte) {
	outbox := outboxes.Get().(*udp.Outbox)
	defer outboxes.Put(outbox)
	outbox.Add(datagram, p.relay, 0)
	p.conn.Send(outbox)
}

func (p *socket) Close() {
	_ = p.conn.Close() // nothing waits to be sent
	p.conn = nil
}
