package dtlsclient

import (
	"bytes"
	"crypto/ecdh"
	"crypto/sha256"
	"slices"

	"github.com/pion/dtls/v4/pkg/protocol/handshake"
	"golang.org/x/crypto/cryptobyte"
)

const (
	version12, version13 = 0xfefd, 0xfefc
	randomSize           = 32
	curveP256            = 23 // which every WebRTC peer has (RFC 8827, section 6.5)
	typeMessageHash      = 254
	maxCookie            = 900 // so that a ClientHello fits one datagram

	// All have AES-128-GCM and SHA-256. Every peer has the first if it has DTLS 1.3, and else the second.
	suite13, suite12ECDSA, suite12RSA = 0x1301, 0xc02b, 0xc02f

	extGroups, extPointFormats, extSchemes, extSRTP, extMasterSecret = 10, 11, 13, 14, 23
	extVersions, extCookie, extKeyShare, extRenegotiation            = 43, 44, 51, 0xff01
)

var (
	// retryRandom makes a ServerHello a HelloRetryRequest.
	retryRandom = sha256.Sum256([]byte("HelloRetryRequest"))
	// downgraded ends the random of a server that has 1.3, and was led to believe that the client has not (RFC 8446, section 4.1.3).
	downgraded = []byte("DOWNGRD\x01")
)

type builder = cryptobyte.Builder

func build(write func(*builder)) []byte {
	b := cryptobyte.NewBuilder(make([]byte, 0, 256))
	write(b)
	return b.BytesOrPanic() // nothing that a peer sends can outgrow the field that repeats it
}

func octets(value ...byte) func(*builder) { return func(b *builder) { b.AddBytes(value) } }

func numbers(values ...uint16) func(*builder) {
	return func(b *builder) {
		for _, value := range values {
			b.AddUint16(value)
		}
	}
}

// list8 and list16 put a length of so many bits in front.
func list8(write func(*builder)) func(*builder) {
	return func(b *builder) { b.AddUint8LengthPrefixed(write) }
}

func list16(write func(*builder)) func(*builder) {
	return func(b *builder) { b.AddUint16LengthPrefixed(write) }
}

// clientHello repeats a cookie of DTLS 1.2, or the extension that has one of 1.3.
func (c *Client) clientHello(cookie12, cookie13 []byte) []byte {
	extensions := func(b *builder) {
		add := func(kind uint16, write func(*builder)) {
			b.AddUint16(kind)
			b.AddUint16LengthPrefixed(write)
		}
		add(extVersions, list8(numbers(version13, version12)))
		add(extGroups, list16(numbers(curveP256)))
		add(extKeyShare, list16(func(b *builder) {
			b.AddUint16(curveP256)
			b.AddUint16LengthPrefixed(octets(c.key.PublicKey().Bytes()...))
		}))
		add(extSchemes, list16(func(b *builder) {
			for _, s := range schemes {
				b.AddUint16(s.id)
			}
		}))
		add(extSRTP, func(b *builder) {
			b.AddUint16LengthPrefixed(numbers(c.config.Profiles...))
			b.AddUint8(0) // no MKI
		})
		add(extPointFormats, list8(octets(0)))
		add(extMasterSecret, octets())
		add(extRenegotiation, list8(octets()))
		if cookie13 != nil {
			add(extCookie, octets(cookie13...))
		}
	}
	return build(func(b *builder) {
		b.AddUint16(version12)
		b.AddBytes(c.random[:])
		b.AddUint8(0) // no session
		b.AddUint8LengthPrefixed(octets(cookie12...))
		b.AddUint16LengthPrefixed(numbers(suite13, suite12ECDSA, suite12RSA))
		b.AddUint8LengthPrefixed(octets(0)) // no compression
		b.AddUint16LengthPrefixed(extensions)
	})
}

