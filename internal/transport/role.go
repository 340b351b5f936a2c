package transport

import (
	"encoding/binary"

	"github.com/pion/stun/v4"
)

// Role is the relay's in ICE.
type Role uint8

const (
	// Lite leaves the choice of a path to the client.
	Lite Role = iota
	// Controlling is for a client that has bonded its TURN connections. The relay nominates none of them.
	Controlling
)

func (r Role) attribute() stun.RawAttribute {
	kind := stun.AttrICEControlled
	if r == Controlling {
		kind = stun.AttrICEControlling
	}
	return stun.RawAttribute{Type: kind, Value: make([]byte, 8)}
}

// Role is the one that the parsed check leaves to the relay.
func (r *Responder) Role() Role {
	if r.request.Contains(stun.AttrICEControlled) {
		return Controlling
	}
	return Lite
}

// ReadCheck returns a check's id, and the number that Chromium gives to the interface that sent it, or zero. It authenticates nothing.
func ReadCheck(datagram []byte) (id CheckID, network uint32, ok bool) {
	const networkInfo = 0xC057 // GOOG-NETWORK-INFO: the number, and then a cost
	if Classify(datagram) != STUN {
		return id, 0, false
	}
	var m stun.Message
	if !decode(datagram, &m) || m.Type != stun.BindingRequest {
		return id, 0, false
	}
	if info, _ := m.Get(networkInfo); len(info) >= 2 {
		network = uint32(binary.BigEndian.Uint16(info))
	}
	return m.TransactionID, network, true
}
