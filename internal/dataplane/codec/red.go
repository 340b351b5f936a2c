package codec

import "encoding/binary"

// Block is one frame in a redundant audio payload (RFC 2198).
type Block struct {
	Age  uint32 // in ticks, behind the packet's timestamp
	Data []byte // part of the payload
}

const (
	more, headerSize  = 0x80, 4
	ageBits, sizeBits = 14, 10
)

// Fits reports whether a header can describe the block.
func (b Block) Fits() bool { return b.Age < 1<<ageBits && len(b.Data) < 1<<sizeBits }

// REDOverhead is how much longer than its own frame a payload with these copies is.
func REDOverhead(copies []Block) int {
	size := 1
	for _, b := range copies {
		size += headerSize + len(b.Data)
	}
	return size
}

// AppendRED appends a redundant payload of Opus. The copies must fit, and the oldest comes first.
func AppendRED(dst []byte, copies []Block, primary []byte) []byte {
	for _, b := range copies {
		dst = binary.BigEndian.AppendUint32(dst, uint32(more|Opus.PayloadType)<<(ageBits+sizeBits)|b.Age<<sizeBits|uint32(len(b.Data)))
	}
	dst = append(dst, Opus.PayloadType)
	for _, b := range copies {
		dst = append(dst, b.Data...)
	}
	return append(dst, primary...)
}

// SplitRED returns a redundant payload's own frame, and appends its copies of earlier ones to dst.
// A malformed payload has neither.
func SplitRED(dst []Block, payload []byte) (primary []byte, copies []Block) {
	headers := 0
	for headers < len(payload) && payload[headers]&more != 0 {
		headers += headerSize
	}
	if headers >= len(payload) {
		return nil, dst
	}
	primary, copies = payload[headers+1:], dst
	for at := 0; at < headers; at += headerSize {
		header := binary.BigEndian.Uint32(payload[at:])
		age, size := header>>sizeBits&(1<<ageBits-1), int(header&(1<<sizeBits-1))
		if size > len(primary) {
			return nil, dst
		}
		primary, copies = primary[size:], append(copies, Block{Age: age, Data: primary[:size]})
	}
	return primary, copies
}
