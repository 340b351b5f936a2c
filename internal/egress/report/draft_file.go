package report

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/gob"
	"slices"

	"github.com/brightbay/brightrelay/internal/control/quality"
)

// A draft is a run of frames, each a length, a nonce and the sealed text. The cipher only finds a torn write, since the file has its key.
// That is in the nonces of the first frames, which are empty: release 0.7 would stop at any other header.

const lengthSize, nonceSize, headerFrames = 4, 12, 3

// frame is one write to the draft. The first after the header has the files of parts, and the others have entries.
type frame struct {
	Sealed, Open [][]byte
	Entries      []draftEntry
}

type draftEntry struct {
	quality.Entry
	// Begins a part. So a part that is recovered merges its samples as its partner's copy does.
	Begins bool
}

type draftKey [sha256.Size]byte

func keyOf(text string) draftKey { return sha256.Sum256([]byte(text)) }

func (key draftKey) cipher() cipher.AEAD {
	block, _ := aes.NewCipher(key[:]) // the size is right
	sealer, _ := cipher.NewGCM(block)
	return sealer
}

func (key draftKey) header() (data []byte) {
	var nonces [headerFrames * nonceSize]byte
	copy(nonces[:], key[:])
	for nonce := range slices.Chunk(nonces[:], nonceSize) {
		data = append(data, key.sealWith(nonce, frame{})...)
	}
	return data
}

// ownKey reads a header. It gives a wrong key for a file that has none.
func ownKey(data []byte) (key draftKey) {
	var nonces []byte
	for range headerFrames {
		var nonce []byte
		nonce, _, data = cutFrame(data)
		nonces = append(nonces, nonce...)
	}
	copy(key[:], nonces)
	return key
}

func (key draftKey) seal(f frame) []byte {
	nonce := make([]byte, nonceSize)
	_, _ = rand.Read(nonce) // it never fails
	return key.sealWith(nonce, f)
}

func (key draftKey) sealWith(nonce []byte, f frame) []byte {
	var plain bytes.Buffer
	_ = gob.NewEncoder(&plain).Encode(f) // it has only plain fields
	sealed := key.cipher().Seal(nil, nonce, plain.Bytes(), nil)
	return slices.Concat(binary.BigEndian.AppendUint32(nil, uint32(nonceSize+len(sealed))), nonce, sealed)
}

// cutFrame returns nothing if the first is cut short.
func cutFrame(data []byte) (nonce, sealed, rest []byte) {
	if len(data) < lengthSize {
		return nil, nil, nil
	}
	size, body := int(binary.BigEndian.Uint32(data)), data[lengthSize:]
	if size < nonceSize || size > len(body) {
		return nil, nil, nil
	}
	return body[:nonceSize], body[nonceSize:size], body[size:]
}

// framesOf uses the first key that opens any. It stops at a write that a crash cut short.
func framesOf(data []byte, keys ...draftKey) (frames []frame) {
	for _, key := range keys {
		sealer := key.cipher()
		for nonce, sealed, rest := cutFrame(data); nonce != nil; nonce, sealed, rest = cutFrame(rest) {
			plain, err := sealer.Open(nil, nonce, sealed, nil)
			var f frame
			if err != nil || gob.NewDecoder(bytes.NewReader(plain)).Decode(&f) != nil {
				break
			}
			frames = append(frames, f)
		}
		if len(frames) > 0 {
			break
		}
	}
	return frames
}
