package dtlsclient

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"slices"

	"github.com/pion/dtls/v4/pkg/protocol/handshake"
	"golang.org/x/crypto/cryptobyte"

	"github.com/brightbay/brightrelay/internal/transport/dtlsrecord"
)

// The key schedule of RFC 8446, section 7.1, begins with these when no key is shared beforehand.
var (
	zeros         [sha256.Size]byte
	noMessages    = sha256.Sum256(nil)
	handshakeSalt = derive(mac(zeros[:], zeros[:]), "derived", noMessages[:])
)

// mac is also HKDF-Extract, with the salt as its key.
func mac(key, data []byte) []byte {
	h := hmac.New(sha256.New, key)
	h.Write(data)
	return h.Sum(nil)
}

func derive(secret []byte, label string, digest []byte) []byte {
	return dtlsrecord.Expand(secret, label, digest, sha256.Size)
}

// finish13 goes on from a ServerHello of DTLS 1.3.
func (c *Client) finish13(hello serverHello) (Secrets, error) {
	var curve uint16
	var point cryptobyte.String
	if share := hello.extensions[extKeyShare]; !share.ReadUint16(&curve) || !share.ReadUint16LengthPrefixed(&point) || !share.Empty() {
		return Secrets{}, errMalformed
	}
	shared, err := c.sharedSecret(curve, point)
	if err != nil {
		return Secrets{}, err
	}
	secret, digest := mac(handshakeSalt, shared), c.digest()
	ours, theirs := derive(secret, "c hs traffic", digest), derive(secret, "s hs traffic", digest)
	c.records.own13, c.records.their13 = new(dtlsrecord.NewKeys(ours)), new(dtlsrecord.NewKeys(theirs))
	c.advance(dtlsrecord.HandshakeEpoch)

	secrets, asked, err := c.authenticate13(theirs)
	if err != nil {
		return Secrets{}, err
	}
	secret, digest = mac(derive(secret, "derived", noMessages[:]), zeros[:]), c.digest()
	secrets.Client, secrets.Server = derive(secret, "c ap traffic", digest), derive(secret, "s ap traffic", digest)
	exporter := derive(secret, "exp master", digest)
	secrets.Export = func(label string, size int) []byte {
		return dtlsrecord.Expand(derive(exporter, label, noMessages[:]), "exporter", noMessages[:], size)
	}
	c.records.data = new(dtlsrecord.NewKeys(secrets.Server))

	if c.flight = nil; asked {
		c.say(handshake.TypeCertificate, c.ownCertificate())
		digest := sha256.Sum256(c.signed13("client"))
		proof, err := c.sign(digest[:])
		if err != nil {
			return Secrets{}, err
		}
		c.say(handshake.TypeCertificateVerify, proof)
	}
	c.say(handshake.TypeFinished, c.finished13(ours))
	c.sendFlight()
	return secrets, nil
}

// authenticate13 reads the server's encrypted messages, and reports whether they ask for a certificate.
func (c *Client) authenticate13(trafficSecret []byte) (secrets Secrets, asked bool, err error) {
	body, err := c.expect(handshake.TypeEncryptedExtensions)
	if err != nil {
		return secrets, false, err
	}
	extensions, err := parseExtensions(body, extSRTP, extGroups)
	if err != nil {
		return secrets, false, err
	}
	if secrets.Profile, err = c.chosenProfile(extensions[extSRTP]); err != nil {
		return secrets, false, err
	}
	if body, asked, err = c.expectAfterRequest(handshake.TypeCertificate); err != nil {
		return secrets, false, err
	}
	certificate, err := c.readCertificate(body)
	if err != nil {
		return secrets, false, err
	}
	signed := c.signed13("server")
	if body, err = c.expect(handshake.TypeCertificateVerify); err != nil {
		return secrets, false, err
	}
	if err := c.verify(certificate, signed, body); err != nil {
		return secrets, false, err
	}
	secrets.Certificate = certificate.Raw
	return secrets, asked, c.expectFinished(c.finished13(trafficSecret))
}

// signed13 is what a side's CertificateVerify signs (RFC 8446, section 4.4.3).
func (c *Client) signed13(side string) []byte {
	return slices.Concat(bytes.Repeat([]byte(" "), 64), []byte("TLS 1.3, "+side+" CertificateVerify\x00"), c.digest())
}

func (c *Client) finished13(trafficSecret []byte) []byte {
	return mac(derive(trafficSecret, "finished", nil), c.digest())
}

// acknowledgesFlight reports whether an ACK names an encrypted record, which came in one datagram with the rest of its flight.
func acknowledgesFlight(ack cryptobyte.String) bool {
	var list cryptobyte.String
	var epoch uint64
	for ack.ReadUint16LengthPrefixed(&list); list.ReadUint64(&epoch) && list.Skip(8); {
		if epoch == dtlsrecord.HandshakeEpoch {
			return true
		}
	}
	return false
}
