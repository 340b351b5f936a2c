package sim

import (
	"encoding/binary"
	"hash/crc32"
	"math"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
)

// replayWindow is how far behind the newest a packet may be, in Chromium.
const replayWindow = 1024

func ssrcOf(packet []byte) uint32 { return binary.BigEndian.Uint32(packet[8:]) }

// rollovers is what an SRTP receiver knows of each stream's index. A packet
// carries only the low 16 bits, and fails to decrypt if the rest is guessed wrong.
type rollovers struct {
	// tryNext is the relay's second guess for a stream's first packet. Browsers have none.
	tryNext bool
	streams []rollover
}

type rollover struct {
	ssrc    uint32
	highest int64
}

func (r *rollovers) decrypts(d datagram) bool {
	ssrc, index := ssrcOf(d.data), int64(d.index)
	seq := binary.BigEndian.Uint16(d.data[2:])
	for i := range r.streams {
		s := &r.streams[i]
		if s.ssrc != ssrc {
			continue
		}
		guess := wire.Extend(s.highest, seq)
		if guess < 0 {
			guess = int64(seq)
		}
		if guess != index || index <= s.highest-replayWindow {
			return false
		}
		s.highest = max(s.highest, index)
		return true
	}
	if index != int64(seq) && (!r.tryNext || index != int64(seq)+math.MaxUint16+1) {
		return false
	}
	r.streams = append(r.streams, rollover{ssrc, index})
	return true
}

// nonces remembers the headers that were encrypted under the latest indexes. Two
// packets under one index give GCM's key away. The promise checker compares the
// payloads, but takes the transport number out of the header.
type nonces struct{ streams []*streamNonces }

type streamNonces struct {
	ssrc   uint32
	recent [replayWindow]struct{ indexPlusOne, sum uint32 }
}

func (n *nonces) reused(header []byte, index uint64) bool {
	ssrc, i := ssrcOf(header), 0
	for i < len(n.streams) && n.streams[i].ssrc != ssrc {
		i++
	}
	if i == len(n.streams) {
		n.streams = append(n.streams, &streamNonces{ssrc: ssrc})
	}
	slot, sum := &n.streams[i].recent[index%replayWindow], crc32.Checksum(header, castagnoli)
	if slot.indexPlusOne == uint32(index+1) {
		return slot.sum != sum
	}
	slot.indexPlusOne, slot.sum = uint32(index+1), sum
	return false
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)
