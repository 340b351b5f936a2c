package token

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

var (
	now            = time.Unix(1_800_000_000, 0)
	claims         = Claims{Room: "room", Member: "pupil", Incarnation: "abc", Expires: now.Add(time.Hour), Readmitted: Readmitted{"pupil/page", 7}}
	oldKey, newKey = strings.Repeat("o", MinKeyLength), strings.Repeat("n", MinKeyLength)
)

func ring(t testing.TB, keys ...string) *Keyring {
	k, err := NewKeyring(keys...)
	if err != nil {
		t.Fatal(err)
	}
	return k
}

func sign(t testing.TB, k *Keyring, c Claims) string {
	text, err := k.Sign(c)
	if err != nil {
		t.Fatal(err)
	}
	return text
}

func TestATokenLastsUntilItExpiresOrItsKeyIsRetired(t *testing.T) {
	text := sign(t, ring(t, oldKey), claims)
	if got, err := ring(t, newKey, oldKey).Verify(text, now); err != nil || got != claims {
		t.Errorf("after a rotation: %+v, %v", got, err)
	}
	if got, err := ring(t, oldKey).Verify(text, claims.Expires); !errors.Is(err, ErrExpired) || got != claims {
		t.Errorf("at its expiry: %+v, %v", got, err)
	}
	if got, err := ring(t, newKey).Verify(text, claims.Expires); !errors.Is(err, ErrInvalid) || got != (Claims{}) {
		t.Errorf("without its key: %+v, %v", got, err)
	}
}

func TestAlteredTokensAreInvalid(t *testing.T) {
	k := ring(t, oldKey)
	other := claims
	other.Room = "other"
	mine, theirs := strings.Split(sign(t, k, claims), "."), strings.Split(sign(t, k, other), ".")
	signedAs := func(method jwt.SigningMethod, key any, c jwt.MapClaims) string {
		token := jwt.NewWithClaims(method, c)
		token.Header["kid"] = keyID(oldKey)
		text, _ := token.SignedString(key)
		return text
	}
	for name, text := range map[string]string{
		"empty":        "",
		"another room": mine[0] + "." + theirs[1] + "." + mine[2],
		"unsigned":     signedAs(jwt.SigningMethodNone, jwt.UnsafeAllowNoneSignatureType, jwt.MapClaims{"aud": audience, "exp": 1 << 40}),
		"everlasting":  signedAs(jwt.SigningMethodHS256, []byte(oldKey), jwt.MapClaims{"aud": audience}),
	} {
		if _, err := k.Verify(text, now); !errors.Is(err, ErrInvalid) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestShortKeysAreRefused(t *testing.T) {
	if _, err := NewKeyring(oldKey, "secret"); err == nil {
		t.Error("accepted")
	}
}

func FuzzOnlyTheSignedTextVerifies(f *testing.F) {
	k := ring(f, oldKey)
	genuine := sign(f, k, claims)
	f.Add(genuine)
	f.Fuzz(func(t *testing.T, text string) {
		if got, err := k.Verify(text, now); !errors.Is(err, ErrInvalid) && got != claims {
			t.Errorf("%q gave %+v, %v", text, got, err)
		}
	})
}

func TestOnlyATokenOfTheNextKeyIsAhead(t *testing.T) {
	signing := strings.Repeat("s", MinKeyLength)
	ring, _ := NewKeyring(signing, newKey, oldKey)
	for key, want := range map[string]bool{signing: false, newKey: true, oldKey: false} {
		signer, _ := NewKeyring(key)
		if text, err := signer.Sign(claims); err != nil || ring.IsAhead(text) != want {
			t.Errorf("a token of %s: %v, %v", key, !want, err)
		}
	}
}
