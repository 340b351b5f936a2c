package main

import (
	"encoding/binary"
	"sync"
)

const (
	meterBucket  = 50 * ms
	burstBuckets = 4 // 200 ms
	seenSize     = 4096
)

// meter sorts what the relay sends to one subscriber into media, resends and
// padding. It works ahead of the link, on the headers that SRTP leaves clear.
type meter struct {
	count *counters

	mu      sync.Mutex
	streams map[uint32]*meteredStream
	resent  []int // bytes, indexed by time / meterBucket
}

type meteredStream struct {
	rtx  bool
	seen [seenSize]uint32 // sequence number plus one
}

func (m *meter) declare(ssrc uint32, rtx bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.streams[ssrc] = &meteredStream{rtx: rtx}
}

func (m *meter) observe(b []byte) {
	if !isRTP(b) {
		return
	}
	size, padded := len(b)+udpOverhead, b[0]&0x20 != 0
	seq := uint32(binary.BigEndian.Uint16(b[2:]))
	m.mu.Lock()
	defer m.mu.Unlock()
	switch s := m.streams[binary.BigEndian.Uint32(b[8:])]; {
	case s == nil || padded:
		m.count[paddingBytes].Add(int64(size))
	case s.rtx || s.seen[seq%seenSize] == seq+1:
		m.count[resentBytes].Add(int64(size))
		*slot(&m.resent, int(now()/meterBucket)) += size
	default:
		s.seen[seq%seenSize] = seq + 1
		m.count[mediaBytes].Add(int64(size))
	}
}

// worstBurst returns the highest resend rate in any 200 ms, in bits per second.
func (m *meter) worstBurst(s span) float64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	worst := 0
	for i := int(s.from / meterBucket); i+burstBuckets <= int(s.to/meterBucket); i++ {
		sum := 0
		for j := range burstBuckets {
			sum += *slot(&m.resent, i+j)
		}
		worst = max(worst, sum)
	}
	return float64(worst) * 8 / (burstBuckets * meterBucket).Seconds()
}
