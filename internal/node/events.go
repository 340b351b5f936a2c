package node

import (
	"cmp"
	"context"

	"github.com/brightbay/brightrelay/internal/egress/events"
	"github.com/brightbay/brightrelay/internal/egress/webhook"
	"github.com/brightbay/brightrelay/internal/platform/fresh"
	"github.com/brightbay/brightrelay/internal/platform/pki"
)

// prepareEvents comes before the store opens, which asks the dispatcher what has been delivered.
func (n *node) prepareEvents() (err error) {
	if n.WebhookURL == "" {
		n.metrics.Register(events.Unused())
		return nil
	}
	if len(n.keys.WebhookKeys) == 0 {
		return wrong("webhook-url", "needs %s among the keys, which `brightrelay keys --add-missing` makes", pki.WebhookKeyFile)
	}
	path := n.keys.Path(pki.WebhookKeyFile)
	secrets, err := fresh.Load(func(*[]string) ([]string, error) {
		read, err := pki.ReadSecrets(path)
		return read, cmp.Or(err, webhook.CheckSecrets(read))
	}, path)
	if err != nil {
		return wrong("webhook-url", "%w", err)
	}
	n.follow(secrets.Follow)
	if n.events, err = events.New(webhook.Config{URL: n.WebhookURL, Secrets: secrets.Get(), CurrentSecrets: secrets.Get, Now: n.clock.Now, Log: n.log}); err != nil {
		return wrong("webhook-url", "%w", err)
	}
	n.metrics.Register(n.events)
	return nil
}

func (n *node) deliverEvents(ctx context.Context) {
	if n.events == nil {
		return
	}
	n.events.Run(ctx, events.Sources{Owned: n.cluster.RoomsWithEvents, Leads: n.cluster.DeliversBacklog, Store: n.store})
}