func parseVerifyRequest(body cryptobyte.String) (cookie cryptobyte.String, ok bool) {
	ok = body.Skip(2) && body.ReadUint8LengthPrefixed(&cookie) && body.Empty()
	return cookie, ok
}

type extensions map[uint16]cryptobyte.String

// parseExtensions reads the list that ends a message.
func parseExtensions(rest cryptobyte.String, allowed ...uint16) (extensions, error) {
	var list cryptobyte.String
	if !rest.Empty() && (!rest.ReadUint16LengthPrefixed(&list) || !rest.Empty()) {
		return nil, errMalformed
	}
	found := extensions{}
	for !list.Empty() {
		var kind uint16
		var value cryptobyte.String
		if !list.ReadUint16(&kind) || !list.ReadUint16LengthPrefixed(&value) {
			return nil, errMalformed
		}
		if found.has(kind) || !slices.Contains(allowed, kind) {
			return nil, errChoice
		}
		found[kind] = value
	}
	return found, nil
}

func (e extensions) has(kind uint16) bool {
	_, has := e[kind]
	return has
}

type serverHello struct {
	is13       bool
	random     []byte
	extensions extensions
}

func (h serverHello) isRetry() bool { return h.is13 && bytes.Equal(h.random, retryRandom[:]) }

func parseServerHello(m message) (h serverHello, err error) {
	if m.kind != handshake.TypeServerHello {
		return h, unexpected(m, handshake.TypeServerHello)
	}
	var version, suite uint16
	var compression uint8
	var session cryptobyte.String
	body := cryptobyte.String(m.body)
	if !body.ReadUint16(&version) || !body.ReadBytes(&h.random, randomSize) || !body.ReadUint8LengthPrefixed(&session) ||
		!body.ReadUint16(&suite) || !body.ReadUint8(&compression) {
		return h, errMalformed
	}
	// The only key share is of the only group, so a retry can ask for nothing but a cookie.
	switch h.is13 = suite == suite13; {
	case version != version12:
		return h, errVersion
	case compression != 0 || h.is13 && !session.Empty() || !h.is13 && suite != suite12ECDSA && suite != suite12RSA:
		return h, errChoice
	case h.isRetry():
		h.extensions, err = parseExtensions(body, extVersions, extCookie)
	case h.is13:
		h.extensions, err = parseExtensions(body, extVersions, extKeyShare)
	default:
		h.extensions, err = parseExtensions(body, extSRTP, extPointFormats, extMasterSecret, extRenegotiation)
	}
	switch {
	case err != nil:
		return h, err
	case h.is13 && !bytes.Equal(h.extensions[extVersions], []byte{version13 >> 8, version13 & 0xff}), !h.is13 && bytes.HasSuffix(h.random, downgraded):
		return h, errVersion
	case h.isRetry() && len(h.extensions[extCookie]) == 0, len(h.extensions[extCookie]) > maxCookie,
		h.extensions.has(extRenegotiation) && !bytes.Equal(h.extensions[extRenegotiation], []byte{0}):
		return h, errChoice
	}
	return h, nil
}

// chosenProfile reads the server's use_srtp (RFC 5764, section 4.1.1).
func (c *Client) chosenProfile(value cryptobyte.String) (profile uint16, err error) {
	var list, mki cryptobyte.String
	if !value.ReadUint16LengthPrefixed(&list) || !list.ReadUint16(&profile) || !list.Empty() ||
		!value.ReadUint8LengthPrefixed(&mki) || !mki.Empty() || !value.Empty() || !slices.Contains(c.config.Profiles, profile) {
		return 0, errNoSRTP
	}
	return profile, nil
}

// sharedSecret refuses a point that is not on the curve.
func (c *Client) sharedSecret(curve uint16, point []byte) ([]byte, error) {
	theirs, err := ecdh.P256().NewPublicKey(point)
	if err != nil || curve != curveP256 {
		return nil, errChoice
	}
	return c.key.ECDH(theirs)
}
