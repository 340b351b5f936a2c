package transport

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"net/netip"
	"slices"

	"github.com/pion/stun/v4"
)

// Credentials are one side's ICE username fragment and password.
type Credentials struct{ Ufrag, Password string }

// maxCredential is the longest of either (RFC 8839, 5.4). Each check carries the one and is signed with the other.
const maxCredential = 256

// NewCredentials returns random Credentials.
func NewCredentials() Credentials {
	const ufragLength = 12 // 60 bits, so that no two of a relay's sessions share one
	return Credentials{Ufrag: rand.Text()[:ufragLength], Password: rand.Text()}
}

// CheckID is a connectivity check's transaction id.
type CheckID = [stun.TransactionIDSize]byte

// The ICE priorities of a best host candidate, and of the peer-reflexive one that a check may reveal.
const (
	hostPriority      = 126<<24 | 65535<<8 | 255
	reflexivePriority = 110<<24 | 65535<<8 | 255
)

// NewCheck builds a client's connectivity check, which also nominates its path
// and renews consent. Send one every few seconds.
func NewCheck(client, relay Credentials) []byte {
	return newCheck(client, relay, stun.RawAttribute{Type: stun.AttrUseCandidate})
}

// NewTrialCheck is NewCheck without the nomination, for a client that is still trying several paths.
func NewTrialCheck(client, relay Credentials) []byte { return newCheck(client, relay) }

func newCheck(client, relay Credentials, more ...stun.Setter) []byte {
	tiebreaker := sha256.Sum256([]byte(client.Ufrag)) // random, and the same in each check
	return signed(relay.Password, append([]stun.Setter{
		stun.BindingRequest, stun.TransactionID, username(relay, client),
		stun.RawAttribute{Type: stun.AttrICEControlling, Value: tiebreaker[:8]},
		stun.RawAttribute{Type: stun.AttrPriority, Value: binary.BigEndian.AppendUint32(nil, reflexivePriority)},
	}, more...)...)
}

// signed builds a message. It takes only headers and raw attributes, which cannot fail, whatever a peer has put in them.
func signed(password string, parts ...stun.Setter) []byte {
	const room = 128 // for an ordinary check, which pion would grow five times
	m := stun.Message{Raw: make([]byte, 0, room), Attributes: make(stun.Attributes, 0, len(parts))}
	_ = m.Build(append(parts, stun.NewShortTermIntegrity(password), stun.Fingerprint)...)
	return m.Raw
}

func username(to, from Credentials) stun.RawAttribute {
	return stun.RawAttribute{Type: stun.AttrUsername, Value: []byte(to.Ufrag + ":" + from.Ufrag)}
}

// IsReply reports whether a datagram is the relay's signed yes to a check.
func IsReply(datagram []byte, relay Credentials) bool {
	var m stun.Message
	return decode(datagram, &m) && m.Type == stun.BindingSuccess && stun.NewShortTermIntegrity(relay.Password).Check(&m) == nil
}

// decode also drops the attributes after the signature, which does not cover them.
func decode(datagram []byte, m *stun.Message) bool {
	return stun.Decode(datagram, m) == nil && stun.Fingerprint.Check(m) == nil
}

// IsKeepalive reports whether a STUN datagram is a binding indication, which asks for nothing.
func IsKeepalive(datagram []byte) bool {
	return stun.IsMessage(datagram) &&
		binary.BigEndian.Uint16(datagram) == stun.NewType(stun.MethodBinding, stun.ClassIndication).Value()
}

// Verdict is what became of a check.
type Verdict int

// A check that is Unsigned gets no reply, so that the port sends nothing to strangers.
const (
	Unsigned  Verdict = iota
	Refused           // with an error reply; it proves no address
	Accepted          // it proves its address
	Nominated         // and asks that this one be used
)

// Responder answers connectivity checks for the relay, one at a time, in memory
// that it reuses.
type Responder struct {
	request, reply stun.Message
	password       []byte
	ip             [16]byte
}

// Parse reads a check and returns the relay's ufrag in it, or false if the
// datagram is no check.
func (r *Responder) Parse(datagram []byte) (ufrag []byte, ok bool) {
	if !decode(datagram, &r.request) || r.request.Type != stun.BindingRequest {
		return nil, false
	}
	username, _ := r.request.Get(stun.AttrUsername)
	ufrag, _, ok = bytes.Cut(username, []byte{':'})
	return ufrag, ok
}

// Reply authenticates the parsed check. The reply is valid until the next call.
func (r *Responder) Reply(relay Credentials, from netip.AddrPort) ([]byte, Verdict) {
	return r.ReplyAs(Lite, relay, from)
}

// ReplyAs is Reply for a relay in either Role.
func (r *Responder) ReplyAs(role Role, relay Credentials, from netip.AddrPort) ([]byte, Verdict) {
	r.password = append(r.password[:0], relay.Password...)
	if stun.MessageIntegrity(r.password).Check(&r.request) != nil {
		return nil, Unsigned
	}
	// No attribute below can fail to be added: only a bad address or a late signature does.
	if unknown := r.unknownAttributes(); unknown != nil {
		r.begin(stun.BindingError)
		_, _ = stun.CodeUnknownAttribute.AddTo(&r.reply), unknown.AddTo(&r.reply)
		return r.sign(), Refused
	}
	if r.Role() != role {
		r.begin(stun.BindingError)
		_ = stun.CodeRoleConflict.AddTo(&r.reply)
		return r.sign(), Refused
	}
	r.begin(stun.BindingSuccess)
	r.ip = from.Addr().As16()
	_ = stun.XORMappedAddress{IP: r.ip[:], Port: int(from.Port())}.AddTo(&r.reply)
	if r.request.Contains(stun.AttrUseCandidate) {
		return r.sign(), Nominated
	}
	return r.sign(), Accepted
}

var understood = []stun.AttrType{
	stun.AttrUsername, stun.AttrPriority, stun.AttrUseCandidate, stun.AttrMessageIntegrity, stun.AttrMessageIntegritySHA256,
}

// unknownAttributes returns those of the request that must be understood, and are not.
func (r *Responder) unknownAttributes() (unknown stun.UnknownAttributes) {
	for _, attribute := range r.request.Attributes {
		if attribute.Type.Required() && !slices.Contains(understood, attribute.Type) {
			unknown = append(unknown, attribute.Type)
		}
	}
	return unknown
}

func (r *Responder) begin(kind stun.MessageType) {
	r.reply.Reset()
	r.reply.Type, r.reply.TransactionID = kind, r.request.TransactionID
	r.reply.WriteHeader()
}

func (r *Responder) sign() []byte {
	_ = stun.MessageIntegrity(r.password).AddTo(&r.reply)
	_ = stun.Fingerprint.AddTo(&r.reply)
	return r.reply.Raw
}
