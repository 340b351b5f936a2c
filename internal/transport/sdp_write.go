package transport

import (
	"crypto/sha256"
	"fmt"
	"hash/crc32"
	"net/netip"
	"strconv"
	"strings"

	"github.com/brightbay/brightrelay/internal/wire"
)

// Offer is the relay's session description. Its first two m-lines are for the
// client's own audio and video, and each Slot is another such pair.
type Offer struct {
	Version     int // rises with each offer on a connection
	ICE         Credentials
	Fingerprint Fingerprint
	Candidates  []netip.AddrPort
	Slots       []Slot
}

// Slot is a pair of m-lines for one publisher. The zero Slot is a free one.
type Slot struct {
	StreamID string // must be an SDP token
	Tracks   wire.Tracks
}

// SlotMids returns the mids of a Slot's m-lines.
func SlotMids(slot int) (audio, video string) {
	return strconv.Itoa(2*slot + 2), strconv.Itoa(2*slot + 3)
}

// Answer is the client's session description.
type Answer struct {
	ICE         Credentials
	Fingerprint Fingerprint
	Tracks      wire.Tracks // what the client publishes

	// The rest is set by ParseAnswer, and says what the client declined.
	Declined        []string // the mids of Slots' m-lines on which it receives nothing
	UnreportedAudio bool     // transport-wide numbers on audio
	CompoundRTCP    bool     // reduced-size RTCP
}

const (
	audioLevelURI   = "urn:ietf:params:rtp-hdrext:ssrc-audio-level"
	absSendTimeURI  = "http://www.webrtc.org/experiments/rtp-hdrext/abs-send-time"
	transportSeqURI = "http://www.ietf.org/id/draft-holmer-rmcat-transport-wide-cc-extensions-01"

	// startKbps spares a publisher the slow climb from Chromium's 300 kbit/s,
	// which it would otherwise repeat after each failover.
	startKbps = 1500
	// rtxTimeMs tells a receiver how long a resend is worth waiting for. A higher age
	// limit does not change that: later resends come too late for their frame.
	rtxTimeMs = 400
)

// Marshal writes the offer as SDP.
func (o *Offer) Marshal() string {
	w := sdpWriter{ice: o.ICE, fingerprint: o.Fingerprint, setup: "active", candidates: o.Candidates}
	w.session(o)
	w.line("a=ice-lite")
	w.pair(uplink, "recvonly", "recvonly", Slot{})
	for _, slot := range o.Slots {
		w.pair(downlink, direction("sendonly", slot.Tracks.Audio), direction("sendonly", slot.Tracks.Video), slot)
	}
	return w.String()
}

// Marshal writes the answer to an offer as SDP. It accepts every stream.
func (a *Answer) Marshal(offer *Offer) string {
	w := sdpWriter{ice: a.ICE, fingerprint: a.Fingerprint, setup: "passive"}
	w.session(offer)
	w.pair(uplink, direction("sendonly", a.Tracks.Audio), direction("sendonly", a.Tracks.Video),
		Slot{StreamID: "self", Tracks: a.Tracks})
	for _, slot := range offer.Slots {
		w.pair(downlink, direction("recvonly", slot.Tracks.Audio), direction("recvonly", slot.Tracks.Video), Slot{})
	}
	return w.String()
}

func direction(active string, ssrc uint32) string {
	if ssrc == 0 {
		return "inactive"
	}
	return active
}

// leg holds what differs between publishing and subscribing m-lines.
type leg struct {
	extensionID  int
	extensionURI string
	feedback     string
}

var (
	// Without transport-cc the relay estimates the uplink, and steers it by REMB.
	uplink   = leg{wire.ExtensionAbsSendTime, absSendTimeURI, "goog-remb"}
	downlink = leg{wire.ExtensionTransportSeq, transportSeqURI, "transport-cc"}
)

type sdpWriter struct {
	strings.Builder
	ice         Credentials
	fingerprint Fingerprint
	setup       string
	candidates  []netip.AddrPort
	mid         int
}

