package whip

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"github.com/pion/sdp/v3"

	"github.com/brightbay/brightrelay/internal/track"
	"github.com/brightbay/brightrelay/internal/transport"
)

// ErrNoSDP marks a body that cannot be read. Any other error of ParseOffer is of an offer that cannot be served.
var ErrNoSDP = errors.New("the body is not an SDP offer")

var clockRates = map[string]uint32{"audio": 48000, "video": 90000}

// Offer is what a source says that it will send.
type Offer struct {
	transport.Terms
	lines []line
}

// line is an m-line, with the one format that the answer takes of it.
type line struct {
	kind, mid   string
	codec       track.Codec
	format      sdp.Codec
	rtx         uint8 // its payload type, or zero
	takesNACKs  bool
	reducedRTCP bool
}

// Audio reports whether it has sound.
func (o *Offer) Audio() bool { return o.line("audio") != nil }

// Video returns the codec of its picture, or "".
func (o *Offer) Video() track.Codec { return cmp.Or(o.line("video"), &line{}).codec }

func (o *Offer) line(kind string) *line {
	if i := slices.IndexFunc(o.lines, func(l line) bool { return l.kind == kind }); i >= 0 {
		return &o.lines[i]
	}
	return nil
}

// ParseOffer reads one. Its errors say what to change.
func ParseOffer(text string) (*Offer, error) {
	var d sdp.SessionDescription
	if err := d.UnmarshalString(strings.TrimSpace(text) + "\r\n"); err != nil || len(d.MediaDescriptions) == 0 {
		return nil, ErrNoSDP
	}
	terms, err := transport.ParseTerms(text)
	if err != nil {
		return nil, err
	}
	o := &Offer{Terms: terms}
	for _, section := range d.MediaDescriptions {
		l, err := parseLine(section, d.Bandwidth)
		if err != nil {
			return nil, err
		}
		if o.line(l.kind) != nil {
			return nil, fmt.Errorf("a source has one %s track at most", l.kind)
		}
		if slices.ContainsFunc(o.lines, func(other line) bool {
			return other.carries(l.format.PayloadType) || l.carries(other.format.PayloadType)
		}) {
			return nil, errors.New("audio and video need payload types of their own")
		}
		o.lines = append(o.lines, l)
	}
	if group, _ := d.Attribute("group"); len(o.lines) > 1 && !strings.HasPrefix(group, "BUNDLE ") {
		return nil, errors.New("need a=group:BUNDLE")
	}
	return o, nil
}

func (l *line) carries(payloadType uint8) bool {
	return payloadType == l.format.PayloadType || payloadType == l.rtx && l.rtx != 0
}

func parseLine(section *sdp.MediaDescription, shared []sdp.Bandwidth) (l line, err error) {
	has := func(key string) bool { _, ok := section.Attribute(key); return ok }
	l.kind, l.reducedRTCP = section.MediaName.Media, has("rtcp-rsize")
	l.mid, _ = section.Attribute("mid")
	switch {
	case l.kind != "audio" && l.kind != "video":
		return l, fmt.Errorf("a source has audio and video, and no %.20q", l.kind)
	case has("recvonly") || has("inactive"):
		return l, fmt.Errorf("the %s must be sendonly: WHIP only publishes", l.kind)
	case section.MediaName.Port.Value == 0 && !has("bundle-only"):
		return l, fmt.Errorf("the %s has port 0, which turns it off: leave it out, or add a=bundle-only", l.kind)
	case l.mid == "":
		return l, errors.New("each m-line needs a=mid")
	}
	for _, b := range slices.Concat(shared, section.Bandwidth) {
		if b.Type == "AS" && b.Bandwidth > MostBps/1000 || b.Type == "TIAS" && b.Bandwidth > MostBps {
			return l, ErrTooFast
		}
	}
	formats := formatsOf(section)
	if l.codec, l.format, err = choose(l.kind, formats); err != nil {
		return l, err
	}
	if rate := clockRates[l.kind]; l.format.ClockRate != rate {
		return l, fmt.Errorf("the %s's clock rate must be %d", l.kind, rate)
	}
	l.takesNACKs = slices.Contains(l.format.RTCPFeedback, "nack")
	for _, f := range formats {
		if strings.EqualFold(f.Name, "rtx") && parameter(f, "apt") == strconv.Itoa(int(l.format.PayloadType)) {
			l.rtx = f.PayloadType
		}
	}
	return l, nil
}

