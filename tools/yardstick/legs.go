package main

// RTCP packet types (RFC 3550, RFC 4585).
const (
	senderReport      = 200
	transportFeedback = 205
	payloadFeedback   = 206
)

// exposure says whether a packet that goes up, or down, meets burst loss.
type exposure func(packet []byte, up bool) bool

func wholeConnection(lossy bool) exposure { return func([]byte, bool) bool { return lossy } }

// subscribingHalf gives one two-way connection the losses that a pair of one-way
// connections would have: it spares what would cross the publishing one. SRTCP
// shows only its first packet's type, so what may serve both halves is exposed.
func subscribingHalf(packet []byte, up bool) bool {
	if up {
		return !isRTP(packet) && !isRTCP(packet, senderReport)
	}
	return !isRTCP(packet, transportFeedback) && !isRTCP(packet, payloadFeedback)
}

// isRTP tells RTP from RTCP by the second byte (RFC 5761).
func isRTP(b []byte) bool { return len(b) >= 12 && b[0]>>6 == 2 && (b[1] < 192 || b[1] > 223) }

func isRTCP(b []byte, kind byte) bool { return len(b) >= 8 && b[0]>>6 == 2 && b[1] == kind }
