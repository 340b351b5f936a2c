package judge

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/tools/audit/record"
)

// unreadFor is how long a relay may leave a packet in its socket, and so take it for one from after a limit was lifted.
const unreadFor = time.Second

// limited gives the times in which a member was certainly under a limit.
func (t *trial) limited(who record.Person, is func(record.Limits) bool) (spans []record.Span) {
	writes := t.writes[register{who.Room, who.Member + record.LimitsSuffix}]
	for i, write := range writes {
		switch span := t.inForce(writes, i); {
		case !is(write.Value.Limits):
		case is(writes[i-1].Value.Limits): // It holds while the one change replaces the other.
			spans[len(spans)-1].To = span.To
		default:
			spans = append(spans, span)
		}
	}
	return spans
}

func holdAny(spans []record.Span, from, to record.Time) bool {
	return slices.ContainsFunc(spans, func(span record.Span) bool { return span.Holds(record.Span{From: from, To: to}) })
}

// muted wants nothing of a track to be forwarded from the acknowledgement of its mute, and nothing from then to be forwarded later.
func (t *trial) muted() *Check {
	c := &Check{Name: "muted", Unit: "packets sent against a mute", optional: !t.anyLimited()}
	t.wantUnheard(c, record.Audio, func(l record.Limits) bool { return l.NoAudio })
	t.wantUnheard(c, record.Video, func(l record.Limits) bool { return l.NoVideo })
	t.wantUnheard(c, record.ScreenAudio, func(l record.Limits) bool { return l.NoScreen || l.NoAudio })
	return c
}

// waiting wants the same of all that a waiting member sends, and nothing to be sent to them.
func (t *trial) waiting() *Check {
	c := &Check{Name: "waiting", Unit: "packets sent by one who waits", optional: !t.anyLimited()}
	t.wantUnheard(c, record.Audio, waits)
	t.wantUnheard(c, record.Video, waits)
	t.wantUnheard(c, record.ScreenAudio, waits)
	for _, session := range t.Sessions {
		spans := t.limited(session.Person, waits)
		if i := slices.IndexFunc(session.Received, func(p record.Packet) bool { return isMedia(p) && holdAny(spans, p.At, p.At) }); i >= 0 {
			c.fail(session.Received[i].At, "%s sent media to %v, who waited", session.Relay, session.Person)
		}
	}
	return c
}

func (t *trial) anyLimited() bool {
	return slices.ContainsFunc(t.Writes, func(w record.Write) bool { return w.Value.Limits != record.Limits{} })
}

// trackOf tells a screen's sound from a voice, in a packet that was sent.
func trackOf(sent record.Packet) record.Kind {
	if sent.Shared {
		return record.ScreenAudio
	}
	return sent.Kind
}

// wantUnheard counts only the packets of those who were heard at some time. A relay that forwards nothing proves nothing.
func (t *trial) wantUnheard(c *Check, kind record.Kind, is func(record.Limits) bool) {
	spans, heard := map[*record.Session][]record.Span{}, map[record.Person]bool{}
	for _, session := range t.Sessions {
		spans[session] = t.limited(session.Person, is)
	}
	for _, session := range t.Sessions {
		for _, packet := range session.Received {
			sent, source := t.published[packet.ID], t.sources[packet.SSRC]
			if !isMedia(packet) || sent == nil || len(sent.copies) == 0 || trackOf(*sent.copies[0]) != kind || spans[source] == nil {
				continue
			}
			heard[source.Person] = true
			if holdAny(spans[source], packet.At, packet.At) || holdAny(spans[source], sent.copies[0].Began, sent.copies[len(sent.copies)-1].At+t.Transit+unreadFor) {
				c.fail(packet.At, "%s forwarded %+v of %v to %v", session.Relay, packet.ID, source.Person, session.Person)
				break
			}
		}
	}
	for _, session := range t.Sessions {
		for _, packet := range session.Sent {
			if trackOf(packet) == kind && packet.At != 0 && holdAny(spans[session], packet.Began, packet.At) && heard[session.Person] {
				c.Checked++
			}
		}
	}
}
