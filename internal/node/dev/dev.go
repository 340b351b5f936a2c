// Package dev runs a throwaway cluster on loopback, with one lesson that anyone
// who has the link can join. It stands in for the application's own server.
package dev

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"net"
	"net/http"
	"net/http/httputil"
	"net/netip"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/lab/gate"
	"github.com/brightbay/brightrelay/internal/lab/harness"
	"github.com/brightbay/brightrelay/internal/lab/scenario"
	"github.com/brightbay/brightrelay/internal/lab/trace"
	"github.com/brightbay/brightrelay/internal/platform/wait"
	"github.com/brightbay/brightrelay/web"
)

const (
	nodes       = 3
	startWithin = time.Minute
	// restartAfter leaves time to watch a failover.
	restartAfter = 5 * time.Second
	checkEvery   = restartAfter / 20
)

// Config describes a dev cluster.
type Config struct {
	Port uint16
	Link string // the name of a built-in link, or empty
	// Trace, unless empty, is a file with the link's rates.
	Trace string
	// WebhookURL, unless empty, gets the events.
	WebhookURL string
	// Archive takes the recordings. If it is empty, they go when the cluster does.
	Archive string
}

// Info tells a user or a test how to reach the cluster.
type Info struct {
	Link   string `json:"link"`
	API    string `json:"api"`
	APIKey string `json:"api_key"`
	// ReadOnlyKey is enough for the operator's page.
	ReadOnlyKey   string `json:"read_only_key"`
	WebhookKey    string `json:"webhook_key"`
	RecordingsKey string `json:"recordings_key"`
	Room          string `json:"room"`
	Dir           string `json:"dir"`
	Archive       string `json:"archive"`
	LinkGates     string `json:"link_gates"`
	RecorderPID   int    `json:"recorder_pid"`
	Gateway       string `json:"gateway"`
	GatewayPID    int    `json:"gateway_pid"`
	Nodes         []Node `json:"nodes"`
}

// Node is one relay's process.
type Node struct {
	ID  string `json:"id"`
	PID int    `json:"pid"`
	URL string `json:"url"`
}

// link is what each member is put behind, or nil.
func (c Config) link() (*scenario.Link, error) {
	if c.Link == "" && c.Trace == "" {
		return nil, nil
	}
	builtin := scenario.BuiltinLinks()
	link, ok := builtin[cmp.Or(c.Link, "clean")]
	if !ok {
		return nil, fmt.Errorf("--link: must be one of %s", strings.Join(slices.Sorted(maps.Keys(builtin)), ", "))
	}
	if c.Trace != "" {
		down, up, err := trace.Load(c.Trace)
		if err != nil {
			return nil, fmt.Errorf("--trace: %w", err)
		}
		link.Down, link.Up = scenario.Traced(down), scenario.Traced(up)
	}
	return &link, nil
}

// Run starts the cluster, calls ready, and stops everything when ctx ends.
func Run(ctx context.Context, config Config, ready func(Info)) error {
	links := &links{gates: map[string]*gate.Gate{}}
	defer links.close()
	lobby := &lobby{invite: rand.Text(), links: links, seats: map[string]seat{}}
	var err error
	if links.link, err = config.link(); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", config.Port))
	if err != nil {
		return fmt.Errorf("--port: %w", err)
	}
	defer listener.Close()
	if config.Archive == "" {
		if config.Archive, err = os.MkdirTemp("", "brightrelay-archive-"); err != nil {
			return err
		}
		defer os.RemoveAll(config.Archive)
	} else if _, err := archive.Open(config.Archive); err != nil {
		return fmt.Errorf("--archive: %w", err)
	}
	if links.directory, err = os.MkdirTemp("", "brightrelay-gates-"); err != nil {
		return err
	}
	defer os.RemoveAll(links.directory)
	videos, recorderFlags, err := videoAddress()
	if err != nil {
		return err
	}
	cluster, err := startCluster(ctx, config, links.directory, videos)
	if err != nil {
		return err
	}
	defer cluster.Close()
	lobby.cluster = cluster

	gatewayAt, err := harness.ReservePort()
	if err != nil {
		return err
	}
	server := &http.Server{Handler: routes(lobby, gatewayAt), ReadHeaderTimeout: startWithin}
	defer server.Close()
	go func() { _ = server.Serve(listener) }()

	startRecorder := func() (harness.Service, error) { return cluster.StartRecorder(recorderFlags...) }
	startGateway := func() (harness.Service, error) { return cluster.StartGateway(ctx, gatewayAt, "--plain-http") }
	recorder, err := startRecorder()
	if err != nil {
		return err
	}
	gateway, err := startGateway()
	if err != nil {
		recorder.Stop()
		return fmt.Errorf("gateway: %w", err)
	}
	info := describe(cluster, "http://"+listener.Addr().String(), lobby)
	info.Archive, info.RecorderPID = config.Archive, recorder.PID()
	info.Gateway, info.GatewayPID = "ws://"+listener.Addr().String()+"/v1/audio", gateway.PID()
	ready(info)
	var services sync.WaitGroup
	defer services.Wait()
	services.Go(func() { keepServing(ctx, "recorder", recorder, startRecorder) })
	services.Go(func() { keepServing(ctx, "gateway", gateway, startGateway) })
	keepRunning(ctx, cluster)
	return nil
}

