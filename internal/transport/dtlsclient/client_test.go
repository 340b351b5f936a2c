package dtlsclient

import (
	"bytes"
	"context"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"errors"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/pion/dtls/v4"
	"github.com/pion/dtls/v4/pkg/crypto/selfsign"
	"github.com/pion/dtls/v4/pkg/protocol"
	"github.com/pion/dtls/v4/pkg/protocol/recordlayer"
)

func inEachVersion(t *testing.T, name string, test func(*testing.T, protocol.Version)) {
	for number, version := range versions {
		t.Run(name+" in "+number, func(t *testing.T) { synctest.Test(t, func(t *testing.T) { test(t, version) }) })
	}
}

// agree runs a handshake, and compares its secrets with the server's.
func agree(t *testing.T, r *rig) {
	t.Helper()
	secrets, err := r.run(t)
	if err != nil || r.serverErr != nil {
		t.Fatalf("the client says %v, and the server %v", err, r.serverErr)
	}
	state, _ := r.server.ConnectionState()
	if want := must(state.ExportKeyingMaterial("EXTRACTOR-dtls_srtp", nil, 56)); !bytes.Equal(secrets.Export("EXTRACTOR-dtls_srtp", 56), want) {
		t.Error("the exported keys differ")
	}
	if !bytes.Equal(secrets.Client, r.logged("CLIENT_TRAFFIC_SECRET_0")) || !bytes.Equal(secrets.Server, r.logged("SERVER_TRAFFIC_SECRET_0")) ||
		(secrets.Client != nil) != (r.version == protocol.Version1_3) {
		t.Error("the traffic secrets differ")
	}
	if secrets.Profile != profile || !bytes.Equal(secrets.Certificate, r.certificate.Certificate[0]) {
		t.Errorf("profile %d, or another certificate", secrets.Profile)
	}
}

func TestEveryKindOfServerAgrees(t *testing.T) {
	_, edwards, _ := ed25519.GenerateKey(rand.Reader)
	for name, certificate := range map[string]tls.Certificate{
		"P-384":   must(selfsign.SelfSign(must(ecdsa.GenerateKey(elliptic.P384(), rand.Reader)))),
		"RSA":     must(selfsign.SelfSign(must(rsa.GenerateKey(rand.Reader, 2048)))),
		"Ed25519": must(selfsign.SelfSign(edwards)),
	} {
		inEachVersion(t, name, func(t *testing.T, version protocol.Version) {
			r := newRig(version)
			r.certificate = certificate
			agree(t, r)
		})
	}
	for name, option := range map[string]dtls.ServerOption{
		"a cookie":                  dtls.WithInsecureSkipVerifyHello(false),
		"small fragments":           dtls.WithMTU(100),
		"no extended master secret": dtls.WithExtendedMasterSecret(dtls.DisableExtendedMasterSecret),
		"no CertificateRequest":     dtls.WithClientAuth(dtls.NoClientCert),
	} {
		inEachVersion(t, name, func(t *testing.T, version protocol.Version) { agree(t, newRig(version, option)) })
	}
}

func TestACleanHandshakeSendsTwoDatagrams(t *testing.T) {
	inEachVersion(t, "clean", func(t *testing.T, version protocol.Version) {
		r := newRig(version)
		if agree(t, r); r.sent != 2 {
			t.Errorf("it sent %d", r.sent)
		}
	})
}

func TestAFlightInReverseNeedsNoRepeat(t *testing.T) {
	inEachVersion(t, "reversed", func(t *testing.T, version protocol.Version) {
		r := newRig(version)
		r.down = func(datagram []byte) [][]byte {
			all := must(recordlayer.UnpackDatagram(datagram, recordlayer.UnpackDatagramConfig{}))
			slices.Reverse(all)
			return all
		}
		if agree(t, r); r.sent != 2 {
			t.Errorf("it sent %d", r.sent)
		}
	})
}

// unreliable loses, copies and delays datagrams.
func unreliable(seed, stream uint64) func([]byte) [][]byte {
	random := mathrand.New(mathrand.NewPCG(seed, stream))
	var mu sync.Mutex
	var held [][]byte
	return func(datagram []byte) (out [][]byte) {
		mu.Lock()
		defer mu.Unlock()
		switch luck := random.IntN(20); {
		case luck < 3:
			return nil
		case luck < 6:
			held = append(held, datagram)
			return nil
		case luck < 8:
			held = append(held, datagram)
		}
		out, held = append(pass(datagram), held...), nil
		return out
	}
}

func TestFragmentsGetThroughLossAndDisorder(t *testing.T) {
	for seed := range uint64(25) {
		inEachVersion(t, "lossy", func(t *testing.T, version protocol.Version) {
			r := newRig(version, dtls.WithMTU(300), dtls.WithInsecureSkipVerifyHello(seed%2 == 0), dtls.WithDisableRetransmitBackoff(true))
			r.up, r.down = unreliable(seed, 0), unreliable(seed, 1)
			agree(t, r)
		})
	}
}

func TestARefusedCertificateEndsBothSides(t *testing.T) {
	inEachVersion(t, "refused", func(t *testing.T, version protocol.Version) {
		r, refusal := newRig(version), errors.New("no")
		r.accept = func([]byte) error { return refusal }
		if _, err := r.run(t); !errors.Is(err, refusal) || r.serverErr == nil || errors.Is(r.serverErr, context.Canceled) {
			t.Errorf("the client says %v, and the server %v", err, r.serverErr)
		}
	})
}
