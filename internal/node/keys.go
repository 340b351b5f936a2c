package node

import (
	"context"
	"log/slog"
	"slices"

	"github.com/brightbay/brightrelay/internal/platform/fresh"
	"github.com/brightbay/brightrelay/internal/platform/pki"
)

// loadKeys reads token.key and cluster.key for good. Restarts pace a rotation of the first, so that running lessons get new tokens in time.
func (n *node) loadKeys() (err error) {
	if n.keys, err = pki.Load(n.Keys); err == nil {
		n.access, err = fresh.Load(func(*pki.Access) (pki.Access, error) { return pki.ReadAccess(n.Keys) }, n.keys.Path(pki.APIKeyFile), n.keys.Path(pki.ReadOnlyKeyFile))
	}
	if err != nil {
		return wrong("keys", "%w", err)
	}
	n.follow(n.access.Follow)
	n.follow(n.keys.FollowCertificates)
	n.chains.add("node", n.keys.NodeChain)
	n.metrics.Register(&n.chains)
	n.untilEnd(n.warnOfEnds)
	return nil
}

// follow reloads files until the node ends. Nothing waits for it, since their disk may hang.
func (n *node) follow(files func(context.Context, *slog.Logger)) {
	ctx, cancel := context.WithCancel(context.Background())
	go files(ctx, n.log)
	n.atEnd(cancel)
}

func (n *node) apiKeys() (full, readOnly []string) {
	access := n.access.Get()
	return access.APIKeys, access.ReadOnlyKeys
}

func (n *node) fullKeys() []string { return n.access.Get().APIKeys }
func (n *node) anyKeys() []string  { return slices.Concat(n.apiKeys()) }
