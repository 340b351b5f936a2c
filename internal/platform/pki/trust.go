package pki

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"

	"github.com/brightbay/brightrelay/internal/platform/fresh"
)

// Trusting is for a node's URL. It reads the system's authorities and those in a file, if there is one, as they are now.
func Trusting(file string) *tls.Config {
	roots := fresh.SystemRoots()
	if roots == nil {
		roots, _ = x509.SystemCertPool() // a system with none can still trust ca.crt
	}
	roots = cmp.Or(roots, x509.NewCertPool()).Clone()
	if authority, err := ReadCertificates(file); err == nil {
		roots.AppendCertsFromPEM(authority)
	}
	return &tls.Config{RootCAs: roots}
}
