package node

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/brightbay/brightrelay/internal/platform/pki"
)

// rereadCertificateAfter lets a renewed certificate take effect without a restart. It is short, since a chain
// that is read between two of its certificates cannot be told from a whole one.
const rereadCertificateAfter = time.Second

func (n *node) publicTLS() (*tls.Config, error) {
	certFile := cmp.Or(n.TLSCert, n.keys.Path(pki.ServerCertFile))
	keyFile := cmp.Or(n.TLSKey, n.keys.Path(pki.ServerKeyFile))
	current, err := loadChain(certFile, keyFile)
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
	read, warnings := time.Now(), rate.Sometimes{Interval: time.Minute}
	return &tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		mu.Lock()
		defer mu.Unlock()
		if time.Since(read) > rereadCertificateAfter {
			read = time.Now()
			if renewed, err := loadChain(certFile, keyFile); err == nil {
				current = renewed
			} else {
				warnings.Do(func() { n.log.Warn("keeping the old certificate", "error", err) })
			}
		}
		return new(current), nil
	}}, nil
}

// pemBegins finds the start of a block, also after a byte order mark, which joining an editor's files leaves there.
var pemBegins = regexp.MustCompile(`(?m)^[\x{FEFF} \t]*(-----BEGIN )`)

// loadChain refuses a file with a certificate that cannot be read, where crypto/tls would serve the others.
func loadChain(certFile, keyFile string) (tls.Certificate, error) {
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
