//go:build linux

package backlog

import (
	"net/netip"
	"time"
)

// A flow that waits is probed less often, so a full card costs little CPU.
const probeAgainAfter = 10 * lookEvery

// tail tells one packet from all others, as SRTP's tag does.
type tail [16]byte

// Flows learns for each of a socket's destinations which lines it passes, since a filter may put any one of them in a slow class.
// The kernel hands back a probe, which is an ordinary packet, as the device's driver takes it. Only one goroutine may use it.
type Flows struct {
	followed map[netip.AddrPort]*flow
	probes   map[tail]*flow
	sweptAt  time.Duration
}

type flow struct {
	sender   Sender
	from     netip.Addr
	resentAt time.Duration

	probe            tail
	probedAt, nextAt time.Duration
	bytes            int // sent after the probe
}

// Idle reports whether no destination is followed.
func (fs *Flows) Idle() bool { return len(fs.followed) == 0 }

// Follow takes a resend's destination, and returns what is known of it. That lasts until it has had none for a while.
func (fs *Flows) Follow(from netip.Addr, to netip.AddrPort, now time.Duration) *Sender {
	if fs.followed == nil {
		fs.followed, fs.probes = map[netip.AddrPort]*flow{}, map[tail]*flow{}
	}
	f := fs.followed[to]
	if f == nil || f.from != from {
		fs.forget(to)
		f = &flow{sender: Sender{probed: true}, from: from}
		fs.followed[to] = f
	}
	f.resentAt = now
	return &f.sender
}

func (fs *Flows) forget(to netip.AddrPort) {
	if f := fs.followed[to]; f != nil {
		delete(fs.probes, f.probe)
		delete(fs.followed, to)
	}
}

// Send takes each packet before it is sent, after all that the kernel has handed back. It reports whether that is to be a probe.
func (fs *Flows) Send(to netip.AddrPort, packet []byte, mayProbe bool, now time.Duration) bool {
	if now-fs.sweptAt > proofLasts {
		fs.sweep(now)
	}
	f := fs.followed[to]
	if f == nil {
		return false
	}
	f.sender.waiting, f.bytes = f.sender.waiting+len(packet), f.bytes+len(packet)
	if now < f.nextAt {
		return false
	}
	if fs.probes[f.probe] == f { // it waits somewhere, perhaps in a line that it has passed before
		delete(fs.probes, f.probe)
		clear(f.sender.overtaken)
		f.sender.goneAt, f.nextAt = 0, now+probeAgainAfter
		return false
	}
	if !mayProbe || len(packet) < len(tail{}) {
		return false
	}
	f.probe, f.probedAt, f.nextAt, f.bytes = tail(packet[len(packet)-len(tail{}):]), now, now+lookEvery, 0
	fs.probes[f.probe] = f
	return true
}

func (fs *Flows) sweep(now time.Duration) {
	fs.sweptAt = now
	for to, f := range fs.followed {
		if now-f.resentAt > proofLasts {
			fs.forget(to)
		}
	}
}

// Left takes a frame that the kernel has handed back.
func (fs *Flows) Left(w *Watch, frame []byte, now time.Duration) {
	if len(frame) < len(tail{}) {
		return
	}
	if f := fs.probes[tail(frame[len(frame)-len(tail{}):])]; f != nil {
		delete(fs.probes, f.probe)
		w.latest.Load().wait(&f.sender, f.from.Unmap().WithZone(""), 0, now) // it judges the probe before
		f.sender.Look(now, f.probedAt, 0)
		f.sender.waiting = f.bytes
	}
}
