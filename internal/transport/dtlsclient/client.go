// Package dtlsclient is the client's side of a DTLS handshake, in version 1.3 or 1.2, as far as WebRTC needs it: P-256,
// AES-128-GCM, and a certificate on each side. It yields secrets, and carries no data. pion's takes four times the CPU: journal/dtls.md.
//
// Each version is one function that asks for the server's messages in their only valid order, so no check can be skipped.
package dtlsclient

import (
	"crypto"
	"crypto/ecdh"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"

	"github.com/pion/dtls/v4/pkg/protocol"
	"github.com/pion/dtls/v4/pkg/protocol/alert"
	"github.com/pion/dtls/v4/pkg/protocol/handshake"
)

// ErrClosed says that the server has given up, and not refused.
var ErrClosed = errors.New("the peer closed the connection")

// Link carries the datagrams, and has the timer.
type Link interface {
	// Send may keep the datagram.
	Send(datagram []byte)
	// Receive waits for a datagram, which the Client keeps and overwrites. It returns none when the last one sent is due to be repeated.
	Receive() ([]byte, error)
}

// Config is what a Client offers.
type Config struct {
	Certificate []byte
	Key         crypto.Signer // ECDSA on P-256
	// Profiles are those of SRTP. The server must choose one.
	Profiles []uint16
	// Accept judges the server's certificate, in place of a chain.
	Accept func(certificate []byte) error
}

// Secrets are what a handshake yields.
type Secrets struct {
	Profile uint16
	// Export derives keying material without a context (RFC 5705).
	Export func(label string, size int) []byte
	// Client and Server are the first traffic secrets of DTLS 1.3, or nil. The Client seals nothing with them.
	Client, Server []byte
	// Certificate is the server's, which has proved that it has the key.
	Certificate []byte
}

// Client makes one handshake.
type Client struct {
	config  Config
	link    Link
	records records
	inbox   inbox

	key        *ecdh.PrivateKey
	random     [randomSize]byte
	is13       bool
	transcript hash.Hash

	sent         uint16   // messages so far
	flight       []record // the latest
	acknowledged bool
}

// New returns a Client that has sent nothing.
func New(link Link, config Config) *Client {
	return &Client{config: config, link: link, transcript: sha256.New()}
}

// Handshake returns once the server is authenticated. Call Linger next.
func (c *Client) Handshake() (Secrets, error) {
	secrets, err := c.handshake()
	if refused, ok := errors.AsType[*refusalError](err); ok {
		c.flight = []record{{kind: protocol.ContentTypeAlert, epoch: c.records.epoch, content: []byte{byte(alert.Fatal), byte(refused.alert)}}}
		c.sendFlight()
	}
	return secrets, err
}

// Linger repeats the last flight until the server has it, or the link fails.
func (c *Client) Linger() {
	for c.is13 && !c.acknowledged && c.receive() == nil {
	}
}

func (c *Client) handshake() (_ Secrets, err error) {
	if c.key, err = ecdh.P256().GenerateKey(rand.Reader); err != nil {
		return Secrets{}, err
	}
	_, _ = rand.Read(c.random[:]) // it never fails
	hello, err := c.exchangeHellos()
	switch {
	case err != nil:
		return Secrets{}, err
	case c.is13:
		return c.finish13(hello)
	}
	return c.finish12(hello)
}

// exchangeHellos settles the version, after one cookie at most, and begins the transcript in that version's form.
func (c *Client) exchangeHellos() (hello serverHello, err error) {
	ours, theirs, err := c.sayHello(nil, nil)
	if err != nil {
		return hello, err
	}
	verified := theirs.kind == handshake.TypeHelloVerifyRequest
	if verified { // neither message counts in the transcript (RFC 6347, section 4.2.1)
		cookie, ok := parseVerifyRequest(theirs.body)
		if !ok {
			return hello, errMalformed
		}
		if ours, theirs, err = c.sayHello(cookie, nil); err != nil {
			return hello, err
		}
	}
	if hello, err = parseServerHello(theirs); err != nil {
		return hello, err
	}
	if c.is13 = hello.is13; c.is13 && verified {
		return hello, errVersion
	}
	if c.note(ours); hello.isRetry() { // RFC 8446, section 4.4.1
		digest := c.digest()
		c.transcript.Reset()
		c.note(message{kind: typeMessageHash, body: digest})
		c.note(theirs)
		if ours, theirs, err = c.sayHello(nil, hello.extensions[extCookie]); err != nil {
			return hello, err
		}
		if hello, err = parseServerHello(theirs); err != nil {
			return hello, err
		}
		if c.note(ours); !hello.is13 || hello.isRetry() {
			return hello, errVersion
		}
	}
	c.note(theirs)
	return hello, nil
}

