package judge

import (
	"slices"

	"github.com/brightbay/brightrelay/tools/audit/record"
)

// removal is when the first removal of a session's member after it opened was acknowledged.
func (t *trial) removal(session *record.Session) record.Time {
	writes := t.writes[register{session.Room, session.Member}]
	for _, write := range possible(writes, record.Span{From: session.Opened, To: never}) {
		if write.Value.Name == "" {
			return write.Acked
		}
	}
	return never
}

// removed wants no media to or from a member once their removal is acknowledged.
func (t *trial) removed() *Check {
	c := &Check{Name: "removed", Unit: "sessions of removed members"}
	removals := map[*record.Session]record.Time{}
	for _, session := range t.Sessions {
		if removals[session] = t.removal(session); removals[session] != never {
			c.Checked++
		}
	}
	for _, session := range t.Sessions {
		for _, packet := range session.Received {
			sent, source := t.published[packet.ID], t.sources[packet.SSRC]
			if sent == nil || !isMedia(packet) {
				continue
			}
			if packet.At > removals[session]+t.Transit {
				c.fail(packet.At, "%s sent media to %v, %v after the removal", session.Relay, session.Person, packet.At-removals[session])
				break
			}
			if sent.born > removals[source]+t.Transit {
				c.fail(packet.At, "%s forwarded what %v sent %v after the removal", session.Relay, source.Person, sent.born-removals[source])
				break
			}
		}
	}
	return c
}

func (t *trial) tokens() *Check {
	c := &Check{Name: "tokens", Unit: "tries of a void token", Checked: len(t.Replays)}
	for _, replay := range t.Replays {
		if replay.Welcomed {
			c.fail(replay.At, "%s welcomed a void token of %v", replay.URL, replay.Person)
		}
	}
	return c
}

// attached wants no relay to give a removed member a socket for a connection that they had before.
func (t *trial) attached() *Check {
	c := &Check{Name: "attached", Unit: "tries by a removed member"}
	for _, attach := range t.Attaches {
		writes := possible(t.writes[register{attach.Room, attach.Member}], record.Span{From: attach.At, To: attach.At})
		if len(writes) == 0 || writes[0].Value.Name != "" {
			continue // The removal was not yet acknowledged.
		}
		if c.Checked++; attach.Welcomed {
			c.fail(attach.At, "%s let %v attach to a connection after the removal", attach.URL, attach.Person)
		}
	}
	return c
}

// admitted wants no stay to be ended but by its member's removal, or its room's deletion.
func (t *trial) admitted() *Check {
	c := &Check{Name: "admitted", Unit: "sessions", Checked: len(t.Sessions)}
	for _, refusal := range t.Refusals {
		if refusal.Code == "replaced" && slices.Contains(t.Doubled, refusal.Person) {
			continue
		}
		key := map[string]string{"removed": refusal.Member, "no_room": record.BudgetKey}[refusal.Code]
		writes := possible(t.writes[register{refusal.Room, key}], record.Span{From: refusal.At, To: refusal.At})
		if !slices.ContainsFunc(writes, func(w record.Write) bool { return w.Value == record.Value{} }) {
			c.fail(refusal.At, "%v was sent away with %q", refusal.Person, refusal.Code)
		}
	}
	return c
}
