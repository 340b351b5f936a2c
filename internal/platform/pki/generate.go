package pki

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/base64"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/brightbay/brightrelay/internal/platform/durable"
)

const (
	// An expired node certificate would stop the whole cluster at once.
	nodeLifetime = 20 * 365 * 24 * time.Hour
	// Apple's systems refuse a server certificate that lasts over 825 days.
	serverLifetime = 820 * 24 * time.Hour
	// clockSlack lets a node whose clock is behind accept a fresh certificate.
	clockSlack = 24 * time.Hour
)

// Generate fills dir with fresh keys and loads them. With hosts (names or IP
// addresses) it adds an HTTPS certificate for them. It overwrites nothing.
// The authority's key is not kept, so no later certificate can be signed by it.
func Generate(dir string, hosts ...string) (*Keys, error) {
	hosts, err := checkHosts(hosts)
	if err != nil {
		return nil, err
	}
	files, err := certificates(hosts)
	if err != nil {
		return nil, err
	}
	files[APIKeyFile] = secretLines(newSecret())
	files[ClusterKeyFile] = secretLines(newSecret())
	files[TokenKeyFile] = secretLines(newSecret(), newSecret()) // see RotateTokenKey
	maps.Copy(files, optionalFiles())
	for name := range files {
		if _, err := os.Lstat(filepath.Join(dir, name)); err == nil {
			return nil, fmt.Errorf("%s already holds keys; choose another directory", dir)
		}
	}
	if err := durable.MkdirPrivate(dir); err != nil {
		return nil, err
	}
	for name, data := range files {
		if err := durable.WritePrivate(filepath.Join(dir, name), data); err != nil {
			return nil, err
		}
	}
	return Load(dir)
}

func optionalFiles() map[string][]byte {
	return map[string][]byte{
		ReadOnlyKeyFile:   secretLines(newSecret()),
		RecordingsKeyFile: secretLines(newSecret()),
		WebhookKeyFile:    secretLines("whsec_" + base64.StdEncoding.EncodeToString([]byte(newSecret()))),
	}
}

// AddMissing makes the optional files that a directory lacks, and names them.
func AddMissing(dir string) (added []string, err error) {
	if _, err := Load(dir); err != nil {
		return nil, err
	}
	files := optionalFiles()
	for _, name := range slices.Sorted(maps.Keys(files)) {
		path := filepath.Join(dir, name)
		if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err := durable.WritePrivateLike(path, filepath.Join(dir, APIKeyFile), files[name]); err != nil {
			return added, err
		}
		added = append(added, name)
	}
	return added, nil
}

var hostPattern = regexp.MustCompile(`^(\*\.)?([A-Za-z0-9_-]+\.)*[A-Za-z0-9_-]+$`)

// checkHosts refuses what no client could match. Such a certificate cannot be
// mended later, since the authority's key is gone.
func checkHosts(given []string) (hosts []string, err error) {
	for _, host := range given {
		if host = strings.TrimSpace(host); net.ParseIP(host) == nil && !hostPattern.MatchString(host) {
			return nil, fmt.Errorf("%q is not a host: give an ASCII name or an IP address, without a scheme or a port", host)
		}
		hosts = append(hosts, host)
	}
	return hosts, nil
}

// RotateTokenKey turns the keys (signing, next, previous) into (next, a new one,
// signing). Every node already accepts the key that now signs, so the file can
// reach them one at a time. The second rotation retires a key.
func RotateTokenKey(dir string) error {
	path := filepath.Join(dir, TokenKeyFile)
	keys, err := ReadSecrets(path)
	if err != nil {
		return err
	}
	rotated := []string{keys[0], newSecret()}
	if len(keys) > 1 {
		rotated = []string{keys[1], newSecret(), keys[0]}
	}
	return durable.WritePrivate(path, secretLines(rotated...))
}

func newSecret() string { return rand.Text() + rand.Text() }

func secretLines(secrets ...string) []byte { return []byte(strings.Join(secrets, "\n") + "\n") }

// certificates returns the PEM files by name.
func certificates(hosts []string) (map[string][]byte, error) {
	ca, err := issue(&x509.Certificate{
		Subject:  pkix.Name{CommonName: "Brightrelay cluster " + rand.Text()[:8]},
		KeyUsage: x509.KeyUsageCertSign,
		IsCA:     true, BasicConstraintsValid: true, MaxPathLenZero: true,
	}, nodeLifetime, nil)
	if err != nil {
		return nil, err
	}
	node, err := issue(leaf([]string{NodeName}, x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth), nodeLifetime, ca)
	if err != nil {
		return nil, err
	}
	files := map[string][]byte{CAFile: ca.certPEM, NodeCertFile: node.certPEM, NodeKeyFile: node.keyPEM}
	if len(hosts) > 0 {
		server, err := issue(leaf(hosts, x509.ExtKeyUsageServerAuth), serverLifetime, ca)
		if err != nil {
			return nil, err
		}
		files[ServerCertFile], files[ServerKeyFile] = server.certPEM, server.keyPEM
	}
	return files, nil
}

func leaf(hosts []string, uses ...x509.ExtKeyUsage) *x509.Certificate {
	c := &x509.Certificate{
		Subject:     pkix.Name{CommonName: hosts[0]},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: uses,
	}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			c.IPAddresses = append(c.IPAddresses, ip)
		} else {
			c.DNSNames = append(c.DNSNames, host)
		}
	}
	return c
}

type issued struct {
	cert            *x509.Certificate
	key             *ecdsa.PrivateKey
	certPEM, keyPEM []byte
}

// issue signs a template with the authority, or with its own key if that is nil.
func issue(template *x509.Certificate, lifetime time.Duration, authority *issued) (*issued, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-clockSlack), time.Now().Add(lifetime)
	if authority == nil {
		authority = &issued{cert: template, key: key}
	}
	certDER, err := x509.CreateCertificate(rand.Reader, template, authority.cert, key.Public(), authority.key)
	if err != nil {
		return nil, err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, err
	}
	cert, err := x509.ParseCertificate(certDER)
	return &issued{
		cert:    cert,
		key:     key,
		certPEM: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certDER}),
		keyPEM:  pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}),
	}, err
}
