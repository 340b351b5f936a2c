package standin

import (
	"encoding/binary"
	"math/rand/v2"
)

const (
	// maxPayload keeps a packet within 1,200 bytes with its RTP header, its
	// extension and the RTX wrapper, as Chromium does.
	maxPayload = 1200 - 12 - 8 - 2

	vp8HeaderSize   = 14
	stampSize       = 7
	minVideoPayload = vp8HeaderSize + stampSize
	minAudioPayload = 1 + stampSize

	opusFullBand20ms = 0xf8
	stampMagic       = 0x5ad1
	noiseOffsets     = 4096
)

// A viewer reads only so many bytes at each end of a payload.
const (
	ReadAtStart = vp8HeaderSize
	ReadAtEnd   = stampSize
)

// noise stands in for picture and sound. Payloads take different stretches of
// it, so that bytes of one packet cannot pass for another's.
var noise = func() (b [noiseOffsets + maxPayload]byte) {
	_, _ = rand.NewChaCha8([32]byte{}).Read(b[:]) // it never fails
	return b
}()

func fill(payload []byte, random uint32) { copy(payload, noise[random%noiseOffsets:]) }

// stamp ends every payload, and says which frame it belongs to.
type stamp struct {
	source uint8 // the publisher's place in the room
	frame  uint32
}

func (s stamp) writeTo(payload []byte) {
	b := payload[len(payload)-stampSize:]
	binary.BigEndian.PutUint16(b, stampMagic)
	b[2] = s.source
	binary.BigEndian.PutUint32(b[3:], s.frame)
}

// readStamp fails on a payload that no stand-in made.
func readStamp(payload []byte) (stamp, bool) {
	if len(payload) < stampSize {
		return stamp{}, false
	}
	b := payload[len(payload)-stampSize:]
	return stamp{source: b[2], frame: binary.BigEndian.Uint32(b[3:])}, binary.BigEndian.Uint16(b) == stampMagic
}

// writeVP8Header writes a payload descriptor with a picture ID (RFC 7741) and,
// in a frame's first packet, the frame's own header.
func writeVP8Header(payload []byte, frame uint32, first, key bool) {
	const (
		extended, startOfPartition, hasPictureID, longPictureID = 0x80, 0x10, 0x80, 0x8000

		deltaFrameTag  = "\x11\x20\x00"
		keyframeHeader = "\x10\x20\x00" + "\x9d\x01\x2a" + "\x00\x05\xd0\x02" // tag, start code, 1280 by 720
	)
	payload[0], payload[1] = extended, hasPictureID
	binary.BigEndian.PutUint16(payload[2:], longPictureID|uint16(frame))
	if !first {
		return
	}
	payload[0] |= startOfPartition
	if key {
		copy(payload[4:], keyframeHeader)
	} else {
		copy(payload[4:], deltaFrameTag)
	}
}
