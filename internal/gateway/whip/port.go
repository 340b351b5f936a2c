// Package whip ends the WebRTC connection of a source that publishes by WHIP (RFC 9725), such as OBS or
// ffmpeg. It repairs what it can, and gives its caller frames that can be decoded. See journal/whip.md.
package whip

import (
	"bytes"
	"errors"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"sync"

	"github.com/brightbay/brightrelay/internal/transport"
)

const (
	// mostAddresses is how many of a source's proved addresses are remembered.
	mostAddresses = 8
	// largestDatagram is more than any path carries. A longer one is cut, and fails its authentication.
	largestDatagram = 9000
	socketBuffer    = 4 << 20
)

// Port is the one UDP socket of all sources.
type Port struct {
	socket   *net.UDPConn
	identity *transport.Identity
	workers  *transport.Workers

	mu        sync.Mutex
	byUfrag   map[string]*Session
	byAddress map[netip.AddrPort]*Session
}

// NewPort serves a socket until that is closed.
func NewPort(socket *net.UDPConn) (*Port, error) {
	identity, err := transport.NewIdentity()
	if err != nil {
		return nil, err
	}
	_ = socket.SetReadBuffer(socketBuffer) // the system may give less, which costs resends
	p := &Port{
		socket: socket, identity: identity, workers: transport.NewWorkers(runtime.GOMAXPROCS(0)),
		byUfrag: map[string]*Session{}, byAddress: map[netip.AddrPort]*Session{},
	}
	go p.read()
	return p, nil
}

func (p *Port) read() {
	var responder transport.Responder
	for buffer := make([]byte, largestDatagram); ; {
		size, from, err := p.socket.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		datagram, from := buffer[:size], netip.AddrPortFrom(from.Addr().Unmap(), from.Port())
		p.mu.Lock()
		s := p.byAddress[from]
		if transport.Classify(datagram) == transport.STUN {
			s = p.answerCheck(&responder, datagram, from)
		}
		p.mu.Unlock()
		if s != nil {
			select {
			case s.inbound <- bytes.Clone(datagram):
			default: // one source's flood holds up no other
			}
		}
	}
}

// answerCheck returns the session that should hear of a check.
func (p *Port) answerCheck(responder *transport.Responder, check []byte, from netip.AddrPort) *Session {
	ufrag, _ := responder.Parse(check)
	s := p.byUfrag[string(ufrag)]
	if s == nil {
		return nil
	}
	reply, verdict := responder.Reply(s.ice, from)
	if verdict == transport.Unsigned {
		return nil
	}
	if p.send(reply, from); verdict == transport.Refused {
		return nil
	}
	s.addresses = append(slices.DeleteFunc(s.addresses, func(a netip.AddrPort) bool { return a == from }), from)
	if p.byAddress[from] = s; len(s.addresses) > mostAddresses {
		p.forget(s, s.addresses[0])
		s.addresses = slices.Delete(s.addresses, 0, 1)
	}
	if verdict == transport.Nominated || s.remote.Load() == nil {
		s.remote.Store(&from)
	}
	// The first check that a session gets starts DTLS. Until GStreamer has nominated, it would lose its reply, and wait seconds to repeat it.
	if s.nominated = s.nominated || verdict == transport.Nominated; !s.nominated && !s.offer.StartsDTLS {
		return nil
	}
	return s
}

func (p *Port) send(datagram []byte, to netip.AddrPort) {
	_, _ = p.socket.WriteToUDPAddrPort(datagram, to) // a failure is a loss
}

func (p *Port) forget(s *Session, address netip.AddrPort) {
	if p.byAddress[address] == s {
		delete(p.byAddress, address)
	}
}

func (p *Port) add(s *Session) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.byUfrag[s.ice.Ufrag] = s
}

func (p *Port) remove(s *Session) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.byUfrag, s.ice.Ufrag)
	for _, address := range s.addresses {
		p.forget(s, address)
	}
}
