package sim

import (
	"hash/crc32"
	"time"
)

// hashSend folds a packet that the core sends into the lesson's hash, by FNV-1a over words. Two builds
// with one hash sent the same bytes to the same people, at the same times and in the same order.
func (c *connection) hashSend(header, payload []byte, index uint64, expires time.Duration) {
	const prime = 0x100000001b3
	l := c.person.lesson
	bytes := crc32.Update(crc32.Checksum(header, castagnoli), castagnoli, payload)
	for _, word := range [...]uint64{uint64(c.person.seat), uint64(l.now), uint64(bytes), index, uint64(expires)} {
		l.counts[sentHash] = (l.counts[sentHash] ^ word) * prime
	}
}
