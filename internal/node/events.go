package node

import (
	"cmp"
	"context"

	"github.com/brightbay/brightrelay/internal/egress/events"
	"github.com/brightbay/brightrelay/internal/egress/webhook"
	"github.com/brightbay/brightrelay/internal/platform/fresh"
	"github.com/brightbay/brightrelay/internal/platform/pki"
	"github.com/brightbay/brightrelay/internal/store/room"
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
	config := webhook.Config{URL: n.WebhookURL, Secrets: secrets.Get(), CurrentSecrets: secrets.Get, Sending: n.noteBill, Now: n.clock.Now, Log: n.log}
	if n.events, err = events.New(config); err != nil {
		return wrong("webhook-url", "%w", err)
	}
	n.metrics.Register(n.events)
	return nil
}

func (n *node) noteBill(ctx context.Context, e webhook.Event) {
	if bill, isBill := e.Source.(room.Batch); isBill {
		n.cluster.NoteBill(ctx, bill)
	}
}

func (n *node) deliverEvents(ctx context.Context) {
	if n.events == nil {
		return
	}
	n.events.Run(ctx, events.Sources{Owned: n.cluster.RoomsWithEvents, Leads: n.cluster.DeliversBacklog, Store: n.store, Tell: n.cluster.TellReceipts})
}
