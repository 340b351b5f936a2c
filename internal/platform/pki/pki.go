// Package pki makes and loads the directory of keys and certificates that the
// nodes of one cluster share.
package pki

import (
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/brightbay/brightrelay/internal/control/token"
	"github.com/brightbay/brightrelay/internal/platform/fresh"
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
	ReadOnlyKeyFile   = "readonly.key"   // as APIKeyFile, for keys that only read
	WebhookKeyFile    = "webhook.key"    // one Standard Webhooks secret a line; each signs
	RecordingsKeyFile = "recordings.key" // as APIKeyFile, for keys that make and sign links to videos
)

// NodeName is the name in the node certificate. Nodes check it in place of each
// other's addresses, so a node can be added without a new certificate.
const NodeName = "node.brightrelay.internal"

// Keys is a loaded key directory.
type Keys struct {
	Dir string
	Access
	WebhookKeys []string
	Tokens      *token.Keyring

	identity *fresh.Files[identity]
	secret   string
}

// Access is the keys of the HTTP API.
type Access struct{ APIKeys, ReadOnlyKeys, RecordingsKeys []string }

// ReadAccess reads one of the three files of Access. Each stands alone, so that a slip in one keeps no key of another alive.
func ReadAccess(dir, file string) ([]string, error) {
	read := readOptionalSecrets
	if file == APIKeyFile {
		read = ReadSecrets
	}
	keys, err := read(filepath.Join(dir, file))
	if other, ok := map[string]string{APIKeyFile: ReadOnlyKeyFile, ReadOnlyKeyFile: APIKeyFile}[file]; ok {
		others, _ := ReadSecrets(filepath.Join(dir, other)) // its own reading reports that
		if slices.ContainsFunc(keys, func(key string) bool { return slices.Contains(others, key) }) {
			return nil, fmt.Errorf("a key in %s is also in %s, so it could do everything", ReadOnlyKeyFile, APIKeyFile)
		}
	}
	return keys, err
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
	if k.APIKeys, err = ReadAccess(dir, APIKeyFile); err != nil {
		return nil, err
	}
	if k.ReadOnlyKeys, err = ReadAccess(dir, ReadOnlyKeyFile); err != nil {
		return nil, err
	}
	if k.RecordingsKeys, err = ReadAccess(dir, RecordingsKeyFile); err != nil {
		return nil, err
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

// Path returns the path of one of the directory's files.
func (k *Keys) Path(file string) string { return filepath.Join(k.Dir, file) }

// Secret returns 32 bytes that are the same on every node, and differ by purpose.
func (k *Keys) Secret(purpose string) []byte {
	mac := hmac.New(sha256.New, []byte(k.secret))
	mac.Write([]byte(purpose))
	return mac.Sum(nil)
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
