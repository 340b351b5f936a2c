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

// Hello is the answer to a connection's first offer, sent outside its socket.
type Hello struct {
	// Password is the offer's ICE password. No packet has it, so it shows that the sender was given the offer.
	Password string
	SDP      string
}

// Has reports whether that is its Password.
func (h Hello) Has(password string) bool {
	return subtle.ConstantTimeCompare([]byte(h.Password), []byte(password)) == 1
}

// Marshal returns it as an Envelope's value.
func (h Hello) Marshal() []byte {
	return Envelope{Kind: KindHello, Body: []byte(h.Password + " " + h.SDP)}.Marshal()
}

// ParseHello reads such an Envelope's Body.
func ParseHello(body []byte) Hello {
	password, sdp, _ := strings.Cut(string(body), " ")
	return Hello{password, sdp}
}

// PostURL returns the address to which the dial is posted, at the node with the given base URL.
func (j Join) PostURL(base, path string) string {
	if rest, ok := strings.CutPrefix(base, "ws"); ok {
		base = "http" + rest
	}
	return strings.TrimSuffix(base, "/") + path + "?" + j.query()
}
