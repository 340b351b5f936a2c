package srtp

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha1"
	"crypto/subtle"
	"encoding/binary"
	"hash"
	"slices"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
)

// cmSaltSize is that of AES_CM_128_HMAC_SHA1_80.
const cmSaltSize = 14

// counterMode is AES_CM_128_HMAC_SHA1_80 (RFC 3711) in the shape of an AEAD, so that GCM's path has no branch for it.
// Its nonce is GCM's with no salt: two zeros, the SSRC and the index.
type counterMode struct {
	block cipher.Block
	mac   hash.Hash
	salt  [cmSaltSize]byte
	// These are kept here, since locals would escape to the heap.
	stream [16 * aes.BlockSize]byte
	sum    [sha1.Size]byte
}

func newCounterMode(m MasterKey, label byte) *counterMode {
	master := must(aes.NewCipher(m.Key[:]))
	expand := func(label byte, size int) []byte {
		iv, out := slices.Concat(m.Salt[:], m.MoreSalt[:], []byte{0, 0}), make([]byte, size)
		iv[7] ^= label
		cipher.NewCTR(master, iv).XORKeyStream(out, out)
		return out
	}
	return &counterMode{
		block: must(aes.NewCipher(expand(label, KeySize))),
		mac:   hmac.New(sha1.New, expand(label+1, sha1.Size)),
		salt:  [cmSaltSize]byte(expand(label+2, cmSaltSize)),
	}
}

func (*counterMode) NonceSize() int { return SaltSize }
func (*counterMode) Overhead() int  { return wire.CMTagSize }

// crypt appends in, encrypted or decrypted. The library's CTR would allocate for each packet.
func (c *counterMode) crypt(dst, nonce, in []byte) []byte {
	iv := c.salt
	subtle.XORBytes(iv[4:], iv[4:], nonce[2:])
	at := len(dst)
	dst = slices.Grow(dst, len(in))[:at+len(in)]
	for done := 0; done < len(in); done += len(c.stream) {
		for i := 0; i < len(c.stream) && done+i < len(in); i += aes.BlockSize {
			block := c.stream[i : i+aes.BlockSize]
			copy(block, iv[:])
			binary.BigEndian.PutUint16(block[cmSaltSize:], uint16((done+i)/aes.BlockSize))
		}
		for i := 0; i < len(c.stream) && done+i < len(in); i += aes.BlockSize {
			c.block.Encrypt(c.stream[i:], c.stream[i:])
		}
		subtle.XORBytes(dst[at+done:], in[done:], c.stream[:])
	}
	return dst
}

func (c *counterMode) tag(header, body, rollover []byte) []byte {
	c.mac.Reset()
	c.mac.Write(header)
	c.mac.Write(body)
	c.mac.Write(rollover)
	return c.mac.Sum(c.sum[:0])[:wire.CMTagSize]
}

func rolloverOf(nonce []byte) []byte { return nonce[6:10] }

func (c *counterMode) Seal(dst, nonce, payload, header []byte) []byte {
	out := c.crypt(dst, nonce, payload)
	return append(out, c.tag(header, out[len(dst):], rolloverOf(nonce))...)
}

func (c *counterMode) Open(dst, nonce, sealed, header []byte) ([]byte, error) {
	end := len(sealed) - wire.CMTagSize
	if end < 0 || !hmac.Equal(c.tag(header, sealed[:end], rolloverOf(nonce)), sealed[end:]) {
		return nil, ErrUnauthenticated
	}
	return c.crypt(dst, nonce, sealed[:end]), nil
}

// sealRTCP appends what follows the header, which dst ends with. The index comes before the tag, where GCM's comes after it.
func (c *counterMode) sealRTCP(dst, nonce, packet []byte, flaggedIndex uint32) []byte {
	out := binary.BigEndian.AppendUint32(c.crypt(dst, nonce, packet[rtcpHeaderSize:]), flaggedIndex)
	return append(out, c.tag(packet[:rtcpHeaderSize], out[len(dst):], nil)...)
}

func (c *counterMode) openRTCP(dst, nonce, packet []byte) ([]byte, error) {
	end := len(packet) - wire.CMTagSize
	if !hmac.Equal(c.tag(packet[:end], nil, nil), packet[end:]) {
		return nil, ErrUnauthenticated
	}
	return c.crypt(dst, nonce, packet[rtcpHeaderSize:end-4]), nil
}
