// Package pki makes and loads the directory of keys and certificates that the
// nodes of one cluster share.
package pki

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/brightbay/brightrelay/internal/control/token"
	"github.com/brightbay/brightrelay/internal/platform/textfile"
)

// The files of a key directory.
const (
	CAFile         = "ca.crt"
	NodeCertFile   = "node.crt"
	NodeKeyFile    = "node.key"
	ServerCertFile = "server.crt" // for HTTPS; made only if hosts are named
	ServerKeyFile  = "server.key"
	APIKeyFile     = "api.key"     // one key a line; each is accepted
	TokenKeyFile   = "token.key"   // one key a line; the first signs
	ClusterKeyFile = "cluster.key" // the root of Keys.Secret

	// A directory may lack these.
	ReadOnlyKeyFile = "readonly.key" // as APIKeyFile, for keys that only read
	WebhookKeyFile  = "webhook.key"  // one Standard Webhooks secret a line; each signs
)

// NodeName is the name in the node certificate. Nodes check it in place of each
// other's addresses, so a node can be added without a new certificate.
const NodeName = "node.brightrelay.internal"

// Keys is a loaded key directory.
type Keys struct {
	Dir          string
	APIKeys      []string
	ReadOnlyKeys []string
	WebhookKeys  []string
	Tokens       *token.Keyring

	authority *x509.CertPool
	node      tls.Certificate
	secret    string
}

// Load reads a directory that Generate made.
func Load(dir string) (*Keys, error) {
	keys, err := load(dir)
	if err != nil {
		return nil, fmt.Errorf("keys in %s (`brightrelay keys` makes them): %w", dir, err)
	}
	return keys, nil
}

func load(dir string) (*Keys, error) {
	k := &Keys{Dir: dir}
	var err error
	if k.APIKeys, err = ReadSecrets(k.Path(APIKeyFile)); err != nil {
		return nil, err
	}
	if k.ReadOnlyKeys, err = readOptionalSecrets(k.Path(ReadOnlyKeyFile)); err != nil {
		return nil, err
	}
	if slices.ContainsFunc(k.ReadOnlyKeys, func(key string) bool { return slices.Contains(k.APIKeys, key) }) {
		return nil, fmt.Errorf("a key in %s is also in %s, so it could do everything", ReadOnlyKeyFile, APIKeyFile)
	}
	if k.WebhookKeys, err = readOptionalSecrets(k.Path(WebhookKeyFile)); err != nil {
		return nil, err
	}
	tokenKeys, err := ReadSecrets(k.Path(TokenKeyFile))
	if err != nil {
		return nil, err
	}
	if k.Tokens, err = token.NewKeyring(tokenKeys...); err != nil {
		return nil, err
	}
	secrets, err := ReadSecrets(k.Path(ClusterKeyFile))
	if err != nil {
		return nil, err
	}
	k.secret = secrets[0]
	return k, k.loadCertificates()
}

// LoadCertificates reads only what TLS between nodes needs, so that a key file that is being edited does not matter.
func LoadCertificates(dir string) (*Keys, error) {
	k := &Keys{Dir: dir}
	return k, k.loadCertificates()
}

func (k *Keys) loadCertificates() (err error) {
	if k.authority, err = ReadAuthority(k.Path(CAFile)); err != nil {
		return err
	}
	if k.node, err = tls.LoadX509KeyPair(k.Path(NodeCertFile), k.Path(NodeKeyFile)); err != nil {
		return err
	}
	if _, err := k.node.Leaf.Verify(x509.VerifyOptions{Roots: k.authority, DNSName: NodeName}); err != nil {
		return fmt.Errorf("%s: %w", NodeCertFile, err)
	}
	return nil
}

// Path returns the path of one of the directory's files.
func (k *Keys) Path(file string) string { return filepath.Join(k.Dir, file) }

// Secret returns 32 bytes that are the same on every node, and differ by purpose.
func (k *Keys) Secret(purpose string) []byte {
	mac := hmac.New(sha256.New, []byte(k.secret))
	mac.Write([]byte(purpose))
	return mac.Sum(nil)
}

// ServerTLS is for a listener that only the cluster's nodes may use.
func (k *Keys) ServerTLS() *tls.Config {
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{k.node},
		ClientCAs:    k.authority,
		ClientAuth:   tls.RequireAndVerifyClientCert,
	}
}

// ClientTLS is for dialling another node, at any address.
func (k *Keys) ClientTLS() *tls.Config {
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{k.node},
		RootCAs:      k.authority,
		ServerName:   NodeName,
	}
}

var errNoSecret = errors.New("is empty, or has only comments")

func readOptionalSecrets(path string) ([]string, error) {
	secrets, err := ReadSecrets(path)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, errNoSecret) {
		return nil, nil
	}
	return secrets, err
}

// noKey matches a URL, a ruler, a comment of another language, and a character such as the BOM of a file that was appended.
var noKey = regexp.MustCompile(`://|^[^\pL\pN]+$|^(//|;)|\p{Cf}`)

// ReadSecrets reads a file of one or more keys, one a line. A # begins a comment, unless it is inside a key.
func ReadSecrets(path string) ([]string, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	text, err := textfile.Decode(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	var secrets []string
	for number, line := range strings.Split(text, "\n") {
		for i, word := range strings.Fields(line) {
			if strings.HasPrefix(word, "#") {
				break
			}
			if i > 0 { // either word may be a note, which others could guess
				return nil, fmt.Errorf("%s: line %d has more than one word: give each key its own line, and begin a note with #", path, number+1)
			}
			if noKey.MatchString(word) {
				return nil, fmt.Errorf("%s: line %d is a note, or has an invisible character: begin a note with #, or type the line again", path, number+1)
			}
			secrets = append(secrets, word)
		}
	}
	if len(secrets) == 0 {
		return nil, fmt.Errorf("%s %w", path, errNoSecret)
	}
	for i, secret := range secrets {
		if len(secret) < token.MinKeyLength {
			return nil, fmt.Errorf("%s: key %d is shorter than %d characters", path, i+1, token.MinKeyLength)
		}
	}
	return secrets, nil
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
