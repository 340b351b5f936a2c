package transport

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"github.com/pion/sdp/v3"

	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/track"
)

// ParseOffer reads an offer that a relay wrote.
func ParseOffer(text string) (*Offer, error) {
	d, err := parseDescription(text)
	if err != nil {
		return nil, fmt.Errorf("SDP offer: %w", err)
	}
	offer := &Offer{Version: int(d.Origin.SessionVersion), ICE: d.ice, Fingerprint: d.fingerprint, Channel: d.channel}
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
	for i, section := range d.MediaDescriptions {
		slot, err := d.slot(section)
		offer.ReportRequests = offer.ReportRequests || extends(section, reportRequestURI)
		if lists(section, codec.AV1) {
			offer.AV1 = Played
		}
		if at := slices.Index(section.MediaName.Formats, strconv.Itoa(int(codec.Opus.REDPayloadType))); at == 0 && d.flows(section, "recvonly") {
			offer.RED = Sent
		} else if at >= 0 {
			offer.RED = max(offer.RED, Played)
		}
		switch {
		case err != nil:
			return nil, fmt.Errorf("SDP offer: m-line %d: %w", i, err)
		case len(offer.Slots) == 0 && d.flows(section, "recvonly"):
			offer.Publish = append(offer.Publish, slot.Codec)
		default:
			slot.ClientSends = d.flows(section, "recvonly")
			offer.Slots = append(offer.Slots, slot)
		}
	}
	return offer, nil
}

func (d *description) slot(section *sdp.MediaDescription) (slot Slot, err error) {
	var c *codec.Codec
	for _, format := range section.MediaName.Formats {
		if payloadType, err := strconv.ParseUint(format, 10, 7); err == nil && c == nil {
			c = codec.WithPayloadType(uint8(payloadType))
		}
	}
	if c == nil {
		return Slot{}, errors.New("no known codec")
	}
	slot.Codec = c.Name
	for _, msid := range values(section, "msid") {
		streamID, _, _ := strings.Cut(msid, " ")
		slot.StreamID = strings.Clone(streamID)
	}
	for _, source := range values(section, "ssrc") {
		if _, name, ok := strings.Cut(source, " cname:"); ok {
			slot.CNAME = strings.Clone(name)
		}
	}
	slot.Encoding, err = d.encoding(section, c)
	return slot, err
}

// ParseAnswer reads a client's answer to an offer. The client's candidates
// are not needed: its checks show where it is.
func ParseAnswer(text string, offer *Offer) (*Answer, error) {
	answer, err := parseAnswer(text, offer)
	if err != nil {
		return nil, fmt.Errorf("SDP answer: %w", err)
	}
	return answer, nil
}

func parseAnswer(text string, offer *Offer) (*Answer, error) {
	d, err := parseDescription(text)
	if err != nil {
		return nil, err
	}
	if err := d.checkLines(offer); err != nil {
		return nil, err
	}
	if err := d.checkTransport(); err != nil {
		return nil, err
	}
	answer := &Answer{ICE: d.ice, Fingerprint: d.fingerprint, Sent: make([]track.Encoding, len(offer.Publish))}
	answer.Channel = offer.Channel && d.channel
	answer.CompoundRTCP = !slices.ContainsFunc(d.MediaDescriptions, func(m *sdp.MediaDescription) bool { return has(m, "rtcp-rsize") })
	for i, name := range offer.Publish {
		if answer.Sent[i], err = d.encoding(d.MediaDescriptions[i], offer.publishing(name).Format()); err != nil {
			return nil, fmt.Errorf("m-line %d: %w", i, err)
		}
	}
	sections := d.MediaDescriptions[len(offer.Publish):]
	for i, slot := range offer.Slots {
		if slot.ClientSends {
			sent, err := d.encoding(sections[i], offer.publishing(slot.Codec).Format())
			if err != nil {
				return nil, fmt.Errorf("m-line %d: %w", len(offer.Publish)+i, err)
			}
			answer.Further = append(answer.Further, sent)
		}
		if slot.SSRC != 0 && (!d.flows(sections[i], "recvonly") || !lists(sections[i], slot.Format())) {
			answer.Declined = append(answer.Declined, slot.SSRC)
		}
	}
	if audio := slices.IndexFunc(offer.Slots, func(s Slot) bool { return !codec.Named(s.Codec).Video }); audio >= 0 {
		answer.UnreportedAudio = !extends(sections[audio], transportSeqURI)
	}
	if video := slices.IndexFunc(offer.Slots, func(s Slot) bool { return codec.Named(s.Codec).Video }); video >= 0 {
		answer.ReportsOnRequest = offer.ReportRequests && extends(sections[video], reportRequestURI)
		answer.AV1 = offer.AV1 != Unused && lists(sections[video], codec.AV1)
	}
	return answer, nil
}