func (c *Client) sayHello(cookie12, cookie13 []byte) (ours, theirs message, err error) {
	c.flight = nil
	ours = c.queue(handshake.TypeClientHello, c.clientHello(cookie12, cookie13))
	c.sendFlight()
	theirs, err = c.next()
	return ours, theirs, err
}

// note adds a message to the transcript. DTLS 1.3 leaves out the fields that TLS lacks.
func (c *Client) note(m message) {
	header := m.header()
	if c.is13 {
		header = header[:4]
	}
	c.transcript.Write(header)
	c.transcript.Write(m.body)
}

func (c *Client) digest() []byte { return c.transcript.Sum(nil) }

// queue adds a message to the flight, in a record of its own.
func (c *Client) queue(kind handshake.Type, body []byte) message {
	m := message{kind: kind, number: c.sent, body: body}
	c.sent++
	c.flight = append(c.flight, record{kind: protocol.ContentTypeHandshake, epoch: c.records.epoch, content: append(m.header(), body...)})
	return m
}

func (c *Client) say(kind handshake.Type, body []byte) { c.note(c.queue(kind, body)) }

// sendFlight sends one datagram, so the server gets all of a flight or none.
func (c *Client) sendFlight() {
	datagram := make([]byte, 0, 1024)
	for _, r := range c.flight {
		datagram = c.records.append(datagram, r)
	}
	c.link.Send(datagram)
}

// next waits for the server's next message, under the keys that are in use.
func (c *Client) next() (message, error) {
	for {
		if m, ok := c.inbox.take(); ok {
			return m, nil
		}
		if err := c.receive(); err != nil {
			return message{}, err
		}
	}
}

// expect returns the body of the next message, and notes it.
func (c *Client) expect(kind handshake.Type) ([]byte, error) {
	m, err := c.next()
	if err != nil {
		return nil, err
	}
	return c.accept(m, kind)
}

// expectAfterRequest is expect for a message that may follow a CertificateRequest. There is only one certificate, so its wishes are not read.
func (c *Client) expectAfterRequest(kind handshake.Type) (body []byte, asked bool, err error) {
	m, err := c.next()
	if asked = m.kind == handshake.TypeCertificateRequest; asked {
		c.note(m)
		m, err = c.next()
	}
	if err == nil {
		body, err = c.accept(m, kind)
	}
	return body, asked, err
}

func (c *Client) expectFinished(want []byte) error {
	body, err := c.expect(handshake.TypeFinished)
	if err == nil && !hmac.Equal(body, want) {
		return errFinished
	}
	return err
}

func (c *Client) accept(m message, kind handshake.Type) ([]byte, error) {
	if m.kind != kind {
		return nil, unexpected(m, kind)
	}
	c.note(m)
	return m.body, nil
}

// receive takes one record that the present keys can read, or else waits for a datagram.
func (c *Client) receive() error {
	r, ok := c.records.next()
	if !ok {
		datagram, err := c.link.Receive()
		if err == nil && datagram == nil {
			c.sendFlight()
		}
		c.records.add(datagram)
		return err
	}
	switch r.kind {
	case protocol.ContentTypeHandshake:
		if r.epoch == c.records.epoch {
			c.inbox.add(r.content)
		}
	case protocol.ContentTypeACK:
		c.acknowledged = c.acknowledged || c.records.data != nil && acknowledgesFlight(r.content)
	case protocol.ContentTypeAlert:
		return readAlert(r.content)
	}
	return nil
}

// advance goes on to an epoch's keys. What came under the former ones can no longer pass for a message.
func (c *Client) advance(epoch byte) {
	c.records.epoch = epoch
	c.inbox.discard()
}

func readAlert(content []byte) error {
	switch {
	case len(content) != 2:
		return nil
	case alert.Description(content[1]) == alert.CloseNotify:
		return ErrClosed
	case alert.Level(content[0]) == alert.Fatal:
		return fmt.Errorf("the peer sent the alert %v", alert.Description(content[1]))
	}
	return nil
}

// refusalError ends a handshake, and is told to the server.
type refusalError struct {
	error
	alert alert.Description
}

func (e *refusalError) Unwrap() error { return e.error }

func refuse(description alert.Description, reason string) error {
	return &refusalError{errors.New(reason), description}
}

func unexpected(m message, kind handshake.Type) error {
	return refuse(alert.UnexpectedMessage, fmt.Sprintf("the peer sent %v in place of %v", m.kind, kind))
}

var (
	errMalformed = refuse(alert.DecodeError, "the peer sent a malformed message")
	errVersion   = refuse(alert.ProtocolVersion, "the peer chose a version that it may not")
	errChoice    = refuse(alert.IllegalParameter, "the peer chose something that was not offered")
	errNoSRTP    = refuse(alert.InsufficientSecurity, "the peer chose none of the profiles of SRTP")
	errSignature = refuse(alert.DecryptError, "the peer's signature is wrong")
	errFinished  = refuse(alert.DecryptError, "the peer's Finished is wrong")
)
