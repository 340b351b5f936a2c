package bench

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"runtime/pprof"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/api"
	"github.com/brightbay/brightrelay/internal/media"
)

const (
	// scrapeEvery bounds what a killed relay takes with it of its counts.
	scrapeEvery = time.Second
	// plottedRooms is how many of each `rooms` entry are asked for their statistics.
	plottedRooms = 5

	lateNacksMetric = `brightrelay_nacks_refused_total{reason="late"}`
	inGapMetric     = "brightrelay_socket_resends_in_gap_total"
	// Prometheus's own collector reads these from the operating system.
	cpuMetric, rssMetric = "process_cpu_seconds_total", "process_resident_memory_bytes"
)

// Cost is what the relays used and counted in the measured time.
type Cost struct {
	CPUSeconds float64
	PeakRSS    float64 // bytes, of any one relay
	LateNacks  float64
	InGap      float64 // resends that expired during their system call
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
			watchers.Go(func() { costs[i] = scrapeUntil(ctx, node, end) })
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
				cost.InGap += rise(metrics, inGapMetric)
				cost.LateNacks += rise(metrics, lateNacksMetric)
			}
			cost.PeakRSS, last = max(cost.PeakRSS, metrics[rssMetric]), metrics
		}
		if final || !sleepUntil(ctx, min(end, client.Now()+scrapeEvery)) {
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

// profile saves a relay's CPU profile of nearly all the measured time, and then its heap's.
func (r *run) profile(ctx context.Context, node *api.Client, index int) {
	ctx, cancel := context.WithTimeout(ctx, r.scenario.Duration)
	defer cancel()
	seconds := max(1, int(r.scenario.Duration.Seconds())-2)
	for _, kind := range []struct{ name, path string }{{"cpu", fmt.Sprint("profile?seconds=", seconds)}, {"heap", "heap"}} {
		data, err := get(ctx, node, "/debug/pprof/"+kind.path)
		if err == nil {
			err = r.saveProfile(fmt.Sprintf("n%d-%s", index, kind.name), data)
		}
		if err != nil {
			r.log.note("Relay %d has no %s profile: %v", index, kind.name, err)
		}
	}
}

// profileSelf profiles the load generator's CPU until stop, which adds its heap.
func (r *run) profileSelf() (stop func()) {
	if r.options.ProfileDir == "" {
		return func() {}
	}
	var cpu, heap bytes.Buffer
	err := pprof.StartCPUProfile(&cpu)
	return func() {
		pprof.StopCPUProfile()
		err = errors.Join(err, pprof.WriteHeapProfile(&heap), r.saveProfile("bench-cpu", cpu.Bytes()), r.saveProfile("bench-heap", heap.Bytes()))
		if err != nil {
			r.log.note("The load generator has no profile: %v", err)
		}
	}
}

func (r *run) saveProfile(name string, data []byte) error {
	return os.WriteFile(filepath.Join(r.options.ProfileDir, name+".pprof"), data, 0o644)
}

// samplePlots follows a few rooms of each kind through the API's statistics.
func (r *run) samplePlots(ctx context.Context, start time.Duration) {
	followed := map[string]int{}
	for _, l := range r.lessons {
		if followed[l.Rooms.Name]++; followed[l.Rooms.Name] <= plottedRooms {
			r.background.Go(func() { r.plotLesson(ctx, l, start) })
		}
	}
}

func (r *run) plotLesson(ctx context.Context, l *lesson, start time.Duration) {
	totals := make([]media.PeerStats, len(l.people))
	for last := client.Now(); sleepUntil(ctx, client.Now()+scrapeEvery); {
		attempt, cancel := context.WithTimeout(ctx, scrapeEvery)
		stats, _ := r.relays.next().Stats(attempt, l.id) // a fault leaves a gap in the plot
		cancel()
		now := client.Now()
		for _, person := range stats.People {
			if p := l.named(person.ID); p != nil && person.Connected && len(person.Samples) > 0 {
				totals[p.seat] = advance(totals[p.seat], person.Samples[len(person.Samples)-1], now-last)
				r.timeline.Track(l.People[p.seat]).Sample(now, start, totals[p.seat])
			}
		}
		last = now
	}
}

// advance turns the API's rates back into the totals that a plot takes.
func advance(before media.PeerStats, s api.Sample, over time.Duration) media.PeerStats {
	return media.PeerStats{
		EstimateBps: s.EstimateBps, UplinkEstimateBps: s.UplinkEstimateBps, Tokens: s.TokenBytes,
		QueueDelay: time.Duration(s.QueueDelayMS) * time.Millisecond, PacerDelay: time.Duration(s.PacerDelayMS) * time.Millisecond,
		MediaBytes:  before.MediaBytes + uint64(float64(s.MediaBps)/8*over.Seconds()),
		ResentBytes: before.ResentBytes + uint64(float64(s.ResentBps)/8*over.Seconds()),
	}
}

// say writes a line of progress, with the time into the measured time once that is known.
func (r *run) say(format string, args ...any) {
	clock := ""
	if start := time.Duration(r.measuredFrom.Load()); start != 0 {
		clock = fmt.Sprintf("%.1fs", (client.Now() - start).Seconds())
	}
	r.log.mu.Lock()
	defer r.log.mu.Unlock()
	_, _ = fmt.Fprintf(r.options.Progress, "%7s  %s\n", clock, fmt.Sprintf(format, args...))
}

func (r *run) showProgress(ctx context.Context) {
	const every = 5 * time.Second
	for before := int64(0); sleepUntil(ctx, client.Now()+every); {
		packets := r.packets.Load()
		r.say("%d of %d people have joined, %.0f packets/s from the relays",
			r.joined.Load(), len(r.people), float64(packets-before)/every.Seconds())
		before = packets
	}
}
