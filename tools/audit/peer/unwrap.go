package peer

import (
	"encoding/binary"
	"hash/maphash"
	"slices"

	"github.com/brightbay/brightrelay/tools/audit/record"
)

// The fixed RTP header (RFC 3550), and the element that the relay adds to it.
const (
	rtpHeaderSize = 12
	paddingBit    = 0x20
	extensionBit  = 0x10
	markerBit     = 0x80
	transportID   = 5
)

var hashSeed = maphash.MakeSeed()

// codecs is what the offers and answers have said of a session's packets.
type codecs struct {
	opus, vp8 uint8
	repairs   map[uint32]uint32 // From an RTX SSRC to its media's.
}

// headerSize returns where the extension block and the payload start, or false if they do not fit.
func headerSize(packet []byte) (block, payload int, ok bool) {
	if len(packet) < rtpHeaderSize {
		return 0, 0, false
	}
	block = rtpHeaderSize + 4*int(packet[0]&0x0f)
	payload = block
	if packet[0]&extensionBit != 0 {
		if len(packet) < block+4 {
			return 0, 0, false
		}
		payload += 4 + 4*int(binary.BigEndian.Uint16(packet[block+2:]))
	}
	return block, payload, payload <= len(packet)
}

// removeTransportNumber follows the recipe in docs/promises.md. It overwrites packet.
func removeTransportNumber(packet []byte) (rest []byte, number uint16, ok bool) {
	block, payload, ok := headerSize(packet)
	if !ok || payload < block+8 {
		return nil, 0, false
	}
	switch word := packet[payload-4:]; {
	case word[0] == transportID<<4|1: // The one-byte form of RFC 8285.
		number = binary.BigEndian.Uint16(word[1:])
	case word[0] == transportID && word[1] == 2:
		number = binary.BigEndian.Uint16(word[2:])
	default:
		return nil, 0, false
	}
	if payload == block+8 {
		packet[0] &^= extensionBit
		return slices.Delete(packet, block, payload), number, true
	}
	binary.BigEndian.PutUint16(packet[block+2:], uint16((payload-block)/4-2))
	return slices.Delete(packet, payload-4, payload), number, true
}

// describe undoes RTX (RFC 4588), and names and hashes what is left. It overwrites packet.
func (c *codecs) describe(packet []byte) record.Packet {
	media, isRTX := c.repairs[ssrcOf(packet)]
	return c.describeAs(packet, media, isRTX)
}

// describeUnnamed is for RTX whose stream is unknown.
func (c *codecs) describeUnnamed(packet []byte) record.Packet {
	described := c.describeAs(packet, 0, true)
	if described.Kind == record.Video {
		described.Kind = record.Unnamed
	}
	return described
}

func (c *codecs) describeAs(packet []byte, media uint32, isRTX bool) record.Packet {
	_, payload, ok := headerSize(packet)
	if !ok {
		return record.Packet{Kind: record.Garbled}
	}
	if isRTX {
		size := len(packet) - payload
		if packet[0]&paddingBit != 0 {
			size -= int(packet[len(packet)-1])
		}
		if size == 0 {
			return record.Packet{Kind: record.Probe}
		}
		if size < 2 {
			return record.Packet{Kind: record.Garbled}
		}
		packet[1] = packet[1]&markerBit | c.vp8
		copy(packet[2:4], packet[payload:])
		binary.BigEndian.PutUint32(packet[8:], media)
		packet = slices.Delete(packet, payload, payload+2)
	}
	described := record.Packet{RTX: isRTX, ID: record.ID{
		Seq:       binary.BigEndian.Uint16(packet[2:]),
		Timestamp: binary.BigEndian.Uint32(packet[4:]),
		SSRC:      binary.BigEndian.Uint32(packet[8:]),
	}}
	clear(packet[8:rtpHeaderSize])
	described.Content = maphash.Bytes(hashSeed, packet)
	if packet[1]&^markerBit != c.opus {
		described.Kind = record.Video
		part, ok := readPart(packet[payload:])
		described.StartsKey = ok && part.key && part.index == 0
	}
	return described
}
