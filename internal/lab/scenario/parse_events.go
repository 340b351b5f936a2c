package scenario

import (
	"cmp"
	"slices"
	"time"
)

const (
	// minRelaysForFault is the smallest cluster whose store outlives a node.
	minRelaysForFault = 3
	defaultFlowRTT    = 50 * time.Millisecond
	defaultStarvedCPU = 0.1
)

var kinds = []Kind{
	Outage, SetLink, CrossTraffic, CompetingFlow,
	Rebind, SetBudget, RemoveMember, SecondConnection, MuteStudents,
	Kill, Pause, CutOff, Starve, Drain,
}

func (s *Scenario) readEvents(v value) {
	for i, item := range v.items() {
		entries := item.entries()
		at := slices.IndexFunc(entries, func(entry value) bool { return slices.Contains(kinds, Kind(entry.name)) })
		if at < 0 {
			failWithoutKind(item)
			return
		}
		e := Event{Index: i, Kind: Kind(entries[at].name), Target: entries[at].text()}
		known, required := s.eventFields(&e)
		known["at"] = s.moment(&e.At)
		known[string(e.Kind)] = func(v value) { s.checkTarget(v, e.Kind) }
		item.read(known, append(required, "at")...)
		if e.Kind == Kill && e.Disk != DiskKept && !e.Restarts {
			item.fail("a node comes back with its disk only if it has restart_after")
		}
		s.Events = append(s.Events, e)
	}
	slices.SortStableFunc(s.Events, func(a, b Event) int { return cmp.Compare(a.At, b.At) })
}

// failWithoutKind blames the first key that is not `at`, which is most likely misspelt.
func failWithoutKind(item value) {
	for _, entry := range item.entries() {
		if entry.name != "at" {
			entry.fail("unknown event; the events are %v", kinds)
		}
	}
	item.fail("name one of the events %v", kinds)
}

// eventFields sets a kind's defaults, and returns its own keys.
func (s *Scenario) eventFields(e *Event) (known fields, required []string) {
	lasts := duration(&e.For, time.Millisecond)
	switch e.Kind {
	case Outage, Pause:
		return fields{"for": lasts}, []string{"for"}
	case SetLink:
		return fields{"for": lasts, "to": func(v value) { e.ChangeLink = s.readLinkChange(v, e.Target) }}, []string{"to"}
	case CrossTraffic:
		return fields{"for": lasts, "rate": rate(&e.Rate)}, []string{"rate"}
	case CompetingFlow:
		e.Flows, e.RTT = 1, defaultFlowRTT
		return fields{
			"for": lasts, "flows": integer(&e.Flows, 1, 1000), "rtt": duration(&e.RTT, time.Millisecond), "control": orZero(&e.Control, Reno, Cubic, BBR),
		}, nil
	case Rebind, RemoveMember, SecondConnection:
		e.Share = 1
		return fields{"share": number(&e.Share, 1e-6, 1)}, nil
	case MuteStudents:
		e.Share = 1
		return fields{"share": number(&e.Share, 1e-6, 1), "for": lasts}, nil
	case SetBudget:
		return fields{"to": e.Budget.read, "over": duration(&e.Over, 0)}, []string{"to"}
	case Kill:
		e.Disk = DiskKept
		return fields{
			"restart_after": func(v value) { e.Restarts = true; duration(&e.RestartAfter, 0)(v) },
			"disk":          oneOf(&e.Disk, DiskKept, DiskEmpty, DiskOld),
		}, nil
	case CutOff:
		e.From, e.Direction = FromAll, Both
		return fields{"for": lasts, "direction": oneOf(&e.Direction, Both, In, Out), "from": func(v value) {
			e.From = v.text()
			if !slices.Contains([]string{FromAll, FromCluster, FromClients}, e.From) && (!s.hasRelay(e.From) || e.From == e.Target) {
				v.fail("want all, cluster, clients or another relay, not %q", e.From)
			}
		}}, nil
	case Starve:
		e.CPU = defaultStarvedCPU
		return fields{"for": lasts, "cpu": number(&e.CPU, 0.01, 1)}, []string{"for"}
	default:
		return fields{}, nil
	}
}

// readLinkChange returns a function that reads the same keys again, over any link.
func (s *Scenario) readLinkChange(v value, target string) func(Link) Link {
	_, shared := s.Shared[target]
	change := func(l Link) Link {
		if shared {
			l.read(v, l.sharedFields())
		} else {
			l.read(v, l.accessFields())
		}
		return l
	}
	change(Link{}) // for its errors
	return change
}

func (s *Scenario) checkTarget(v value, kind Kind) {
	name := v.text()
	switch {
	case kind.OnLink():
		if !s.usesLink(name) {
			v.fail("nobody uses a link or a shared link named %q", name)
		}
	case !kind.OnRelay():
		if !s.hasRooms(name) {
			v.fail("no rooms are named %q", name)
		}
	case s.Relays < minRelaysForFault:
		v.fail("a relay fault needs `relays: %d` or more", minRelaysForFault)
	case !s.hasRelay(name):
		v.fail("want an index from 0 to %d, %s, %s or %s, not %q", s.Relays-1, Busiest, StoreLeader, Standby, name)
	}
}

func (s *Scenario) usesLink(name string) bool {
	return name != "" && slices.ContainsFunc(s.Rooms, func(r Rooms) bool {
		return slices.ContainsFunc(r.Seats, func(seat Seat) bool { return seat.Link == name || seat.Via == name })
	})
}

func (s *Scenario) hasRelay(name string) bool {
	if index, ok := RelayIndex(name); ok {
		return index >= 0 && index < s.Relays
	}
	return name == Busiest || name == StoreLeader || name == Standby
}
