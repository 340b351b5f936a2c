package dtlsclient

import (
	"slices"

	"github.com/pion/dtls/v4/pkg/protocol/handshake"
	"golang.org/x/crypto/cryptobyte"
)

// These bound what a peer can make a Client hold. A flight has six messages at most.
const (
	maxAhead   = 6
	maxMessage = 8 << 10
)

type message struct {
	kind   handshake.Type
	number uint16
	body   []byte
}

// header is that of a message in one fragment.
func (m message) header() []byte {
	size := len(m.body)
	a, b, c := byte(size>>16), byte(size>>8), byte(size)
	return []byte{byte(m.kind), a, b, c, byte(m.number >> 8), byte(m.number), 0, 0, 0, a, b, c}
}

// inbox puts the server's messages together from their fragments, and hands them out in order.
type inbox struct {
	next  uint16
	ahead [maxAhead]partial // from next on
}

type partial struct {
	message
	has []bool // for each byte, or nil before the first fragment
}

// add takes a record's fragments.
func (in *inbox) add(content cryptobyte.String) {
	var kind uint8
	var number uint16
	var size, offset uint32
	var fragment cryptobyte.String
	for content.ReadUint8(&kind) && content.ReadUint24(&size) && content.ReadUint16(&number) && content.ReadUint24(&offset) &&
		content.ReadUint24LengthPrefixed(&fragment) {
		if number-in.next >= maxAhead || size > maxMessage || int(offset)+len(fragment) > int(size) {
			continue
		}
		p := &in.ahead[number-in.next]
		if p.has == nil || p.kind != handshake.Type(kind) || len(p.body) != int(size) { // so a damaged fragment yields to a repeat
			*p = partial{message{handshake.Type(kind), number, make([]byte, size)}, make([]bool, size)}
		}
		for i := range copy(p.body[offset:], fragment) {
			p.has[int(offset)+i] = true
		}
	}
}

func (in *inbox) take() (m message, ok bool) {
	p := in.ahead[0]
	if p.has == nil || slices.Contains(p.has, false) {
		return m, false
	}
	in.next++
	copy(in.ahead[:], in.ahead[1:])
	in.ahead[maxAhead-1] = partial{}
	return p.message, true
}

func (in *inbox) discard() { clear(in.ahead[:]) }
