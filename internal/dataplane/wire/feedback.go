package wire

import (
	"encoding/binary"
	"time"
)

// Transport-wide feedback, as in draft-holmer-rmcat-transport-wide-cc-extensions-01.
const (
	transportFeedbackHeaderSize = feedbackHeaderSize + 8

	feedbackReferenceUnit = 64 * time.Millisecond
	feedbackDeltaUnit     = 250 * time.Microsecond

	// A status symbol is also the number of bytes in its packet's delta.
	symbolNotReceived = 0
	symbolSmallDelta  = 1
	symbolLargeDelta  = 2

	chunkVector  = 0x8000
	chunkTwoBits = 0x4000
	chunkRunMask = 0x1fff
)

// Arrival is what a receiver reported of one packet.
type Arrival struct {
	Received bool
	At       time.Duration // on the receiver's clock
}

// TransportFeedback reads a KindTransportFeedback packet into buf, whose
// element i is about number base+i. It fails if buf is too short. The receiver's
// clock wraps every 12 days, and is read as the time nearest to the given one.
func (p RTCP) TransportFeedback(buf []Arrival, near time.Duration) (base uint16, arrivals []Arrival, ok bool) {
	b := p.bytes[feedbackHeaderSize:]
	base = binary.BigEndian.Uint16(b)
	count := int(binary.BigEndian.Uint16(b[2:]))
	if count > len(buf) {
		return 0, nil, false
	}
	at := nearest(near, time.Duration(uint24(b[4:]))*feedbackReferenceUnit, feedbackReferenceUnit<<24)
	chunks, deltas := b[8:], b[8:]
	for covered := 0; covered < count; deltas = deltas[2:] {
		if len(deltas) < 2 {
			return 0, nil, false
		}
		covered += chunkLength(binary.BigEndian.Uint16(deltas))
	}
	for done := 0; done < count; chunks = chunks[2:] {
		chunk := binary.BigEndian.Uint16(chunks)
		for i := range min(chunkLength(chunk), count-done) {
			symbol := chunkSymbol(chunk, i)
			switch {
			case symbol > symbolLargeDelta || symbol > len(deltas):
				return 0, nil, false
			case symbol == symbolSmallDelta:
				at += time.Duration(deltas[0]) * feedbackDeltaUnit
			case symbol == symbolLargeDelta:
				at += time.Duration(int16(binary.BigEndian.Uint16(deltas))) * feedbackDeltaUnit
			}
			deltas = deltas[symbol:]
			buf[done] = Arrival{Received: symbol != symbolNotReceived, At: at}
			done++
		}
	}
	return base, buf[:count], true
}

// FeedbackCount numbers a sender's transport-wide reports. Call it once TransportFeedback has accepted the packet.
func (p RTCP) FeedbackCount() uint8 { return p.bytes[feedbackHeaderSize+7] }

func chunkLength(chunk uint16) int {
	switch {
	case chunk&chunkVector == 0:
		return int(chunk & chunkRunMask)
	case chunk&chunkTwoBits == 0:
		return 14
	}
	return 7
}

func chunkSymbol(chunk uint16, i int) int {
	switch {
	case chunk&chunkVector == 0:
		return int(chunk >> 13 & 3)
	case chunk&chunkTwoBits == 0:
		return int(chunk >> (13 - i) & 1)
	}
	return int(chunk >> (12 - 2*i) & 3)
}
