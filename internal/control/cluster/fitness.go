package cluster

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
	"github.com/brightbay/brightrelay/internal/control/token"
	"github.com/brightbay/brightrelay/internal/dataplane/shard"
	"github.com/brightbay/brightrelay/internal/dataplane/udp"
	"github.com/brightbay/brightrelay/internal/platform/wait"
	"github.com/brightbay/brightrelay/internal/store"
)

// A relay that cannot carry lessons is unfit, and drains until it can. The checks here go by other nodes' word, and only
// where they show that another relay is better off, so no fault that all nodes share makes one unfit. For clients' word, see reach.go.

const (
	checkPortsEvery = 2 * time.Second
	// portRounds in a row must agree, which takes about 8 s.
	portRounds = 3
	// maxWitnesses are asked once one has failed.
	maxWitnesses = 8
	// keysJudgedWithin is a few pings. Peers that are starting too name no keys.
	keysJudgedWithin = 5 * detect.PingEvery
)

// portCheck is the state of checkPorts.
type portCheck struct {
	lastReached string // the witness
	// failed and inconclusive count the latest rounds in a row that were so. The first failed one ended at failedAt.
	failed, inconclusive int
	failedAt             time.Duration
	// overruled says that a client has connected where no peer could, so the peers' view is not the clients'.
	overruled bool
	fault     string
}

// checkPorts has peers try this relay's media ports.
func (c *Cluster) checkPorts(ctx context.Context) {
	witnesses := ask(c, (*plan.Planner).LivePeers)
	rand.Shuffle(len(witnesses), func(i, j int) { witnesses[i], witnesses[j] = witnesses[j], witnesses[i] })
	if i := slices.Index(witnesses, c.ports.lastReached); i > 1 {
		witnesses[1], witnesses[i] = witnesses[i], witnesses[1] // it may be the only one that can
	}
	var addrs [][]netip.AddrPort
	for _, port := range c.config.Engine.Ports() {
		addrs = append(addrs, port.Advertised)
	}
	answers := c.askToKnock(ctx, witnesses[:min(len(witnesses), 1)], addrs)
	if len(witnesses) > 1 && (len(answers) == 0 || len(answers[witnesses[0]].Silent) > 0) {
		maps.Copy(answers, c.askToKnock(ctx, witnesses[1:min(len(witnesses), maxWitnesses)], addrs))
	}
	if len(answers) > 0 {
		c.portsSilent.Store(!slices.ContainsFunc(slices.Collect(maps.Values(answers)), func(k knocked) bool { return len(k.Silent) == 0 }))
	}
	fault := c.ports.judge(udp.Now(), answers, c.config.Engine.Ports())
	c.reviewFitness(func(p *plan.Planner, _ time.Duration) { p.SetPortFault(fault) })
}

// judge takes a round's answers, and returns what is wrong with the ports, if anything.
func (p *portCheck) judge(now time.Duration, answers map[string]knocked, ports []shard.Port) string {
	var silent []int // to every witness
	first, credible := true, false
	for name, found := range answers {
		if len(found.Silent) == 0 {
			*p = portCheck{lastReached: name}
			return ""
		}
		if first {
			silent, first = slices.Clone(found.Silent), false
		}
		silent = slices.DeleteFunc(silent, func(shard int) bool { return !slices.Contains(found.Silent, shard) })
		credible = credible || found.ReachesOthers
	}
	// A fault that was found stands on any witness's word. Otherwise another node's crash would clear it.
	if len(silent) == 0 || !credible && p.fault == "" {
		if p.inconclusive++; p.inconclusive >= portRounds {
			p.failed, p.fault = 0, ""
		}
		return p.fault
	}
	if p.inconclusive, p.failed = 0, p.failed+1; p.failed == 1 {
		p.failedAt = now
	}
	p.overruled = p.overruled || slices.ContainsFunc(silent, func(shard int) bool { return ports[shard].ConnectedAt > p.failedAt })
	if p.fault = ""; p.failed >= portRounds && !p.overruled {
		p.fault = fmt.Sprintf("other nodes reach each other's media ports, but not this one's at %v: check --media-advertise and the firewall", ports[silent[0]].Advertised)
	}
	return p.fault
}

func (c *Cluster) checkTokenKeys(context.Context) {
	c.reviewFitness((*plan.Planner).CheckTokenKeys)
	c.keysDisputed.Store(ask(c, func(p *plan.Planner, now time.Duration) bool { return p.Signer(now) != c.name || p.KeysDisputed(now) }))
}

// noteKeysInUse keeps the registry's word on the token keys up to date. A write that fails is due again.
func (c *Cluster) noteKeysInUse(ctx context.Context) {
	var word store.KeysInUse
	var due bool
	if c.with(func(p *plan.Planner, now time.Duration) { word, due = p.NewKeysInUse(now) }); !due {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, writeWithin)
	defer cancel()
	_, _ = c.config.Store.UpdateRelay(ctx, c.name, func(entry *store.Relay) error {
		if !entry.Started.Equal(c.config.Self.Started) { // it was forgotten, or another process has its name
			return store.ErrNotFound
		}
		entry.KeysInUse = word
		return nil
	})
}

// awaitKeysJudged keeps a starting relay from being ready on one peer's answer, which may not be the majority's.
func (c *Cluster) awaitKeysJudged(ctx context.Context) {
	for end := c.now() + keysJudgedWithin; ; {
		var judged bool
		c.reviewFitness(func(p *plan.Planner, now time.Duration) {
			p.CheckTokenKeys(now)
			judged = p.KeysJudged(now) || now > end
		})
		if judged || !wait.Sleep(ctx, detect.TickEvery) {
			c.checkTokenKeys(ctx)
			return
		}
	}
}

// reviewFitness logs what a review changes.
func (c *Cluster) reviewFitness(review func(*plan.Planner, time.Duration)) {
	var was, is string
	c.with(func(p *plan.Planner, now time.Duration) {
		was = p.Unfit()
		review(p, now)
		is = p.Unfit()
	})
	if is == "" && was != "" {
		c.config.Log.Info("this relay takes lessons again")
	} else if is != was {
		c.config.Log.Error("this relay takes no lessons", "reason", is)
	}
}

// signing asks a peer for a token.
type signing struct {
	addressee
	Claims token.Claims `json:"claims"`
}

func (c *Cluster) onSigning(s signing) (string, error) { return c.config.Keys.Tokens.Sign(s.Claims) }

// SignToken implements api.Config. A relay whose keys the others do not share has one of them sign.
func (c *Cluster) SignToken(ctx context.Context, claims token.Claims) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, writeWithin)
	defer cancel()
	if !c.hasJoined() && !received(ctx, c.joined) {
		return "", store.UnavailableError("this node has not compared its token.key with the others' yet")
	}
	signer := ask(c, (*plan.Planner).Signer)
	if signer == c.name {
		return c.config.Keys.Tokens.Sign(claims)
	}
	signed, err := call[string](ctx, c, signPath, signing{addressee{signer}, claims})
	if err != nil {
		return "", store.UnavailableError("this node's token.key is not the cluster's, and " + signer + " did not sign for it")
	}
	return signed, nil
}

// JudgesTokens implements signal.Config: whether this relay and all that take lessons accept each other's tokens.
// It takes no lock, since a lesson asks under its own.
func (c *Cluster) JudgesTokens() bool { return c.hasJoined() && !c.keysDisputed.Load() }
