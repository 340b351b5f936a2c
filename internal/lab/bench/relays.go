package bench

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/lab/harness"
	"github.com/brightbay/brightrelay/internal/lab/scenario"
)

const (
	startTimeout = time.Minute
	// attemptTimeout is as long as a node waits for a change to be applied. The next node is then asked.
	attemptTimeout = 3 * time.Second
	// avoidFor is how long a node of a running cluster gets no calls after one has timed out, as behind a balancer.
	avoidFor = 30 * time.Second
)

// relays is the cluster under test.
type relays struct {
	own        *harness.Cluster // nil if it was already running
	apis       []*api.Client    // one for each node
	http       *http.Client
	turn       atomic.Uint64
	timedOut   sync.Map // *api.Client to the time.Time at which a call last did
	roomPrefix string
}

func (r *run) startRelays(ctx context.Context) (*relays, error) {
	attach := r.options.Attach
	cluster := &relays{
		http:       &http.Client{Transport: &http.Transport{TLSClientConfig: attach.tls(), MaxIdleConnsPerHost: apiCallers}},
		roomPrefix: "bench-",
	}
	if attach != nil {
		const unique = 8 // random characters keep runs on one cluster apart
		cluster.roomPrefix += strings.ToLower(rand.Text()[:unique]) + "-"
		cluster.connect(attach.URLs, attach.APIKey)
		return cluster, nil
	}

	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	config := r.options.Cluster
	if config.Nodes = r.scenario.Relays; r.options.ProfileDir != "" {
		config.Args = append([]string{"--pprof"}, config.Args...)
	}
	r.say("starting %d relay(s)", config.Nodes)
	var err error
	if cluster.own, err = harness.Start(ctx, config); err != nil {
		return nil, err
	}
	cluster.connect(cluster.own.URLs(), cluster.own.Keys.APIKeys[0])
	if slices.ContainsFunc(r.scenario.Events, func(e scenario.Event) bool { return e.Disk == scenario.DiskOld }) {
		for _, node := range cluster.own.Nodes {
			err = errors.Join(err, node.SaveDisk(), cluster.own.AwaitReady(ctx))
		}
	}
	if err != nil {
		cluster.close()
		return nil, fmt.Errorf("copy the disks: %w", err)
	}
	return cluster, nil
}

func (r *relays) connect(urls []string, key string) {
	for _, url := range urls {
		r.apis = append(r.apis, &api.Client{URL: url, Key: key, HTTP: r.http})
	}
}

func (r *relays) close() {
	r.http.CloseIdleConnections()
	if r.own != nil {
		r.own.Close()
	}
}

func (r *relays) named(name string) *harness.Node {
	if r.own == nil {
		return nil
	}
	return r.own.Named(name)
}

func (r *relays) at(address string) *harness.Node {
	if r.own == nil {
		return nil
	}
	return r.own.At(address)
}

// deaf reports whether a cut keeps clients' packets from the node.
func (r *relays) deaf(n *harness.Node) bool {
	return n != nil && r.own.Blocked(harness.Route{From: harness.Clients, To: n.Index})
}

// mute reports whether a cut keeps the node's packets from clients.
func (r *relays) mute(n *harness.Node) bool {
	return n != nil && r.own.Blocked(harness.Route{From: n.Index, To: harness.Clients})
}

// next takes the nodes in turn. The application is a client too, so it skips those cut off from them.
func (r *relays) next() *api.Client {
	for tries := 1; ; tries++ {
		i := int(r.turn.Add(1) % uint64(len(r.apis)))
		if tries == len(r.apis) || r.reachable(i) {
			return r.apis[i]
		}
	}
}

func (r *relays) reachable(i int) bool {
	if r.own != nil {
		return !r.deaf(r.own.Nodes[i]) && !r.mute(r.own.Nodes[i])
	}
	at, timedOut := r.timedOut.Load(r.apis[i])
	return !timedOut || time.Since(at.(time.Time)) > avoidFor
}

// tell makes an API call at one node after another, until it is acknowledged or refused.
func tell(ctx context.Context, r *relays, call func(context.Context, *api.Client) error) error {
	return api.Retry(ctx, func() error {
		attempt, cancel := context.WithTimeout(ctx, attemptTimeout)
		defer cancel()
		node := r.next()
		err := call(attempt, node)
		if attempt.Err() != nil {
			r.timedOut.Store(node, time.Now())
		}
		return err
	})
}

// ask is tell for a call with an answer.
func ask[T any](ctx context.Context, r *relays, call func(context.Context, *api.Client) (T, error)) (answer T, err error) {
	err = tell(ctx, r, func(ctx context.Context, c *api.Client) (err error) {
		answer, err = call(ctx, c)
		return err
	})
	return answer, err
}
