package shard

import (
	"net/netip"
)

// Some tunnels drop large datagrams without a word. Checks and audio pass, and video does not.
const (
	// videoDatagram is a browser's largest packet with the relay's additions.
	videoDatagram = 1224
	// provingSmallReplies with no large one show that size is the cause. A round has up to probesPerRound of
	// both, so they span four rounds at least. At 15% loss each way, chance does that once in many millions.
	provingSmallReplies, probesPerRound = 12, 5
	// wideForSamples spares a lossy link a large probe with each sample.
	wideForSamples = 3
)

// width is what probes have shown of the size that one address can be sent.
type width struct {
	addr         netip.AddrPort
	smallReplies int
	wide         bool
	lost         int // packets in both directions, before these probes
	samples      int // since it proved wide
}

// doubtWidth has a wide path probed again once it has lost a packet, as one that narrows must.
func (s *Session) doubtWidth(lost int) {
	if w := &s.width; w.wide {
		if w.samples++; w.samples >= wideForSamples && lost != w.lost {
			*w = width{addr: w.addr, lost: lost}
			s.provenWide.Store(false)
		}
	}
}

// Narrow reports whether the session's path has proved too narrow for video. Each call probes it,
// until that is known, so call it and Stats every few seconds. Loss is no proof: video that cannot pass is soon not sent.
func (s *Session) Narrow() (narrow bool) {
	if s.provenWide.Load() {
		return false
	}
	s.shard.call(func() {
		w := &s.width
		if to := s.path.Current(); to != w.addr {
			*w = width{addr: to}
		}
		if s.provenWide.Store(w.wide); s.phase != connected || w.wide {
			return
		}
		narrow = w.smallReplies >= provingSmallReplies
		for range min(1+w.smallReplies, probesPerRound) { // one is usually enough, and a thin link feels more
			// The large one goes first, so that a queue which is nearly full does not favour the small.
			s.send(s.role.NewLargeProbe(s.ice, s.answer.ICE, s.probeID(largeProbe), videoDatagram))
			s.send(s.role.NewProbe(s.ice, s.answer.ICE, s.probeID(smallProbe)))
		}
	})
	return narrow
}
