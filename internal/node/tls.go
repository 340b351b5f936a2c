package node

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io/fs"
	"sync/atomic"

	"github.com/brightbay/brightrelay/internal/platform/fresh"
	"github.com/brightbay/brightrelay/internal/platform/pki"
)

// followChain keeps a certificate renewed, and its end in view.
func (n *node) followChain(name, certFile, keyFile string) (*fresh.Files[tls.Certificate], error) {
	chain, err := pki.RenewableChain(certFile, keyFile)
	if err == nil {
		n.follow(chain.Follow)
		n.chains.add(name, func() []*x509.Certificate { return pki.Parsed(chain.Get()) })
	}
	return chain, err
}

func (n *node) publicTLS() (*tls.Config, error) {
	chain, err := n.followChain("tls-cert", cmp.Or(n.TLSCert, n.keys.Path(pki.ServerCertFile)), cmp.Or(n.TLSKey, n.keys.Path(pki.ServerKeyFile)))
	if errors.Is(err, fs.ErrNotExist) && n.TLSCert == "" {
		return nil, wrong("tls-cert", "is needed, since `brightrelay keys` made %s without --host", n.Keys)
	}
	if err != nil {
		return nil, wrong("tls-cert", "%w", err)
	}
	// This is no error, since a proxy in front may have the certificate that clients see.
	if err := chain.Get().Leaf.VerifyHostname(n.host); err != nil && n.https {
		n.log.Warn("clients will refuse the certificate", "error", err)
	}
	return &tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		return new(chain.Get()), nil
	}}, nil
}

// externalStoreTLS returns what gives each handshake its settings.
func (n *node) externalStoreTLS() (func() *tls.Config, error) {
	authority, err := fresh.Load(func(**x509.CertPool) (*x509.CertPool, error) { return pki.ReadAuthority(n.StoreCA) }, n.StoreCA)
	if err != nil {
		return nil, wrong("store-ca", "%w", err)
	}
	n.follow(authority.Follow)
	chain, err := n.followChain("store-cert", n.StoreCert, n.StoreKey)
	if err != nil {
		return nil, wrong("store-cert", "%w", err)
	}
	// The file may hold authorities that are no longer used, so the one that counts is taken from a handshake.
	var used atomic.Pointer[x509.Certificate]
	n.chains.add("store-ca", func() []*x509.Certificate {
		if root := used.Load(); root != nil {
			return []*x509.Certificate{root}
		}
		return nil
	})
	return func() *tls.Config {
		return &tls.Config{
			MinVersion: tls.VersionTLS12, RootCAs: authority.Get(), Certificates: []tls.Certificate{chain.Get()},
			VerifyConnection: func(state tls.ConnectionState) error {
				verified := state.VerifiedChains[0]
				used.Store(verified[len(verified)-1])
				return nil
			},
		}
	}, nil
}
