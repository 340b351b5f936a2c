package wire

import (
	"encoding/binary"
	"math"
	"slices"
	"time"
)

// One feedback packet covers at most this many numbers and arrivals, so that it
// fits MaxPacket even with the widest chunks and deltas.
const (
	maxBuiltStatuses = 1024
	maxBuiltArrivals = 400
)

// ArrivalReport is what a receiver has to say about consecutive transport numbers.
type ArrivalReport struct {
	Sender, Media uint32
	Count         uint8 // numbers the feedback packets
	Base          uint16
	Arrivals      []time.Duration // from Base on; zero for a packet not received
}

// AppendArrivalReport appends one transport-wide feedback packet. It returns how
// many of the arrivals fitted, which is at least one if there are any.
func AppendArrivalReport(dst []byte, r ArrivalReport) (packet []byte, covered int) {
	const deltasPerReference = int64(feedbackReferenceUnit / feedbackDeltaUnit)
	var (
		symbolSpace [maxBuiltStatuses]uint8
		deltaSpace  [2 * maxBuiltArrivals]byte
		reference   int64
	)
	if first := slices.IndexFunc(r.Arrivals, func(at time.Duration) bool { return at != 0 }); first >= 0 {
		reference = int64(r.Arrivals[first]/feedbackDeltaUnit) / deltasPerReference
	}
	symbols, deltas := symbolSpace[:0], deltaSpace[:0]
	previous := reference * deltasPerReference
	for _, at := range r.Arrivals[:min(len(r.Arrivals), maxBuiltStatuses)] {
		if at == 0 {
			symbols = append(symbols, symbolNotReceived)
			continue
		}
		delta := int64(at/feedbackDeltaUnit) - previous
		if delta < math.MinInt16 || delta > math.MaxInt16 || len(deltas)+2 > len(deltaSpace) {
			break
		}
		previous += delta
		if delta >= 0 && delta <= math.MaxUint8 {
			symbols, deltas = append(symbols, symbolSmallDelta), append(deltas, byte(delta))
		} else {
			symbols, deltas = append(symbols, symbolLargeDelta), binary.BigEndian.AppendUint16(deltas, uint16(delta))
		}
	}

	start := len(dst)
	dst = appendWords(beginRTCP(dst, typeTransportFeedback, formatTransportFeedback, r.Sender),
		r.Media, uint32(r.Base)<<16|uint32(len(symbols)), uint32(reference)<<8|uint32(r.Count))
	for rest := symbols; len(rest) > 0; {
		chunk, n := statusChunk(rest)
		dst, rest = binary.BigEndian.AppendUint16(dst, chunk), rest[n:]
	}
	dst = append(dst, deltas...)
	if padding := -(len(dst) - start) & 3; padding > 0 {
		dst[start] |= paddingBit
		dst = append(dst, "\x00\x00"[:padding-1]...)
		dst = append(dst, byte(padding))
	}
	return endRTCP(dst, start), len(symbols)
}

// statusChunk packs as many of the symbols as one chunk can hold.
func statusChunk(symbols []uint8) (chunk uint16, packed int) {
	const narrowSymbols, wideSymbols = 14, 7
	run := 1
	for run < len(symbols) && symbols[run] == symbols[0] {
		run++
	}
	if run >= narrowSymbols || run == len(symbols) {
		return uint16(symbols[0])<<13 | uint16(run), run
	}
	chunk, width, packed := chunkVector, 1, min(len(symbols), narrowSymbols)
	if slices.Contains(symbols[:packed], symbolLargeDelta) {
		chunk, width, packed = chunkVector|chunkTwoBits, 2, min(len(symbols), wideSymbols)
	}
	for i, symbol := range symbols[:packed] {
		chunk |= uint16(symbol) << (narrowSymbols - width*(i+1))
	}
	return chunk, packed
}
