package transport

import "slices"

// PathTest signs the checks of a path test, and their answers. It is public, and admits to no session.
var PathTest = Credentials{Ufrag: "pathtest", Password: "pathtestpathtestpathtest"}

// PathTestHello is the headers of a DTLS ClientHello, which is enough to be refused.
var PathTestHello = []byte{0: 22, 1: 0xfe, 2: 0xfd, 12: 12, 13: 1, 24: 0}

// RefuseHandshake returns the alert that ends a DTLS handshake at its first datagram, or nil for any other datagram.
// The alert is never the longer, so it amplifies nothing.
func RefuseHandshake(datagram []byte) []byte {
	const (
		alert, handshake        = 21, 22
		fatal, handshakeFailure = 2, 40
		lengthAt, alertSize     = 11, 15
	)
	if len(datagram) < alertSize || datagram[0] != handshake {
		return nil
	}
	// The version, the epoch and the record's number are the client's own.
	return slices.Concat([]byte{alert}, datagram[1:lengthAt], []byte{0, 2, fatal, handshakeFailure})
}
