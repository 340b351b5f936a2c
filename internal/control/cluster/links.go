package cluster

import (
	"context"
	"errors"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
	"github.com/brightbay/brightrelay/internal/dataplane/shard"
	"github.com/brightbay/brightrelay/internal/media/bottleneck"
	"github.com/brightbay/brightrelay/internal/platform/wait"
	"github.com/brightbay/brightrelay/internal/store"
)

// People who share a link are on different relays. So each relay reports on its people to the keeper of their
// network, which answers with their shares. None of it is stored: a keeper that fails is passed over, and the next goes on from the reports.

// linkKeepers is how many relays divide the networks among them. It bounds a relay's calls in a round.
const linkKeepers = 8

// linksCall has bottleneck.Reports, and is answered with Verdicts.
type linksCall struct {
	addressee
	Reports []byte `json:"reports"`
}

// links is a relay's part as a keeper, and what it knows of the others.
type links struct {
	mu     sync.Mutex
	keeper *bottleneck.Keeper
	// failed holds the keepers whose last call did.
	failed sync.Map
}

func (c *Cluster) shareLinks(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for wait.Sleep(ctx, bottleneck.Round-c.timeOfDay()%bottleneck.Round) {
		sampling, cancel := context.WithTimeout(ctx, bottleneck.Round/4)
		reports := c.config.Engine.SampleLinks(sampling)
		cancel()
		if len(reports) == 0 {
			continue
		}
		relays := ask(c, func(p *plan.Planner, _ time.Duration) []store.Relay { return p.Relays() })
		for keeper, some := range c.links.divide(reports, relays, c.name) {
			calls.Go(func() { c.reportLinks(ctx, keeper, some) })
		}
	}
}

// divide finds each report's keeper by rendezvous hashing, so that all relays agree. One that
// has failed gets an empty call, until it answers again. With no other left, a relay keeps its own.
func (l *links) divide(reports []shard.LinkReport, relays []store.Relay, self string) map[string][]shard.LinkReport {
	byKeeper, seeds := map[string][]shard.LinkReport{}, map[string]uint64{}
	for _, relay := range relays[:min(len(relays), linkKeepers)] {
		if _, failed := l.failed.Load(relay.Name); failed {
			byKeeper[relay.Name] = nil
		} else {
			seeds[relay.Name] = xxhash.Sum64String(relay.Name)
		}
	}
	for _, r := range reports {
		keeper, best := self, uint64(0)
		for name, seed := range seeds {
			if rank := rand.NewPCG(r.Network, seed).Uint64(); rank > best {
				keeper, best = name, rank
			}
		}
		byKeeper[keeper] = append(byKeeper[keeper], r)
	}
	return byKeeper
}

func (c *Cluster) reportLinks(ctx context.Context, keeper string, from []shard.LinkReport) {
	reports := make(bottleneck.Reports, len(from))
	for i := range from {
		reports[i] = from[i].Report
	}
	verdicts, err := c.askKeeper(ctx, keeper, reports)
	if err != nil {
		c.links.failed.Store(keeper, true)
		return
	}
	c.links.failed.Delete(keeper)
	c.config.Engine.AnswerLinks(from, verdicts)
}

func (c *Cluster) askKeeper(ctx context.Context, keeper string, reports bottleneck.Reports) (verdicts bottleneck.Verdicts, err error) {
	if keeper == c.name {
		return c.judgeLinks(reports), nil
	}
	ctx, cancel := c.callContext(ctx, keeper, 2*bottleneck.Round)
	defer cancel()
	packed, _ := reports.MarshalBinary()
	if packed, err = call[[]byte](ctx, c, linksPath, linksCall{addressee{keeper}, packed}); err != nil {
		return nil, err
	}
	if err = verdicts.UnmarshalBinary(packed); err == nil && len(verdicts) != len(reports) {
		err = errors.New("the keeper answered " + strconv.Itoa(len(verdicts)) + " reports")
	}
	return verdicts, err
}

func (c *Cluster) onLinks(asked linksCall) ([]byte, error) {
	var reports bottleneck.Reports
	if err := reports.UnmarshalBinary(asked.Reports); err != nil {
		return nil, err
	}
	return c.judgeLinks(reports).MarshalBinary()
}

func (c *Cluster) judgeLinks(reports bottleneck.Reports) bottleneck.Verdicts {
	c.links.mu.Lock()
	defer c.links.mu.Unlock()
	if c.links.keeper == nil {
		c.links.keeper = bottleneck.NewKeeper(rand.Uint64()) //nolint:gosec // It only names groups.
	}
	verdicts, now := make(bottleneck.Verdicts, len(reports)), c.timeOfDay()
	for i := range reports {
		verdicts[i] = c.links.keeper.Hear(now, &reports[i])
	}
	return verdicts
}

func (c *Cluster) timeOfDay() time.Duration { return time.Duration(c.config.Clock.Now().UnixNano()) }
