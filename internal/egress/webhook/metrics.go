package webhook

import "github.com/prometheus/client_golang/prometheus"

// Describe makes the Sender a Prometheus collector.
func (s *Sender) Describe(ch chan<- *prometheus.Desc) { prometheus.DescribeByCollect(s, ch) }

// Collect gives Stats as metrics.
func (s *Sender) Collect(ch chan<- prometheus.Metric) {
	send := func(kind prometheus.ValueType, name, help string, value float64) {
		ch <- prometheus.MustNewConstMetric(prometheus.NewDesc("brightrelay_webhook_"+name, help, nil, nil), kind, value)
	}
	stats := s.Stats()
	send(prometheus.GaugeValue, "backlog", "Events that have yet to be delivered.", float64(stats.Backlog))
	send(prometheus.GaugeValue, "backlog_fullness", "The backlog's share of its nearer limit.",
		max(float64(stats.Backlog)/MaxBacklog, float64(stats.BacklogBytes)/MaxBacklogBytes))
	send(prometheus.CounterValue, "delivered_total", "Requests that the receiver accepted.", float64(stats.Delivered))
	send(prometheus.CounterValue, "failed_tries_total", "Requests that failed.", float64(stats.FailedTries))
	send(prometheus.CounterValue, "given_up_total", "Events that still failed after three days.", float64(stats.GivenUp))
	send(prometheus.CounterValue, "refused_total", "Offers that a full backlog left in their outboxes.", float64(stats.Refused))
}
