package pki

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

func TestAFileOfAuthoritiesIsTakenWholeOrRefused(t *testing.T) {
	one, other := generate(t), generate(t)
	first, _ := os.ReadFile(one.Path(CAFile))
	second, _ := os.ReadFile(other.Path(CAFile))
	read := func(text string) (*x509.CertPool, error) {
		if err := os.WriteFile(one.Path(CAFile), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		return ReadAuthority(one.Path(CAFile))
	}
	both, _ := read(string(first) + string(second))
	if pool, err := read("\uFEFF" + string(first) + "\uFEFF" + string(second)); !pool.Equal(both) {
		t.Errorf("byte order marks hid an authority: %v", err)
	}
	if _, err := read(string(first) + string(second[:len(second)/2])); err == nil {
		t.Error("half of an authority was passed over")
	}
}

func TestARenewalReplacesAValidCertificateOnlyWhileItIsValid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		certFile, keyFile, began := filepath.Join(t.TempDir(), "crt"), filepath.Join(t.TempDir(), "key"), time.Now()
		install := func(from, until time.Duration) {
			public, private, _ := ed25519.GenerateKey(nil)
			template := &x509.Certificate{NotBefore: began.Add(from), NotAfter: began.Add(until)}
			der, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
			key, _ := x509.MarshalPKCS8PrivateKey(private)
			if err := errors.Join(err, os.WriteFile(certFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), 0o600),
				os.WriteFile(keyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600)); err != nil {
				t.Fatal(err)
			}
			time.Sleep(time.Second)
		}
		install(0, time.Hour)
		chain, err := RenewableChain(certFile, keyFile)
		if err != nil {
			t.Fatal(err)
		}
		go chain.Follow(t.Context(), slog.New(slog.DiscardHandler))
		ends := func() time.Duration { return chain.Get().Leaf.NotAfter.Sub(began) }
		if install(-time.Hour, -time.Minute); ends() != time.Hour {
			t.Error("it took one that has expired")
		}
		if install(time.Minute, 2*time.Hour); ends() != time.Hour {
			t.Error("it took one that has not begun")
		}
		if time.Sleep(time.Minute); ends() != 2*time.Hour {
			t.Error("it did not take that one once it began")
		}
	})
}
