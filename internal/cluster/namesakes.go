package cluster

import (
	"context"
	"crypto/tls"
	"errors"
	"net/http"
	"syscall"
	"time"

	"github.com/brightbay/brightrelay/internal/cluster/plan"
	"github.com/brightbay/brightrelay/internal/store"
)

// An answer to /healthz names its relay, store and process, since an address or a name may have gone to another machine.
// A store that is made from a snapshot has the identity of the first, so only the process tells their relays apart.
const (
	RelayHeader   = "Brightrelay-Relay"
	StoreHeader   = "Brightrelay-Store"
	ProcessHeader = "Brightrelay-Process"
)

// Process names this run of the node, as its entry in the registry does.
func (c *Cluster) Process() string { return processOf(c.config.Self) }

func processOf(entry store.Relay) string { return entry.Started.UTC().Format(time.RFC3339Nano) }

func (c *Cluster) knownEntry(relay string) store.Relay {
	return ask(c, func(p *plan.Planner, _ time.Duration) store.Relay { entry, _ := p.Relay(relay); return entry })
}

// isOfOtherProcess reports whether an answer names a process that is not the one which this cluster has under that relay's name.
func (c *Cluster) isOfOtherProcess(answer http.Header) bool {
	process := answer.Get(ProcessHeader)
	return process != "" && process != processOf(c.knownEntry(answer.Get(RelayHeader)))
}

// MayHaveNamesake implements api.Cluster. At the relay's own URL only another store's answer shows a second machine.
// Any other URL is one, and silence there may be a cut. It has ended if the port is closed, or has gone to another relay or to its successor.
func (c *Cluster) MayHaveNamesake(ctx context.Context, relay, url string) bool {
	if url == "" {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, listenFor)
	defer cancel()
	hasMoved := url != c.knownEntry(relay).URL
	answer, err := askHealth(ctx, url)
	switch name, itsStore := answer.Get(RelayHeader), answer.Get(StoreHeader); {
	case itsStore != "":
		return name == relay && (itsStore != c.config.Store.Identity() || hasMoved && c.isOfOtherProcess(answer))
	case name != "": // an earlier release
		return name == relay && hasMoved
	default:
		return hasMoved && !errors.Is(err, syscall.ECONNREFUSED)
	}
}

// answersClients reports whether a relay, which may be a store.Namesake, is at a URL.
func (c *Cluster) answersClients(ctx context.Context, relay, url string) bool {
	answer, _ := askHealth(ctx, url)
	name := answer.Get(RelayHeader)
	return name == relay || store.Namesake(name) == relay && (answer.Get(StoreHeader) != c.config.Store.Identity() || c.isOfOtherProcess(answer))
}

func askHealth(ctx context.Context, url string) (http.Header, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, url+"/healthz", nil)
	if err != nil {
		return nil, err
	}
	//nolint:gosec // Nothing secret is sent, and whoever can answer falsely can also keep silent or close the port.
	transport := &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return response.Header, nil
}
