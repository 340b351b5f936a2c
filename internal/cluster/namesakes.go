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

// An answer to /healthz names its relay and that one's store, since an address or a name may have gone to another machine.
const (
	RelayHeader = "Brightrelay-Relay"
	StoreHeader = "Brightrelay-Store"
)

// MayHaveNamesake implements api.Cluster. At the relay's own URL only another store's answer shows a second machine.
// Any other URL is one, and silence there may be a cut. It has ended if the port is closed, or has gone to another relay.
func (c *Cluster) MayHaveNamesake(ctx context.Context, relay, url string) bool {
	if url == "" {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, listenFor)
	defer cancel()
	hasMoved := url != ask(c, func(p *plan.Planner, _ time.Duration) string { entry, _ := p.Relay(relay); return entry.URL })
	answer, err := askHealth(ctx, url)
	switch name, itsStore := answer.Get(RelayHeader), answer.Get(StoreHeader); {
	case itsStore != "":
		return name == relay && itsStore != c.config.Store.Identity()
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
	return name == relay || store.Namesake(name) == relay && answer.Get(StoreHeader) != c.config.Store.Identity()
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
