// Command rush plays a small rush of joins against real relays whose store is too slow for it, and counts what each join costs.
// See README.md.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/netip"
	"net/url"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/lab/harness"
	"github.com/brightbay/brightrelay/internal/lab/report"
	"github.com/brightbay/brightrelay/internal/platform/pki"
)

type options struct {
	relays, clients    string
	nodes, rate, zones int
	seed               uint64
	apart, verbose     bool
	lasts, until       time.Duration
	unit, stall, door  time.Duration
	kill               time.Duration
}

func main() {
	var o options
	flag.StringVar(&o.relays, "relays", "bin/brightrelay", "the relays' program")
	flag.StringVar(&o.clients, "clients", "", "the program whose bench plays the people, if it is another")
	flag.IntVar(&o.nodes, "nodes", 6, "how many relays")
	flag.IntVar(&o.zones, "zones", 0, "how many zones they are in; a kill then takes a whole one")
	flag.DurationVar(&o.door, "door", 0, "how long every third relay keeps a new connection waiting, as behind a full network")
	flag.IntVar(&o.rate, "rate", 30, "people a second")
	flag.Uint64Var(&o.seed, "seed", 9, "of the arrivals")
	flag.BoolVar(&o.apart, "apart", false, "a room's people come one by one")
	flag.BoolVar(&o.verbose, "v", false, "print a row each second")
	flag.DurationVar(&o.lasts, "for", 15*time.Second, "how long people come")
	flag.DurationVar(&o.until, "until", 28*time.Second, "when to stop waiting for them")
	flag.DurationVar(&o.unit, "unit", 11700*time.Microsecond, "what a call costs the store; a written key costs half of it")
	flag.DurationVar(&o.stall, "stall", 0, "how long the store stands still, 3 s into the rush")
	flag.DurationVar(&o.kill, "kill", 0, "when to kill a relay, as a whole second of the rush")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	r, err := play(ctx, o)
	if stop(); err != nil {
		log.Fatal(err)
	}
	if fmt.Println(r); o.kill > 0 {
		fmt.Println("the worst resume took", r.worstResume)
	}
}

// result has totals from the first join on.
type result struct {
	people, in                              int
	rate                                    float64 // of joins, from the rush's third second to its end
	meanWait, worstResume                   time.Duration
	dials, tickets, refusals, reads, writes int64
}

func (r result) each(total int64) float64 { return float64(total) / float64(max(r.in, 1)) }

func (r result) String() string {
	return fmt.Sprintf("%d of %d in; %.1f joins a second; mean wait %.2f s; for each person %.2f dials, %.2f tickets, %.2f refusals, %.2f reads, %.2f writes",
		r.in, r.people, r.rate, r.meanWait.Seconds(), r.each(r.dials), r.each(r.tickets), r.each(r.refusals), r.each(r.reads), r.each(r.writes))
}

func play(ctx context.Context, o options) (r result, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	dir, err := os.MkdirTemp("", "rush-")
	if err != nil {
		return r, err
	}
	defer os.RemoveAll(dir)
	store, err := startStore(dir)
	if err != nil {
		return r, err
	}
	defer store.Close()
	front := front{door: o.door}
	defer front.close()
	cluster, err := harness.Start(ctx, harness.Config{
		Binary: o.relays, Nodes: o.nodes, Zones: o.zones, Dir: dir, ExternalStore: store.address, Front: front.add, Args: []string{"--shards=1"},
	})
	if err != nil {
		return r, err
	}
	defer cluster.Close()

	scenario, people := scenarioOf(o)
	path := filepath.Join(dir, "rush.yaml")
	r.people = people
	if err := os.WriteFile(path, []byte(scenario), 0o600); err != nil {
		return r, err
	}
	const makingRooms = 9 * time.Second
	start := time.Now().Add(makingRooms).Truncate(time.Second).Add(time.Second)
	if o.clients == "" {
		o.clients = o.relays
	}
	bench := exec.CommandContext(ctx, o.clients, "bench", path, "--cluster", strings.Join(cluster.URLs(), ","),
		"--api-key-file", cluster.Keys.Path(pki.APIKeyFile), "--start-at", start.Format(time.RFC3339), "--json", filepath.Join(dir, "report.json"))
	var said strings.Builder
	bench.Stderr = &said
	if err := bench.Start(); err != nil {
		return r, err
	}
	time.Sleep(time.Until(start.Add(firstJoin - sampleEvery)))
	store.setUnit(o.unit)
	if o.stall > 0 {
		defer time.AfterFunc(3*time.Second, func() { store.charge(o.stall) }).Stop()
	}
	err = r.watch(ctx, o, cluster, start.Add(firstJoin))
	r.dials, r.tickets, r.reads, r.writes = front.dials.Load(), front.tickets.Load(), store.reads.Load(), store.writes.Load()
	if store.setUnit(0); o.kill == 0 || err != nil {
		cancel()
	}
	if _ = bench.Wait(); r.dials == 0 { // it fails for the joins that were late, or has just been killed
		err = errors.Join(err, fmt.Errorf("nobody dialled: %s", &said))
	} else if ctx.Err() == nil {
		r.worstResume, err = worstResumeIn(filepath.Join(dir, "report.json"))
	}
	return r, err
}

