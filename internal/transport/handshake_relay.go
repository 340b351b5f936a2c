package transport

import (
	"bytes"
	"context"
	"crypto"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/pion/dtls/v4/pkg/protocol"
	"github.com/pion/dtls/v4/pkg/protocol/handshake"

	"github.com/brightbay/brightrelay/internal/transport/dtlsclient"
)

var errBothClients = errors.New("the peer sent a ClientHello, though the offer has a=setup:active")

// IsClientHello reports whether a datagram begins a handshake.
func IsClientHello(datagram []byte) bool {
	const epochAt, messageAt = 3, 13
	return len(datagram) > messageAt && protocol.ContentType(datagram[0]) == protocol.ContentTypeHandshake &&
		binary.BigEndian.Uint16(datagram[epochAt:]) == 0 && handshake.Type(datagram[messageAt]) == handshake.TypeClientHello
}

// runAsClient runs the relay's side, and its lingering.
func (h *Handshake) runAsClient(config HandshakeConfig) {
	giveBack, err := config.Workers.begin(h.ctx)
	if err != nil {
		config.fail(err)
		return
	}
	link := &relayLink{Handshake: h, config: &config, giveBack: giveBack, repeat: time.NewTimer(retransmitInterval), endsAt: time.Now().Add(HandshakeTimeout)}
	defer link.repeat.Stop()
	defer link.endStep()
	if config.Standby {
		link.singleUntil = time.Now().Add(retransmitInterval)
	}
	own := config.Identity.certificate
	client := dtlsclient.New(link, dtlsclient.Config{
		Certificate: own.Certificate[0], Key: own.PrivateKey.(crypto.Signer), Profiles: config.profiles(), Accept: config.accept,
	})
	secrets, err := client.Handshake()
	if err != nil {
		if h.ctx.Err() == nil && !errors.Is(err, context.DeadlineExceeded) && !errors.Is(err, dtlsclient.ErrClosed) {
			err = fmt.Errorf("%w; %w", err, ErrMisfit)
		}
		config.fail(err)
		return
	}
	var keys Keys
	if keys.Send, keys.Receive = masterKeys(secrets.Profile, secrets.Export); config.Channel && secrets.Client != nil {
		keys.Traffic = &TrafficSecrets{Send: secrets.Client, Receive: secrets.Server}
	}
	if config.Peer == "" {
		keys.certificate = secrets.Certificate
	}
	config.Done(keys, nil)
	link.endsAt = time.Now().Add(linger)
	client.Linger()
}

// relayLink is a dtlsclient.Link. The time between two calls of Receive is a step, for which it borrows a worker.
type relayLink struct {
	*Handshake
	config      *HandshakeConfig
	giveBack    func()
	repeat      *time.Timer
	singleUntil time.Time // before then, there are no copies
	endsAt      time.Time
}

func (l *relayLink) endStep() {
	if l.giveBack != nil {
		l.giveBack()
		l.giveBack = nil
	}
}

func (l *relayLink) Send(datagram []byte) {
	copies := relayCopies
	if time.Now().Before(l.singleUntil) {
		copies = 1
	}
	for i := 0; i < copies && !l.Ended(); i++ {
		l.config.Send(datagram)
	}
	l.repeat.Reset(retransmitInterval)
}

func (l *relayLink) Receive() (datagram []byte, err error) {
	if l.endStep(); !time.Now().Before(l.endsAt) {
		return nil, context.DeadlineExceeded
	}
	select {
	case <-l.ctx.Done():
		return nil, l.ctx.Err()
	case datagram = <-l.inbound:
	case <-l.repeat.C:
		return nil, nil
	}
	if IsClientHello(datagram) {
		return nil, errBothClients
	}
	l.giveBack, err = l.config.Workers.lend(l.ctx)
	return bytes.Clone(datagram), err // Handshake.Receive still compares the original
}
