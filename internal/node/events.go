package node

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/brightbay/brightrelay/internal/egress/events"
	"github.com/brightbay/brightrelay/internal/egress/webhook"
	"github.com/brightbay/brightrelay/internal/platform/pki"
	"github.com/brightbay/brightrelay/internal/platform/wait"
	"github.com/brightbay/brightrelay/internal/store"
)

// versionEvery is how often a node that is to send events looks whether the cluster's version has them.
const versionEvery = 250 * time.Millisecond

// prepareEvents comes before the store opens, which asks the dispatcher what has been delivered.
func (n *node) prepareEvents() (err error) {
	if n.WebhookURL == "" {
		n.metrics.Register(events.Unused())
		return nil
	}
	if len(n.keys.WebhookKeys) == 0 {
		return wrong("webhook-url", "needs %s among the keys, which `brightrelay keys --add-missing` makes", pki.WebhookKeyFile)
	}
	if n.events, err = events.New(webhook.Config{URL: n.WebhookURL, Secrets: n.keys.WebhookKeys, Now: n.clock.Now, Log: n.log}); err != nil {
		return wrong("webhook-url", "%w", err)
	}
	n.metrics.Register(n.events)
	return nil
}

func (n *node) deliverEvents(ctx context.Context) {
	if n.events == nil {
		return
	}
	warn := rate.Sometimes{Interval: time.Minute}
	for n.store.Version() < store.Attendance.Since {
		if n.cluster.Ready(ctx) == nil {
			warn.Do(func() { n.log.Warn("no webhook is sent yet", "reason", store.Attendance.Check(n.store.Version())) })
		}
		if !wait.Sleep(ctx, versionEvery) {
			return
		}
	}
	n.events.Run(ctx, events.Sources{Owned: n.cluster.RoomsWithEvents, Leads: n.cluster.DeliversBacklog, Store: n.store})
}
