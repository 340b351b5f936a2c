package transport

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"github.com/pion/sdp/v3"

	"github.com/brightbay/brightrelay/internal/wire"
)

// ParseOffer reads an offer that a relay wrote.
func ParseOffer(text string) (*Offer, error) {
	d, err := parseDescription(text)
	if err != nil {
		return nil, fmt.Errorf("SDP offer: %w", err)
	}
	offer := &Offer{Version: int(d.Origin.SessionVersion), ICE: d.ice, Fingerprint: d.fingerprint}
	for _, candidate := range values(d.MediaDescriptions[0], "candidate") {
		if fields := strings.Fields(candidate); len(fields) >= 6 {
			ip, badIP := netip.ParseAddr(fields[4])
			port, badPort := strconv.ParseUint(fields[5], 10, 16)
			if badIP == nil && badPort == nil {
				offer.Candidates = append(offer.Candidates, netip.AddrPortFrom(ip, uint16(port)))
			}
		}
	}
	if len(offer.Candidates) == 0 {
		return nil, errors.New("SDP offer: no candidate")
	}
	for pair := range slices.Chunk(d.MediaDescriptions[2:], 2) {
		var slot Slot
		if slot.Tracks, err = d.tracks(pair[0], pair[1]); err != nil {
			return nil, fmt.Errorf("SDP offer: %w", err)
		}
		for _, msid := range append(values(pair[0], "msid"), values(pair[1], "msid")...) {
			streamID, _, _ := strings.Cut(msid, " ")
			slot.StreamID = strings.Clone(streamID)
		}
		offer.Slots = append(offer.Slots, slot)
	}
	return offer, nil
}

// ParseAnswer reads a client's answer to an offer with that many Slots. The
// client's candidates are not needed: its checks show where it is.
func ParseAnswer(text string, slots int) (*Answer, error) {
	answer, err := parseAnswer(text, slots)
	if err != nil {
		return nil, fmt.Errorf("SDP answer: %w", err)
	}
	return answer, nil
}

func parseAnswer(text string, slots int) (*Answer, error) {
	d, err := parseDescription(text)
	if err != nil {
		return nil, err
	}
	if got, want := len(d.MediaDescriptions), 2+2*slots; got != want {
		return nil, fmt.Errorf("it has %d m-lines, and the offer has %d", got, want)
	}
	if err := d.checkTransport(); err != nil {
		return nil, err
	}
	sections := d.MediaDescriptions
	tracks, err := d.tracks(sections[0], sections[1])
	answer := &Answer{ICE: d.ice, Fingerprint: d.fingerprint, Tracks: tracks}
	answer.CompoundRTCP = !has(sections[0], "rtcp-rsize") && !has(sections[1], "rtcp-rsize")
	for i, section := range sections[2:] {
		payloadType := [2]int{wire.PayloadTypeOpus, wire.PayloadTypeVP8}[i%2]
		if !d.flows(section, "recvonly") || !lists(section, payloadType) {
			answer.Declined = append(answer.Declined, strconv.Itoa(2+i))
		}
	}
	if slots > 0 {
		answer.UnreportedAudio = !slices.ContainsFunc(values(sections[2], "extmap"), func(extension string) bool {
			return strings.HasSuffix(extension, transportSeqURI)
		})
	}
	return answer, err
}

// checkTransport refuses an answer that would never connect, or only in part.
func (d *description) checkTransport() error {
	first := d.MediaDescriptions[0]
	bundled := slices.ContainsFunc(d.shared("group"), func(group string) bool { return strings.HasPrefix(group, "BUNDLE ") })
	switch setup := d.attribute("setup"); {
	case setup != "passive" && setup != "": // the default in an answer
		return errors.New("need a=setup:passive, because the relay starts DTLS")
	case d.shared("ice-lite") != nil:
		return errors.New("need full ICE, because the relay is lite")
	case rejected(first):
		return errors.New("mid 0 carries the connection: answer it as inactive, and not with port 0")
	case !bundled || !has(first, "rtcp-mux"):
		return errors.New("need a=group:BUNDLE and a=rtcp-mux")
	}
	return nil
}

// description is what offers and answers have in common.
type description struct {
	sdp.SessionDescription
	ice         Credentials
	fingerprint Fingerprint
}

