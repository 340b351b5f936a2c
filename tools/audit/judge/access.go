package judge

import (
	"slices"

	"github.com/brightbay/brightrelay/tools/audit/record"
)

// removal is when the first removal of a member after they got their token was acknowledged.
func (t *trial) removal(who record.Person) record.Time {
	for _, write := range possible(t.writes[register{who.Room, who.Member}], record.Span{From: who.Since, To: never}) {
		if write.Value.Name == "" {
			return write.Acked
		}
	}
	return never
}

// anyRemoved reports whether a removal was acknowledged, so that the checks of removals must have had work.
func (t *trial) anyRemoved() bool {
	return slices.ContainsFunc(t.Sessions, func(s *record.Session) bool { return t.removal(s.Person) < t.Measured.To })
}

// removed wants no media to or from a member once their removal is acknowledged.
func (t *trial) removed() *Check {
	c := &Check{Name: "removed", Unit: "sessions of removed members", optional: !t.anyRemoved()}
	removals := map[*record.Session]record.Time{}
	for _, session := range t.Sessions {
		if removals[session] = t.removal(session.Person); removals[session] != never {
			c.Checked++
		}
	}
	for _, session := range t.Sessions {
		for _, packet := range session.Received {
			sent, source := t.published[packet.ID], t.sources[packet.SSRC]
			if sent == nil || !isMedia(packet) {
				continue
			}
			if packet.At > removals[session]+t.Transit && t.failAccess(c, session.Relay, session.Person, packet.At,
				"%s sent media to %v, %v after %s", session.Relay, session.Person, packet.At-removals[session], t.describeRemoval(session.Person)) {
				break
			}
			if len(sent.copies) > 0 && sent.copies[0].Began > removals[source]+t.Transit && t.failAccess(c, session.Relay, source.Person, packet.At,
				"%s forwarded what %v sent %v after %s", session.Relay, source.Person, sent.copies[0].Began-removals[source], t.describeRemoval(source.Person)) {
				break
			}
		}
	}
	return c
}

func (t *trial) describeRemoval(who record.Person) string {
	what, own := "their removal", t.lifeAt(who.Room, who.Since)
	for _, write := range t.writes[register{who.Room, record.BudgetKey}] {
		if write.Value == (record.Value{}) && write.Acked == t.removal(who) {
			what = "the room's deletion"
		}
	}
	if own.number > 0 {
		what += ", under a room id that had been used before"
	}
	return what
}

func (t *trial) tokens() *Check {
	c := &Check{Name: "tokens", Unit: "tries of a void token", Checked: len(t.Replays), optional: !t.anyRemoved()}
	for _, replay := range t.Replays {
		if replay.Welcomed {
			t.failAccess(c, replay.URL, replay.Person, replay.At, "%s welcomed a void token of %v", replay.URL, replay.Person)
		}
	}
	return c
}

// attached wants no relay to give a removed member a socket for a connection that they had before.
func (t *trial) attached() *Check {
	c := &Check{Name: "attached", Unit: "tries by a removed member", optional: true}
	for _, attach := range t.Attaches {
		if attach.At <= t.removal(attach.Person) {
			continue // The removal was not yet acknowledged.
		}
		if c.Checked++; attach.Welcomed {
			t.failAccess(c, attach.URL, attach.Person, attach.At, "%s let %v attach to a connection after the removal", attach.URL, attach.Person)
		}
	}
	return c
}

// lostRace reports whether someone was the younger of two devices that a relay cannot tell apart.
func (t *trial) lostRace(who record.Person) bool {
	return slices.ContainsFunc(t.Races, func(race [2]record.Person) bool { return race[1] == who })
}

// races wants one of two such devices to stay, until a later one comes.
func (t *trial) races() *Check {
	c := &Check{Name: "races", Unit: "pairs of devices that began together", Checked: len(t.Races), optional: true}
	for _, race := range t.Races {
		next := never
		for _, s := range t.Sessions {
			if s.Room == race[1].Room && s.Member == race[1].Member && s.Since > race[1].Since {
				next = min(next, s.Since)
			}
		}
		replaced := func(who record.Person) bool {
			return slices.ContainsFunc(t.Refusals, func(r record.Refusal) bool { return r.Person == who && r.Code == "replaced" && r.At < next })
		}
		if replaced(race[0]) && replaced(race[1]) {
			c.fail(race[1].Since, "both devices of %v were replaced", race[1])
		}
	}
	return c
}

// hasSuccessor reports whether a later device of the member had come. One that has answered a ping may have lost its welcome.
func (t *trial) hasSuccessor(refusal record.Refusal) bool {
	isLater := func(who record.Person) bool {
		return who.Room == refusal.Room && who.Member == refusal.Member && who.Since > refusal.Since && who.Since < refusal.At
	}
	return slices.ContainsFunc(t.Sessions, func(s *record.Session) bool { return isLater(s.Person) }) ||
		slices.ContainsFunc(t.Pings, func(p record.Ping) bool { return isLater(p.Person) && p.At < refusal.At })
}

// admitted wants no stay to be ended but by its member's removal, its room's deletion, or the same member's later device.
func (t *trial) admitted() *Check {
	c := &Check{Name: "admitted", Unit: "sessions", Checked: len(t.Sessions)}
	for _, refusal := range t.Refusals {
		if refusal.Code == "replaced" && (t.hasSuccessor(refusal) || t.lostRace(refusal.Person)) {
			continue
		}
		key := map[string]string{"removed": refusal.Member, "no_room": record.BudgetKey}[refusal.Code]
		writes := possible(t.writes[register{refusal.Room, key}], record.Span{From: refusal.Since, To: refusal.At})
		if !slices.ContainsFunc(writes, func(w record.Write) bool { return w.Value == record.Value{} }) {
			c.fail(refusal.At, "%v was sent away with %q", refusal.Person, refusal.Code)
		}
	}
	return c
}
