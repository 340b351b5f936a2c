package metrics

import (
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/control/cluster"
	"github.com/brightbay/brightrelay/internal/dataplane/shard"
	"github.com/brightbay/brightrelay/internal/dataplane/turn"
	"github.com/brightbay/brightrelay/internal/media"
	"github.com/brightbay/brightrelay/internal/platform/connlimit"
	"github.com/brightbay/brightrelay/internal/platform/latest"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/compat"
)

// Sources are read at each scrape.
type Sources struct {
	Engine *shard.Engine
	Store  func() store.Stats
	Load   func() api.Relay
	// Standing is how well the cluster could bear a failure.
	Standing func() cluster.Standing
	// Cluster and Signal return counts since the start, under a fixed set of names.
	Cluster, Signal func() map[string]uint64
	Ports           map[string]*connlimit.Listener
	// Awaited counts the rooms that wait for each silent relay.
	Awaited func() map[string]int
	// Waiting counts the dials in line for the store.
	Waiting func() int
	// Unrecorded counts what should be recorded and is not.
	Unrecorded func() (lessons, untold, unstored int)
	// TURN is nil on a node without it.
	TURN func() turn.Stats
}

// locksWithin leaves a scrape half of a second for its handshake and its answer.
const locksWithin = 500 * time.Millisecond

type collector struct {
	Sources
	// locked has the figures behind the locks that joins take too.
	locked *latest.Reading[[]prometheus.Metric]
}

func newCollector(sources Sources) collector {
	return collector{sources, latest.New(locksWithin, sources.readLocked)}
}

// Describe sends nothing, which tells the registry that the metrics are made as they are read.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(ch chan<- prometheus.Metric) {
	out := sink(func(m prometheus.Metric) { ch <- m })
	out.engine(c.Engine.Stats())
	out.shards(c.Engine.Status())
	out.flag("overloaded", "Whether this relay pauses videos for lack of CPU or bandwidth, rations packets on a full network, or is starved of CPU.", c.Engine.Load().Overloaded)
	out.flag("deadline_filter", "Whether the kernel drops each packet that would leave late.", c.Engine.Filtered())
	out.store(c.Store())
	for name, port := range c.Ports {
		out.port(name, port.Stats())
	}
	if c.TURN != nil {
		out.turn(c.TURN())
	}
	locked, age := c.locked.Get()
	for _, m := range locked {
		out(m)
	}
	out.gauge("metrics_age_seconds", "The age of this scrape's figures of rooms, joins and the cluster. It is zero unless the node is overloaded.", age.Seconds())
}

func (c Sources) readLocked() (all []prometheus.Metric) {
	out := sink(func(m prometheus.Metric) { all = append(all, m) })
	out.load(c.Load())
	out.standing(c.Standing())
	out.gauge("dials_waiting", "Dials that wait in line for the store, or for space.", float64(c.Waiting()))
	unrecorded, untold, unstored := c.Unrecorded()
	out.gauge("lessons_unrecorded", "Lessons that should be recorded, and have no recorder.", float64(unrecorded))
	out.gauge("people_unrecorded", "Members of recorded rooms whose clients have not confirmed that they were told.", float64(untold))
	out.gauge("recordings_unstored", "Recordings in the whole cluster whose files do not reach the archive.", float64(unstored))
	for event, n := range c.Cluster() {
		out.counter("cluster_events_total", "Takeovers, drains and other events between relays.", n, "event", event)
	}
	for relay, n := range c.Awaited() {
		out.gauge("rooms_awaiting_relay", "Rooms whose changes stay pending until a silent relay returns or is forgotten.", float64(n), "relay", relay)
	}
	for event, n := range c.Signal() {
		out.counter("signal_events_total", "Joins, refusals and other events in signalling.", n, "event", event)
	}
	return all
}

type sink func(prometheus.Metric)

// send takes no label, or the name and value of one.
func (s sink) send(kind prometheus.ValueType, name, help string, value float64, label ...string) {
	names, values := label[:len(label)/2], label[len(label)/2:]
	s(prometheus.MustNewConstMetric(prometheus.NewDesc(prefix+name, help, names, nil), kind, value, values...))
}

