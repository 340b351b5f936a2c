package codec

import "encoding/binary"

// Block is one frame in a redundant audio payload (RFC 2198).
type Block struct {
	Age  uint32 // in ticks, behind the packet's timestamp
	Data []byte // part of the payload
}

// SplitRED returns a redundant payload's own frame, and appends its copies of earlier ones to dst.
// A malformed payload has neither.
func SplitRED(dst []Block, payload []byte) (primary []byte, copies []Block) {
	const more, headerSize = 0x80, 4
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
		age, size := header>>10&(1<<14-1), int(header&(1<<10-1))
		if size > len(primary) {
			return nil, dst
		}
		primary, copies = primary[size:], append(copies, Block{Age: age, Data: primary[:size]})
	}
	return primary, copies
}
