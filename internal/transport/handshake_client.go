package transport

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pion/dtls/v4"
	"github.com/pion/dtls/v4/pkg/crypto/elliptic"
	"github.com/pion/dtls/v4/pkg/protocol"
	"github.com/pion/logging"
	"github.com/pion/transport/v5/deadline"

	"github.com/brightbay/brightrelay/internal/platform/stack"
)

// serverRun is the Go client's side of a handshake, which is pion's. So every test with that client holds the relay's to another's reading of DTLS.
type serverRun struct {
	HandshakeConfig
	link     link
	keyLog   keyLog
	accepted atomic.Bool // the peer's certificate
	finished sync.Once
}

var quietLoggers = &logging.DefaultLoggerFactory{DefaultLogLevel: logging.LogLevelDisabled}

// runAsServer runs that side, and its lingering.
func (h *Handshake) runAsServer(config HandshakeConfig) {
	ctx, cancel := h.ctx, h.cancel
	r := &serverRun{HandshakeConfig: config, link: link{ctx: ctx, inbound: h.inbound, send: config.Send, workers: config.Workers, readBy: deadline.New()}}
	// The end is reported from outside, so that it does not depend on what a peer has made of pion's state.
	context.AfterFunc(ctx, func() { r.finish(Keys{}, ctx.Err()) })
	giveBack, err := r.Workers.begin(ctx)
	if err != nil {
		return
	}
	r.link.giveBack.Store(&giveBack)
	defer r.link.endStep()
	conn, err := r.open()
	if err != nil {
		r.finish(Keys{}, err)
		return
	}
	timeout := time.AfterFunc(HandshakeTimeout, func() {
		r.finish(Keys{}, context.DeadlineExceeded)
		cancel()
	})
	defer timeout.Stop()
	defer conn.Close() // the link sends nothing by then
	defer cancel()
	if err := conn.HandshakeContext(ctx); err != nil {
		r.finish(Keys{}, err)
		return
	}
	keys, err := r.keys(conn)
	if r.finish(keys, err); err != nil {
		return
	}
	timeout.Reset(linger)
	context.AfterFunc(ctx, func() { stack.Grow(); _ = conn.Close() })
	// Data is not pion's to deliver, but if nobody read it, it would keep pion's reader and its worker.
	for discard := make([]byte, 1); ctx.Err() == nil && !errors.Is(err, io.EOF); {
		_, err = conn.Read(discard)
	}
}

func (r *serverRun) open() (*dtls.Conn, error) {
	var profiles []dtls.SRTPProtectionProfile
	for _, profile := range r.profiles() {
		profiles = append(profiles, dtls.SRTPProtectionProfile(profile))
	}
	options := []dtls.ServerOption{
		dtls.WithCertificates(r.Identity.certificate),
		dtls.WithClientAuth(dtls.RequireAnyClientCert),
		dtls.WithInsecureSkipVerify(true),      // the fingerprint takes the place of a chain
		dtls.WithInsecureSkipVerifyHello(true), // ICE has proved the address, so no cookie is needed
		dtls.WithVerifyPeerCertificate(r.verify),
		dtls.WithSRTPProtectionProfiles(profiles...),
		dtls.WithMinVersion(protocol.Version1_2),
		dtls.WithMaxVersion(cmp.Or(r.newest, protocol.Version1_3)),
		dtls.WithEllipticCurves(elliptic.P256),
		dtls.WithFlightInterval(retransmitInterval),
		dtls.WithLoggerFactory(quietLoggers),
	}
	if r.Channel {
		options = append(options, channelSuites, dtls.WithKeyLogWriter(&r.keyLog))
	}
	return dtls.Server(&r.link, nowhere, options...)
}

func (r *serverRun) verify(certificates [][]byte, _ [][]*x509.Certificate) error {
	if len(certificates) == 0 {
		return ErrFingerprint
	}
	err := r.accept(certificates[0])
	r.accepted.Store(err == nil)
	return err
}

// finish reports the first outcome.
func (r *serverRun) finish(keys Keys, err error) {
	r.finished.Do(func() {
		if err != nil {
			r.fail(err)
		} else {
			r.Done(keys, nil)
		}
	})
}

func (r *serverRun) keys(conn *dtls.Conn) (keys Keys, err error) {
	if !r.accepted.Load() {
		return Keys{}, ErrFingerprint
	}
	profile, _ := conn.SelectedSRTPProtectionProfile()
	state, ok := conn.ConnectionState()
	if !ok || !slices.Contains(r.profiles(), uint16(profile)) {
		return Keys{}, errors.New("the peer does not support SRTP with AEAD_AES_128_GCM")
	}
	keys.Receive, keys.Send = masterKeys(uint16(profile), func(label string, size int) (material []byte) {
		material, err = state.ExportKeyingMaterial(label, nil, size)
		return material
	})
	keys.Traffic = r.keyLog.secrets()
	return keys, err
}
