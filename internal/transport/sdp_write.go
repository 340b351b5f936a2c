package transport

import (
	"crypto/sha256"
	"fmt"
	"hash/crc32"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/track"
)

// Offer is the relay's session description. One m-line is one encoding, and its mid is its place.
type Offer struct {
	Version        int // rises with each offer on a connection
	ICE            Credentials
	Fingerprint    Fingerprint
	Candidates     []netip.AddrPort
	Publish        []track.Codec // the first m-lines, on which the client sends
	Slots          []Slot        // the others
	ReportRequests bool          // the slots' videos have the one that asks for a report
	PlayoutDelay   bool          // or the one that says how long to hold their frames
	Channel        bool          // the control channel has an m-line, which follows mid 0
	Uses
	AV1Mids []int // the m-lines on which AV1 may be Sent
}

// Uses is what an offer says of the formats that not every client has.
type Uses struct {
	RED Use // redundant audio (RFC 2198)
	AV1 Use
	// SendsREDAsOpus is Slot.REDAsOpus for the m-line of the client's microphone.
	SendsREDAsOpus bool
}

// Use is what an offer says of one of them.
type Use uint8

const (
	// Unused leaves it out.
	Unused Use = iota
	// Played lists it last, so that the client plays it and sends none.
	Played
	// Sent lists it first where the client publishes. Nothing else makes Chromium send RED.
	Sent
)

// Slot is an m-line on which the relay sends. A free one has only a Codec.
type Slot struct {
	Codec    track.Codec
	StreamID string // must be an SDP token
	CNAME    string
	// REDAsOpus lists Opus under RED's payload type, for a client that converts between them itself.
	REDAsOpus bool
	// ClientSends makes it one more of Publish, added to a running connection. It has only a Codec.
	ClientSends bool
	track.Encoding
}

// Format is the slot's codec as its m-line names it.
func (s Slot) Format() *codec.Codec {
	if !s.REDAsOpus {
		return codec.Named(s.Codec)
	}
	opus := *codec.Opus
	opus.PayloadType, opus.REDPayloadType = opus.REDPayloadType, 0
	return &opus
}

// Answer is the client's session description.
type Answer struct {
	ICE         Credentials
	Fingerprint Fingerprint
	// Sent is in step with the offer's Publish. It is zero, or ends, where the client sends nothing.
	Sent []track.Encoding
	// Further is the same for the Slots on which the client sends.
	Further []track.Encoding
	// Declined lists the SSRCs of the offer's Slots that the client does not receive.
	Declined []uint32
	// Channel says that the control channel was offered and accepted. Marshal always accepts it.
	Channel bool

	// The rest says what else the client accepted or declined. Marshal writes only the first two.
	ReportsOnRequest bool // accepted
	AV1              bool // accepted where the client receives
	UnreportedAudio  bool // transport-wide numbers on audio
	CompoundRTCP     bool // reduced-size RTCP

	// LacksRED is for the caller of ParseAnswer to set, who knows what later offers may have.
	LacksRED bool
}

const (
	audioLevelURI    = "urn:ietf:params:rtp-hdrext:ssrc-audio-level"
	absSendTimeURI   = "http://www.webrtc.org/experiments/rtp-hdrext/abs-send-time"
	captureTimeURI   = "http://www.webrtc.org/experiments/rtp-hdrext/abs-capture-time"
	videoTimingURI   = "http://www.webrtc.org/experiments/rtp-hdrext/video-timing"
	colorSpaceURI    = "http://www.webrtc.org/experiments/rtp-hdrext/color-space"
	playoutDelayURI  = "http://www.webrtc.org/experiments/rtp-hdrext/playout-delay"
	transportSeqURI  = "http://www.ietf.org/id/draft-holmer-rmcat-transport-wide-cc-extensions-01"
	reportRequestURI = "http://www.webrtc.org/experiments/rtp-hdrext/transport-wide-cc-02"

	// rtxTimeMs tells a receiver how long a resend is worth waiting for. A higher age
	// limit does not change that: later resends come too late for their frame.
	rtxTimeMs = 400
)

