package client

import (
	"bytes"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/clienthooks"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/dataplane/turn/turnclient"
	"github.com/brightbay/brightrelay/internal/transport"
)

const (
	// Checks go out at a browser's pace: quickly until the first reply, and then to keep consent.
	connectingCheck, consentCheck = 50 * time.Millisecond, 2500 * time.Millisecond
	// retryCheck follows one that got no reply. At 15% loss each way, six at the usual pace are all lost too often.
	retryCheck = 900 * time.Millisecond
	// deadAfter spans enough checks that loss alone never ends a connection.
	deadAfter = 15 * time.Second
)

var errSilent = errors.New("no UDP packet came from the relay for " + deadAfter.String())

// Flow is the UDP traffic between a client and one media address of a relay.
// Its methods belong to the goroutine that calls Poll.
type Flow struct {
	connection *connection
	path       Path
	inspector  clienthooks.Inspector // the same, if it is one
}

// Receive takes a datagram from the relay, and when it arrived. It may overwrite it.
func (f *Flow) Receive(arrival time.Duration, datagram []byte) {
	c := f.connection
	if f.path == nil {
		return
	}
	switch transport.Classify(datagram) {
	case transport.STUN:
		if transport.IsReply(datagram, c.relayICE) {
			c.choose(f)
			c.lastHeard = max(c.lastHeard, arrival)
			if c.secured() || !c.hadChoice { // or else the relay may yet lack the nomination
				c.checkDue = max(c.checkDue, c.lastCheck+consentCheck)
			}
		} else if reply := transport.AnswerProbe(datagram, c.local.ICE); reply != nil {
			f.path.Send(reply)
		}
	case transport.DTLS:
		// The relay sends its handshake by the way that it has chosen, and that may beat its reply.
		c.choose(f)
		if c.handshake != nil {
			c.handshake.Receive(datagram)
		}
		if c.channel != nil {
			c.client.now = max(c.client.now, arrival)
			c.channel.Receive(datagram, c.receiveValue)
		}
	case transport.RTP, transport.RTCP:
		c.receive(arrival, datagram)
	case transport.Unknown:
	}
}

func (f *Flow) receiveOpened(arrival time.Duration, plain []byte, index uint64) {
	if c := f.connection; f.path != nil && !c.closed {
		c.startMedia()
		c.take(arrival, plain, c.receiver.AcceptRTP(plain, index))
	}
}

// Relay is the name of the node at the other end.
func (f *Flow) Relay() string { return f.connection.relay }

func (f *Flow) close() {
	f.path.Close()
	f.path = nil
}

// openFlows starts to try each of the relay's addresses.
func (c *connection) openFlows(candidates []netip.AddrPort) error {
	failures := errors.New("no way to any of the relay's media addresses")
	c.delivery = delivery{candidates: candidates, viaTURN: c.wantsTURN(), heardAt: c.client.now}
	for _, candidate := range candidates {
		flow := &Flow{connection: c}
		path, err := c.openPath(candidate, flow)
		if err != nil {
			failures = fmt.Errorf("%w; %w", failures, err)
			continue
		}
		if flow.inspector, _ = path.(clienthooks.Inspector); flow.inspector != nil {
			flow.inspector.Publishes(c.tracks)
		}
		flow.path = path
		c.flows = append(c.flows, flow)
	}
	if len(c.flows) == 0 {
		return failures
	}
	c.hadChoice = len(c.flows) > 1
	return nil
}

func (c *connection) openPath(relay netip.AddrPort, flow *Flow) (Path, error) {
	client := c.client
	if tunneller, ok := client.network.(clienthooks.Tunneller); ok {
		tunneller.OfferedTURN(c.servers)
	}
	if !c.delivery.viaTURN {
		return client.network.Open(relay, flow)
	}
	return turnclient.Open(turnclient.Config{
		Servers: c.servers, Peer: relay, Dial: client.network.DialContext, TLS: client.config.TLS,
		Receive: func(datagram []byte) { client.post(flow, datagram) },
		Failed: func(err error) {
			client.mail.Post(func() {
				if len(c.flows) == 1 && c.flows[0] == flow { // or another address may still work
					c.fail(err)
				}
			})
		},
	})
}

// growBond takes the servers of an offer, which has them only to ask for more connections to TURN.
func (c *connection) growBond(servers []protocol.ICEServer) {
	for _, f := range c.flows {
		if bond, ok := f.path.(interface{ Grow([]protocol.ICEServer) }); ok && len(servers) > 0 {
			bond.Grow(servers)
		}
	}
}

// post hands a datagram that has just arrived to the goroutine that calls Poll.
func (c *Client) post(flow *Flow, datagram []byte) {
	arrival, kept := Now(), bytes.Clone(datagram)
	c.mail.Post(func() { flow.Receive(arrival, kept) })
}

// choose keeps the first flow that works, and nominates it. Until then, the relay may have taken another.
func (c *connection) choose(chosen *Flow) {
	if len(c.flows) > 1 && chosen != nil {
		defer c.sendCheck(c.client.now)
	}
	c.flows = slices.DeleteFunc(c.flows, func(f *Flow) bool {
		if f != chosen {
			f.close()
		}
		return f != chosen
	})
}

func (c *connection) send(datagram []byte) {
	for _, f := range c.flows {
		f.path.Send(datagram)
	}
}

// keepAlive sends the connectivity check that is due, and gives up a dead connection.
func (c *connection) keepAlive(now time.Duration) {
	if now-c.lastHeard > deadAfter {
		c.fail(errSilent)
		return
	}
	c.sendCheck(now)
	c.checkDue = now + retryCheck
	if !c.secured() {
		// Slow down as a browser does, in case the relay is the one who is busy.
		c.checkDue = now + min(consentCheck, max(connectingCheck, (now-c.lastHeard)/10))
	}
}

func (c *connection) sendCheck(now time.Duration) {
	check := transport.NewCheck
	if len(c.flows) > 1 {
		check = transport.NewTrialCheck
	}
	c.send(check(c.local.ICE, c.relayICE))
	c.lastCheck = now
}
