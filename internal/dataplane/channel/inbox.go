package channel

import "bytes"

// inbox puts fragments in order, and joins them into values.
type inbox struct {
	next       uint16
	early      map[uint16]piece
	earlyBytes int
	value      []byte // what has come of one with several fragments
}

// appendReceipt appends which fragments have arrived.
func (in *inbox) appendReceipt(dst []byte) []byte {
	var bitmap [windowFragments / 8]byte
	size := 0
	for number := range in.early {
		bit := int(number - in.next - 1)
		bitmap[bit/8] |= 1 << (bit % 8)
		size = max(size, bit/8+1)
	}
	return append(append(be.AppendUint16(dst, in.next), byte(size)), bitmap[:size]...)
}

func (in *inbox) add(number uint16, p piece, deliver func([]byte)) error {
	switch ahead := int16(number - in.next); {
	case ahead >= windowFragments:
		return ErrViolation
	case ahead > 0:
		return in.hold(number, p)
	case ahead < 0:
		return nil
	}
	for held := true; held; {
		if err := in.join(p, deliver); err != nil {
			return err
		}
		in.next++
		p, held = in.early[in.next]
		in.earlyBytes -= len(p.data)
		delete(in.early, in.next)
	}
	if len(in.early) == 0 {
		in.early = nil // a map never shrinks
	}
	return nil
}

func (in *inbox) hold(number uint16, p piece) error {
	if _, held := in.early[number]; held {
		return nil
	}
	if in.earlyBytes += len(p.data); in.earlyBytes > windowBytes {
		return ErrViolation
	}
	if in.early == nil {
		in.early = map[uint16]piece{}
	}
	in.early[number] = piece{p.flags, bytes.Clone(p.data)}
	return nil
}

func (in *inbox) join(p piece, deliver func([]byte)) error {
	switch {
	case p.flags&withdrawn != 0:
	case len(in.value)+len(p.data) > MaxValue:
		return ErrViolation
	case p.flags&continues != 0:
		in.value = append(in.value, p.data...)
	case in.value == nil:
		deliver(p.data)
	default:
		value := append(in.value, p.data...) //nolint:gocritic // in.value is given up
		in.value = nil
		deliver(value)
	}
	return nil
}
