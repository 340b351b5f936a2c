// Package token signs and checks the tokens with which members join a room.
// A token is an HS256 JWT that expires and names one member of one room.
package token

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

const (
	// MinKeyLength is the size of HMAC-SHA256's output, as RFC 7518 requires.
	MinKeyLength = 32
	// maxLength is twice the longest token that Sign makes.
	maxLength = 1536
	audience  = "brightrelay"
)

// The reasons for which Verify refuses a token.
var (
	ErrInvalid = errors.New("the token is not valid")
	ErrExpired = errors.New("the token has expired")
)

// Claims are what a token says. Check them with room.Room.Admit.
type Claims struct {
	Room, Member, Incarnation string
	Expires                   time.Time
	// Lesson, unless zero, is the start of the only lesson that it is for. A recorder's has the one that names its files.
	Lesson int64 `json:",omitempty"`
	// Readmitted is zero in a token of the API.
	Readmitted Readmitted `json:",omitzero"`
}

// Readmitted names a client that an owner let in without the store, and the revision that the owner then had.
type Readmitted struct {
	Client   string `json:"client"`
	Revision int64  `json:"revision"`
}

type jwtClaims struct {
	jwt.RegisteredClaims
	Room        string     `json:"room"`
	Incarnation string     `json:"inc"`
	Lesson      int64      `json:"lesson,omitempty"`
	Readmitted  Readmitted `json:"readmitted,omitzero"`
}

// Keyring signs with its first key and accepts all of them, so that keys can be
// rotated without ending a lesson.
type Keyring struct {
	signingID string
	ids       KeyIDs
	keys      map[string][]byte
	recent    recent
}

// NewKeyring needs at least one key.
func NewKeyring(keys ...string) (*Keyring, error) {
	if len(keys) == 0 {
		return nil, errors.New("no token key")
	}
	k := &Keyring{signingID: keyID(keys[0]), keys: map[string][]byte{}}
	var ids []string
	for i, key := range keys {
		if len(key) < MinKeyLength {
			return nil, fmt.Errorf("token key %d is shorter than %d characters", i+1, MinKeyLength)
		}
		k.keys[keyID(key)], ids = []byte(key), append(ids, keyID(key))
	}
	k.ids = KeyIDs(strings.Join(ids, " "))
	return k, nil
}

// KeyIDs names a Keyring's keys as tokens do, the signing one first. It is no secret.
type KeyIDs string

// IDs names the keys.
func (k *Keyring) IDs() KeyIDs { return k.ids }

// Suit reports whether each of two Keyrings accepts what the other signs.
func (ids KeyIDs) Suit(others KeyIDs) bool {
	ours, theirs := strings.Split(string(ids), " "), strings.Split(string(others), " ")
	return slices.Contains(ours, theirs[0]) && slices.Contains(theirs, ours[0])
}

// Follow reports whether these keys are one rotation after others.
func (ids KeyIDs) Follow(earlier KeyIDs) bool {
	ours, theirs := strings.Split(string(ids), " "), strings.Split(string(earlier), " ")
	return len(ours) > 2 && len(theirs) > 1 && ours[0] == theirs[1] && ours[2] == theirs[0]
}

// IsCurrent reports whether a token that has been verified is of the key that now signs.
func (k *Keyring) IsCurrent(text string) bool { return k.read(text).keyID == k.signingID }

// IsAhead is IsCurrent for the second key, which signs after the next rotation.
func (k *Keyring) IsAhead(text string) bool {
	ids := strings.Split(string(k.ids), " ")
	return len(ids) > 1 && k.read(text).keyID == ids[1]
}

func keyID(key string) string {
	sum := sha256.Sum256([]byte(key))
	return hex.EncodeToString(sum[:6])
}

// Sign returns a token for the claims.
func (k *Keyring) Sign(c Claims) (string, error) {
	t := jwt.NewWithClaims(jwt.SigningMethodHS256, jwtClaims{
		RegisteredClaims: jwt.RegisteredClaims{
			Subject:   c.Member,
			Audience:  jwt.ClaimStrings{audience},
			ExpiresAt: jwt.NewNumericDate(c.Expires),
		},
		Room:        c.Room,
		Incarnation: c.Incarnation,
		Lesson:      c.Lesson,
		Readmitted:  c.Readmitted,
	})
	t.Header["kid"] = k.signingID
	return t.SignedString(k.keys[k.signingID])
}

// Verify returns a token's claims, or ErrInvalid or ErrExpired. A genuine token
// that has expired returns its claims too, for a member who is still in a lesson.
func (k *Keyring) Verify(text string, now time.Time) (Claims, error) {
	switch t := k.read(text); {
	case t.keyID == "" || now.Before(t.notBefore):
		return Claims{}, ErrInvalid
	case !now.Before(t.claims.Expires):
		return t.claims, ErrExpired
	default:
		return t.claims, nil
	}
}

// genuine is a token of one of the keys, whatever the time.
type genuine struct {
	digest    [sha256.Size]byte // of its text, so that no comparison's time shows that
	keyID     string
	claims    Claims
	notBefore time.Time
}

// recent holds the tokens read last, since one join shows its token to a relay six times.
type recent [256]atomic.Pointer[genuine]

// read returns the zero value for any other text.
func (k *Keyring) read(text string) genuine {
	if len(text) > maxLength {
		return genuine{}
	}
	digest := sha256.Sum256([]byte(text))
	place := &k.recent[digest[0]]
	if known := place.Load(); known != nil && known.digest == digest {
		return *known
	}
	var c jwtClaims
	parsed, err := jwt.ParseWithClaims(text, &c, k.findKey,
		jwt.WithValidMethods([]string{jwt.SigningMethodHS256.Alg()}), jwt.WithStrictDecoding(), jwt.WithoutClaimsValidation())
	if err != nil || c.ExpiresAt == nil || !slices.Contains(c.Audience, audience) {
		return genuine{}
	}
	t := genuine{digest: digest, claims: Claims{Room: c.Room, Member: c.Subject, Incarnation: c.Incarnation, Expires: c.ExpiresAt.Time, Lesson: c.Lesson, Readmitted: c.Readmitted}}
	if t.keyID, _ = parsed.Header["kid"].(string); c.NotBefore != nil {
		t.notBefore = c.NotBefore.Time
	}
	place.Store(&t)
	return t
}

func (k *Keyring) findKey(t *jwt.Token) (any, error) {
	id, _ := t.Header["kid"].(string)
	if key, ok := k.keys[id]; ok {
		return key, nil
	}
	return nil, ErrInvalid
}
