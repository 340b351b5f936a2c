// Package srtp protects RTP and RTCP with AEAD_AES_128_GCM (RFC 7714), or with AES-CM
// for a client that lacks that. It does not allocate per packet, and a sender is told
// each packet's index, because a relay that rewrites nothing sends out of order and
// across long gaps.
//
// A Sender or Receiver belongs to one goroutine at a time.
package srtp

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
)

const (
	// KeySize is that of AES-128.
	KeySize = 16
	// SaltSize is that of a GCM nonce.
	SaltSize = 12
	// RTCPOverhead is what protection adds to an RTCP packet: the tag and an index.
	RTCPOverhead = wire.TagSize + 4

	rtcpHeaderSize = 8
	encryptedFlag  = 1 << 31

	// The labels of RFC 3711, section 4.3.2. A salt's is two above its key's.
	labelRTP, labelRTCP = 0, 3
)

// MasterKey is what DTLS yields for one direction.
type MasterKey struct {
	Key  [KeySize]byte
	Salt [SaltSize]byte
	// CM says that it is for AES_CM_128_HMAC_SHA1_80, whose salt goes on in MoreSalt.
	CM       bool
	MoreSalt [cmSaltSize - SaltSize]byte
}

// IsRTCP tells RTCP from RTP on a shared port (RFC 5761), protected or not.
func IsRTCP(packet []byte) bool {
	return len(packet) > 1 && packet[1] >= 192 && packet[1] <= 223
}

// sessionKey protects either RTP or RTCP in one direction.
type sessionKey struct {
	aead   cipher.AEAD
	memory []byte // of aead
	salt   [SaltSize]byte
	nonce  [SaltSize]byte // kept here, since a local would escape to the heap
}

func (m MasterKey) derive(label byte) sessionKey {
	if m.CM {
		return sessionKey{aead: newCounterMode(m, label)}
	}
	master := must(aes.NewCipher(m.Key[:]))
	expand := func(label byte) []byte {
		block := make([]byte, aes.BlockSize)
		copy(block, m.Salt[:])
		block[7] ^= label
		master.Encrypt(block, block)
		return block
	}
	aead := must(cipher.NewGCM(must(aes.NewCipher(expand(label)))))
	return sessionKey{aead: aead, memory: memoryOf(aead), salt: [SaltSize]byte(expand(label + 2))}
}

// must is for constructors that fail only on a wrong key size.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (k *sessionKey) nonceFor(ssrc uint32, index uint64) []byte {
	be := binary.BigEndian
	be.PutUint32(k.nonce[:], be.Uint32(k.salt[:])^ssrc>>16)
	be.PutUint64(k.nonce[4:], be.Uint64(k.salt[4:])^uint64(ssrc)<<48^index)
	return k.nonce[:]
}

// rtcpAssociated is an RTCP packet's authenticated data: its header and index.
type rtcpAssociated [rtcpHeaderSize + 4]byte

func (a *rtcpAssociated) set(packet []byte, flaggedIndex uint32) []byte {
	copy(a[:rtcpHeaderSize], packet)
	binary.BigEndian.PutUint32(a[rtcpHeaderSize:], flaggedIndex)
	return a[:]
}

// Sender protects one direction of a connection.
type Sender struct {
	rtp, rtcp  sessionKey
	rtcpIndex  uint32 // shared by all SSRCs: a receiver takes the gaps for loss
	associated rtcpAssociated
	rtpCipher  cipherMemory
}

// NewSender returns a Sender. Make only one for a key, or indexes would repeat.
func NewSender(key MasterKey) *Sender { return new(Sender).Init(key) }

// Init is NewSender in place. The Sender must not be copied afterwards.
func (s *Sender) Init(key MasterKey) *Sender {
	*s = Sender{rtcp: key.derive(labelRTCP)}
	s.rtp = key.derive(labelRTP).keptIn(&s.rtpCipher)
	return s
}

// SealRTP appends the protected packet to dst. The header includes extensions,
// and the index is the rollover count times 65,536 plus the sequence number.
// Sealing different bytes under one SSRC and index gives the key away.
func (s *Sender) SealRTP(dst, header, payload []byte, index uint64) []byte {
	nonce := s.rtp.nonceFor(binary.BigEndian.Uint32(header[8:]), index)
	return s.rtp.aead.Seal(append(dst, header...), nonce, payload, header)
}

// SealRTCP appends the protected packet to dst, which must not overlap it. It
// appends nothing once the key has had its 2^31 packets (RFC 7714, 9.4).
func (s *Sender) SealRTCP(dst, packet []byte) []byte {
	if s.rtcpIndex == encryptedFlag {
		return dst
	}
	flagged := s.rtcpIndex | encryptedFlag
	nonce := s.rtcp.nonceFor(binary.BigEndian.Uint32(packet[4:]), uint64(s.rtcpIndex))
	s.rtcpIndex++
	dst = append(dst, packet[:rtcpHeaderSize]...)
	if cm, ok := s.rtcp.aead.(*counterMode); ok {
		return cm.sealRTCP(dst, nonce, packet, flagged)
	}
	dst = s.rtcp.aead.Seal(dst, nonce, packet[rtcpHeaderSize:], s.associated.set(packet, flagged))
	return binary.BigEndian.AppendUint32(dst, flagged)
}
