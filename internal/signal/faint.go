package signal

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/shard"
)

// A link that flaps fast freezes the picture, and yet makes no silence that is long enough to report. So an owner that loses
// most of its probes to a client says that too, and the first standby probes in step. If it loses hardly any, that is a complaint.
const (
	// tallyTurns of UnheardEvery are compared: a second.
	tallyTurns = 25
	// An owner probes at every turn once it has sent leastProbes within those, and no more than faintShare were answered.
	leastProbes, faintShare = 6, 0.45
	// It stops reporting once more than recoveredShare of the latest recentTurns were, long before the standby has a proof.
	recentTurns, recoveredShare = 10, 0.6
	// clearShare is what the standby needs. A link that gives the owner faintShare for a whole second does not give it that by chance.
	clearShare = 0.92
)

// tally holds the running counts of a session's probes and replies, at each of the latest turns.
type tally []count

type count struct{ probes, replies uint64 }

func (t *tally) add(c count) { *t = append(slices.Delete(*t, 0, max(0, len(*t)-tallyTurns)), c) }

// answered is the share of the probes of the latest turns, and how many they were.
func (t tally) answered(turns int) (share float64, probes uint64) {
	first, last := t[max(0, len(t)-1-turns)], t[len(t)-1]
	probes = last.probes - first.probes
	return float64(last.replies-first.replies) / float64(max(probes, 1)), probes
}

// faintness is an owner's view of how many of its probes one client answers.
type faintness struct {
	probes uint64
	tally  tally
	vigil  vigil
}

// listen follows listener.listen, which may have asked for a probe. It says whether to probe the client, and whether to report it.
func (f *faintness) listen(now time.Time, contact shard.Contact, probed, mayProbe bool) (probe, faint bool) {
	f.tally.add(count{f.probes, contact.Replies})
	share, probes := f.tally.answered(tallyTurns)
	brisk := mayProbe && !f.vigil.rests(now) && contact.SinceAny < 2*unheardAfter && probes >= leastProbes && share <= faintShare
	if brisk && !probed {
		f.vigil.spend(now)
	}
	if probe = probed || brisk; probe {
		f.probes++
	}
	recent, _ := f.tally.answered(recentTurns)
	return probe, brisk && recent <= recoveredShare
}

// clearness is a standby's view of a run of such reports.
type clearness struct {
	probes     uint64 // all that this standby has sent the client
	tally      tally
	reportedAt time.Time
}

func (c *clearness) proves(now time.Time, contact shard.Contact) bool {
	if now.Sub(c.reportedAt) > doubtLasts {
		c.tally = nil
	}
	c.reportedAt = now
	c.tally.add(count{c.probes, contact.Replies})
	share, _ := c.tally.answered(tallyTurns)
	return len(c.tally) > tallyTurns && share >= clearShare
}

// TellFaint takes the members who answer few of their owner's probes, for rooms that this relay stands by for.
func (h *Hub) TellFaint(owner string, faint map[string][]string) {
	for id, members := range faint {
		h.with(id, func(l *lesson) {
			for _, s := range l.sessions {
				if l.record.Owner != owner || !slices.Contains(members, s.claims.Member) || time.Since(s.clearness.reportedAt) < UnheardEvery/4 {
					continue
				}
				contact, _ := s.media.Contact()
				if contact.Tunnelled {
					continue // TCP loses no probe, and its delays are silences
				}
				if s.clearness.proves(time.Now(), contact) {
					l.complain(s.claims.Member, l.record.Epoch)
				}
				if !s.probing { // or more replies would count within a silence than its length warrants
					s.probe()
				}
			}
		})
	}
}

// probe is a standby's.
func (s *session) probe() {
	s.clearness.probes++
	s.media.Probe()
}
