package shard

import (
	"encoding/binary"
	"time"

	"github.com/brightbay/brightrelay/internal/transport"
	"github.com/brightbay/brightrelay/internal/udp"
)

const (
	// strayAfter is the silence on a session's path from which its packets are looked for elsewhere.
	strayAfter = 100 * time.Millisecond
	// strayLasts spans the gaps between a muted client's reports.
	strayLasts = time.Second
)

// Strayed reports whether the client's packets now come from an address that it
// has yet to prove by a check, as after its NAT has changed. It never waits for the shard.
func (s *Session) Strayed() bool {
	strayed := s.strayed.Load()
	return strayed > s.heard.Load() && udp.Now()-time.Duration(strayed) < strayLasts
}

// noteStray finds out whose a packet from an unknown address is. It is dropped either way.
func (s *shard) noteStray(p *udp.Packet, kind transport.Kind) {
	const rtcpSender, rtpSource = 4, 8 // where the SSRC stands
	if len(p.Data) < rtpSource+4 {
		return
	}
	at := rtpSource
	if kind == transport.RTCP {
		at = rtcpSender
	}
	session := s.bySSRC[binary.BigEndian.Uint32(p.Data[at:])]
	if session == nil || p.Arrival-session.path.Heard() < strayAfter {
		return
	}
	if _, err := session.unprotect(p, kind); err == nil && session.receiver.Newest() {
		session.strayed.Store(int64(p.Arrival))
	}
}
