package transport

import (
	"bytes"
	"encoding/binary"
	"net/netip"

	"github.com/pion/stun/v4"
)

// CheckID is a connectivity check's transaction id.
type CheckID = [stun.TransactionIDSize]byte

// hostPriority is the ICE priority of a best host candidate.
const hostPriority = 126<<24 | 65535<<8 | 255

// NewCheck builds a client's connectivity check, which also nominates its path
// and renews consent. Send one every few seconds.
func NewCheck(client, relay Credentials) (CheckID, []byte) {
	m := stun.MustBuild(stun.BindingRequest, stun.TransactionID,
		stun.NewUsername(relay.Ufrag+":"+client.Ufrag),
		stun.RawAttribute{Type: stun.AttrICEControlling, Value: make([]byte, 8)},
		stun.RawAttribute{Type: stun.AttrPriority, Value: binary.BigEndian.AppendUint32(nil, hostPriority)},
		stun.RawAttribute{Type: stun.AttrUseCandidate},
		stun.NewShortTermIntegrity(relay.Password), stun.Fingerprint)
	return m.TransactionID, m.Raw
}

// ParseReply returns the check that a datagram answers, if the relay signed it.
func ParseReply(datagram []byte, relay Credentials) (CheckID, bool) {
	var m stun.Message
	ok := stun.Decode(datagram, &m) == nil && m.Type == stun.BindingSuccess &&
		stun.NewShortTermIntegrity(relay.Password).Check(&m) == nil
	return m.TransactionID, ok
}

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
	if stun.Decode(datagram, &r.request) != nil || r.request.Type != stun.BindingRequest {
		return nil, false
	}
	username, _ := r.request.Get(stun.AttrUsername)
	ufrag, _, ok = bytes.Cut(username, []byte{':'})
	return ufrag, ok
}

// Reply authenticates the parsed check, and returns the reply to it or nil. The
// reply is valid until the next call.
func (r *Responder) Reply(relay Credentials, from netip.AddrPort) (reply []byte, nominated bool) {
	r.password = append(r.password[:0], relay.Password...)
	integrity := stun.MessageIntegrity(r.password)
	if integrity.Check(&r.request) != nil {
		return nil, false
	}
	for _, attribute := range r.request.Attributes {
		if attribute.Type == stun.AttrMessageIntegrity {
			break // what follows it is not signed
		}
		nominated = nominated || attribute.Type == stun.AttrUseCandidate
	}

	r.reply.Reset()
	r.reply.Type, r.reply.TransactionID = stun.BindingSuccess, r.request.TransactionID
	r.reply.WriteHeader()
	r.ip = from.Addr().As16()
	mapped := stun.XORMappedAddress{IP: r.ip[:], Port: int(from.Port())}
	if mapped.AddTo(&r.reply) != nil || integrity.AddTo(&r.reply) != nil || stun.Fingerprint.AddTo(&r.reply) != nil {
		return nil, false
	}
	return r.reply.Raw, nominated
}
