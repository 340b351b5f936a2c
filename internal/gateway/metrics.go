package gateway

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

type metrics struct {
	registry                 *prometheus.Registry
	ends                     *prometheus.CounterVec
	heard, concealed, spoken prometheus.Counter
	reconnects               prometheus.Counter
	joinSeconds              prometheus.Histogram
}

func newMetrics(g *Gateway) *metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	auto := promauto.With(prometheus.WrapRegistererWithPrefix("brightrelay_gateway_", registry))
	counter := func(name, help string) prometheus.Counter {
		return auto.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	auto.NewGaugeFunc(prometheus.GaugeOpts{Name: "programs", Help: "Programs in lessons, or joining one."}, func() float64 { return float64(g.places.Load()) })
	auto.NewGauge(prometheus.GaugeOpts{Name: "max_programs", Help: "The limit on them."}).Set(float64(g.config.MaxPrograms))
	return &metrics{
		registry:   registry,
		ends:       auto.NewCounterVec(prometheus.CounterOpts{Name: "ends_total", Help: `Sockets that have ended, by their error's code, or "left".`}, []string{"code"}),
		heard:      counter("heard_seconds_total", "Sound that was sent to programs."),
		concealed:  counter("concealed_seconds_total", "The part of it that stood in for lost packets."),
		spoken:     counter("spoken_seconds_total", "Sound that was encoded for lessons."),
		reconnects: counter("reconnects_total", "Times that a program's relay fell silent or changed."),
		joinSeconds: auto.NewHistogram(prometheus.HistogramOpts{
			Name: "join_seconds", Help: "Time taken to join a lesson.", Buckets: prometheus.ExponentialBuckets(0.025, 2, 9),
		}),
	}
}

// Metrics serves them in Prometheus's format.
func (g *Gateway) Metrics() http.Handler {
	return promhttp.HandlerFor(g.metrics.registry, promhttp.HandlerOpts{})
}
