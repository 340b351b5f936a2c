package control

import (
	"context"
	"crypto/tls"
	"flag"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/lab/harness"
	"github.com/brightbay/brightrelay/internal/lab/harness/harnesstest"
	"github.com/brightbay/brightrelay/internal/platform/pki"
)

var (
	remoteURLs = flag.String("urls", "", "use this running cluster (URLs, split by commas), and make no faults")
	remoteKeys = flag.String("keys", "", "the running cluster's key directory")
)

// patience is for what must happen in the end, even on a busy machine.
const patience = time.Minute

func TestMain(m *testing.M) {
	if flag.Parse(); *remoteURLs != "" {
		m.Run() // without building the program, which needs the source
		return
	}
	harnesstest.Main(m)
}

// target is the cluster under test.
type target struct {
	nodes []*api.Client
	tls   *tls.Config
	local *harness.Cluster // nil for a remote one
}

func startTarget(t testing.TB, nodes int, args ...string) *target {
	if *remoteURLs == "" {
		local := harnesstest.Start(t, nodes, args...)
		return newTarget(t, local.URLs(), local.Keys, local)
	}
	keys, err := pki.Load(*remoteKeys)
	must(t, err)
	return newTarget(t, strings.Split(*remoteURLs, ","), keys, nil)
}

func newTarget(t testing.TB, urls []string, keys *pki.Keys, local *harness.Cluster) *target {
	target := &target{tls: &tls.Config{RootCAs: keys.Authority()}, local: local}
	transport := &http.Transport{TLSClientConfig: target.tls, MaxIdleConnsPerHost: 1024}
	t.Cleanup(transport.CloseIdleConnections)
	for _, url := range urls {
		target.nodes = append(target.nodes, &api.Client{URL: url, Key: keys.APIKeys[0], HTTP: &http.Client{Transport: transport}})
	}
	return target
}

// node gives each node its turn.
func (c *target) node(i int) *api.Client { return c.nodes[i%len(c.nodes)] }

// insist repeats a call at one node after another until it is answered for good.
func (c *target) insist(ctx context.Context, call func(context.Context, *api.Client) error) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	next := 0
	return api.Retry(ctx, func() error {
		next++
		attempt, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		return call(attempt, c.node(next))
	})
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
