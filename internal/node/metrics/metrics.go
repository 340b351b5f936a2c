// Package metrics serves a node's Prometheus metrics. Every label has a fixed set
// of values: none names a room or a person. A scrape reads only counters, so it
// costs the same at any load and never waits for a shard or the store.
package metrics

import (
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/media"
	"github.com/brightbay/brightrelay/internal/platform/logqueue"
)

const prefix = "brightrelay_"

// Metrics holds the figures that are reported to it as they happen.
type Metrics struct {
	registry   *prometheus.Registry
	apiCalls   *prometheus.CounterVec
	apiSeconds *prometheus.HistogramVec

	estimate, loss                 bothWays
	tokens, pacerDelay, queueDelay prometheus.Histogram
	roundTrip                      prometheus.Histogram
}

// bothWays is a histogram with a series for each direction of a link.
type bothWays struct{ down, up prometheus.Observer }

// New returns metrics that include the Go runtime's and the process's.
func New() *Metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	auto := promauto.With(registry)
	auto.NewCounterFunc(prometheus.CounterOpts{
		Name: prefix + "log_lines_dropped_total", Help: "Lines that were lost because the log's reader had stalled or gone.",
	}, func() float64 { return float64(logqueue.Stderr().Dropped()) })
	histogram := func(name, help string, buckets ...float64) prometheus.HistogramOpts {
		return prometheus.HistogramOpts{Name: prefix + name, Help: help, Buckets: buckets}
	}
	delays := []float64{0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5}
	byDirection := func(opts prometheus.HistogramOpts) bothWays {
		both := auto.NewHistogramVec(opts, []string{"direction"})
		return bothWays{both.WithLabelValues("down"), both.WithLabelValues("up")}
	}
	return &Metrics{
		registry: registry,
		apiCalls: auto.NewCounterVec(prometheus.CounterOpts{
			Name: prefix + "api_calls_total", Help: "API calls by route and outcome.",
		}, []string{"route", "code"}),
		apiSeconds: auto.NewHistogramVec(histogram("api_call_seconds", "Time taken to answer an API call.", delays...),
			[]string{"route"}),
		estimate: byDirection(histogram("link_estimate_bytes_per_second", "Samples of people's bandwidth estimates.",
			prometheus.ExponentialBuckets(100_000/8, 2, 9)...)),
		loss: byDirection(histogram("link_loss_ratio", "Samples of people's packet loss before repair.",
			0.005, 0.02, 0.05, 0.1, 0.15, 0.25, 0.5)),
		tokens: auto.NewHistogram(histogram("link_tokens_bytes", "Samples of what people's repair buckets hold.",
			prometheus.ExponentialBuckets(1<<10, 4, 7)...)),
		pacerDelay: auto.NewHistogram(histogram("link_pacer_delay_seconds", "Samples of the wait in the relay's own queue.", delays...)),
		queueDelay: auto.NewHistogram(histogram("link_queue_delay_seconds", "Samples of the wait in the network's queue.", delays...)),
		roundTrip:  auto.NewHistogram(histogram("link_round_trip_seconds", "Samples of people's round-trip times.", delays...)),
	}
}

// ObserveAPI is an api.Config's Observe.
func (m *Metrics) ObserveAPI(route string, code api.Code, took time.Duration) {
	m.apiCalls.WithLabelValues(route, string(code)).Inc()
	m.apiSeconds.WithLabelValues(route).Observe(took.Seconds())
}

// ObserveLink takes one periodic sample of one person's link.
func (m *Metrics) ObserveLink(s media.PeerStats) {
	m.estimate.down.Observe(float64(s.EstimateBps) / 8)
	m.estimate.up.Observe(float64(s.UplinkEstimateBps) / 8)
	m.loss.down.Observe(s.Loss)
	m.loss.up.Observe(s.UplinkLoss)
	m.tokens.Observe(float64(s.Tokens))
	m.pacerDelay.Observe(s.PacerDelay.Seconds())
	m.queueDelay.Observe(s.QueueDelay.Seconds())
	m.roundTrip.Observe(s.RTT.Seconds())
}

// Register adds a part's own metrics.
func (m *Metrics) Register(c prometheus.Collector) { m.registry.MustRegister(c) }

// Handler serves the metrics, with those that it reads from the sources. Call it once.
func (m *Metrics) Handler(sources Sources) http.Handler {
	m.registry.MustRegister(newCollector(sources))
	return promhttp.HandlerFor(m.registry, promhttp.HandlerOpts{})
}