func worstResumeIn(path string) (time.Duration, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return 0, err
	}
	var run report.Report
	err = json.Unmarshal(data, &run)
	return time.Duration(run.Total.ResumeMaxMS) * time.Millisecond, err
}

const sampleEvery = 500 * time.Millisecond

// watch follows the people who are in, until a second after the last.
func (r *result) watch(ctx context.Context, o options, cluster *harness.Cluster, began time.Time) error {
	const settled = 3 * time.Second
	var inWhenSettled int
	for at, end := sampleEvery, o.until; at <= end; at += sampleEvery {
		time.Sleep(time.Until(began.Add(at)))
		if at == o.kill {
			for _, n := range cluster.Nodes[o.nodes/2].Zone() {
				n.Kill()
			}
		}
		sums, err := scrape(ctx, cluster)
		if err != nil {
			return err
		} else if late := time.Since(began) - at; late > 2*sampleEvery {
			return fmt.Errorf("no verdict: the machine is too slow, and the rig fell %v behind", late.Round(time.Millisecond))
		}
		r.in, r.refusals = int(sums["people"]), int64(sums[`signal_events_total{event="refused_unavailable"}`]+sums[`signal_events_total{event="refused_full"}`])
		waiting := float64(r.people)*min(1, float64(at)/float64(o.lasts)) - float64(r.in)
		r.meanWait += time.Duration(max(waiting, 0) * float64(sampleEvery) / float64(r.people))
		switch {
		case at == settled:
			inWhenSettled = r.in
		case at == o.lasts:
			r.rate = float64(r.in-inWhenSettled) / (o.lasts - settled).Seconds()
		case at > o.lasts && r.in == r.people:
			end = min(end, at+time.Second) // for their standbys' sockets
		}
		if o.verbose && at%time.Second == 0 {
			fmt.Printf("%3.0f s: %4d in, %4d refused, store %3.0f ms\n", at.Seconds(), r.in, r.refusals, 1000*sums["store_latency_seconds"]/float64(o.nodes))
		}
	}
	return nil
}

// scrape sums the metrics of the relays that run.
func scrape(ctx context.Context, cluster *harness.Cluster) (map[string]float64, error) {
	sums := map[string]float64{}
	for _, n := range cluster.Nodes {
		if !n.Running() {
			continue
		}
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, n.URL+"/metrics", nil)
		if err != nil {
			return nil, err
		}
		request.Header.Set("Authorization", "Bearer "+cluster.Keys.APIKeys[0])
		request.Header.Set("Accept-Encoding", "identity")
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return nil, err
		}
		text, err := io.ReadAll(response.Body)
		if response.Body.Close(); err != nil || response.StatusCode != http.StatusOK {
			return nil, errors.Join(fmt.Errorf("%s gave no metrics: %s", n.Name, response.Status), err)
		}
		for line := range strings.Lines(string(text)) {
			name, number, _ := strings.Cut(strings.TrimSpace(line), " ")
			if value, err := strconv.ParseFloat(number, 64); err == nil {
				sums[strings.TrimPrefix(name, "brightrelay_")] += value
			}
		}
	}
	return sums, nil
}

// front counts what clients ask of the relays, whichever release those are.
type front struct {
	servers        []*httptest.Server
	door           time.Duration
	dials, tickets atomic.Int64
}

func (f *front) add(relay netip.AddrPort) string {
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: relay.String()})
	proxy.ErrorLog, proxy.FlushInterval = log.New(io.Discard, "", 0), -1 // clients give dials up
	var door time.Duration
	if len(f.servers)%3 == 2 {
		door = f.door
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == protocol.Path && r.Method == http.MethodGet {
			f.dials.Add(1)
			time.Sleep(door)
		} else if r.URL.Path == protocol.TicketPath {
			f.tickets.Add(1)
			time.Sleep(door)
		}
		proxy.ServeHTTP(w, r)
	}))
	f.servers = append(f.servers, server)
	return server.URL
}

func (f *front) close() {
	for _, server := range f.servers {
		server.Close()
	}
}
