package cluster

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/brightbay/brightrelay/internal/platform/wait"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/compat"
)

// ownEntry is this process's entry in a cluster of some version.
func (c *Cluster) ownEntry(cluster compat.Version) store.Relay {
	entry := c.config.Self
	entry.Version, entry.Supports = cluster, store.Support{Version: compat.Newest, Started: entry.Started}
	if entry.Pages.Digest != "" {
		entry.Pages.Started = entry.Started
	}
	return entry
}

// enforceVersion deals with entries that were registered in an older version than the cluster's.
// It marks an older program's as draining at once, so that no room is given to it meanwhile.
func (c *Cluster) enforceVersion(ctx context.Context, registered []store.Relay) {
	cluster := c.config.Store.Version()
	for i, seen := range registered {
		if seen.Version >= cluster {
			continue
		}
		registered[i].Draining = seen.Draining || seen.NewestVersion() < cluster
		go func() {
			for !c.conform(ctx, seen.Name, cluster) && wait.Sleep(ctx, registerAgainAfter) {
			}
		}()
	}
}

// conform raises the entry of a node that registered during the rise, and evicts an older program.
//
// Such a program can register only under a name that has no entry. Every release exits once its entry shows another
// process, and prints that one's address, so the address gives the reason. The entry must stay readable for it.
func (c *Cluster) conform(ctx context.Context, name string, cluster compat.Version) (done bool) {
	reason := fmt.Sprintf("cluster version %d, which this program is too old for; upgrade it", cluster)
	entry, err := c.config.Store.UpdateRelay(ctx, name, func(entry *store.Relay) error {
		switch {
		case entry.Started.IsZero() || entry.Version >= cluster || entry.PeerAddr == reason:
			return store.ErrNotFound
		case entry.NewestVersion() >= cluster:
			entry.Version = cluster
		default:
			entry.Started, entry.PeerAddr, entry.Draining = entry.Started.Add(time.Nanosecond), reason, true
		}
		return nil
	})
	if err == nil && entry.PeerAddr == reason {
		c.config.Log.Error("evicted a relay whose program is older than the cluster's version", "relay", name, "cluster_version", cluster)
	}
	return !errors.Is(err, store.ErrUnavailable)
}
