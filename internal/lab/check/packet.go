package check

import (
	"encoding/binary"
	"hash/maphash"
)

// What the relay's offer fixes, as docs/protocol.md gives it.
const (
	videoPayloadType = 96
	rtxPayloadType   = 97
	transportSeqID   = 5
	reportRequestID  = 6
)

// RFC 3550 and RFC 8285.
const (
	fixedHeader    = 12
	paddingFlag    = 0x20
	extensionFlag  = 0x10
	oneByteProfile = 0xbede
)

var hashSeed = maphash.MakeSeed()

// packet is an RTP packet in parts, so that a hop's additions can be undone without a copy.
type packet struct {
	flags, markerAndType byte
	seq                  uint16
	timestamp, ssrc      uint32
	sources              []byte
	profile              uint16
	extensions           []byte
	body                 []byte // payload and padding
}

func parse(data []byte) (p packet, ok bool) {
	if len(data) < fixedHeader || data[0]>>6 != 2 {
		return p, false
	}
	p.flags, p.markerAndType = data[0], data[1]
	p.seq = binary.BigEndian.Uint16(data[2:])
	p.timestamp, p.ssrc = binary.BigEndian.Uint32(data[4:]), binary.BigEndian.Uint32(data[8:])
	end := fixedHeader + 4*int(p.flags&0x0f)
	if len(data) < end {
		return p, false
	}
	p.sources, p.body = data[fixedHeader:end], data[end:]
	if p.flags&extensionFlag == 0 {
		return p, true
	}
	if len(p.body) < 4 {
		return p, false
	}
	p.profile, end = binary.BigEndian.Uint16(p.body), 4+4*int(binary.BigEndian.Uint16(p.body[2:]))
	if len(p.body) < end {
		return p, false
	}
	p.extensions, p.body = p.body[4:end], p.body[end:]
	return p, true
}

// unwrapRTX undoes RFC 4588. It fails for a packet that is only padding.
func (p *packet) unwrapRTX(videoSSRC uint32) bool {
	payload := len(p.body)
	if p.flags&paddingFlag != 0 && payload > 0 {
		payload -= int(p.body[payload-1])
	}
	if payload < 2 {
		return false
	}
	// The two types swap, so that RTX under any other type matches nothing.
	p.markerAndType ^= rtxPayloadType ^ videoPayloadType
	p.seq, p.ssrc, p.body = binary.BigEndian.Uint16(p.body), videoSSRC, p.body[2:]
	return true
}

// withoutTransportSeq takes off the word that the relay appends, or the two of a request for a report.
func (p packet) withoutTransportSeq() packet {
	last := len(p.extensions) - 4
	if last < 0 {
		return p
	}
	if words := p.extensions[max(0, last-4):]; len(words) == 8 && words[6]|words[7] == 0 && isReportRequest(words, p.profile) {
		p.extensions = p.extensions[:last-4]
		return p
	}
	word := p.extensions[last:]
	appended := word[0] == transportSeqID && word[1] == 2
	if p.profile == oneByteProfile {
		appended = word[0] == transportSeqID<<4|1 && word[3] == 0
	}
	if appended {
		p.extensions = p.extensions[:last]
	}
	return p
}

func isReportRequest(words []byte, profile uint16) bool {
	if profile == oneByteProfile {
		return words[0] == reportRequestID<<4|3 && words[5] == 0
	}
	return words[0] == reportRequestID && words[1] == 4
}

// fingerprint covers every byte. An empty one-byte extension block counts as
// none, because the relay's element turns both into the same packet.
func (p packet) fingerprint() uint64 {
	if len(p.extensions) == 0 && p.profile == oneByteProfile {
		p.flags, p.profile = p.flags&^extensionFlag, 0
	}
	var scratch [64]byte
	header := append(scratch[:0], p.flags, p.markerAndType)
	header = binary.BigEndian.AppendUint16(header, p.seq)
	header = binary.BigEndian.AppendUint32(header, p.timestamp)
	header = binary.BigEndian.AppendUint32(header, p.ssrc)
	header = binary.BigEndian.AppendUint16(header, p.profile)
	header = binary.BigEndian.AppendUint64(header, maphash.Bytes(hashSeed, p.body))
	return maphash.Bytes(hashSeed, append(append(header, p.sources...), p.extensions...))
}
