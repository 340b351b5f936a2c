package pki

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"regexp"
	"slices"
)

// pemBegins finds the start of a block, also after a byte order mark, which joining an editor's files leaves there.
var pemBegins = regexp.MustCompile(`(?m)^[\x{FEFF} \t]*(-----BEGIN )`)

// LoadChain refuses a file with a certificate that cannot be read, where crypto/tls would serve the others.
func LoadChain(certFile, keyFile string) (tls.Certificate, error) {
	chain, err := os.ReadFile(certFile)
	if err != nil {
		return tls.Certificate{}, err
	}
	key, err := os.ReadFile(keyFile)
	if err != nil {
		return tls.Certificate{}, err
	}
	chain = pemBegins.ReplaceAll(chain, []byte("$1"))
	unread := len(pemBegins.FindAll(chain, -1))
	block, rest := pem.Decode(chain)
	for ; block != nil; block, rest = pem.Decode(rest) {
		unread--
	}
	if bytes.HasPrefix(rest, []byte("-")) || bytes.Contains(rest, []byte("\n-")) {
		return tls.Certificate{}, fmt.Errorf("%s is cut short: its last certificate has no end", certFile)
	}
	if unread > 0 {
		return tls.Certificate{}, fmt.Errorf("%s has a certificate that cannot be read", certFile)
	}
	return tls.X509KeyPair(chain, key)
}

// ReadAuthority reads a PEM file of certificates to trust.
func ReadAuthority(path string) (*x509.CertPool, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(data) {
		return nil, fmt.Errorf("%s holds no PEM certificate", path)
	}
	return pool, nil
}

// Parsed returns the certificates of a chain that LoadChain has read.
func Parsed(chain tls.Certificate) (all []*x509.Certificate) {
	for _, der := range chain.Certificate {
		if c, err := x509.ParseCertificate(der); err == nil { // crypto/tls has parsed the first
			all = append(all, c)
		}
	}
	return all
}

// Soonest returns the certificate of a chain that ends first.
func Soonest(chain []*x509.Certificate) *x509.Certificate {
	return slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
}
