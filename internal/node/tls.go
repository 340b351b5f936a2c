package node

import (
	"cmp"
	"crypto/tls"
	"errors"
	"io/fs"
	"sync"
	"time"

	"github.com/brightbay/brightrelay/internal/pki"
)

// rereadCertificateAfter lets a renewed certificate take effect without a restart.
const rereadCertificateAfter = time.Minute

func (n *node) publicTLS() (*tls.Config, error) {
	certFile := cmp.Or(n.TLSCert, n.keys.Path(pki.ServerCertFile))
	keyFile := cmp.Or(n.TLSKey, n.keys.Path(pki.ServerKeyFile))
	current, err := tls.LoadX509KeyPair(certFile, keyFile)
	if errors.Is(err, fs.ErrNotExist) && n.TLSCert == "" {
		return nil, wrong("tls-cert", "is needed, since `brightrelay keys` made %s without --host", n.Keys)
	}
	if err != nil {
		return nil, wrong("tls-cert", "%w", err)
	}
	// This is no error, since a proxy in front may have the certificate that clients see.
	if err := current.Leaf.VerifyHostname(n.host); err != nil && n.https {
		n.log.Warn("clients will refuse the certificate", "error", err)
	}
	var mu sync.Mutex
	read := time.Now()
	return &tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		mu.Lock()
		defer mu.Unlock()
		if time.Since(read) > rereadCertificateAfter {
			read = time.Now()
			if renewed, err := tls.LoadX509KeyPair(certFile, keyFile); err == nil {
				current = renewed
			} else {
				n.log.Warn("keeping the old certificate", "error", err)
			}
		}
		return new(current), nil
	}}, nil
}

func (n *node) externalStoreTLS() (*tls.Config, error) {
	authority, err := pki.ReadAuthority(n.StoreCA)
	if err != nil {
		return nil, wrong("store-ca", "%w", err)
	}
	certificate, err := tls.LoadX509KeyPair(n.StoreCert, n.StoreKey)
	if err != nil {
		return nil, wrong("store-cert", "%w", err)
	}
	return &tls.Config{MinVersion: tls.VersionTLS12, RootCAs: authority, Certificates: []tls.Certificate{certificate}}, nil
}
