package cluster

import (
	"net"
	"net/netip"
	"sync"
	"time"
)

// The kernel holds each datagram for a machine that is switched off for 3 s, while it asks for that machine's
// address, and charges it to the socket. A full socket blocks the sender, whose live peers then find it dead.
const (
	// outletBytes is asked for. The kernel may grant less.
	outletBytes = 4 << 20
	// heldBytes is more than waits for a network card, so from there on the kernel is holding datagrams.
	heldBytes = 16 << 10
	// A peer that has sent nothing for silentAfter then gets one datagram in as long.
	silentAfter = time.Second
)

// outlet sends datagrams to peers. It never blocks, and keeps a part of the socket for the peers that are heard.
type outlet struct {
	socket *net.UDPConn

	mu              sync.Mutex
	heardAt, sentAt map[string]time.Time // by peer
}

func newOutlet(socket *net.UDPConn) *outlet {
	return &outlet{socket: socket, heardAt: map[string]time.Time{}, sentAt: map[string]time.Time{}}
}

func (o *outlet) heard(peer string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.heardAt[peer] = time.Now()
}

// send reports whether the datagram has gone.
func (o *outlet) send(datagram []byte, peer string, to netip.AddrPort) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if queued, size := sendQueue(o.socket); !o.admits(time.Now(), peer, queued, size) {
		return false
	}
	_, err := o.socket.WriteToUDPAddrPort(datagram, to)
	return err == nil
}

func (o *outlet) admits(now time.Time, peer string, queued, size int) bool {
	switch {
	case queued < heldBytes:
	case now.Sub(o.heardAt[peer]) < silentAfter:
		return queued < size
	case now.Sub(o.sentAt[peer]) < silentAfter || queued > size*3/4:
		return false
	}
	o.sentAt[peer] = now
	return true
}
