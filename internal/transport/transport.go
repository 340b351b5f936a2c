// Package transport sets up one WebRTC connection: the SDP offer and answer, ICE
// with a lite relay, and the DTLS handshake that yields SRTP keys. It holds both
// the relay's side and the Go client's, and owns no socket.
package transport

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/pion/dtls/v4/pkg/crypto/fingerprint"
	"github.com/pion/dtls/v4/pkg/crypto/selfsign"

	"github.com/brightbay/brightrelay/internal/srtp"
)

// Kind is the protocol of a datagram on the shared port.
type Kind int

// The kinds of datagram.
const (
	Unknown Kind = iota
	STUN
	DTLS
	RTP
	RTCP
)

// Classify sorts a datagram by its first bytes, as RFC 7983 does.
func Classify(datagram []byte) Kind {
	switch {
	case len(datagram) < 2:
		return Unknown
	case datagram[0]>>6 == 2 && srtp.IsRTCP(datagram):
		return RTCP
	case datagram[0]>>6 == 2:
		return RTP
	case datagram[0] <= 3:
		return STUN
	case datagram[0] >= 20 && datagram[0] <= 63:
		return DTLS
	}
	return Unknown
}

// Credentials are one side's ICE username fragment and password.
type Credentials struct{ Ufrag, Password string }

// NewCredentials returns random Credentials.
func NewCredentials() Credentials {
	const ufragLength = 12 // 60 bits, so that no two of a relay's sessions share one
	return Credentials{Ufrag: rand.Text()[:ufragLength], Password: rand.Text()}
}

// Fingerprint names a certificate as SDP does: "sha-256 AB:CD:...". One that was
// read may have further digests, for a peer with a choice of certificates.
type Fingerprint string

// parseFingerprints keeps those with the best of the hashes that are still safe (RFC 8122, 5.1).
func parseFingerprints(lines []string) (Fingerprint, error) {
	for _, hashName := range []string{"sha-512", "sha-384", "sha-256"} {
		found := []string{hashName}
		for _, line := range lines {
			if fields := strings.Fields(line); len(fields) == 2 && strings.EqualFold(fields[0], hashName) {
				found = append(found, strings.ToUpper(fields[1]))
			}
		}
		if len(found) > 1 {
			return Fingerprint(strings.Join(found, " ")), nil
		}
	}
	return "", errors.New("need a sha-256, sha-384 or sha-512 fingerprint")
}

func digestOf(certificate []byte, hashName string) (string, error) {
	hash, err := fingerprint.HashFromString(hashName)
	if err != nil {
		return "", err
	}
	digest, err := fingerprint.Fingerprint(&x509.Certificate{Raw: certificate}, hash)
	return strings.ToUpper(digest), err
}

func (f Fingerprint) matches(certificate []byte) bool {
	hashName, digests, _ := strings.Cut(string(f), " ")
	actual, err := digestOf(certificate, hashName)
	return err == nil && slices.Contains(strings.Fields(digests), actual)
}

// Identity is a self-signed certificate, which any number of connections may
// share. Peers check only its fingerprint, so it does not expire in use.
type Identity struct {
	Fingerprint Fingerprint
	certificate tls.Certificate
}

// NewIdentity makes a key and its certificate.
func NewIdentity() (*Identity, error) {
	certificate, err := selfsign.GenerateSelfSigned()
	if err != nil {
		return nil, fmt.Errorf("make a DTLS certificate: %w", err)
	}
	digest, err := digestOf(certificate.Certificate[0], "sha-256")
	return &Identity{Fingerprint: Fingerprint("sha-256 " + digest), certificate: certificate}, err
}
