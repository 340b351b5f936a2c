package reach

import (
	"slices"
	"strconv"
	"testing"
	"time"
)

// school is rooms of one client each on one relay. The first few are behind the given links, and the rest on clean ones.
type school struct {
	rooms, behind      int
	toOwner, toStandby func(room int) link
	apart              bool // each has an address of its own
}

// run returns when each room that was taken over went, and the probes to those who are behind the links.
func (s school) run(lasts time.Duration) (movedAt []time.Duration, sent probes) {
	const takeover = 3 * UnheardEvery
	type client struct {
		owner              Monitor
		standby            Witness
		toOwner, toStandby wire
		movesAt            time.Duration
	}
	clients, path := make([]client, s.rooms), ordinary(nil, nil)
	for i := range clients {
		clients[i].toOwner, clients[i].toStandby = wire{trial: path, link: clean}, wire{trial: path, link: clean}
		if i < s.behind {
			clients[i].toOwner.link, clients[i].toStandby.link = s.toOwner(i), s.toStandby(i)
		}
	}
	var crowds Crowds
	for began, at := time.Now(), UnheardEvery; at < lasts; at += UnheardEvery {
		now := began.Add(at)
		for i := range clients {
			c, address := &clients[i], Address{1}
			if c.movesAt > 0 && at >= c.movesAt {
				continue
			}
			if s.apart {
				address = Address{1, byte(i)}
			}
			contact := c.toOwner.contact(at)
			contact.SinceFeedback = contact.SinceAny
			turn := crowds.Turn(now, Client{&c.owner, address, strconv.Itoa(i)}, contact, false)
			if turn.Probe {
				c.toOwner.probe(at)
			}
			if !turn.Unheard {
				continue
			}
			probe, proven := c.standby.Report(now, c.toStandby.contact(at), nil)
			if probe {
				c.toStandby.probe(at)
			}
			if proven && c.movesAt == 0 {
				c.movesAt = at + takeover
				movedAt = append(movedAt, c.movesAt)
			}
		}
		crowds.EndTurn(now)
	}
	for _, c := range clients[:s.behind] {
		sent = slices.Concat(sent, c.toOwner.probes, c.toStandby.probes)
	}
	return movedAt, sent
}

func all(l link) func(int) link { return func(int) link { return l } }

func TestAnOutageOfASharedLinkDrawsNoFloodOfProbes(t *testing.T) {
	const from, until = time.Second, 4 * time.Second
	outage := all(cut(from, until))
	moved, sent := school{rooms: 100, behind: 30, toOwner: outage, toStandby: outage}.run(2 * until)
	if calm, dark := sent.perSecond(0, from), sent.perSecond(from, from+denseFor); dark > 2*calm || len(moved) > 0 {
		t.Errorf("%.0f probes a second before the outage and %.0f in it, and %d rooms moved", calm, dark, len(moved))
	}
}

func TestTheEndOfALossyCrowdsOutageMovesNoRoom(t *testing.T) {
	for until := 2 * time.Second; until < 9*time.Second; until += 230 * ms {
		outage := func(seed int) func(int) link {
			return func(room int) link { return cut(time.Second, until).and(loses(0.15, uint64(2*room+seed))) }
		}
		if moved, _ := (school{rooms: 100, behind: 30, toOwner: outage(0), toStandby: outage(1)}).run(until + 2*time.Second); len(moved) > 0 {
			t.Errorf("an outage until %v moved rooms at %v", until, moved)
		}
	}
}

// After a long outage a client has closed the owner's connection, so the standby hears it first.
func TestACrowdThatMustDialAgainAfterAnOutageMovesNoRoom(t *testing.T) {
	const from, dial = time.Second, 2 * time.Second
	for until := from + givesUpAfter + 400*ms; until < 12*time.Second; until += 230 * ms {
		s := school{rooms: 100, behind: 30, toOwner: all(cut(from, until+dial)), toStandby: all(cut(from, until))}
		if moved, _ := s.run(until + 2*dial); len(moved) > 0 {
			t.Errorf("an outage until %v moved %d rooms", until, len(moved))
		}
	}
}

func TestACrowdThatIsCutFromItsOwnerMovesInTime(t *testing.T) {
	const from = time.Second
	for name, c := range map[string]struct {
		behind int
		apart  bool
		within time.Duration
	}{
		"a third, at one address":     {30, false, 1200 * ms},
		"a third, at their own":       {30, true, 700 * ms},
		"all of them, at one address": {100, false, 700 * ms},
	} {
		moved, _ := school{100, c.behind, all(cut(from, time.Hour)), all(clean), c.apart}.run(10 * time.Second)
		if len(moved) != c.behind || slices.Max(moved) > from+c.within {
			t.Errorf("%s: %d of %d rooms moved, at %v", name, len(moved), c.behind, slices.Compact(moved))
		}
	}
}

func TestDevicesThatWereShutEarlierDoNotHoldUpAProof(t *testing.T) {
	const shut, from = 6, 5 * time.Second
	own := func(last link) func(int) link {
		return func(room int) link {
			if room < shut {
				return cut(time.Second, time.Hour)
			}
			return last
		}
	}
	moved, _ := school{rooms: 100, behind: shut + 1, toOwner: own(cut(from, time.Hour)), toStandby: own(clean)}.run(2 * from)
	if len(moved) != 1 || moved[0] > from+700*ms {
		t.Errorf("cut at %v, moved at %v", from, moved)
	}
}

func TestATakeoverDoesNotSpareACrowdsNextOutageTheWait(t *testing.T) {
	const from, until = 2500 * ms, 4 * time.Second
	outage := cut(from, until)
	cutOff := func(rooms int) func(int) link { // the first is a device that was shut, and the second is cut from its owner
		return func(room int) link {
			if room < rooms {
				return cut(time.Second, time.Hour)
			}
			return outage
		}
	}
	moved, sent := school{rooms: 100, behind: 30, toOwner: cutOff(2), toStandby: cutOff(1)}.run(2 * until)
	if calm, dark := sent.perSecond(0, time.Second), sent.perSecond(from, until); dark > 2*calm || len(moved) != 1 {
		t.Errorf("%.0f probes a second before the outage and %.0f in it, and %d rooms moved", calm, dark, len(moved))
	}
}
