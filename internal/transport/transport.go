// Package transport sets up one WebRTC connection: the SDP offer and answer, ICE
// with a lite relay, and the DTLS handshake that yields SRTP keys. It holds both
// the relay's side and the Go client's, and owns no socket.
package transport

import "github.com/brightbay/brightrelay/internal/dataplane/srtp"

// Kind is the protocol of a datagram on the shared port.
type Kind int

// The kinds of datagram.
const (
	Unknown Kind = iota
	STUN
	DTLS
	RTP
	RTCP
)

// Classify sorts a datagram by its first bytes, as RFC 7983 does.
func Classify(datagram []byte) Kind {
	switch {
	case len(datagram) < 2:
		return Unknown
	case datagram[0]>>6 == 2 && srtp.IsRTCP(datagram):
		return RTCP
	case datagram[0]>>6 == 2:
		return RTP
	case datagram[0] <= 3:
		return STUN
	case datagram[0] >= 20 && datagram[0] <= 63:
		return DTLS
	}
	return Unknown
}
