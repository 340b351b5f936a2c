package transport

import (
	"net/netip"
	"slices"
	"time"
)

// ConsentTimeout is how long an address may be silent and still be sent to (RFC 7675).
const ConsentTimeout = 30 * time.Second

// maxProved allows for a client with several interfaces, both IP versions and TURN.
const maxProved = 8

// Path is the relay's side of ICE-lite: the addresses that a client has proved by
// an authenticated check, and the one among them that is sent to.
//
// A check can be recorded and replayed from anywhere. So once keys exist, it only
// admits an address; media moves there with the first new SRTP packet from it.
type Path struct {
	proved  []provedAddr
	current netip.AddrPort
	heard   time.Duration // from the current address
	secured bool
	twoWay  bool
}

type provedAddr struct {
	addr    netip.AddrPort
	checked time.Duration
}

// Current is the address to send to. It is not valid before the first check.
func (p *Path) Current() netip.AddrPort { return p.current }

// Confirm says that the client has begun its handshake, which it does only once a check has been answered.
func (p *Path) Confirm() { p.twoWay = true }

// Confirmed reports whether datagrams have thus passed both ways.
func (p *Path) Confirmed() bool { return p.twoWay }

// Secure says that the keys exist. From now on no check alone moves the path.
func (p *Path) Secure() { p.secured = true }

// Checked records an authenticated check. It may push out another address.
func (p *Path) Checked(now time.Duration, from netip.AddrPort, nominated bool) (dropped netip.AddrPort) {
	if !p.secured && (nominated || !p.current.IsValid()) {
		p.current = from
	}
	if from == p.current {
		p.heard = now
	}
	if i := p.index(from); i >= 0 {
		p.proved[i].checked = now
		return dropped
	}
	if len(p.proved) == maxProved {
		dropped = p.stalest()
		p.Forget(dropped)
	}
	p.proved = append(p.proved, provedAddr{addr: from, checked: now})
	return dropped
}

// Follow records an SRTP or SRTCP packet that is newer than all before it, and
// reports whether that moved the path.
func (p *Path) Follow(now time.Duration, from netip.AddrPort) (moved bool) {
	if moved = from != p.current; moved && p.index(from) < 0 {
		return false
	}
	p.current, p.heard = from, now
	return moved
}

// Forget withdraws an address's proof.
func (p *Path) Forget(addr netip.AddrPort) {
	p.proved = slices.DeleteFunc(p.proved, func(a provedAddr) bool { return a.addr == addr })
	if addr == p.current {
		p.current = netip.AddrPort{}
	}
}

// Heard is when the current address last sent a check or a new packet.
func (p *Path) Heard() time.Duration { return p.heard }

// Expire stops using the current address if its consent has run out, and reports
// whether all the others' has too.
func (p *Path) Expire(now time.Duration) (dead bool) {
	if now-p.heard <= ConsentTimeout {
		return false
	}
	p.current = netip.AddrPort{}
	return !slices.ContainsFunc(p.proved, func(a provedAddr) bool { return now-a.checked <= ConsentTimeout })
}

// Proved yields the proved addresses.
func (p *Path) Proved(yield func(netip.AddrPort) bool) {
	for _, a := range p.proved {
		if !yield(a.addr) {
			return
		}
	}
}

func (p *Path) index(addr netip.AddrPort) int {
	return slices.IndexFunc(p.proved, func(a provedAddr) bool { return a.addr == addr })
}

// stalest returns the address checked longest ago, other than the current one.
func (p *Path) stalest() netip.AddrPort {
	var found provedAddr
	for _, a := range p.proved {
		if a.addr != p.current && (!found.addr.IsValid() || a.checked < found.checked) {
			found = a
		}
	}
	return found.addr
}
