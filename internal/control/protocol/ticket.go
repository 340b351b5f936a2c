package protocol

import (
	"crypto/subtle"
	"strings"
)

// TCP's timer doubles with each loss, so a join that waits for one connection can take many seconds. These are the ways around it.
// Each path takes a POST whose body begins with the token. web/sdk/connections/ticket.js is the browser's side.
const (
	// TicketPath takes a dial, any number of times. It returns that socket's messages up to the first offer.
	TicketPath = "/v1/ticket"
	// PreparePath takes a dial that is yet to be made. It returns the offer of a connection that carries nothing until then.
	PreparePath = "/v1/prepare"
	// HelloPath takes a marshalled Hello, after the token and a space.
	HelloPath = "/v1/hello"
)

// KindHello has a Hello.
const KindHello Kind = 16

// Hello is a connection's first answer, sent outside its socket.
type Hello struct {
	// Password is the offer's ICE password. No packet has it, so it shows that the sender was given the offer.
	Password string
	SDP      string
	// Version is that of the offer's SDP. Zero stands for the first.
	Version int
}

// Has reports whether that is its Password.
func (h Hello) Has(password string) bool {
	return subtle.ConstantTimeCompare([]byte(h.Password), []byte(password)) == 1
}

// Marshal returns it as an Envelope's value.
func (h Hello) Marshal() []byte {
	return Envelope{Kind: KindHello, Number: uint32(h.Version), Body: []byte(h.Password + " " + h.SDP)}.Marshal()
}

// ParseHello reads such an Envelope.
func ParseHello(e Envelope) Hello {
	password, sdp, _ := strings.Cut(string(e.Body), " ")
	return Hello{password, sdp, int(e.Number)}
}

// PostURL returns the address to which the dial is posted, at the node with the given base URL.
func (j Join) PostURL(base, path string) string {
	if rest, ok := strings.CutPrefix(base, "ws"); ok {
		base = "http" + rest
	}
	return strings.TrimSuffix(base, "/") + path + "?" + j.query()
}