func parseDescription(text string) (d *description, err error) {
	d = new(description)
	if err := d.UnmarshalString(strings.TrimSpace(text) + "\r\n"); err != nil {
		return nil, fmt.Errorf("%.100s", err.Error())
	}
	if n := len(d.MediaDescriptions); n == 0 || n%2 != 0 {
		return nil, errors.New("need m-lines in pairs of audio and video")
	}
	for i, section := range d.MediaDescriptions {
		if want := [2]string{"audio", "video"}[i%2]; section.MediaName.Media != want {
			return nil, fmt.Errorf("m-line %d is not %s", i, want)
		}
	}
	d.ice = Credentials{Ufrag: d.attribute("ice-ufrag"), Password: d.attribute("ice-pwd")}
	if d.ice.Ufrag == "" || d.ice.Password == "" {
		return nil, errors.New("need a=ice-ufrag and a=ice-pwd")
	}
	d.fingerprint, err = parseFingerprints(d.shared("fingerprint"))
	return d, err
}

// shared finds a property of the bundled transport, in the first m-line or else the session.
func (d *description) shared(key string) []string {
	if found := values(d.MediaDescriptions[0], key); found != nil {
		return found
	}
	return values(&sdp.MediaDescription{Attributes: d.Attributes}, key)
}

// attribute returns a copy of a shared property, so that keeping it does not keep the whole text.
func (d *description) attribute(key string) string {
	if found := d.shared(key); found != nil {
		return strings.Clone(found[0])
	}
	return ""
}

// flows reports whether an m-line has this direction, or both.
func (d *description) flows(section *sdp.MediaDescription, direction string) bool {
	for _, attribute := range slices.Concat(section.Attributes, d.Attributes) {
		switch attribute.Key {
		case "sendonly", "recvonly", "sendrecv", "inactive":
			return !rejected(section) && (attribute.Key == direction || attribute.Key == "sendrecv")
		}
	}
	return !rejected(section)
}

func rejected(section *sdp.MediaDescription) bool {
	return section.MediaName.Port.Value == 0 && !has(section, "bundle-only")
}

func lists(section *sdp.MediaDescription, payloadType int) bool {
	return slices.Contains(section.MediaName.Formats, strconv.Itoa(payloadType))
}

func has(section *sdp.MediaDescription, key string) bool { return values(section, key) != nil }

func values(section *sdp.MediaDescription, key string) (found []string) {
	for _, attribute := range section.Attributes {
		if attribute.Key == key {
			found = append(found, attribute.Value)
		}
	}
	return found
}

func (d *description) tracks(audio, video *sdp.MediaDescription) (tracks wire.Tracks, err error) {
	if tracks.Audio, _, err = d.sources(audio, wire.PayloadTypeOpus); err != nil {
		return wire.Tracks{}, fmt.Errorf("audio: %w", err)
	}
	if tracks.Video, tracks.VideoRTX, err = d.sources(video, wire.PayloadTypeVP8); err != nil {
		return wire.Tracks{}, fmt.Errorf("video: %w", err)
	}
	return tracks, nil
}

// sources returns the SSRCs that an m-line sends, or zeros if it sends nothing.
func (d *description) sources(section *sdp.MediaDescription, payloadType int) (ssrc, rtx uint32, err error) {
	if !d.flows(section, "sendonly") {
		return 0, 0, nil
	}
	if !lists(section, payloadType) {
		return 0, 0, fmt.Errorf("need payload type %d", payloadType)
	}
	var sources []uint32 // a group's come first, since only it tells which is RTX
	add := func(text string) {
		n, bad := strconv.ParseUint(text, 10, 32)
		if bad != nil || n == 0 {
			err = fmt.Errorf("bad SSRC %.20q", text)
		} else if len(sources) <= 2 && !slices.Contains(sources, uint32(n)) {
			sources = append(sources, uint32(n))
		}
	}
	for _, group := range values(section, "ssrc-group") {
		if fields := strings.Fields(group); len(fields) == 3 && fields[0] == "FID" {
			add(fields[1])
			add(fields[2])
		}
	}
	grouped := len(sources) == 2
	for _, line := range values(section, "ssrc") {
		number, _, _ := strings.Cut(line, " ")
		add(number)
	}
	switch {
	case err != nil:
		return 0, 0, err
	case len(sources) == 0 && !has(section, "msid"):
		return 0, 0, nil // pion answers sendonly even when it has no track
	case len(sources) == 1:
		return sources[0], 0, nil
	case len(sources) == 2 && grouped:
		return sources[0], sources[1], nil
	}
	return 0, 0, errors.New("a sending m-line needs one a=ssrc, or two in an FID group; simulcast is not supported")
}
