package dtlsclient

import (
	"crypto"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"slices"

	"github.com/pion/dtls/v4/pkg/protocol/alert"
	"golang.org/x/crypto/cryptobyte"
)

// maxRSABits bounds the time that a peer's signature takes to check.
const maxRSABits = 8192

const ownScheme = 0x0403

type scheme struct {
	id        uint16
	algorithm x509.SignatureAlgorithm
	only12    bool
}

var schemes = []scheme{
	{ownScheme, x509.ECDSAWithSHA256, false}, {0x0503, x509.ECDSAWithSHA384, false}, {0x0603, x509.ECDSAWithSHA512, false},
	{0x0807, x509.PureEd25519, false},
	{0x0804, x509.SHA256WithRSAPSS, false}, {0x0805, x509.SHA384WithRSAPSS, false}, {0x0806, x509.SHA512WithRSAPSS, false},
	{0x0401, x509.SHA256WithRSA, true}, {0x0501, x509.SHA384WithRSA, true}, {0x0601, x509.SHA512WithRSA, true},
}

// readCertificate returns the first of a Certificate message, once Config.Accept has.
func (c *Client) readCertificate(body cryptobyte.String) (*x509.Certificate, error) {
	var context, list, first cryptobyte.String
	if c.is13 && !body.ReadUint8LengthPrefixed(&context) || !context.Empty() ||
		!body.ReadUint24LengthPrefixed(&list) || !body.Empty() || !list.ReadUint24LengthPrefixed(&first) {
		return nil, errMalformed
	}
	certificate, err := x509.ParseCertificate(first)
	if err == nil {
		err = c.config.Accept(certificate.Raw)
	}
	if err != nil {
		return nil, &refusalError{err, alert.BadCertificate}
	}
	if key, isRSA := certificate.PublicKey.(*rsa.PublicKey); isRSA && key.N.BitLen() > maxRSABits {
		return nil, refuse(alert.BadCertificate, "the peer's RSA key has over 8,192 bits")
	}
	return certificate, nil
}

func (c *Client) ownCertificate() []byte {
	return build(func(b *builder) {
		if c.is13 {
			b.AddUint8(0) // no context
		}
		b.AddUint24LengthPrefixed(func(b *builder) {
			if b.AddUint24LengthPrefixed(octets(c.config.Certificate...)); c.is13 {
				b.AddUint16(0) // no extensions
			}
		})
	})
}

// verify checks the scheme and the signature that end a message.
func (c *Client) verify(certificate *x509.Certificate, signed []byte, rest cryptobyte.String) error {
	var id uint16
	var signature cryptobyte.String
	if !rest.ReadUint16(&id) || !rest.ReadUint16LengthPrefixed(&signature) || !rest.Empty() {
		return errMalformed
	}
	i := slices.IndexFunc(schemes, func(s scheme) bool { return s.id == id })
	if i < 0 || c.is13 && schemes[i].only12 {
		return errChoice
	}
	if certificate.CheckSignature(schemes[i].algorithm, signed, signature) != nil {
		return errSignature
	}
	return nil
}

// sign returns the body of a CertificateVerify.
func (c *Client) sign(digest []byte) ([]byte, error) {
	signature, err := c.config.Key.Sign(rand.Reader, digest, crypto.SHA256)
	return build(func(b *builder) {
		b.AddUint16(ownScheme)
		b.AddUint16LengthPrefixed(octets(signature...))
	}), err
}
