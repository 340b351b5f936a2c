// Package checksum ties a stored JSON object to its key, since etcd's database has no
// checksums. The sum is the object's last field.
package checksum

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"hash/crc32"
	"slices"
)

const (
	opening  = `,"crc":"`
	closing  = `"}`
	tailSize = len(opening) + 2*crc32.Size + len(closing)
	// maxCorrected bytes take about a second to search. Worse damage then passes for one bit less than once in 8,000 times.
	maxCorrected = 64 << 10
)

// Add returns a copy of an object, which must have a field, with its sum.
func Add(key, object []byte) []byte {
	fields := object[:len(object)-1]
	return appendTail(append(make([]byte, 0, len(fields)+tailSize), fields...), key, fields)
}

// Holds reports whether a record matches its sum. An empty one has none.
func Holds(key, record []byte) bool {
	fields, summed := split(record)
	return len(record) == 0 || summed && bytes.Equal(record[len(fields):], appendTail(make([]byte, 0, tailSize), key, fields))
}

// Correct returns a record with one flipped bit put right. Any other comes back as it is.
func Correct(key, record []byte) []byte {
	if Holds(key, record) || len(record) > maxCorrected {
		return record
	}
	trial := slices.Clone(record)
	for bit := range 8 * len(trial) {
		if trial[bit/8] ^= 1 << (bit % 8); Holds(key, trial) {
			return trial
		}
		trial[bit/8] = record[bit/8]
	}
	return record
}

// Remove undoes Add.
func Remove(record []byte) []byte {
	if fields, summed := split(record); summed {
		return append(slices.Clip(fields), '}')
	}
	return record
}

func split(record []byte) (fields []byte, summed bool) {
	at := max(0, len(record)-tailSize)
	return record[:at], bytes.HasPrefix(record[at:], []byte(opening))
}

func appendTail(to, key, fields []byte) []byte {
	sum := crc32.Update(crc32.ChecksumIEEE(key), crc32.IEEETable, fields)
	return append(hex.AppendEncode(append(to, opening...), binary.BigEndian.AppendUint32(nil, sum)), closing...)
}
