package cluster

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/brightbay/brightrelay/internal/transport"
)

const (
	// A port has ten tries to answer.
	knockEvery, knockFor = 100 * time.Millisecond, time.Second
	// maxControls other relays' ports show whether a witness can reach media ports at all.
	maxControls = 3
	// A relay that has not asked for controlFor may have stopped.
	controlFor = 30 * time.Second
)

// knock asks a peer to try this relay's media ports, as a client would.
type knock struct {
	addressee
	From        string                `json:"from"`
	Ports       [][]netip.AddrPort    `json:"ports"` // each shard's addresses
	Credentials transport.Credentials `json:"credentials"`

	arrived time.Time
}

// knocked is what the peer found.
type knocked struct {
	// Silent lists the shards that answered at none of their addresses.
	Silent []int `json:"silent,omitempty"`
	// ReachesOthers says that at least half of the other relays that it then tried have answered, and that it is reached
	// itself. So one relay that nodes can reach does not speak against all those that only clients can.
	ReachesOthers bool `json:"reaches_others,omitempty"`
}

// controls holds the last knocks of different relays, the latest first.
type controls struct {
	mu     sync.Mutex
	knocks []knock
}

// swap adds a relay's knock, and returns the others'.
func (c *controls) swap(k knock) (others []knock) {
	c.mu.Lock()
	defer c.mu.Unlock()
	k.arrived = time.Now()
	others = slices.DeleteFunc(slices.Clone(c.knocks), func(other knock) bool {
		return other.From == k.From || k.arrived.Sub(other.arrived) > controlFor
	})
	others = others[:min(len(others), maxControls)]
	c.knocks = append([]knock{k}, others...)
	return others
}

func (c *Cluster) onKnock(k knock) (found knocked, err error) {
	others := c.controls.swap(k)
	if found.Silent, err = k.try(); len(found.Silent) == 0 || c.portsSilent.Load() {
		return found, err
	}
	// They are tried now, since a fault of the whole network may have just begun.
	var reached atomic.Int64
	inParallel(others, func(other knock) {
		if silent, err := other.try(); err == nil && len(silent) == 0 {
			reached.Add(1)
		}
	})
	found.ReachesOthers = 2*int(reached.Load()) >= max(len(others), 1)
	return found, nil
}

// try returns the shards that do not answer. Its socket is new, so that no firewall knows the flow.
func (k knock) try() (silent []int, err error) {
	socket, err := net.ListenUDP("udp", nil)
	if err != nil {
		return nil, err
	}
	defer socket.Close()
	for shard := range k.Ports {
		silent = append(silent, shard)
	}
	check, reply := transport.NewTrialCheck(transport.NewCredentials(), k.Credentials), make([]byte, 512)
	for range knockFor / knockEvery {
		for _, shard := range silent {
			for _, addr := range k.Ports[shard] {
				_, _ = socket.WriteToUDPAddrPort(check, addr) // an address without a route is a silent one
			}
		}
		_ = socket.SetReadDeadline(time.Now().Add(knockEvery))
		for len(silent) > 0 {
			n, from, err := socket.ReadFromUDPAddrPort(reply)
			if err != nil {
				break
			}
			if from = netip.AddrPortFrom(from.Addr().Unmap(), from.Port()); transport.IsReply(reply[:n], k.Credentials) {
				silent = slices.DeleteFunc(silent, func(shard int) bool { return slices.Contains(k.Ports[shard], from) })
			}
		}
	}
	return silent, nil
}

// askToKnock returns the answers of the witnesses that gave one. An earlier release gives none.
func (c *Cluster) askToKnock(ctx context.Context, witnesses []string, ports [][]netip.AddrPort) map[string]knocked {
	ctx, cancel := context.WithTimeout(ctx, 2*knockFor+dialWithin)
	defer cancel()
	var mu sync.Mutex
	answers := map[string]knocked{}
	inParallel(witnesses, func(name string) {
		k := knock{addressee: addressee{name}, From: c.name, Ports: ports, Credentials: c.config.Engine.KnockCredentials()}
		if found, err := call[knocked](ctx, c, knockPath, k); err == nil {
			mu.Lock()
			defer mu.Unlock()
			answers[name] = found
		}
	})
	return answers
}