// routes puts the pages, the API and the gateway on one port, which is the same in every run.
func routes(lobby *lobby, gateway netip.AddrPort) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", web.Handler())
	toLiveNode := func(r *httputil.ProxyRequest) {
		target, _ := url.Parse(liveNode(r.In.Context(), lobby.cluster).URL)
		r.SetURL(target)
	}
	mux.Handle("/v1/", &httputil.ReverseProxy{Rewrite: toLiveNode})
	mux.Handle("POST /v1/rooms/{room}/members/{member}/token", lobby.links.tokens(toLiveNode))
	mux.Handle("/speedtest", &httputil.ReverseProxy{Rewrite: toLiveNode})
	mux.Handle("POST /dev/join", lobby)
	mux.Handle("GET /v1/audio", httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: gateway.String()}))
	return web.MendLinks(mux)
}

// keepServing restarts a service that has ended, until ctx does.
func keepServing(ctx context.Context, name string, service harness.Service, start func() (harness.Service, error)) {
	defer func() { service.Stop() }()
	for wait.Sleep(ctx, time.Second) {
		if service.Running() {
			continue
		}
		if next, err := start(); err != nil {
			fmt.Fprintf(os.Stderr, "The %s cannot start again: %v\n", name, err)
		} else {
			service = next
			fmt.Fprintf(os.Stderr, "The %s started again: pid %d\n", name, service.PID())
		}
	}
}

// videoAddress picks where the recorder serves links. With no ffmpeg it serves none.
func videoAddress() (url string, recorderFlags []string, err error) {
	if path, _ := exec.LookPath("ffmpeg"); path == "" {
		return "", nil, nil
	}
	free, err := harness.ReservePort()
	return "http://" + free.String(), []string{"--link-listen", free.String()}, err
}

func startCluster(ctx context.Context, config Config, gates, videos string) (*harness.Cluster, error) {
	binary, err := os.Executable()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, startWithin)
	defer cancel()
	return harness.Start(ctx, harness.Config{Binary: binary, Nodes: nodes, Args: []string{
		"--shards", "2", "--turn-listen", "127.0.0.1:0", "--log-format", "text", "--webhook-url=" + config.WebhookURL, "--archive=" + config.Archive,
		"--link-gates", gates, "--link-url=" + videos,
	}})
}

func describe(cluster *harness.Cluster, base string, lobby *lobby) Info {
	info := Info{
		Link: base + "/#invite=" + lobby.invite, API: base, APIKey: cluster.Keys.APIKeys[0], ReadOnlyKey: cluster.Keys.ReadOnlyKeys[0],
		WebhookKey: cluster.Keys.WebhookKeys[0], RecordingsKey: cluster.Keys.RecordingsKeys[0],
		Room: roomID, Dir: filepath.Dir(cluster.Keys.Dir), LinkGates: lobby.links.directory,
	}
	if lobby.links.link != nil {
		info.Link += "&overlay"
	}
	for _, n := range cluster.Nodes {
		info.Nodes = append(info.Nodes, Node{ID: n.Name, PID: n.PID(), URL: n.URL})
	}
	return info
}

// keepRunning restarts nodes that have ended, until ctx does.
func keepRunning(ctx context.Context, cluster *harness.Cluster) {
	lastSeen := map[*harness.Node]time.Time{}
	for {
		for _, n := range cluster.Nodes {
			switch {
			case n.Running():
				lastSeen[n] = time.Now()
			case time.Since(lastSeen[n]) < restartAfter:
			default:
				lastSeen[n] = time.Now()
				if err := n.Restart(harness.KeptDisk); err != nil {
					fmt.Fprintf(os.Stderr, "Node %s cannot start again: %v\n", n.Name, err)
				} else {
					fmt.Fprintf(os.Stderr, "Node %s started again: pid %d\n", n.Name, n.PID())
				}
			}
		}
		if !wait.Sleep(ctx, checkEvery) {
			return
		}
	}
}

// liveNode returns a node that answers, since the user may have killed or paused any.
func liveNode(ctx context.Context, cluster *harness.Cluster) *harness.Node {
	const answersWithin = 300 * time.Millisecond
	for _, n := range cluster.Nodes {
		attempt, cancel := context.WithTimeout(ctx, answersWithin)
		err := n.AwaitReady(attempt)
		cancel()
		if err == nil {
			return n
		}
	}
	return cluster.Nodes[0]
}