func (w *sdpWriter) line(format string, args ...any) {
	_, _ = fmt.Fprintf(w, format, args...)
	_, _ = w.WriteString("\r\n")
}

func (w *sdpWriter) session(offer *Offer) {
	w.line("v=0\r\no=- %d %d IN IP4 0.0.0.0\r\ns=-\r\nt=0 0", crc32.ChecksumIEEE([]byte(w.ice.Ufrag)), offer.Version)
	mids := []string{"0", "1"}
	for i := range offer.Slots {
		audio, video := SlotMids(i)
		mids = append(mids, audio, video)
	}
	w.line("a=group:BUNDLE %s", strings.Join(mids, " "))
	w.line("a=ice-ufrag:%s\r\na=ice-pwd:%s\r\na=ice-options:ice2", w.ice.Ufrag, w.ice.Password)
	w.line("a=fingerprint:%s\r\na=setup:%s", w.fingerprint, w.setup)
}

func (w *sdpWriter) pair(l leg, audioDirection, videoDirection string, slot Slot) {
	const opus, vp8, rtx = wire.PayloadTypeOpus, wire.PayloadTypeVP8, wire.PayloadTypeRTX

	w.line("m=audio 9 UDP/TLS/RTP/SAVPF %d", opus)
	w.section(l, audioDirection)
	w.line("a=extmap:%d %s", wire.ExtensionAudioLevel, audioLevelURI)
	w.line("a=rtpmap:%d opus/48000/2", opus)
	w.line("a=fmtp:%d minptime=10;useinbandfec=1", opus)
	w.line("a=rtcp-fb:%[1]d nack\r\na=rtcp-fb:%[1]d %[2]s", opus, l.feedback)
	w.sources(slot, slot.Tracks.Audio, 0)

	// A payload type's parameters must be the same on all bundled m-lines.
	w.line("m=video 9 UDP/TLS/RTP/SAVPF %d %d", vp8, rtx)
	w.section(l, videoDirection)
	w.line("a=rtpmap:%d VP8/90000", vp8)
	w.line("a=fmtp:%d x-google-start-bitrate=%d", vp8, startKbps)
	w.line("a=rtcp-fb:%[1]d nack\r\na=rtcp-fb:%[1]d nack pli\r\na=rtcp-fb:%[1]d %[2]s", vp8, l.feedback)
	w.line("a=rtpmap:%d rtx/90000", rtx)
	w.line("a=fmtp:%d apt=%d;rtx-time=%d", rtx, vp8, rtxTimeMs)
	w.sources(slot, slot.Tracks.Video, slot.Tracks.VideoRTX)
}

func (w *sdpWriter) section(l leg, direction string) {
	w.line("c=IN IP4 0.0.0.0\r\na=mid:%d\r\na=%s\r\na=rtcp-mux\r\na=rtcp-rsize", w.mid, direction)
	if l == downlink {
		w.line("a=rtcp-xr:rcvr-rtt=all")
	}
	if w.mid == 0 {
		for i, addr := range w.candidates {
			w.line("a=candidate:%d 1 udp %d %s %d typ host", i+1, hostPriority-i<<8, addr.Addr(), addr.Port())
		}
		w.line("a=end-of-candidates")
		// Like the password, it is random and lasts as long as the connection.
		w.line("a=tls-id:%.16x", sha256.Sum256([]byte(w.ice.Password)))
	}
	w.line("a=extmap:%d %s", l.extensionID, l.extensionURI)
	w.mid++
}

func (w *sdpWriter) sources(slot Slot, ssrc, rtx uint32) {
	if ssrc == 0 {
		return
	}
	w.line("a=msid:%s %d", slot.StreamID, ssrc)
	if rtx != 0 {
		w.line("a=ssrc-group:FID %d %d", ssrc, rtx)
	}
	for _, source := range []uint32{ssrc, rtx} {
		if source != 0 {
			w.line("a=ssrc:%d cname:%s", source, slot.Tracks.Name())
		}
	}
}
