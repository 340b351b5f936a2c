package cluster

import (
	"context"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
)

const (
	reviewStandingEvery = time.Second
	// unheardFor outlasts the start of a cluster, and a blip in its network.
	unheardFor = 5 * time.Second
)

// Standing is how well the cluster could bear a failure, as this node sees it.
type Standing struct {
	plan.Exposure
	Joined bool
	// HearsNoPeer says that other relays are registered, and that none answers.
	HearsNoPeer bool
	// Lossy says that this relay loses many heartbeats to every other zone.
	Lossy bool
	// ZoneWithTheStore, unless empty, holds most of the store's members.
	ZoneWithTheStore string
	RelaysNeeded     int
	// Strain is as in a report.
	Strain float64
	// These say for how long the book of attendance has not been written.
	BookNotOnDisk, BookNotInStore time.Duration
}

// Standing works also before the node has joined.
func (c *Cluster) Standing() Standing {
	notOnDisk, notInStore := c.bills.Unwritten()
	return ask(c, func(p *plan.Planner, now time.Duration) Standing {
		return Standing{
			BookNotOnDisk: notOnDisk, BookNotInStore: notInStore,
			Exposure: p.Exposure(), Joined: c.hasJoined(), HearsNoPeer: len(p.Relays()) > 1 && len(p.LivePeers(now)) == 0,
			Lossy: p.Lossy(now), ZoneWithTheStore: p.ZoneWithTheStore(), RelaysNeeded: p.RelaysNeeded(), Strain: p.Report(now).Strain,
		}
	})
}

// ZoneWithTheStore implements api.Cluster.
func (c *Cluster) ZoneWithTheStore() string { return c.Standing().ZoneWithTheStore }

// logStanding says when a weakness begins, and when it ends.
func (c *Cluster) logStanding(ctx context.Context) {
	log, heardAt, logged := c.config.Log, c.now(), map[string]bool{}
	note := func(holds bool, warning, end string, args ...any) {
		if holds && !logged[warning] {
			log.Warn(warning, args...)
		} else if !holds && logged[warning] {
			log.Info(end)
		}
		logged[warning] = holds
	}
	every(ctx, reviewStandingEvery, func(context.Context) {
		s := c.Standing()
		if !s.HearsNoPeer {
			heardAt = c.now()
		}
		note(c.now()-heardAt >= unheardFor, "this relay hears none of the others", "this relay hears the others again",
			"fix", "if they run, open UDP and TCP between the nodes at their --peer-advertise", "peer_advertise", c.config.Self.PeerAddr)
		note(s.Lossy, "this relay loses many packets to the others, and is the last choice for new lessons", "this relay's links to the others are good again")
		note(s.NoStandby > 0, "lessons are running without a standby", "every lesson has a standby again", "rooms", s.NoStandby)
		note(s.ZoneWithTheStore != "", "one zone holds most of the store's members, so no lesson would fail over if it were lost",
			"the store would outlive any one zone", "zone", s.ZoneWithTheStore, "fix", "put the members in three zones")
	})
}