func formatsOf(section *sdp.MediaDescription) (formats []sdp.Codec) {
	const mostFormats = 128 // each look-up reads every attribute
	alone := sdp.SessionDescription{MediaDescriptions: []*sdp.MediaDescription{section}}
	for _, number := range section.MediaName.Formats[:min(mostFormats, len(section.MediaName.Formats))] {
		if payloadType, err := strconv.ParseUint(number, 10, 7); err == nil {
			if f, err := alone.GetCodecForPayloadType(uint8(payloadType)); err == nil {
				formats = append(formats, f)
			}
		}
	}
	return formats
}

// choose takes VP8 where it can, since every member plays that.
func choose(kind string, formats []sdp.Codec) (track.Codec, sdp.Codec, error) {
	wanted, refusal := []track.Codec{track.Opus}, errors.New("the audio must be Opus")
	if kind == "video" {
		wanted, refusal = []track.Codec{track.VP8, track.H264}, errors.New("the video must be VP8 or H.264")
	}
	for _, name := range wanted {
		for _, f := range formats {
			if !strings.EqualFold(f.Name, string(name)) {
				continue
			}
			profile := parameter(f, "profile-level-id")
			if idc, err := strconv.ParseUint(profile[:min(2, len(profile))], 16, 8); err == nil && !playsProfile(uint8(idc)) {
				refusal = errProfile
			} else if parameter(f, "packetization-mode") != "2" {
				return name, f, nil
			}
		}
	}
	return "", sdp.Codec{}, refusal
}

func parameter(f sdp.Codec, name string) string {
	for pair := range strings.SplitSeq(f.Fmtp, ";") {
		if key, value, _ := strings.Cut(strings.TrimSpace(pair), "="); strings.EqualFold(key, name) {
			return value
		}
	}
	return ""
}

// answer keeps the offer's payload types, since ffmpeg and GStreamer ignore any others. It has one candidate, as ffmpeg reads no more.
func (o *Offer) answer(ice transport.Credentials, fingerprint transport.Fingerprint, at netip.AddrPort) string {
	var text strings.Builder
	write := func(format string, args ...any) { fmt.Fprintf(&text, format+"\r\n", args...) }
	var mids []string
	for _, l := range o.lines {
		mids = append(mids, l.mid)
	}
	setup := "active"
	if o.StartsDTLS {
		setup = "passive"
	}
	write("v=0\r\no=- 1 1 IN IP4 0.0.0.0\r\ns=-\r\nt=0 0\r\na=ice-lite\r\na=group:BUNDLE %s", strings.Join(mids, " "))
	for _, l := range o.lines {
		f := l.format
		formats := strconv.Itoa(int(f.PayloadType))
		if l.rtx != 0 {
			formats += " " + strconv.Itoa(int(l.rtx))
		}
		write("m=%s 9 UDP/TLS/RTP/SAVPF %s\r\nc=IN IP4 0.0.0.0", l.kind, formats)
		if l.kind == "video" {
			write("b=AS:%d", usualBps/1000)
		}
		write("a=mid:%s\r\na=recvonly\r\na=rtcp-mux", l.mid)
		if l.reducedRTCP {
			write("a=rtcp-rsize")
		}
		write("a=ice-ufrag:%s\r\na=ice-pwd:%s\r\na=fingerprint:%s\r\na=setup:%s", ice.Ufrag, ice.Password, fingerprint, setup)
		write("a=rtpmap:%d %s", f.PayloadType, strings.TrimSuffix(fmt.Sprintf("%s/%d/%s", f.Name, f.ClockRate, f.EncodingParameters), "/"))
		if l.codec == track.Opus { // few sources resend sound
			write("a=fmtp:%d useinbandfec=1", f.PayloadType)
		} else if f.Fmtp != "" {
			write("a=fmtp:%d %s", f.PayloadType, f.Fmtp)
		}
		for _, feedback := range f.RTCPFeedback {
			if feedback == "nack" || feedback == "nack pli" {
				write("a=rtcp-fb:%d %s", f.PayloadType, feedback)
			}
		}
		if l.rtx != 0 {
			write("a=rtpmap:%[1]d rtx/%[2]d\r\na=fmtp:%[1]d apt=%[3]d", l.rtx, f.ClockRate, f.PayloadType)
		}
		write("a=candidate:1 1 udp 2130706431 %s %d typ host\r\na=end-of-candidates", at.Addr(), at.Port())
	}
	return text.String()
}
