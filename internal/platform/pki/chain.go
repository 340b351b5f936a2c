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
	"time"

	"github.com/brightbay/brightrelay/internal/platform/fresh"
)

// pemBegins finds the start of a block, also after a byte order mark, which joining an editor's files leaves there.
var pemBegins = regexp.MustCompile(`(?m)^[\x{FEFF} \t]*(-----BEGIN )`)

// ReadCertificates refuses a PEM file with a certificate that cannot be read, where crypto/tls and crypto/x509 would use the others.
func ReadCertificates(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	data = pemBegins.ReplaceAll(data, []byte("$1"))
	unread := len(pemBegins.FindAll(data, -1))
	block, rest := pem.Decode(data)
	for ; block != nil; block, rest = pem.Decode(rest) {
		unread--
	}
	if bytes.HasPrefix(rest, []byte("-")) || bytes.Contains(rest, []byte("\n-")) {
		return nil, fmt.Errorf("%s is cut short: its last certificate has no end", path)
	}
	if unread > 0 {
		return nil, fmt.Errorf("%s has a certificate that cannot be read", path)
	}
	return data, nil
}

// LoadChain reads a certificate, any that vouch for it, and its key.
func LoadChain(certFile, keyFile string) (tls.Certificate, error) {
	chain, err := ReadCertificates(certFile)
	if err != nil {
		return tls.Certificate{}, err
	}
	key, err := os.ReadFile(keyFile)
	if err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(chain, key)
}

// RenewableChain is LoadChain for a process that follows the files. A valid certificate gives way only to another.
func RenewableChain(certFile, keyFile string) (*fresh.Files[tls.Certificate], error) {
	isValid := func(c *x509.Certificate) bool {
		return !time.Now().Before(c.NotBefore) && !time.Now().After(c.NotAfter)
	}
	return fresh.Load(func(old *tls.Certificate) (tls.Certificate, error) {
		chain, err := LoadChain(certFile, keyFile)
		if err == nil && old != nil && isValid(old.Leaf) && !isValid(chain.Leaf) {
			err = fmt.Errorf("%s is valid only from %v until %v", certFile, chain.Leaf.NotBefore, chain.Leaf.NotAfter)
		}
		return chain, err
	}, certFile, keyFile)
}

// ReadAuthority reads a PEM file of certificates to trust.
func ReadAuthority(path string) (*x509.CertPool, error) {
	data, err := ReadCertificates(path)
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
