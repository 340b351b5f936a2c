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
	"github.com/brightbay/brightrelay/internal/store/compat"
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

// expectNone refuses with the signs that are found.
func (s signs) expectNone(ctx context.Context) error {
	if found := s.found(ctx); len(found) > 0 {
		return api.RelayAlive(strings.Join(found, ", and "))
	}
	return ctx.Err()
}

// found makes all checks at once, and returns those that pass.
func (s signs) found(ctx context.Context) []string {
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
	return slices.DeleteFunc(found, func(sign string) bool { return sign == "" })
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

// ExpectNoOlderProgram returns a compat.Error if a relay runs a program without compat.Floor. A node that registers evicts those.
func ExpectNoOlderProgram(ctx context.Context, s *store.Store) error {
	entries, err := s.Relays(ctx)
	if err != nil {
		return err
	}
	older := signs{}
	for _, entry := range entries {
		if entry.NewestVersion() < compat.Floor {
			older[entry.Name] = func(ctx context.Context) bool {
				answer := askHealth(ctx, entry.URL)
				return answer.Get(RelayHeader) == entry.Name && slices.Contains([]string{"", api.ProcessName(entry.Started)}, answer.Get(ProcessHeader))
			}
		}
	}
	if running := older.found(ctx); len(running) > 0 {
		return compat.Error("these relays run release 0.5 or earlier, which cannot serve beside this one: " + strings.Join(running, ", ") +
			". Upgrade every node to 0.6 first, or stop them all and start them with this release")
	}
	return ctx.Err()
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
