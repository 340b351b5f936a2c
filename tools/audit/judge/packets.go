package judge

import (
	"slices"

	"github.com/brightbay/brightrelay/tools/audit/record"
)

// original is a packet as its publisher sent it, perhaps several times.
type original struct {
	// copies are those that left the link. pion's resend of a padded packet has no padding.
	copies []*record.Packet
	// born is when the relay first had this packet or a later one.
	born record.Time
	// order is its place in its stream.
	order int
}

func (o *original) wasSentAs(packet record.Packet) bool {
	return slices.ContainsFunc(o.copies, func(p *record.Packet) bool { return p.Content == packet.Content })
}

func (t *trial) indexPackets() {
	t.published, t.sources = map[record.ID]*original{}, map[uint32]*record.Session{}
	for _, session := range t.Sessions {
		streams := map[uint32][]*original{}
		for i := range session.Sent {
			packet := &session.Sent[i]
			sent := t.published[packet.ID]
			if sent == nil {
				sent = &original{order: len(streams[packet.SSRC])}
				t.published[packet.ID], t.sources[packet.SSRC] = sent, session
				streams[packet.SSRC] = append(streams[packet.SSRC], sent)
			}
			if packet.At != 0 {
				sent.copies = append(sent.copies, packet)
			}
		}
		for _, stream := range streams {
			t.streams = append(t.streams, stream)
			born := never
			for _, sent := range slices.Backward(stream) {
				if len(sent.copies) > 0 {
					born = min(born, sent.copies[0].At)
				}
				sent.born = born
			}
		}
	}
}

// feeds reports whether a relay may forward one session's packets to another.
func feeds(from, to *record.Session) bool {
	return from.Room == to.Room && from.Member != to.Member && from.Relay == to.Relay
}

// nameRepairs finds the stream of each RTX packet whose offer never came, by its number and content. All checks then judge it.
func (t *trial) nameRepairs() {
	for _, session := range t.Sessions {
		for i, packet := range session.Received {
			if packet.Kind != record.Unnamed {
				continue
			}
			for ssrc, source := range t.sources {
				packet.SSRC, packet.Kind = ssrc, record.Video
				if sent := t.published[packet.ID]; sent != nil && feeds(source, session) && sent.wasSentAs(packet) && sent.copies[0].Kind == record.Video {
					session.Received[i] = packet
				}
			}
		}
	}
}

// identical wants every packet to be one that someone else in the room sent to that relay.
func (t *trial) identical() *Check {
	c := &Check{Name: "identical", Unit: "packets"}
	for _, session := range t.Sessions {
		for _, packet := range session.Received {
			if packet.Kind == record.Probe {
				continue
			}
			c.Checked++
			sent, source := t.published[packet.ID], t.sources[packet.SSRC]
			switch {
			case packet.Kind == record.Garbled:
				c.fail(packet.At, "%v got %d bytes from %s that do not decrypt or parse", session.Person, packet.Size, session.Relay)
			case sent == nil:
				c.fail(packet.At, "%v got %+v, which nobody sent", session.Person, packet.ID)
			case !feeds(source, session):
				c.fail(packet.At, "%v on %s got a packet of %v on %s", session.Person, session.Relay, source.Person, source.Relay)
			case !sent.wasSentAs(packet):
				c.fail(packet.At, "%v got %+v changed (RTX %v)", session.Person, packet.ID, packet.RTX)
			}
		}
	}
	return c
}

// nonces wants a packet that is sent twice under one number to be the same on the wire.
// Anything else gives away the key that authenticates the session (RFC 7714, 8.4).
func (t *trial) nonces() *Check {
	c := &Check{Name: "nonces", Unit: "plain repeats"}
	for _, session := range t.Sessions {
		wire := map[record.ID]uint64{}
		for _, packet := range session.Received {
			if packet.RTX || !isMedia(packet) {
				continue
			}
			if first, repeated := wire[packet.ID]; repeated {
				if c.Checked++; first != packet.Wire {
					c.fail(packet.At, "%v got two different datagrams as %+v", session.Person, packet.ID)
				}
			}
			wire[packet.ID] = packet.Wire
		}
	}
	return c
}

func isMedia(p record.Packet) bool { return p.Kind == record.Audio || p.Kind == record.Video }

// eachCopy visits a session's packets, and says which are further copies of media.
func eachCopy(session *record.Session, visit func(packet *record.Packet, resend bool)) {
	seen := make(map[record.ID]bool, len(session.Received))
	for i, packet := range session.Received {
		visit(&session.Received[i], isMedia(packet) && seen[packet.ID])
		seen[packet.ID] = true
	}
}

// keyframeFirst wants each video stream of a session to start with a keyframe, with nothing older after it,
// and no first copy of anything to be stale.
func (t *trial) keyframeFirst() *Check {
	c := &Check{Name: "keyframe", Unit: "starts of a video stream"}
	for _, session := range t.Sessions {
		starts := map[uint32]int{}
		eachCopy(session, func(packet *record.Packet, resend bool) {
			sent := t.published[packet.ID]
			if sent == nil || resend || !isMedia(*packet) {
				return
			}
			if age := packet.At - sent.born; age > ResumeLimit {
				stalled := t.stalled(record.Span{From: sent.born, To: packet.At})
				t.failUnlessStalled(c, age-stalled <= ResumeLimit, packet.At, "%s forwarded a packet to %v at the age of %v", session.Relay, session.Person, age)
			}
			if packet.Kind != record.Video {
				return
			}
			start, started := starts[packet.SSRC]
			switch {
			case !started:
				c.Checked++
				starts[packet.SSRC] = sent.order
				if !packet.StartsKey && packet.Unseen == 0 {
					c.fail(packet.At, "%s started a stream to %v with %+v, which starts no keyframe", session.Relay, session.Person, packet.ID)
				} else if !packet.StartsKey { // The real network lost the start.
					starts[packet.SSRC] = 0
				}
			case sent.order < start:
				c.fail(packet.At, "%s sent %v %+v, from before its first keyframe", session.Relay, session.Person, packet.ID)
			}
		})
	}
	return c
}