// Marshal writes the offer as SDP.
func (o *Offer) Marshal() string {
	w := sdpWriter{
		ice: o.ICE, fingerprint: o.Fingerprint, setup: "active", candidates: o.Candidates,
		Uses: o.Uses, av1Mids: o.AV1Mids, reportRequests: o.ReportRequests, playoutDelay: o.PlayoutDelay,
	}
	w.session(o)
	w.line("a=ice-lite")
	for _, name := range o.Publish {
		w.media(uplink, "recvonly", o.publishing(name))
	}
	for _, slot := range o.Slots {
		if slot.ClientSends {
			w.media(uplink, "recvonly", o.publishing(slot.Codec))
		} else {
			w.media(downlink, direction("sendonly", slot.SSRC != 0), slot)
		}
	}
	return w.String()
}

func (o *Offer) publishing(name track.Codec) Slot {
	return Slot{Codec: name, REDAsOpus: o.SendsREDAsOpus && name == track.Opus}
}

// Marshal writes the answer to an offer as SDP.
func (a *Answer) Marshal(offer *Offer) string {
	w := sdpWriter{ice: a.ICE, fingerprint: a.Fingerprint, setup: "passive", reportRequests: a.ReportsOnRequest && offer.ReportRequests}
	if a.AV1 {
		w.AV1 = min(offer.AV1, Played)
	}
	if !a.LacksRED {
		w.RED = min(offer.RED, Played)
	}
	w.session(offer)
	publish := func(name track.Codec, sent []track.Encoding, i int) {
		own := offer.publishing(name)
		own.StreamID, own.CNAME = "self", a.ICE.Ufrag
		if i < len(sent) {
			own.Encoding = sent[i]
		}
		w.media(uplink, direction("sendonly", own.SSRC != 0), own)
	}
	for i, name := range offer.Publish {
		publish(name, a.Sent, i)
	}
	further := 0
	for _, slot := range offer.Slots {
		if slot.ClientSends {
			publish(slot.Codec, a.Further, further)
			further++
			continue
		}
		w.media(downlink, direction("recvonly", slot.SSRC != 0 && !slices.Contains(a.Declined, slot.SSRC)), Slot{Codec: slot.Codec, REDAsOpus: slot.REDAsOpus})
	}
	return w.String()
}