// extends reports whether an m-line has a header extension.
func extends(section *sdp.MediaDescription, uri string) bool {
	return slices.ContainsFunc(values(section, "extmap"), func(extension string) bool { return strings.HasSuffix(extension, uri) })
}

// checkLines refuses an answer whose m-lines are not the offer's.
func (d *description) checkLines(offer *Offer) error {
	codecs := slices.Clone(offer.Publish)
	for _, slot := range offer.Slots {
		codecs = append(codecs, slot.Codec)
	}
	if got := len(d.MediaDescriptions); got != len(codecs) {
		return fmt.Errorf("it has %d m-lines, and the offer has %d", got, len(codecs))
	}
	for i, section := range d.MediaDescriptions {
		if want := kind(codec.Named(codecs[i])); section.MediaName.Media != want {
			return fmt.Errorf("m-line %d is not %s", i, want)
		}
	}
	return nil
}

// checkTransport refuses an answer that would never connect, or only in part.
func (d *description) checkTransport() error {
	first := d.MediaDescriptions[0]
	bundled := slices.ContainsFunc(d.shared("group"), func(group string) bool { return strings.HasPrefix(group, "BUNDLE ") })
	// Some clients say it for the session, and copy the offer's lines into each m-line.
	sessions, _ := d.Attribute("setup")
	switch setup := d.attribute("setup"); {
	case setup != "passive" && setup != "" && sessions != "passive": // the default in an answer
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
	channel     bool // its m-line is left out of MediaDescriptions
}

func parseDescription(text string) (d *description, err error) {
	d = new(description)
	if err := d.UnmarshalString(strings.TrimSpace(text) + "\r\n"); err != nil {
		return nil, fmt.Errorf("%.100s", err.Error())
	}
	if at := slices.IndexFunc(d.MediaDescriptions, isChannel); at > 0 {
		d.channel = !rejected(d.MediaDescriptions[at])
		d.MediaDescriptions = slices.Delete(d.MediaDescriptions, at, at+1)
	}
	if len(d.MediaDescriptions) == 0 {
		return nil, errors.New("need an m-line")
	}
	d.ice = Credentials{Ufrag: d.attribute("ice-ufrag"), Password: d.attribute("ice-pwd")}
	if d.ice.Ufrag == "" || d.ice.Password == "" {
		return nil, errors.New("need a=ice-ufrag and a=ice-pwd")
	}
	if max(len(d.ice.Ufrag), len(d.ice.Password)) > maxCredential {
		return nil, fmt.Errorf("a=ice-ufrag and a=ice-pwd may have %d characters each", maxCredential)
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

func isChannel(section *sdp.MediaDescription) bool {
	return section.MediaName.Media == "application" && slices.Contains(values(section, "mid"), channelMid)
}

func rejected(section *sdp.MediaDescription) bool {
	return section.MediaName.Port.Value == 0 && !has(section, "bundle-only")
}

func lists(section *sdp.MediaDescription, c *codec.Codec) bool {
	return slices.Contains(section.MediaName.Formats, strconv.Itoa(int(c.PayloadType)))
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

// encoding returns the SSRCs that an m-line sends, or zeros if it sends nothing.
func (d *description) encoding(section *sdp.MediaDescription, c *codec.Codec) (none track.Encoding, err error) {
	if !d.flows(section, "sendonly") {
		return none, nil
	}
	if !lists(section, c) {
		return none, fmt.Errorf("need payload type %d", c.PayloadType)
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
		return none, err
	case len(sources) == 0 && !has(section, "msid"):
		return none, nil // pion answers sendonly even when it has no track
	case len(sources) == 1, len(sources) == 2 && grouped && c.RTXPayloadType == 0:
		return track.Encoding{SSRC: sources[0]}, nil
	case len(sources) == 2 && grouped:
		return track.Encoding{SSRC: sources[0], RTX: sources[1]}, nil
	}
	return none, errors.New("a sending m-line needs one a=ssrc, or two in an FID group; simulcast takes an m-line for each encoding")
}
