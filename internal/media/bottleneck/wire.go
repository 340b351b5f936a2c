package bottleneck

import (
	"encoding/binary"
	"errors"
	"math"
	"net/netip"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/brightbay/brightrelay/internal/media/unit"
)

// NetworkOf names the network of an address: its /24, which holds a site's pool of addresses, or in IPv6 its /48.
func NetworkOf(addr netip.Addr) uint64 {
	bits := 48
	if addr = addr.Unmap(); addr.Is4() {
		bits = 24
	}
	prefix, _ := addr.Prefix(bits) // The lengths fit.
	bytes := prefix.Addr().As16()
	return xxhash.Sum64(bytes[:])
}

// Reports and Verdicts go between relays as varints: about 35 bytes for a report, and up to 20 for a verdict.
type (
	// Reports are one relay's to one keeper.
	Reports []Report
	// Verdicts answer them, in their order.
	Verdicts []Verdict
)

// MarshalBinary never fails.
func (r Reports) MarshalBinary() ([]byte, error) { return encode(r, (*Report).code), nil }

// UnmarshalBinary undoes it.
func (r *Reports) UnmarshalBinary(data []byte) (err error) {
	*r, err = decode(data, (*Report).code)
	return err
}

// MarshalBinary never fails.
func (v Verdicts) MarshalBinary() ([]byte, error) { return encode(v, (*Verdict).code), nil }

// UnmarshalBinary undoes it.
func (v *Verdicts) UnmarshalBinary(data []byte) (err error) {
	*v, err = decode(data, (*Verdict).code)
	return err
}

func (r *Report) code(c *coder) {
	number(c, &r.Network, 1)
	number(c, &r.Person, 1)
	for d := range directions {
		s := &r.Samples[d]
		number(c, &s.Wait, ms/10)
		number(c, &s.Fell, ms/10)
		number(c, &s.Lost, 1)
		number(c, &s.Sent, 1)
		number(c, &s.Rate, unit.Kbps)
		r.Shares[d].code(c)
	}
}

func (v *Verdict) code(c *coder) {
	flag(c, &v.Company)
	for d := range directions {
		v.Shares[d].code(c)
	}
}

func (s *Share) code(c *coder) {
	if number(c, &s.Rate, unit.Kbps); s.Rate > 0 {
		number(c, &s.Group, 1)
		number(c, &s.Wait, ms)
		flag(c, &s.Full)
	}
}

// coder writes or reads, so that each format is stated once.
type coder struct {
	data          []byte
	reads, failed bool
}

func number[T int | uint32 | uint64 | time.Duration | unit.Rate](c *coder, value *T, step T) {
	if !c.reads {
		c.data = binary.AppendUvarint(c.data, uint64(max(*value, 0)/step))
		return
	}
	steps, size := binary.Uvarint(c.data)
	if size <= 0 || step > 1 && steps > math.MaxUint32 {
		c.data, c.failed = nil, true
		return
	}
	*value, c.data = T(steps)*step, c.data[size:]
}

func flag(c *coder, value *bool) {
	bit := 0
	if *value {
		bit = 1
	}
	number(c, &bit, 1)
	*value = bit > 0
}

func encode[T any](items []T, code func(*T, *coder)) []byte {
	var c coder
	for _, item := range items {
		code(&item, &c)
	}
	return c.data
}

func decode[T any](data []byte, code func(*T, *coder)) (items []T, err error) {
	for c := (coder{data: data, reads: true}); len(c.data) > 0; {
		items = append(items, *new(T))
		if code(&items[len(items)-1], &c); c.failed {
			return nil, errors.New("a report on a link is cut short")
		}
	}
	return items, nil
}
