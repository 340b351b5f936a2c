package recovery

import (
	"context"
	"crypto/tls"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/store"
)

// listenFor spans many pings on a lossy network, and a TLS handshake.
const listenFor = time.Second

// An answer to /healthz names its relay, store and process, since an address or a name may have gone to another machine.
const (
	RelayHeader   = "Brightrelay-Relay"
	StoreHeader   = "Brightrelay-Store"
	ProcessHeader = "Brightrelay-Process"
)

// signs maps the description of each sign of life to its check.
type signs map[string]func(context.Context) bool

// expectNone makes all checks at once, and refuses with those that pass.
func (s signs) expectNone(ctx context.Context) error {
	listening, cancel := context.WithTimeout(ctx, listenFor)
	defer cancel()
	var checks sync.WaitGroup
	found := slices.Sorted(maps.Keys(s))
	for i, sign := range found {
		checks.Go(func() {
			if !s[sign](listening) {
				found[i] = ""
			}
		})
	}
	checks.Wait()
	if found = slices.DeleteFunc(found, func(sign string) bool { return sign == "" }); len(found) > 0 {
		return api.RelayAlive(strings.Join(found, ", and "))
	}
	return ctx.Err()
}

// expectSilence listens for a relay in every way that this node can.
// One that is only cut off from the cluster looks dead to its peers, and still serves its clients.
func (f Forgetter) expectSilence(ctx context.Context, relay store.Relay) error {
	return signs{
		"it answers heartbeats":           func(ctx context.Context) bool { return f.Hears(ctx, relay.Name) },
		"its member of the store answers": func(ctx context.Context) bool { return f.Store.MemberAnswers(ctx, relay.Name) },
		"it answers at " + relay.URL:      func(ctx context.Context) bool { return askHealth(ctx, relay.URL).Get(RelayHeader) == relay.Name },
	}.expectNone(ctx)
}

// expectNoEarlierRelay asks at a backup's URLs. A process of this cluster may have taken a relay's name and URL.
func (f Forgetter) expectNoEarlierRelay(ctx context.Context, urls map[string]string) error {
	entries, err := f.Store.Relays(ctx)
	if err != nil {
		return err
	}
	earlier := signs{}
	for key, url := range urls {
		relay, _, _ := strings.Cut(key, "/")
		earlier[relay+" of an earlier store answers at "+url] = func(ctx context.Context) bool {
			answer := askHealth(ctx, url)
			return answer.Get(RelayHeader) == relay && !slices.ContainsFunc(entries, func(entry store.Relay) bool {
				return entry.Name == relay && answer.Get(ProcessHeader) == api.ProcessName(entry.Started) && answer.Get(StoreHeader) == f.Store.Identity()
			})
		}
	}
	return earlier.expectNone(ctx)
}

// askHealth returns nil if there is no answer.
func askHealth(ctx context.Context, url string) http.Header {
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, url+"/healthz", nil)
	if err != nil {
		return nil
	}
	//nolint:gosec // Nothing secret is sent, and whoever can answer falsely can also keep silent or close the port.
	transport := &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	return response.Header
}