func (s sink) counter(name, help string, value uint64, label ...string) {
	s.send(prometheus.CounterValue, name, help, float64(value), label...)
}

func (s sink) gauge(name, help string, value float64, label ...string) {
	s.send(prometheus.GaugeValue, name, help, value, label...)
}

func (s sink) flag(name, help string, on bool) {
	if on {
		s.gauge(name, help, 1)
	} else {
		s.gauge(name, help, 0)
	}
}

// families gather the engine's counters that share a prefix, under a label for the rest.
var families = []struct{ prefix, name, label, help string }{
	{"refused_", "nacks_refused_total", "reason", "NACKed packets that were not resent."},
	{"resent_", "packets_resent_total", "reason", "Packets resent to subscribers."},
	{"dropped_", "%s_packets_dropped_total", "reason", "Packets dropped by the relay."},
	{"sent_", "sent_bytes_total", "cause", "Bytes of media sent to members, with their IP headers."},
}

// engineCounter reports a counter of the socket or media layer, in its family or by itself.
func (s sink) engineCounter(layer, name string, value uint64) {
	for _, family := range families {
		if reason, ok := strings.CutPrefix(name, family.prefix); ok {
			s.counter(strings.Replace(family.name, "%s", layer, 1), family.help, value, family.label, reason)
			return
		}
	}
	s.counter(layer+"_"+name+"_total", "Count of "+strings.ReplaceAll(name, "_", " ")+".", value)
}

func (s sink) engine(stats shard.Stats) {
	for counter := range shard.NumCounters {
		s.engineCounter("socket", counter.String(), stats.Counters[counter])
	}
	for counter := range media.NumCounters {
		s.engineCounter("media", counter.String(), stats.Media[counter])
	}
	var ticks uint64
	buckets := map[float64]uint64{}
	for i, n := range stats.Lateness.Counts {
		if ticks += n; i < len(shard.LatenessBounds) {
			buckets[shard.LatenessBounds[i].Seconds()] = ticks
		}
	}
	desc := prometheus.NewDesc(prefix+"shard_lateness_seconds", "How late the shards' ticks began.", nil, nil)
	s(prometheus.MustNewConstHistogram(desc, ticks, stats.Lateness.Sum.Seconds(), buckets))
}

func (s sink) shards(shards []shard.Status) {
	for i, status := range shards {
		index := strconv.Itoa(i)
		s.gauge("shard_busy_ratio", "Share of the last second in which a shard was working.", status.Busy, "shard", index)
		s.gauge("shard_streams", "Outgoing video streams on a shard.", float64(status.Streams), "shard", index)
		s.gauge("shard_shed_streams", "Outgoing video streams that a shard has paused for lack of CPU or bandwidth.", float64(status.Shed), "shard", index)
		s.gauge("shard_sessions", "Connections on a shard, standbys included.", float64(status.Sessions), "shard", index)
	}
}

func (s sink) load(relay api.Relay) {
	s.gauge("rooms", "Rooms on this relay.", float64(relay.Rooms), "role", "owner")
	s.gauge("rooms", "Rooms on this relay.", float64(relay.StandbyRooms), "role", "standby")
	s.gauge("people", "People whose media this relay carries.", float64(relay.People))
	s.gauge("streams", "Outgoing video streams that this relay carries.", float64(relay.Streams))
	s.gauge("capacity_streams", "Outgoing video streams that this relay may carry.", float64(relay.Capacity))
	s.gauge("reserved_streams", "Streams that this relay's rooms would have with every member present.", float64(relay.Reserved))
	s.gauge("limit_streams", "Reserved streams up to which this relay takes new rooms.", float64(relay.Limit))
	s.flag("draining", "Whether this relay is giving up its rooms.", relay.Draining)
	s.flag("unfit", "Whether this relay has found that it cannot carry lessons.", relay.Unfit != "")
}

