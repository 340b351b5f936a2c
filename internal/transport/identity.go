package transport

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/pion/dtls/v4/pkg/crypto/fingerprint"
	"github.com/pion/dtls/v4/pkg/crypto/selfsign"
)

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
