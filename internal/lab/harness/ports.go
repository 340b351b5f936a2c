package harness

import (
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"syscall"
)

// These ports lie below the range that systems give to outgoing sockets, which in some sandboxes starts at 16,000.
const lowestPort, blocks, blockSize = 10_000, 187, 32

// portBlock finds ports that stay free while a node is down. They come in blocks,
// and listening on a block's first port keeps every other harness out of it, in
// any process.
type portBlock struct {
	claims    []net.Listener
	next, end uint16
}

func (p *portBlock) pick() (netip.AddrPort, error) {
	const attempts = 1000
	for range attempts {
		if p.next == p.end {
			p.claim()
			continue
		}
		address := netip.AddrPortFrom(loopback, p.next)
		p.next++
		if isFree(address) {
			return address, nil
		}
	}
	return netip.AddrPort{}, errors.New("no free port on loopback")
}

func (p *portBlock) claim() {
	first := lowestPort + rand.N[uint16](blocks)*blockSize
	if claim, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(netip.AddrPortFrom(loopback, first))); err == nil {
		p.claims, p.next, p.end = append(p.claims, claim), first+1, first+blockSize
	}
}

func (p *portBlock) release() {
	for _, claim := range p.claims {
		_ = claim.Close()
	}
}

// isFree keeps this process from forking meanwhile: until its exec, a child
// would hold the trial sockets open. ForkLock holds off the commands that a test
// runs itself. It cannot replace forking: macOS takes it again to open a socket.
func isFree(address netip.AddrPort) bool {
	forking.Lock()
	defer forking.Unlock()
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	tcp, udp, err := listenBoth(address)
	return err == nil && errors.Join(tcp.Close(), udp.Close()) == nil
}

// reserved lasts as long as the process. A block for each port would use the blocks up.
var reserved struct {
	sync.Mutex
	portBlock
}

// ReservePort returns a loopback address that is free for TCP and UDP, and that no harness or outgoing socket takes.
func ReservePort() (netip.AddrPort, error) {
	reserved.Lock()
	defer reserved.Unlock()
	return reserved.pick()
}
