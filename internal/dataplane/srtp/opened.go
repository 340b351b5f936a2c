package srtp

import "encoding/binary"

// Index returns the index that the Receiver would take an RTP packet to have, or false if it does not expect its SSRC.
func (r *Receiver) Index(packet []byte) (uint64, bool) {
	stream := find(r.streams, binary.BigEndian.Uint32(packet[8:]))
	if stream == nil {
		return 0, false
	}
	return stream.nearestIndex(binary.BigEndian.Uint16(packet[2:])), true
}

// AcceptRTP is OpenRTP for a packet that another Receiver with the same key has opened, and found to have
// the given index. A Receiver that has lost count of the rollovers refuses it, as decrypting would.
func (r *Receiver) AcceptRTP(plain []byte, index uint64) error {
	stream := find(r.streams, binary.BigEndian.Uint32(plain[8:]))
	if stream == nil {
		return ErrUnknownSSRC
	}
	guess := stream.nearestIndex(binary.BigEndian.Uint16(plain[2:]))
	if index != guess && (stream.started || !r.TryNextRollover || index != guess+1<<16) {
		return ErrUnauthenticated
	}
	return r.accept(stream, index)
}
