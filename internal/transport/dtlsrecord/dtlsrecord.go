// Package dtlsrecord protects the records of DTLS 1.3 under TLS_AES_128_GCM_SHA256, in place and without allocating.
// pion keeps its own unexported, and only behind three goroutines.
package dtlsrecord

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"

	"github.com/pion/dtls/v4/pkg/protocol"
	"github.com/pion/dtls/v4/pkg/protocol/recordlayer"
)

// The epochs that have keys.
const (
	HandshakeEpoch = 2
	DataEpoch      = 3
)

// Overhead is what Begin and Seal add to a record's content.
const Overhead = headerSize + 1 + tagSize

const (
	// The unified header of RFC 9147, section 4.
	unified       = 0x20
	hasLongNumber = 0x08
	hasLength     = 0x04
	headerSize    = 5
	tagSize       = 16
	keySize       = 16
)

var be = binary.BigEndian

// Keys protect one direction of one epoch.
type Keys struct {
	aead       cipher.AEAD
	numberMask cipher.Block
	iv         [12]byte
	// These are kept here, since locals would escape to the heap.
	nonce [12]byte
	mask  [aes.BlockSize]byte
}

// NewKeys derives them from a traffic secret.
func NewKeys(secret []byte) Keys {
	return Keys{
		aead:       must(cipher.NewGCM(must(aes.NewCipher(Expand(secret, "key", nil, keySize))))),
		numberMask: must(aes.NewCipher(Expand(secret, "sn", nil, keySize))),
		iv:         [12]byte(Expand(secret, "iv", nil, 12)),
	}
}

// Expand is HKDF-Expand-Label (RFC 9147, section 5.9).
func Expand(secret []byte, label string, context []byte, size int) []byte {
	const prefix = "dtls13"
	info := be.AppendUint16(make([]byte, 0, 96), uint16(size))
	info = append(append(append(info, byte(len(prefix)+len(label))), prefix...), label...)
	info = append(append(info, byte(len(context))), context...)
	return must(hkdf.Expand(sha256.New, secret, string(info), size))
}

// must is for calls that fail only on a wrong size.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// Begin appends a record's header. Append its content, and then call Seal.
func Begin(dst []byte, epoch byte) []byte {
	return append(dst, unified|hasLongNumber|hasLength|epoch, 0, 0, 0, 0)
}

// Seal encrypts the record that was begun at dst[start]. Each number may be used once.
func (k *Keys) Seal(dst []byte, start int, number uint64, kind protocol.ContentType) []byte {
	dst = append(dst, byte(kind))
	body := start + headerSize
	be.PutUint16(dst[start+1:], uint16(number))
	be.PutUint16(dst[start+3:], uint16(len(dst)-body+tagSize))
	dst = k.aead.Seal(dst[:body], k.nonceFor(number), dst[body:], dst[start:body])
	k.toggleMask(dst[start+1:start+3], dst[body:])
	return dst
}

// Cut splits off the first record of a datagram that begins with a unified header, without the allocation of pion's UnpackDatagram.
func Cut(datagram []byte) (record recordlayer.ParsedRecord, rest []byte, err error) {
	size, lengthAt := len(datagram), 2
	if datagram[0]&hasLongNumber != 0 {
		lengthAt++
	}
	if datagram[0]&hasLength != 0 && size >= lengthAt+2 {
		size = min(size, lengthAt+2+int(be.Uint16(datagram[lengthAt:])))
	}
	record, err = recordlayer.ParseRecord(datagram[:size], 0)
	return record, datagram[size:], err
}

// Open overwrites a record, and returns its inner plaintext if it is authentic. Its number is the one nearest to the expected.
func (k *Keys) Open(record recordlayer.ParsedRecord, expected uint64) (inner []byte, number uint64, ok bool) {
	header, ciphertext := record.HeaderBytes(), record.Payload()
	low := header[1 : 1+record.SequenceBytes()]
	k.toggleMask(low, ciphertext)
	number = nearest(low, expected)
	inner, err := k.aead.Open(ciphertext[:0], k.nonceFor(number), ciphertext, header)
	return inner, number, err == nil
}

func (k *Keys) nonceFor(number uint64) []byte {
	k.nonce = k.iv
	be.PutUint64(k.nonce[4:], be.Uint64(k.iv[4:])^number)
	return k.nonce[:]
}

// toggleMask hides a record's number, or shows it again (RFC 9147, section 4.2.3).
func (k *Keys) toggleMask(number, ciphertext []byte) {
	k.numberMask.Encrypt(k.mask[:], ciphertext)
	for i := range number {
		number[i] ^= k.mask[i]
	}
}

// nearest is the number that ends in these bytes and is nearest to the expected one (RFC 9147, section 4.2.2).
func nearest(low []byte, expected uint64) uint64 {
	ahead, span := int64(int8(low[0]-uint8(expected))), int64(1<<8)
	if len(low) == 2 {
		ahead, span = int64(int16(be.Uint16(low)-uint16(expected))), 1<<16
	}
	if int64(expected)+ahead < 0 {
		ahead += span
	}
	return expected + uint64(ahead)
}