func (s sink) standing(standing cluster.Standing) {
	const exposed, help = "rooms_exposed", "Running rooms that have had no standby, or only cold ones, for 5 s."
	s.gauge(exposed, help, float64(standing.NoStandby), "standby", "none")
	s.gauge(exposed, help, float64(standing.ColdStandby), "standby", "cold")
	s.flag("joined", "Whether this node has joined the cluster.", standing.Joined)
	s.flag("hears_no_peer", "Whether other relays are registered, and none of them answers this one.", standing.HearsNoPeer)
	s.flag("lossy", "Whether this relay loses many heartbeats to every other zone.", standing.Lossy)
	s.flag("store_majority_in_one_zone", "Whether one of several zones holds most of the store's members.", standing.ZoneWithTheStore != "")
	s.gauge("relays_needed", "Relays that the cluster needs for its present lessons, with slack and headroom.", float64(standing.RelaysNeeded))
	s.gauge("intake_strain", "How often this relay's own delay has halved the pace at which it takes new lessons, from 0 to 6.", standing.Strain)
	const unwritten, since = "book_unwritten_seconds", "For how long the disk, or a store that has a quorum, has not taken this relay's book of attendance."
	s.gauge(unwritten, since, standing.BookNotOnDisk.Seconds(), "to", "disk")
	s.gauge(unwritten, since, standing.BookNotInStore.Seconds(), "to", "store")
}

func (s sink) store(stats store.Stats) {
	s.counter("store_hedges_total", "Store calls sent again because a member refused or was slow.", stats.Hedges)
	s.counter("store_room_writes_total", "Transactions that this node sent to change rooms.", stats.Writes)
	s.counter("store_room_written_bytes_total", "Their size.", stats.WrittenBytes)
	s.counter("store_conflicts_total", "Writes planned again because another got in first.", stats.Conflicts)
	s.counter("store_unavailable_total", "Store calls that gave up.", stats.Unavailable)
	s.counter("store_watch_resets_total", "Full reads made by watches.", stats.WatchResets)
	s.counter("store_unreadable_records_total", "Records that a list or a watch passed over, because they are damaged or of a later version.", stats.Unreadable)
	s.gauge("store_latency_seconds", "The mean time that the store took for this node's latest calls.", stats.Latency.Seconds())
	s.gauge("cluster_version", "The cluster's version, which says what features it allows.", float64(stats.ClusterVersion))
	s.gauge("newest_version", "The highest cluster version that this program has.", float64(compat.Newest))
	if !stats.Embedded {
		return
	}
	s.flag("store_caught_up", "Whether this node's store member has caught up since it started.", stats.CaughtUp)
	s.flag("store_has_leader", "Whether this node's store member is in a quorum.", stats.HasLeader)
	s.flag("store_leading", "Whether this node's store member leads.", stats.Leading)
	s.counter("store_restarts_total", "Times that this node's store member was started again, after a crash or a fault of its disk.", stats.Restarts)
	s.gauge("store_size_bytes", "The part of the store's database that is in use.", float64(stats.Bytes))
	s.gauge("store_quota_bytes", "Size at which the store refuses new rooms.", float64(stats.QuotaBytes))
}

func (s sink) port(name string, stats connlimit.Stats) {
	s.gauge("connections", "Open TCP connections.", float64(stats.Open), "port", name)
	s.gauge("connections_limit", "A port's share of the limit on open files.", float64(stats.Limit), "port", name)
	s.counter("connections_evicted_total", "Connections that were idle or had shown no credential, closed to make space for new ones.", stats.Evicted, "port", name)
	s.counter("connections_refused_total", "New connections closed because a port was full of those that had shown a credential.", stats.Refused, "port", name)
}

func (s sink) turn(stats turn.Stats) {
	const name, help = "turn_refused_total", "What the TURN server refused."
	s.gauge("turn_allocations", "Connections that go through TURN.", float64(stats.Allocations))
	s.counter(name, help, stats.RefusedConnections, "what", "connection")
	s.counter(name, help, stats.RefusedAllocations, "what", "allocation")
	s.counter(name, help, stats.RefusedPackets, "what", "packet")
	s.counter("turn_late_packets_total", "Packets dropped because a TURN client's connection could not take them in time.", stats.LatePackets)
	s.counter("turn_stalled_connections_total", "TURN connections cut because they acknowledged nothing for seconds.", stats.StalledConnections)
	s.counter("turn_expired_connections_total", "TURN connections cut because TCP would have sent a resend after its age limit.", stats.ExpiredConnections)
}
