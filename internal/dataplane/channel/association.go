package channel

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
)

// The chunks of RFC 9260, and FORWARD-TSN of RFC 3758.
const (
	chunkData         = 0
	chunkInit         = 1
	chunkInitAck      = 2
	chunkSack         = 3
	chunkHeartbeat    = 4
	chunkHeartbeatAck = 5
	chunkAbort        = 6
	chunkShutdown     = 7
	chunkCookieEcho   = 10
	chunkCookieAck    = 11
	chunkReconfig     = 130
	chunkForwardTSN   = 192
)

const (
	port = 5000
	// DTLS does what a random tag and a signed cookie are for.
	ownTag   = 1
	firstTSN = 1
	// All that arrives is taken at once, so the window never closes.
	receiveWindow = 1 << 20
	binaryMessage = 53 // RFC 8831

	lastPart, firstPart, unordered = 1, 2, 4

	parameterCookie, parameterExtensions, parameterForwardTSN = 7, 0x8008, 0xc000

	commonHeaderSize = 12
	initSize         = 16
	forwardSize      = 8
	dataHeaderSize   = 16
	// maxEcho bounds a cookie and a heartbeat, so that both fit one datagram. Browsers' have under 64 bytes.
	maxEcho = 512
	// maxBeforeData is what a packet may hold, and still take the largest frame.
	maxBeforeData = MaxDatagram - headerSize - 1 - tagSize - forwardSize - dataHeaderSize - maxFrame
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// association is SCTP without its recovery. Each DATA follows a FORWARD-TSN that gives up all before it, and each
// SACK confirms all up to the highest number seen. So a browser never sees a gap, and its window stays open.
type association struct {
	initiates   bool
	established bool
	peerTag     uint32
	sent        uint32 // the last TSN, each way
	received    uint32

	cookie                               []byte // to echo until the association is established
	heartbeat                            []byte // to answer
	owesInitAck, owesCookieAck, owesSack bool

	// A browser splits a message where it meets the end of a packet or of its window.
	parts    []byte
	nextPart uint32
}

// open reports whether the handshake is past its INIT and INIT ACK.
func (a *association) open() bool { return a.established || a.cookie != nil }

// carries reports whether DATA may be sent. The first rides with the cookie, if that leaves room.
func (a *association) carries() bool {
	return a.established || a.cookie != nil && commonHeaderSize+8+len(a.cookie) <= maxBeforeData
}

func (a *association) owes() bool {
	return a.owesInitAck || a.owesCookieAck || a.owesSack || a.heartbeat != nil
}

// begin appends a packet's header, and the chunks that are owed.
func (a *association) begin(dst []byte) []byte {
	dst = be.AppendUint16(be.AppendUint16(dst, port), port)
	dst = appendWords(dst, a.peerTag, 0)
	if !a.open() {
		return a.appendInit(dst)
	}
	if a.cookie != nil {
		dst = appendChunk(dst, chunkCookieEcho, a.cookie)
	}
	if a.owesCookieAck {
		dst = appendChunk(dst, chunkCookieAck, nil)
	}
	if a.heartbeat != nil {
		dst = appendChunk(dst, chunkHeartbeatAck, a.heartbeat)
	}
	if a.owesSack {
		dst = appendChunk(dst, chunkSack, nil, a.received, receiveWindow, 0)
	}
	a.owesCookieAck, a.owesSack, a.heartbeat = false, false, nil
	return dst
}

func (a *association) appendInit(dst []byte) []byte {
	const streamsEachWay = 1<<16 | 1
	start := len(dst)
	dst = appendChunk(dst, chunkInit, nil, ownTag, receiveWindow, streamsEachWay, firstTSN)
	if !a.initiates {
		dst[start], a.owesInitAck = chunkInitAck, false
		dst = appendWords(dst, parameterCookie<<16|8, 0)
	}
	dst = appendWords(dst, parameterForwardTSN<<16|4, parameterExtensions<<16|6, chunkReconfig<<24|chunkForwardTSN<<16)
	return endChunk(dst[:len(dst)-2], start)
}

// beginData appends the headers that a frame follows.
func (a *association) beginData(dst []byte) []byte {
	dst = appendChunk(dst, chunkForwardTSN, nil, a.sent)
	a.sent++
	return appendWords(dst, chunkData<<24|(unordered|firstPart|lastPart)<<16, a.sent, 0, binaryMessage)
}

// endData ends what beginData began at dst[start].
func (a *association) endData(dst []byte, start int) []byte { return endChunk(dst, start+forwardSize) }

func appendWords(dst []byte, words ...uint32) []byte {
	for _, word := range words {
		dst = be.AppendUint32(dst, word)
	}
	return dst
}

func appendChunk(dst []byte, kind byte, tail []byte, words ...uint32) []byte {
	start := len(dst)
	return endChunk(append(appendWords(append(dst, kind, 0, 0, 0), words...), tail...), start)
}

func endChunk(dst []byte, start int) []byte {
	size := len(dst) - start
	be.PutUint16(dst[start+2:], uint16(size))
	return append(dst, "\x00\x00\x00"[:-size&3]...)
}

func endPacket(packet []byte) {
	binary.LittleEndian.PutUint32(packet[8:], crc32.Checksum(packet, castagnoli))
}

// cut takes the first of a list of chunks or parameters, which share a layout.
func cut(list []byte) (head uint16, body, rest []byte, ok bool) {
	if len(list) < 4 {
		return 0, nil, nil, false
	}
	size := int(be.Uint16(list[2:]))
	if size < 4 || size > len(list) {
		return 0, nil, nil, false
	}
	return be.Uint16(list), list[4:size], list[min(len(list), (size+3)&^3):], true
}

// receive handles a packet. DTLS has authenticated it, so its tag and checksum add nothing.
func (a *association) receive(packet []byte, deliver func(frame []byte) error) (Drop, error) {
	if len(packet) <= commonHeaderSize {
		return Malformed, nil
	}
	for chunks := packet[commonHeaderSize:]; len(chunks) > 0; {
		head, body, rest, ok := cut(chunks)
		if chunks = rest; !ok {
			return Malformed, nil
		}
		if err := a.receiveChunk(byte(head>>8), byte(head), body, deliver); err != nil {
			return None, err
		}
	}
	return None, nil
}

func (a *association) receiveChunk(kind, flags byte, body []byte, deliver func([]byte) error) error {
	switch {
	case kind == chunkAbort, kind == chunkShutdown:
		return ErrClosed
	case kind == chunkInit && !a.initiates && !a.open(), kind == chunkInitAck && a.initiates && !a.open():
		return a.receiveInit(body)
	case kind == chunkCookieEcho && !a.initiates && a.peerTag != 0:
		a.established, a.owesInitAck, a.owesCookieAck = true, false, true
	case !a.open(): // a browser's own INIT too: it gives that up at our cookie
	case kind == chunkCookieAck:
		a.established, a.cookie = true, nil
	case kind == chunkHeartbeat && len(body) <= maxEcho:
		a.heartbeat = bytes.Clone(body)
	case kind == chunkForwardTSN && len(body) >= 4:
		a.saw(be.Uint32(body))
	case kind == chunkData && len(body) > dataHeaderSize-4:
		a.saw(be.Uint32(body))
		if frame := a.join(be.Uint32(body), flags, body[dataHeaderSize-4:]); frame != nil {
			return deliver(frame)
		}
	}
	return nil
}

func (a *association) receiveInit(body []byte) error {
	if len(body) < initSize || be.Uint32(body) == 0 {
		return ErrViolation
	}
	a.peerTag, a.received = be.Uint32(body), be.Uint32(body[12:])-1
	if a.owesInitAck = !a.initiates; a.owesInitAck {
		return nil
	}
	for kind, value, rest, ok := cut(body[initSize:]); ok; kind, value, rest, ok = cut(rest) {
		if kind == parameterCookie && len(value) <= maxEcho {
			a.cookie = bytes.Clone(value)
			return nil
		}
	}
	return ErrViolation
}

func (a *association) saw(tsn uint32) {
	a.established, a.cookie, a.owesSack = true, nil, true
	if int32(tsn-a.received) > 0 {
		a.received = tsn
	}
}

// join returns a whole message, or nil. One that lacks a part is lost like any other.
func (a *association) join(tsn uint32, flags byte, part []byte) []byte {
	switch {
	case flags&firstPart != 0 && flags&lastPart != 0:
		return part
	case flags&firstPart != 0:
		a.parts = a.parts[:0]
	case len(a.parts) == 0 || tsn != a.nextPart:
		return nil
	}
	if len(a.parts)+len(part) > maxFrame {
		a.parts = nil
		return nil
	}
	a.parts, a.nextPart = append(a.parts, part...), tsn+1
	if flags&lastPart == 0 {
		return nil
	}
	whole := a.parts
	a.parts = nil
	return whole
}