func direction(active string, flows bool) string {
	if !flows {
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
	Uses
	ice            Credentials
	fingerprint    Fingerprint
	setup          string
	candidates     []netip.AddrPort
	reportRequests bool
	playoutDelay   bool
	channel        bool
	av1Mids        []int
	mid            int
}

func (w *sdpWriter) line(format string, args ...any) {
	_, _ = fmt.Fprintf(w, format, args...)
	_, _ = w.WriteString("\r\n")
}

func (w *sdpWriter) session(offer *Offer) {
	const bytesPerLine = 700 // or a little less
	w.Grow(bytesPerLine * (1 + len(offer.Publish) + len(offer.Slots)))
	w.line("v=0\r\no=- %d %d IN IP4 0.0.0.0\r\ns=-\r\nt=0 0", crc32.ChecksumIEEE([]byte(w.ice.Ufrag)), offer.Version)
	mids := make([]string, len(offer.Publish)+len(offer.Slots))
	for i := range mids {
		mids[i] = strconv.Itoa(i)
	}
	if w.channel = offer.Channel; w.channel {
		mids = slices.Insert(mids, 1, channelMid)
	}
	w.line("a=group:BUNDLE %s", strings.Join(mids, " "))
	w.line("a=ice-ufrag:%s\r\na=ice-pwd:%s\r\na=ice-options:ice2", w.ice.Ufrag, w.ice.Password)
	w.line("a=fingerprint:%s\r\na=setup:%s", w.fingerprint, w.setup)
}

// channelMid is no number, so the encodings have the same mids with a channel as without.
const channelMid = "c"

func kind(c *codec.Codec) string {
	if c.Video {
		return "video"
	}
	return "audio"
}

// media writes an m-line. A payload type's parameters must be the same on all that are bundled.
func (w *sdpWriter) media(l leg, direction string, slot Slot) {
	c := slot.Format()
	codecs := []*codec.Codec{c}
	if c.Video && l == uplink && w.AV1 == Sent && slices.Contains(w.av1Mids, w.mid) {
		codecs = []*codec.Codec{codec.AV1, c}
	} else if c.Video && l == downlink && w.AV1 != Unused {
		codecs = append(codecs, codec.AV1)
	}
	var formats []uint8
	for _, c := range codecs {
		if formats = append(formats, c.PayloadType); c.RTXPayloadType != 0 {
			formats = append(formats, c.RTXPayloadType)
		}
	}
	red := c.REDPayloadType != 0 && w.RED != Unused
	if red && w.RED == Sent && l == uplink {
		formats = slices.Insert(formats, 0, c.REDPayloadType)
	} else if red {
		formats = append(formats, c.REDPayloadType)
	}
	w.line("m=%s 9 UDP/TLS/RTP/SAVPF %s", kind(c), strings.Trim(fmt.Sprintf("%d", formats), "[]"))
	w.section(l, direction)
	// Audio is resent under its first SRTP index, and Chromium would stamp a new send time. With GCM, that gives away the key that signs.
	if c.Video || l == downlink {
		w.line("a=extmap:%d %s", l.extensionID, l.extensionURI)
	}
	if !c.Video {
		w.line("a=extmap:%d %s", wire.ExtensionAudioLevel, audioLevelURI)
	}
	// It lets a viewer order the frames of two encodings from the first on, and tells a recorder of samples that a microphone has lost.
	if (c.Video || l == uplink) && w.setup == "active" {
		w.line("a=extmap:%d %s", wire.ExtensionCaptureTime, captureTimeURI)
	}
	if c.Video && l == uplink && w.setup == "active" { // It tells a slow encoder from a camera that is stamped early.
		w.line("a=extmap:%d %s", wire.ExtensionVideoTiming, videoTimingURI)
	}
	if c.Video && w.setup == "active" { // Chromium sends a canvas in full range, and says so nowhere else.
		w.line("a=extmap:%d %s", wire.ExtensionColorSpace, colorSpaceURI)
	}
	if c.Video && l == downlink && w.reportRequests {
		w.line("a=extmap:%d %s", wire.ExtensionReportRequest, reportRequestURI)
	}
	if c.Video && l == downlink && w.playoutDelay {
		w.line("a=extmap:%d %s", wire.ExtensionPlayoutDelay, playoutDelayURI)
	}
	for _, c := range codecs {
		w.format(l, c)
	}
	if red {
		w.line("a=rtpmap:%[1]d red/%[2]d/2\r\na=fmtp:%[1]d %[3]d/%[3]d", c.REDPayloadType, c.ClockRate, c.PayloadType)
	}
	w.sources(slot)
	if w.channel && w.mid == 1 {
		w.line("m=application 9 UDP/DTLS/SCTP webrtc-datachannel\r\nc=IN IP4 0.0.0.0\r\na=mid:%s\r\na=sctp-port:5000", channelMid)
	}
}

func (w *sdpWriter) format(l leg, c *codec.Codec) {
	w.line("a=rtpmap:%[1]d %[2]s\r\na=fmtp:%[1]d %[3]s\r\na=rtcp-fb:%[1]d nack", c.PayloadType, c.RTPMap, c.Parameters)
	if c.Video {
		w.line("a=rtcp-fb:%d nack pli", c.PayloadType)
	}
	w.line("a=rtcp-fb:%d %s", c.PayloadType, l.feedback)
	if c.RTXPayloadType != 0 {
		w.line("a=rtpmap:%d rtx/%d", c.RTXPayloadType, c.ClockRate)
		w.line("a=fmtp:%d apt=%d;rtx-time=%d", c.RTXPayloadType, c.PayloadType, rtxTimeMs)
	}
}

func (w *sdpWriter) section(l leg, direction string) {
	w.line("c=IN IP4 0.0.0.0\r\na=mid:%d\r\na=%s\r\na=rtcp-mux\r\na=rtcp-rsize", w.mid, direction)
	if w.setup == "active" { // some clients look only here, and would take it for the default
		w.line("a=setup:active")
	}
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
	w.mid++
}

func (w *sdpWriter) sources(slot Slot) {
	if slot.SSRC == 0 {
		return
	}
	w.line("a=msid:%s %d", slot.StreamID, slot.SSRC)
	if slot.RTX != 0 {
		w.line("a=ssrc-group:FID %d %d", slot.SSRC, slot.RTX)
	}
	for _, ssrc := range []uint32{slot.SSRC, slot.RTX} {
		if ssrc != 0 {
			w.line("a=ssrc:%d cname:%s", ssrc, slot.CNAME)
		}
	}
}
