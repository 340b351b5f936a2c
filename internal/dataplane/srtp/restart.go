package srtp

import "hash/crc32"

const (
	// markEvery is the most packets that a restart goes unnoticed: 2.6 s of audio.
	markEvery = 128
	cycle     = 1 << 16
)

// marks tell a sender that has restarted its numbering from a recording of it, which a bystander can
// play. Both send authentic packets under old indexes, but only a recording has the old content.
type marks struct {
	first   uint64
	digests [cycle / markEvery]mark
}

type mark struct{ cycle, digest uint16 }

// markOf leaves out the header's extensions, which an honest resend may change.
func markOf(index uint64, plain []byte, headerSize int) mark {
	timestamp := plain[4:8]
	digest := crc32.Update(crc32.ChecksumIEEE(timestamp), crc32.IEEETable, plain[headerSize:])
	return mark{cycle: uint16(index/cycle) + 1, digest: uint16(digest)}
}

func (m *marks) note(index uint64, plain []byte, headerSize int) {
	if index%markEvery == 0 {
		m.digests[index%cycle/markEvery] = markOf(index, plain, headerSize)
	}
}

// contradict reports whether an authentic packet with an old index cannot have been sent before.
func (m *marks) contradict(index uint64, plain []byte, headerSize int) bool {
	if index+windowSize < m.first {
		return true
	}
	if index%markEvery != 0 {
		return false
	}
	known, now := m.digests[index%cycle/markEvery], markOf(index, plain, headerSize)
	return known.cycle == now.cycle && known.digest != now.digest
}

// openRenumbered tries the cycles beside the one under which a packet has failed.
func (r *Receiver) openRenumbered(stream *source, buffer, header, sealed []byte, nearest uint64) error {
	for _, index := range [...]uint64{nearest + cycle, nearest - cycle} {
		plain, err := r.rtp.aead.Open(buffer, r.rtp.nonceFor(stream.ssrc, index), sealed, header)
		switch {
		case err != nil || int64(index) < 0:
		case index > stream.highest || stream.marks.contradict(index, plain, len(header)):
			return ErrRestarted
		}
	}
	return ErrUnauthenticated
}
