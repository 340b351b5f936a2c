// Package wire reads and writes the RTP and RTCP packets of the media path
// without allocating.
package wire

// MaxDatagram is the largest UDP payload that a relay or a client takes whole.
const MaxDatagram = 1500

// The relay makes every SDP offer, so these are the same for everyone and no
// packet needs rewriting.
const (
	ExtensionAudioLevel    = 1
	ExtensionAbsSendTime   = 3 // publisher to relay
	ExtensionCaptureTime   = 4 // publisher to subscriber
	ExtensionTransportSeq  = 5 // relay to subscriber
	ExtensionReportRequest = 6 // in its place, with a request for a report
	ExtensionVideoTiming   = 7 // publisher to subscriber
	ExtensionPlayoutDelay  = 8 // relay to a subscriber who asks
	ExtensionColorSpace    = 9 // publisher to subscriber

	// RelaySSRC is the sender of the relay's own RTCP. No stream may use it.
	RelaySSRC = 0x62726c79
)

const (
	// MaxPacket is the largest plain RTP or RTCP packet accepted. With the
	// relay's additions, SRTP, UDP and IPv6 it still fits 1,500 bytes.
	MaxPacket = 1420
	// TagSize is what AES-GCM adds to an RTP packet.
	TagSize = 16
	// CMTagSize is what AES-CM adds in its place.
	CMTagSize = 10
	// IPOverhead is the IPv4 and UDP headers, which use up a link as well.
	IPOverhead = 28
)
