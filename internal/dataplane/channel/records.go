package channel

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"

	"github.com/pion/dtls/v4/pkg/crypto/keyschedule"
	"github.com/pion/dtls/v4/pkg/protocol"
	"github.com/pion/dtls/v4/pkg/protocol/recordlayer"
	"github.com/pion/transport/v5/replaydetector"

	"github.com/brightbay/brightrelay/internal/transport"
)

const (
	alertRecord = protocol.ContentTypeAlert
	dataRecord  = protocol.ContentTypeApplicationData

	// The unified header of RFC 9147, section 4, in the first epoch of application data.
	dataEpoch     = 3
	hasLength     = 0x04
	hasLongNumber = 0x08
	unified       = 0x20
	headerSize    = 5
	tagSize       = 16
	keySize       = 16

	// A frame's numbers take 256 records or more to wrap, so none within this window is mistaken for a new one.
	replayWindow = 64

	// The limits for AES-GCM in RFC 9147, section 4.5.3. A busy whiteboard reaches the first after many hours.
	maxRecords   = 1 << 24
	maxForgeries = 1 << 36
)

var be = binary.BigEndian

// trafficKeys protect one direction. pion keeps its own unexported, and only behind three goroutines.
type trafficKeys struct {
	aead       cipher.AEAD
	numberMask cipher.Block
	iv         [12]byte
	// These are kept here, since locals would escape to the heap.
	nonce [12]byte
	mask  [aes.BlockSize]byte
}

func newTrafficKeys(secret []byte) trafficKeys {
	expand := func(label string, size int) []byte {
		return must(keyschedule.HkdfExpandLabel(sha256.New, secret, label, nil, size))
	}
	return trafficKeys{
		aead:       must(cipher.NewGCM(must(aes.NewCipher(expand("key", keySize))))),
		numberMask: must(aes.NewCipher(expand("sn", keySize))),
		iv:         [12]byte(expand("iv", 12)),
	}
}

// must is for calls that fail only on a wrong size.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (k *trafficKeys) nonceFor(number uint64) []byte {
	k.nonce = k.iv
	be.PutUint64(k.nonce[4:], be.Uint64(k.iv[4:])^number)
	return k.nonce[:]
}

// toggleMask hides a record's number, or shows it again (RFC 9147, section 4.2.3).
func (k *trafficKeys) toggleMask(number, ciphertext []byte) {
	k.numberMask.Encrypt(k.mask[:], ciphertext)
	for i := range number {
		number[i] ^= k.mask[i]
	}
}

type sealer struct {
	trafficKeys
	next uint64
}

func newSealer(secret []byte) sealer {
	return sealer{newTrafficKeys(secret), transport.ReservedRecords}
}

func (s *sealer) spent() bool { return s.next >= maxRecords }

func beginRecord(dst []byte) []byte {
	return append(dst, unified|hasLongNumber|hasLength|dataEpoch, 0, 0, 0, 0)
}

// seal encrypts in place the record that was begun at dst[start].
func (s *sealer) seal(dst []byte, start int) []byte {
	dst = append(dst, byte(dataRecord))
	body := start + headerSize
	be.PutUint16(dst[start+1:], uint16(s.next))
	be.PutUint16(dst[start+3:], uint16(len(dst)-body+tagSize))
	dst = s.aead.Seal(dst[:body], s.nonceFor(s.next), dst[body:], dst[start:body])
	s.next++
	s.toggleMask(dst[start+1:start+3], dst[body:])
	return dst
}

type opener struct {
	trafficKeys
	replays   replaydetector.CheckAccepter
	next      uint64 // above every authentic record's number
	forgeries uint64
}

func newOpener(secret []byte) opener {
	replays := replaydetector.New(replayWindow, recordlayer.MaxSequenceNumber).(replaydetector.CheckAccepter)
	return opener{trafficKeys: newTrafficKeys(secret), replays: replays}
}

func (o *opener) spent() bool { return o.forgeries >= maxForgeries }

// open decrypts a datagram's first record in place. It leaves a record of the handshake's epochs as it is.
func (o *opener) open(datagram []byte) (content []byte, kind protocol.ContentType, rest []byte, _ Drop) {
	if !protocol.IsDTLS13Ciphertext(protocol.ContentType(datagram[0])) {
		return nil, 0, nil, Handshake
	}
	size := recordSize(datagram)
	record, err := recordlayer.ParseRecord(datagram[:size], 0)
	if err != nil {
		return nil, 0, nil, Malformed
	}
	if rest = datagram[size:]; record.EpochLow() != dataEpoch {
		return nil, 0, rest, Handshake
	}
	header, ciphertext := record.HeaderBytes(), record.Payload()
	low := header[1 : 1+record.SequenceBytes()]
	o.toggleMask(low, ciphertext)
	number := o.nearest(low)
	inner, err := o.aead.Open(ciphertext[:0], o.nonceFor(number), ciphertext, header)
	if err != nil {
		o.forgeries++
		return nil, 0, rest, Unauthentic
	}
	token := o.replays.CheckSeq(number)
	if !token.Passed() {
		return nil, 0, rest, Replayed
	}
	o.replays.Accept(token)
	o.next = max(o.next, number+1)
	if content, kind, _, err = recordlayer.ParseInnerPlaintext(inner); err != nil {
		return nil, 0, rest, Malformed
	}
	return content, kind, rest, None
}

// recordSize splits a datagram without the allocation of pion's UnpackDatagram. ParseRecord checks the result.
func recordSize(datagram []byte) int {
	lengthAt := 2
	if datagram[0]&hasLongNumber != 0 {
		lengthAt++
	}
	if datagram[0]&hasLength == 0 || len(datagram) < lengthAt+2 {
		return len(datagram)
	}
	return min(len(datagram), lengthAt+2+int(be.Uint16(datagram[lengthAt:])))
}

// nearest is the number that ends in these bytes and is nearest to the expected one (RFC 9147, section 4.2.2).
func (o *opener) nearest(low []byte) uint64 {
	ahead, span := int64(int8(low[0]-uint8(o.next))), int64(1<<8)
	if len(low) == 2 {
		ahead, span = int64(int16(be.Uint16(low)-uint16(o.next))), 1<<16
	}
	if int64(o.next)+ahead < 0 {
		ahead += span
	}
	return o.next + uint64(ahead)
}
