package dtlsclient

import (
	"encoding/binary"
	"slices"

	"github.com/pion/dtls/v4/pkg/protocol"
	"github.com/pion/dtls/v4/pkg/protocol/recordlayer"

	"github.com/brightbay/brightrelay/internal/transport/dtlsrecord"
)

const (
	plainHeaderSize = 13
	// maxEarly holds the encrypted part of the longest flight, should it overtake its ServerHello.
	maxEarly = 16
)

var be = binary.BigEndian

type record struct {
	kind    protocol.ContentType
	epoch   byte
	content []byte
}

// records is the record layer. It drops whatever is malformed or not authentic, since anybody can send that.
// It keeps no window against replays: a message counts once, by its own number.
type records struct {
	epoch   byte
	written [dtlsrecord.HandshakeEpoch + 1]uint64 // by epoch

	own12, their12       *keys12
	own13, their13, data *dtlsrecord.Keys
	expected             [dtlsrecord.DataEpoch + 1]uint64 // by epoch

	unread []byte // of the last datagram
	early  []recordlayer.ParsedRecord
}

// append gives a record a new number each time.
func (rs *records) append(datagram []byte, r record) []byte {
	start, number := len(datagram), rs.written[r.epoch]
	rs.written[r.epoch]++
	if r.epoch == dtlsrecord.HandshakeEpoch {
		return rs.own13.Seal(append(dtlsrecord.Begin(datagram, r.epoch), r.content...), start, number, r.kind)
	}
	datagram = be.AppendUint16(append(datagram, byte(r.kind)), version12)
	datagram = be.AppendUint64(datagram, uint64(r.epoch)<<48|number)
	if r.epoch == encryptedEpoch12 {
		r.content = rs.own12.seal(datagram[start:], r.content)
	}
	return append(be.AppendUint16(datagram, uint16(len(r.content))), r.content...)
}

// add takes a datagram, once next has no more records.
func (rs *records) add(datagram []byte) { rs.unread = datagram }

// next reads one record at a time, since one may bring the keys for the rest of its datagram.
func (rs *records) next() (r record, ok bool) {
	for rs.their13 != nil && len(rs.early) > 0 && !ok {
		r, ok = rs.open13(rs.early[0])
		rs.early = rs.early[1:]
	}
	for len(rs.unread) > 0 && !ok {
		if protocol.IsDTLS13Ciphertext(protocol.ContentType(rs.unread[0])) {
			r, ok = rs.nextUnified()
		} else {
			r, ok = rs.nextPlain()
		}
	}
	return r, ok
}

func (rs *records) nextUnified() (r record, ok bool) {
	sealed, rest, err := dtlsrecord.Cut(rs.unread)
	switch rs.unread = rest; {
	case err != nil:
	case rs.their13 != nil:
		return rs.open13(sealed)
	case len(rs.early) < maxEarly:
		rs.early = append(rs.early, sealed)
	default:
		rs.early = append(slices.Delete(rs.early, 0, 1), sealed)
	}
	return r, false
}

func (rs *records) open13(sealed recordlayer.ParsedRecord) (r record, ok bool) {
	var keys *dtlsrecord.Keys
	switch r.epoch = sealed.EpochLow(); r.epoch {
	case dtlsrecord.HandshakeEpoch:
		keys = rs.their13
	case dtlsrecord.DataEpoch:
		keys = rs.data
	}
	if keys == nil {
		return r, false
	}
	inner, number, ok := keys.Open(sealed, rs.expected[r.epoch])
	if !ok {
		return r, false
	}
	rs.expected[r.epoch] = max(rs.expected[r.epoch], number+1)
	var err error
	r.content, r.kind, _, err = recordlayer.ParseInnerPlaintext(inner)
	return r, err == nil
}

// nextPlain reads a record with the header of DTLS 1.2.
func (rs *records) nextPlain() (r record, ok bool) {
	datagram := rs.unread
	if rs.unread = nil; len(datagram) < plainHeaderSize {
		return r, false
	}
	end := plainHeaderSize + int(be.Uint16(datagram[lengthAt:]))
	if end > len(datagram) || datagram[1] != version12>>8 {
		return r, false
	}
	r, rs.unread = record{kind: protocol.ContentType(datagram[0]), content: datagram[plainHeaderSize:end]}, datagram[end:]
	switch epoch := be.Uint16(datagram[numberAt:]); {
	case epoch == 0:
		return r, rs.their13 == nil // a server of 1.2 refuses the last flight in the clear
	case epoch == encryptedEpoch12 && rs.their12 != nil:
		r.epoch = encryptedEpoch12
		r.content, ok = rs.their12.open(datagram, r.content)
	}
	return r, ok
}
