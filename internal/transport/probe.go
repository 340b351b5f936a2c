package transport

import (
	"encoding/binary"

	"github.com/pion/stun/v4"
)

// A probe is a connectivity check from the relay. Every ICE agent answers it at once,
// with no help from the page, so it shows whether a path works both ways.

// NewProbe builds the relay's check.
func (r Role) NewProbe(relay, client Credentials, id CheckID) []byte {
	return r.newProbe(relay, client, id)
}

// NewLargeProbe builds a check that is filled up to a size, or to three bytes less.
func (r Role) NewLargeProbe(relay, client Credentials, id CheckID, size int) []byte {
	return r.newProbe(relay, client, id, filler(size-len(r.NewProbe(relay, client, id))))
}

// attrFiller is unassigned, and of the range that an ICE agent ignores.
const attrFiller stun.AttrType = 0xC0FF

func filler(size int) stun.RawAttribute {
	const header = 4
	return stun.RawAttribute{Type: attrFiller, Value: make([]byte, max(0, size-header)&^3)}
}

func (r Role) newProbe(relay, client Credentials, id CheckID, more ...stun.Setter) []byte {
	return signed(client.Password, append([]stun.Setter{
		stun.BindingRequest, stun.NewTransactionIDSetter(id), username(client, relay), r.attribute(),
		stun.RawAttribute{Type: stun.AttrPriority, Value: binary.BigEndian.AppendUint32(nil, reflexivePriority)},
	}, more...)...)
}

// AnswerProbe returns the client's reply, or nil if the datagram is no probe signed for it.
// A large probe gets a reply of its own size, so that it tests the uplink too.
func AnswerProbe(datagram []byte, client Credentials) []byte {
	var m stun.Message
	integrity := stun.NewShortTermIntegrity(client.Password)
	if !decode(datagram, &m) || m.Type != stun.BindingRequest || integrity.Check(&m) != nil {
		return nil
	}
	id := stun.NewTransactionIDSetter(m.TransactionID)
	reply := signed(client.Password, stun.BindingSuccess, id)
	if !m.Contains(attrFiller) {
		return reply
	}
	return signed(client.Password, stun.BindingSuccess, id, filler(len(datagram)-len(reply)))
}

// ReplyID returns the id of the check that a datagram claims to answer. IsReply tells whether it does.
func ReplyID(datagram []byte) (id CheckID, ok bool) {
	const idAt = 8
	if !stun.IsMessage(datagram) || binary.BigEndian.Uint16(datagram) != stun.BindingSuccess.Value() {
		return id, false
	}
	return CheckID(datagram[idAt:]), true
}
