package pki

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/brightbay/brightrelay/internal/platform/fresh"
)

// identity is what nodes show each other, and whom they believe.
type identity struct {
	authority *x509.CertPool
	node      tls.Certificate
	chain     []*x509.Certificate // up to its authority
}

// LoadCertificates reads only what TLS between nodes needs, so that a key file that is being edited does not matter.
func LoadCertificates(dir string) (*Keys, error) {
	k := &Keys{Dir: dir}
	return k, k.loadCertificates()
}

func (k *Keys) loadCertificates() (err error) {
	k.identity, err = fresh.Load(k.readIdentity, k.Path(CAFile), k.Path(NodeCertFile), k.Path(NodeKeyFile))
	return err
}

// readIdentity refuses a change that would cut this node off from one that has not had it yet.
func (k *Keys) readIdentity(old *identity) (id identity, err error) {
	if id.authority, err = ReadAuthority(k.Path(CAFile)); err != nil {
		return id, err
	}
	if id.node, err = LoadChain(k.Path(NodeCertFile), k.Path(NodeKeyFile)); err != nil {
		return id, err
	}
	if id.chain, err = id.verify(Parsed(id.node), x509.ExtKeyUsageServerAuth, time.Now()); err != nil {
		return id, fmt.Errorf("%s: %w", NodeCertFile, err)
	}
	if old != nil && (!old.believes(id) || !id.believes(*old)) {
		return id, errors.New("nodes with the old files and the new would refuse each other: first add the new authority to each node's " + CAFile)
	}
	return id, nil
}

// believes leaves aside whether the other has expired, which must not keep it from being renewed.
func (id identity) believes(other identity) bool {
	_, err := id.verify(other.chain, x509.ExtKeyUsageServerAuth, Soonest(other.chain).NotAfter)
	return err == nil
}

func (id identity) verify(shown []*x509.Certificate, use x509.ExtKeyUsage, at time.Time) ([]*x509.Certificate, error) {
	options := x509.VerifyOptions{Roots: id.authority, Intermediates: x509.NewCertPool(), DNSName: NodeName, KeyUsages: []x509.ExtKeyUsage{use}, CurrentTime: at}
	for _, c := range shown[1:] {
		options.Intermediates.AddCert(c)
	}
	chains, err := shown[0].Verify(options)
	if err != nil {
		return nil, &tls.CertificateVerificationError{UnverifiedCertificates: shown, Err: err}
	}
	return chains[0], nil
}

// FollowCertificates gives ServerTLS and ClientTLS each change to their files, until ctx ends.
func (k *Keys) FollowCertificates(ctx context.Context, log *slog.Logger) { k.identity.Follow(ctx, log) }

// NodeChain is the node certificate in force, up to its authority.
func (k *Keys) NodeChain() []*x509.Certificate { return k.identity.Get().chain }

// Authority is ca.crt.
func (k *Keys) Authority() *x509.CertPool { return k.identity.Get().authority }

// ServerTLS is for a listener that only the cluster's nodes may use.
func (k *Keys) ServerTLS() *tls.Config {
	return &tls.Config{
		MinVersion:       tls.VersionTLS13,
		GetCertificate:   func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return new(k.identity.Get().node), nil },
		ClientAuth:       tls.RequireAnyClientCert,
		VerifyConnection: k.verifier(x509.ExtKeyUsageClientAuth),
	}
}

// ClientTLS is for dialling another node, at any address.
func (k *Keys) ClientTLS() *tls.Config {
	return &tls.Config{
		MinVersion:           tls.VersionTLS13,
		ServerName:           NodeName,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return new(k.identity.Get().node), nil },
		InsecureSkipVerify:   true, // VerifyConnection does it, since RootCAs cannot change
		VerifyConnection:     k.verifier(x509.ExtKeyUsageServerAuth),
	}
}

func (k *Keys) verifier(use x509.ExtKeyUsage) func(tls.ConnectionState) error {
	return func(state tls.ConnectionState) error {
		_, err := k.identity.Get().verify(state.PeerCertificates, use, time.Now())
		return err
	}
}
