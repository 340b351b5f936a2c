package cluster

import (
	"context"
	"errors"
	"time"

	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
	"github.com/brightbay/brightrelay/internal/platform/wait"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// checkAgainAfter is how often a pending change looks for a takeover, and calls a relay again.
const checkAgainAfter = 100 * time.Millisecond

// tell is a request that hands a relay a room's record, or an owner's word on its rooms.
type tell struct {
	addressee
	// Room, if set, is in force before the reply, which has its statistics if Stats is set.
	Room     *room.Room `json:"room,omitempty"`
	Revision int64      `json:"revision,omitempty"`
	Stats    bool       `json:"stats,omitempty"`
	// Unheard and Faint are the caller's signal.Hub.Unheard, for rooms that the callee stands by for.
	Unheard map[string][]string `json:"unheard,omitempty"`
	Faint   faint               `json:"faint_counts,omitempty"`
	From    string              `json:"from,omitempty"`
	// Leaves are clients' words, for the callee to store in case the caller crashes.
	Leaves []room.Departure `json:"leaves,omitempty"`
}

func (c *Cluster) tell(ctx context.Context, t tell) ([]api.PersonStats, error) {
	if t.To == c.name {
		return c.onTell(t)
	}
	return call[[]api.PersonStats](ctx, c, tellPath, t)
}

// tellOnce is for word that will be repeated, or will also come another way. It is of no use late.
func (c *Cluster) tellOnce(t tell) {
	ctx, cancel := context.WithTimeout(context.Background(), tellWithin)
	defer cancel()
	_, _ = c.tell(ctx, t)
}

func (c *Cluster) onTell(t tell) ([]api.PersonStats, error) {
	c.holdCopies(t.Leaves)
	for _, d := range t.Leaves {
		c.config.Hub.Leave(d)
	}
	if len(t.Faint) > 0 {
		c.config.Hub.TellFaint(t.From, t.Faint)
	}
	if c.config.Hub.TellUnheard(t.From, t.Unheard); t.Room == nil {
		return nil, nil
	}
	c.apply(record{*t.Room, t.Revision}.room())
	if t.Stats {
		return c.localStats(t.Room.ID), nil
	}
	return nil, nil
}

// AwaitApplied implements api.Cluster. It waits until no relay can serve the room by an older record.
func (c *Cluster) AwaitApplied(ctx context.Context, r room.Room) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	confirmations, confirmed := make(chan string), map[string]bool{} // false for one that has been asked
	for latest := r; ; {
		waiting := plan.Unconfirmed(latest, func(relay string) bool { return confirmed[relay] })
		if len(waiting) == 0 {
			c.awaitBill(ctx, latest)
			return nil
		}
		for _, relay := range waiting {
			if _, asked := confirmed[relay]; !asked {
				confirmed[relay] = false
				go c.awaitConfirmation(ctx, relay, latest, confirmations)
			}
		}
		select {
		case relay := <-confirmations:
			confirmed[relay] = true
		case <-time.After(checkAgainAfter):
			if stored, err := c.config.Store.Get(ctx, r.ID); err == nil || errors.Is(err, store.ErrNotFound) {
				latest = stored
			}
			if latest.Predecessor != "" { // or its former owner would stay listed until a repair's turn
				_, _ = c.config.Store.Update(ctx, r.ID, room.Mend)
			}
		case <-ctx.Done():
			c.count("changes_pending", 1)
			return api.PendingOn(waiting, c.processesOf(waiting))
		}
	}
}

func (c *Cluster) processesOf(relays []string) map[string]string {
	return ask(c, func(p *plan.Planner, _ time.Duration) map[string]string {
		started := map[string]string{}
		for _, name := range relays {
			entry, _ := p.Relay(name)
			started[name] = api.ProcessName(entry.Started)
		}
		return started
	})
}

// awaitConfirmation asks a relay, and then sends it the record, until it confirms or ctx ends.
func (c *Cluster) awaitConfirmation(ctx context.Context, relay string, r room.Room, confirmations chan<- string) {
	for applied := c.hasApplied(ctx, relay, r); !applied; {
		_, err := c.tell(ctx, tell{addressee: addressee{relay}, Room: &r, Revision: r.Revision})
		if applied = err == nil; !applied && !wait.Sleep(ctx, checkAgainAfter) {
			return
		}
	}
	select {
	case confirmations <- relay:
	case <-ctx.Done():
	}
}

// Stats implements api.Cluster.
func (c *Cluster) Stats(ctx context.Context, r room.Room) ([]api.PersonStats, error) {
	if r.Owner == "" {
		return nil, nil
	}
	people, err := c.tell(ctx, tell{addressee: addressee{r.Owner}, Room: &r, Revision: r.Revision, Stats: true})
	if err != nil {
		return nil, &api.Error{Code: api.CodeUnavailable, Message: "the room's relay, " + r.Owner + ", does not answer"}
	}
	return people, nil
}
