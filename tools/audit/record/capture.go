package record

import (
	"encoding/binary"
	"hash/fnv"
	"os"
	"time"
)

// Way tells what a capture saw.
type Way uint8

// The ways of a sighting.
const (
	In Way = iota
	Out
	Missed // The capture fell behind, and lost packets.
)

// Sighting is an RTP datagram at the network device of a relay's machine.
type Sighting struct {
	Wire uint64
	// At is the kernel's time, on that machine's monotonic clock. It compares only within one capture.
	At  time.Duration
	Way Way
}

// A capture is a file of sightings of one size, so that one cut short by a power loss is still of use.
const sightingSize = 17

// Wire names a datagram, alike in every process.
func Wire(datagram []byte) uint64 {
	hash := fnv.New64a()
	hash.Write(datagram)
	return hash.Sum64()
}

// IsSecure reports whether a datagram is SRTP or SRTCP (RFC 7983).
func IsSecure(b []byte) bool { return len(b) > 1 && b[0]>>6 == 2 }

// IsRTP reports whether a datagram is SRTP (RFC 5761).
func IsRTP(b []byte) bool { return IsSecure(b) && (b[1] < 192 || b[1] > 223) }

// Append encodes the sighting for a capture.
func (s Sighting) Append(b []byte) []byte {
	b = binary.LittleEndian.AppendUint64(b, s.Wire)
	b = binary.LittleEndian.AppendUint64(b, uint64(s.At))
	return append(b, byte(s.Way))
}

// LoadCapture reads a file of sightings.
func LoadCapture(path string) (sightings []Sighting, err error) {
	b, err := os.ReadFile(path)
	for ; len(b) >= sightingSize; b = b[sightingSize:] {
		sightings = append(sightings, Sighting{binary.LittleEndian.Uint64(b), time.Duration(binary.LittleEndian.Uint64(b[8:])), Way(b[16])})
	}
	return sightings, err
}
