package dtlsclient

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"slices"

	"github.com/pion/dtls/v4/pkg/crypto/prf"
	"github.com/pion/dtls/v4/pkg/protocol"
	"github.com/pion/dtls/v4/pkg/protocol/handshake"
	"golang.org/x/crypto/cryptobyte"
)

const (
	encryptedEpoch12           = 1
	namedCurve                 = 3
	masterSize, finishedSize   = 48, 12
	keySize, saltSize, tagSize = 16, 4, 16
)

// expand12 is the PRF of RFC 5246, section 5.
func expand12(secret []byte, label string, seed []byte, size int) []byte {
	out, _ := prf.PHash(secret, append([]byte(label), seed...), size, sha256.New) // a hash never fails to write
	return out
}

// finish12 goes on from a ServerHello of DTLS 1.2.
func (c *Client) finish12(hello serverHello) (Secrets, error) {
	profile, err := c.chosenProfile(hello.extensions[extSRTP])
	if err != nil {
		return Secrets{}, err
	}
	randoms := slices.Concat(c.random[:], hello.random)
	certificate, shared, err := c.authenticate12(randoms)
	if err != nil {
		return Secrets{}, err
	}
	body, asked, err := c.expectAfterRequest(handshake.TypeServerHelloDone)
	if err != nil {
		return Secrets{}, err
	} else if len(body) != 0 {
		return Secrets{}, errMalformed
	}

	if c.flight = nil; asked {
		c.say(handshake.TypeCertificate, c.ownCertificate())
	}
	c.say(handshake.TypeClientKeyExchange, build(list8(octets(c.key.PublicKey().Bytes()...))))
	label, seed := "master secret", randoms
	if hello.extensions.has(extMasterSecret) { // RFC 7627
		label, seed = "extended master secret", c.digest()
	}
	master := expand12(shared, label, seed, masterSize)
	if asked {
		proof, err := c.sign(c.digest())
		if err != nil {
			return Secrets{}, err
		}
		c.say(handshake.TypeCertificateVerify, proof)
	}
	c.flight = append(c.flight, record{kind: protocol.ContentTypeChangeCipherSpec, content: []byte{1}})
	block := expand12(master, "key expansion", slices.Concat(hello.random, c.random[:]), 2*(keySize+saltSize))
	keys, salts := block[:2*keySize], block[2*keySize:]
	c.records.own12, c.records.their12 = newKeys12(keys[:keySize], salts[:saltSize]), newKeys12(keys[keySize:], salts[saltSize:])
	c.advance(encryptedEpoch12)
	c.say(handshake.TypeFinished, expand12(master, "client finished", c.digest(), finishedSize))
	c.sendFlight()

	if err := c.expectFinished(expand12(master, "server finished", c.digest(), finishedSize)); err != nil {
		return Secrets{}, err
	}
	export := func(label string, size int) []byte { return expand12(master, label, randoms, size) }
	return Secrets{Profile: profile, Export: export, Certificate: certificate}, nil
}

// authenticate12 reads the server's certificate, and the key that it has signed.
func (c *Client) authenticate12(randoms []byte) (raw, shared []byte, err error) {
	body, err := c.expect(handshake.TypeCertificate)
	if err != nil {
		return nil, nil, err
	}
	certificate, err := c.readCertificate(body)
	if err != nil {
		return nil, nil, err
	}
	if body, err = c.expect(handshake.TypeServerKeyExchange); err != nil {
		return nil, nil, err
	}
	var form uint8
	var curve uint16
	var point cryptobyte.String
	rest := cryptobyte.String(body)
	if !rest.ReadUint8(&form) || form != namedCurve || !rest.ReadUint16(&curve) || !rest.ReadUint8LengthPrefixed(&point) {
		return nil, nil, errMalformed
	}
	if err := c.verify(certificate, slices.Concat(randoms, body[:len(body)-len(rest)]), rest); err != nil {
		return nil, nil, err
	}
	shared, err = c.sharedSecret(curve, point)
	return certificate.Raw, shared, err
}

// keys12 protect one direction with AES-GCM (RFC 5288).
type keys12 struct {
	aead cipher.AEAD
	salt []byte
}

func newKeys12(key, salt []byte) *keys12 {
	block, _ := aes.NewCipher(key) // the sizes are right
	aead, _ := cipher.NewGCM(block)
	return &keys12{aead, salt}
}

// A record of DTLS 1.2 has its epoch and number here. They are also the explicit part of the nonces that the Client sends.
const numberAt, lengthAt, explicitSize = 3, 11, 8

func additionalData(header []byte, size int) []byte {
	return be.AppendUint16(slices.Concat(header[numberAt:lengthAt], header[:numberAt]), uint16(size))
}

func (k *keys12) seal(header, content []byte) []byte {
	explicit := slices.Clone(header[numberAt:lengthAt])
	return k.aead.Seal(explicit, slices.Concat(k.salt, explicit), content, additionalData(header, len(content)))
}

func (k *keys12) open(header, body []byte) (content []byte, ok bool) {
	if len(body) < explicitSize+tagSize {
		return nil, false
	}
	content, err := k.aead.Open(nil, slices.Concat(k.salt, body[:explicitSize]), body[explicitSize:], additionalData(header, len(body)-explicitSize-tagSize))
	return content, err == nil
}
