package judge

import (
	"slices"

	"github.com/brightbay/brightrelay/tools/audit/record"
)

// openBugs take the violations that are known, so that a new fault stands out from them.
type openBugs struct{ inARow, smallBudget, freezes *Check }

func newOpenBugs() openBugs {
	check := func(name, unit, bug string) *Check {
		return &Check{Name: name, Unit: unit, Bug: bug, Note: "; see journal/bugs/" + bug + ".md", optional: true}
	}
	return openBugs{
		inARow:      check("in a row", "resumes just after two moves", "moves-in-a-row"),
		smallBudget: check("unrepaired", "gaps in a picture whose budget cannot repair its link", "small-budget-resumes-late"),
		freezes:     check("freezes", "long freezes on a sound relay", "long-freeze-on-a-sound-relay"),
	}
}

func (o openBugs) checks() []*Check { return []*Check{o.inARow, o.smallBudget, o.freezes} }

// during gives the spell of a relay, by name or URL, that holds a time.
func during(spells []record.Spell, relay string, at record.Time) (record.Spell, bool) {
	place := slices.IndexFunc(spells, func(s record.Spell) bool { return (s.Node == relay || s.URL == relay) && s.From <= at && at <= s.To })
	if place < 0 {
		return record.Spell{}, false
	}
	return spells[place], true
}

// failAccess reports that a relay served someone after their removal, and whether that was a violation. It is none
// if only a restore removed them, which was still pending on this relay.
func (t *trial) failAccess(c *Check, relay string, who record.Person, at record.Time, format string, args ...any) bool {
	if spell, awaited := during(t.Awaited, relay, at); awaited && who.Since < spell.From && t.removal(who) > spell.From {
		return false
	}
	c.fail(at, format, args...)
	return true
}
