package bench

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/control/api"
)

const (
	// scrapeEvery bounds what a killed relay takes with it of its counts.
	scrapeEvery = time.Second

	lateNacksMetric = `brightrelay_nacks_refused_total{reason="late"}`
	inGapMetric     = "brightrelay_socket_resends_in_gap_total"
	filterMetric    = "brightrelay_deadline_filter"
	streamsMetric   = "brightrelay_streams"
	// Prometheus's own collector reads these from the operating system.
	cpuMetric, rssMetric = "process_cpu_seconds_total", "process_resident_memory_bytes"
)

// Cost is what the relays used and counted in the measured time.
type Cost struct {
	CPUSeconds float64
	PeakRSS    float64 // bytes, of any one relay
	LateNacks  float64
	InGap      float64   // resends that expired during their system call, on relays with no deadline filter
	Streams    []float64 // of each relay that was live at the end
}

// measureRelays returns at the end of the measured time.
func (r *run) measureRelays(ctx context.Context, start, end time.Duration) (Cost, error) {
	if !sleepUntil(ctx, start) {
		return Cost{}, ctx.Err()
	}
	var watchers sync.WaitGroup
	costs := make([]Cost, len(r.relays.apis))
	for i, node := range r.relays.apis {
		// Every machine sees the same relays, so the first alone reports on them.
		if attach := r.options.Attach; attach == nil || attach.Part == 0 {
			watchers.Go(func() {
				if costs[i] = scrapeUntil(ctx, node, end); costs[i].PeakRSS == 0 && attach != nil {
					r.log.note("%s never answered /metrics, so the relays' figures leave it out.", node.URL)
				}
			})
		}
		if r.options.ProfileDir != "" {
			watchers.Go(func() { r.profile(ctx, node, i) })
		}
	}
	var total Cost
	if own := r.relays.own; own != nil {
		before := own.Usage()
		sleepUntil(ctx, end)
		after := own.Usage()
		total = Cost{CPUSeconds: (after.CPU - before.CPU).Seconds(), PeakRSS: float64(after.PeakRSS)}
	}
	watchers.Wait()
	for _, cost := range costs {
		total.LateNacks += cost.LateNacks
		total.InGap += cost.InGap
		total.Streams = append(total.Streams, cost.Streams...)
		if r.relays.own == nil {
			total.CPUSeconds += cost.CPUSeconds
			total.PeakRSS = max(total.PeakRSS, cost.PeakRSS)
		}
	}
	return total, ctx.Err()
}

// scrapeUntil adds up a node's counters across its restarts.
func scrapeUntil(ctx context.Context, node *api.Client, end time.Duration) (cost Cost) {
	var last map[string]float64
	var lastAt time.Duration
	rise := func(metrics map[string]float64, name string) float64 {
		if metrics[cpuMetric] < last[cpuMetric] { // a new process counts from zero
			return metrics[name]
		}
		return max(0, metrics[name]-last[name])
	}
	for {
		final := client.Now() >= end
		if metrics := scrape(ctx, node); metrics != nil {
			if last != nil {
				cost.CPUSeconds += rise(metrics, cpuMetric)
				if metrics[filterMetric] == 0 {
					cost.InGap += rise(metrics, inGapMetric)
				}
				cost.LateNacks += rise(metrics, lateNacksMetric)
			}
			cost.PeakRSS, last = max(cost.PeakRSS, metrics[rssMetric]), metrics
			lastAt = client.Now()
		}
		if final || !sleepUntil(ctx, min(end, client.Now()+scrapeEvery)) {
			// One slow answer must not take a relay out of the mean.
			if last != nil && end-lastAt < 2*scrapeEvery {
				cost.Streams = []float64{last[streamsMetric]}
			}
			return cost
		}
	}
}

// scrape returns nil if the node is down.
func scrape(ctx context.Context, node *api.Client) map[string]float64 {
	const patience = 250 * time.Millisecond // the last scrape must not hold up the end of the run
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	text, err := get(ctx, node, "/metrics")
	if err != nil {
		return nil
	}
	metrics := map[string]float64{}
	for lines := bufio.NewScanner(bytes.NewReader(text)); lines.Scan(); {
		name, value, _ := strings.Cut(lines.Text(), " ")
		metrics[name], _ = strconv.ParseFloat(value, 64) // a comment counts as zero
	}
	return metrics
}

func get(ctx context.Context, node *api.Client, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimSuffix(node.URL, "/")+path, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+node.Key)
	response, err := node.HTTP.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s: %s", request.URL, response.Status)
	}
	return io.ReadAll(response.Body)
}
