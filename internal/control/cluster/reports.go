package cluster

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
	"github.com/brightbay/brightrelay/internal/control/quality"
	"github.com/brightbay/brightrelay/internal/egress/report"
	"github.com/brightbay/brightrelay/internal/platform/hostclock"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

type keeperRequest struct {
	addressee
	report.Request
}

// AskKeeper implements report.Cluster.
func (c *Cluster) AskKeeper(ctx context.Context, relay string, r report.Request) (report.Reply, error) {
	return call[report.Reply](ctx, c, keeperPath, keeperRequest{addressee{relay}, r})
}

func (c *Cluster) onKeeper(r keeperRequest) (report.Reply, error) {
	return c.config.Reports.Answer(context.Background(), r.Request)
}

// Living implements report.Cluster.
func (c *Cluster) Living(ctx context.Context) (alive, dead []string, err error) {
	relays, err := c.Relays(ctx)
	for _, relay := range relays {
		if !relay.Alive {
			dead = append(dead, relay.Name)
		} else if relay.Name != c.name {
			alive = append(alive, relay.Name)
		}
	}
	return alive, dead, err
}

// Processes implements report.Cluster.
func (c *Cluster) Processes(ctx context.Context) string {
	var living []string
	relays, _ := c.Relays(ctx)
	for _, relay := range relays {
		if relay.Alive {
			living = append(living, relay.Name, api.ProcessName(relay.Started))
		}
	}
	return strings.Join(living, " ")
}

// Draining implements report.Cluster. A relay that is unfit gives up its rooms too, but is not leaving.
func (c *Cluster) Draining() bool {
	return ask(c, func(p *plan.Planner, _ time.Duration) bool { return p.Draining() && p.Unfit() == "" })
}

// KnowsTime implements report.Cluster.
func (c *Cluster) KnowsTime() bool {
	return c.config.Clock.Corroborated() || c.hasJoined() && len(c.Partners()) == 0
}

// ProvenTime implements report.Cluster and api.Cluster.
func (c *Cluster) ProvenTime(span time.Duration) time.Time {
	if now := c.config.Clock.Now(); c.config.Clock.Corroborated() || hostclock.Confirms(now) {
		return now
	}
	return c.config.Store.ProvenTime(span)
}

// Partners implements report.Cluster.
func (c *Cluster) Partners() []string {
	return partners(c.config.Self, ask(c, func(p *plan.Planner, _ time.Duration) []store.Relay { return slices.Clone(p.Relays()) }))
}

// Zones implements report.Cluster.
func (c *Cluster) Zones() map[string]string {
	return ask(c, func(p *plan.Planner, _ time.Duration) map[string]string {
		zones := map[string]string{}
		for _, relay := range p.Relays() {
			zones[relay.Name] = relay.Zone
		}
		return zones
	})
}

// partners begins at the relay's own place in the next zone, so that each is the first choice of about one other.
func partners(self store.Relay, relays []store.Relay) []string {
	slices.SortFunc(relays, func(a, b store.Relay) int { return cmp.Or(cmp.Compare(a.Zone, b.Zone), cmp.Compare(a.Name, b.Name)) })
	start := max(0, slices.IndexFunc(relays, func(r store.Relay) bool { return r.Name == self.Name }))
	for _, r := range relays {
		if r.Zone == self.Zone {
			start++
		}
	}
	var elsewhere, beside []string
	for i := range relays {
		if r := relays[(start+i)%len(relays)]; r.Zone != self.Zone {
			elsewhere = append(elsewhere, r.Name)
		} else if r.Name != self.Name {
			beside = append(beside, r.Name)
		}
	}
	return append(elsewhere, beside...)
}

// listedUnheard is how long a client may stay listed after its last packet.
const listedUnheard = 40 * time.Second

// reportMove notes a move for each member who was in the room.
func (c *Cluster) reportMove(r room.Room, to string, move plan.Arrival) {
	var members []string
	for _, client := range move.Clients {
		if member, _, _ := strings.Cut(client, "/"); c.config.Reports != nil && !slices.Contains(members, member) {
			members = append(members, member)
			c.config.Reports.Add(quality.Entry{
				Room: r.ID, Lesson: int64(r.Attendance.Started), Person: quality.Person{ID: member}, Unheard: listedUnheard,
				Event: &quality.Event{Type: quality.Moved, Relay: to, From: move.From, Reason: string(move.Cause)},
			})
		}
	}
}
