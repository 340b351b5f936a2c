package node

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/platform/fresh"
	"github.com/brightbay/brightrelay/internal/platform/pki"
)

// loadKeys reads token.key and cluster.key for good. Restarts pace a rotation of the first, so that running lessons get new tokens in time.
func (n *node) loadKeys() (err error) {
	if n.keys, err = pki.Load(n.Keys); err != nil {
		return wrong("keys", "%w", err)
	}
	n.access = map[string]*fresh.Files[[]string]{}
	for _, file := range []string{pki.APIKeyFile, pki.ReadOnlyKeyFile, pki.RecordingsKeyFile} {
		if n.access[file], err = fresh.Load(func(*[]string) ([]string, error) { return pki.ReadAccess(n.Keys, file) }, n.keys.Path(file)); err != nil {
			return wrong("keys", "%w", err)
		}
		n.follow(n.access[file].Follow)
	}
	n.follow(n.keys.FollowCertificates)
	n.chains.add("node", n.keys.NodeChain)
	n.metrics.Register(&n.chains)
	n.untilEnd(n.warnOfEnds)
	n.untilEnd(n.watchLinkCertificate)
	return n.checkLinkURL()
}

// follow reloads files until the node ends. Nothing waits for it, since their disk may hang.
func (n *node) follow(files func(context.Context, *slog.Logger)) {
	ctx, cancel := context.WithCancel(context.Background())
	go files(ctx, n.log)
	n.atEnd(cancel)
}

func (n *node) apiKeys() (full, readOnly []string) {
	return n.fullKeys(), n.access[pki.ReadOnlyKeyFile].Get()
}

func (n *node) fullKeys() []string { return n.access[pki.APIKeyFile].Get() }
func (n *node) anyKeys() []string  { return slices.Concat(n.apiKeys()) }

func (n *node) links() api.Links {
	transport := fresh.NewTransport(http.DefaultTransport.(*http.Transport), nil)
	return api.Links{URL: n.LinkURL, Keys: n.access[pki.RecordingsKeyFile].Get, HTTP: &http.Client{Transport: transport}}
}

// checkLinkURL keeps children's videos off plain HTTP.
func (n *node) checkLinkURL() error {
	if n.LinkURL == "" {
		return nil
	}
	u, err := url.Parse(n.LinkURL)
	if err != nil || u.Host == "" || u.User != nil || strings.ContainsAny(n.LinkURL, "?#") ||
		u.Scheme != "https" && (u.Scheme != "http" || u.Hostname() != "localhost" && !net.ParseIP(u.Hostname()).IsLoopback()) {
		return wrong("link-url", "must be like https://videos.example.com")
	} else if len(n.keys.RecordingsKeys) == 0 {
		return wrong("link-url", "needs %s among the keys, which `brightrelay keys --add-missing` makes", pki.RecordingsKeyFile)
	}
	return nil
}
