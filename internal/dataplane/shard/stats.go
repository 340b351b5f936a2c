package shard

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/brightbay/brightrelay/internal/media"
)

// Counter names one thing that a shard counts. String gives a metric label.
type Counter int

// The counters. Bytes are UDP payloads.
const (
	PacketsIn Counter = iota
	PacketsOut
	BytesIn
	BytesOut
	MessagesOut   // a GSO run of packets is one message
	FastPacketsIn // of PacketsIn, those that took the fast path
	FastPacketsOut

	KernelDrops            // the receive buffer was full
	DroppedCorrupt         // a wrong checksum or length, on the fast path
	DroppedStale           // waited in the socket through a pause, or found TURN's inlet full
	DroppedOversized       // too large to forward
	DroppedMalformed       // not STUN, DTLS or SRTP
	DroppedUnknownSender   // from no proved address, or a check for no session
	DroppedUnauthenticated // a wrong STUN signature or SRTP tag
	DroppedReplayed        // an SRTP index seen before, or far behind
	DroppedUnknownSSRC     // not one of the sender's own
	DroppedAddressInUse    // a check from another session's address
	DroppedInactive        // media before the keys, or to a standby
	DroppedDTLS            // outside a handshake, or more than it can queue
	DroppedChannel         // over a control channel's limit, or after its end

	ResendsExpired      // dropped at the last reading of the clock
	ResendsInGap        // expired during the system call, so perhaps sent late
	SendsStale          // held through a pause, and dropped
	SendsFiltered       // late when they reached the device, and dropped by the kernel
	SendsFailed         // refused by the kernel
	SendsWithoutConsent // dropped for lack of a proved address
	SendsWhileCutOff    // signs of life withheld, so that a client looks for another relay
	SendsRationed       // repeated flights and replies, withheld while the network is full
	SendsChannelRefused // values that a control channel was too full for, or that were too large

	ChannelsOpened
	ChannelsBroken // by a peer that broke the rules, or by spent keys
	HandshakesCompleted
	HandshakesFailed
	ConnectTimeouts
	ConsentExpiries
	AddressChanges
	RoomsShed // had more of their video paused for lack of CPU

	NumCounters
)

var counterNames = [NumCounters]string{
	PacketsIn:              "packets_in",
	PacketsOut:             "packets_out",
	BytesIn:                "bytes_in",
	BytesOut:               "bytes_out",
	MessagesOut:            "messages_out",
	FastPacketsIn:          "fast_packets_in",
	FastPacketsOut:         "fast_packets_out",
	DroppedCorrupt:         "dropped_corrupt",
	KernelDrops:            "kernel_drops",
	DroppedStale:           "dropped_stale",
	DroppedOversized:       "dropped_oversized",
	DroppedMalformed:       "dropped_malformed",
	DroppedUnknownSender:   "dropped_unknown_sender",
	DroppedUnauthenticated: "dropped_unauthenticated",
	DroppedReplayed:        "dropped_replayed",
	DroppedUnknownSSRC:     "dropped_unknown_ssrc",
	DroppedAddressInUse:    "dropped_address_in_use",
	DroppedInactive:        "dropped_inactive",
	DroppedDTLS:            "dropped_dtls",
	DroppedChannel:         "dropped_channel",
	SendsChannelRefused:    "sends_channel_refused",
	ChannelsOpened:         "channels_opened",
	ChannelsBroken:         "channels_broken",
	ResendsExpired:         "resends_expired",
	ResendsInGap:           "resends_in_gap",
	SendsStale:             "sends_stale",
	SendsFiltered:          "sends_filtered",
	SendsFailed:            "sends_failed",
	SendsWithoutConsent:    "sends_without_consent",
	SendsRationed:          "sends_rationed",
	SendsWhileCutOff:       "sends_while_cut_off",
	HandshakesCompleted:    "handshakes_completed",
	HandshakesFailed:       "handshakes_failed",
	ConnectTimeouts:        "connect_timeouts",
	ConsentExpiries:        "consent_expiries",
	AddressChanges:         "address_changes",
	RoomsShed:              "rooms_shed",
}

func (c Counter) String() string { return counterNames[c] }

// Stats holds counts since Start.
type Stats struct {
	Counters [NumCounters]uint64
	Media    [media.NumCounters]uint64
	Lateness Histogram
}

// LatenessBounds are the upper bounds of a Histogram's buckets.
var LatenessBounds = [...]time.Duration{
	100 * time.Microsecond, 250 * time.Microsecond, 500 * time.Microsecond,
	time.Millisecond, 2 * time.Millisecond, 3 * time.Millisecond, 5 * time.Millisecond,
	10 * time.Millisecond, 20 * time.Millisecond, 50 * time.Millisecond,
	100 * time.Millisecond, 500 * time.Millisecond,
}

// Histogram counts how late ticks started. The last bucket has no bound.
type Histogram struct {
	Counts [len(LatenessBounds) + 1]uint64 // not cumulative
	Sum    time.Duration
}

func (h *Histogram) add(lateness time.Duration) {
	bucket, _ := slices.BinarySearch(LatenessBounds[:], lateness)
	h.Counts[bucket]++
	h.Sum += lateness
}

// shared is what a shard shows to other goroutines.
type shared struct {
	due                                atomic.Int64 // a time
	behind                             atomic.Int64 // a duration
	busy                               atomicFloat
	cpu, carriedStreams, carriedPeople atomicFloat // a capacity.Usage
	carriedBooked                      atomicFloat // and the rest of it
	wantedOut, carriedOut, bitsOut     atomicFloat // a capacity.Traffic
	onlyNetwork                        atomic.Bool // is why it sheds, and not its CPU
	pressure                           atomicFloat
	lagging                            atomic.Bool
	threadCPU, processCPU              atomicFloat  // in cores, in the last window
	shed                               atomic.Int64 // streams
	rooms, sessions, streams           atomic.Int64
	historyBytes                       atomic.Uint64

	counters    [NumCounters]atomic.Uint64
	media       [media.NumCounters]atomic.Uint64
	lateness    [len(LatenessBounds) + 1]atomic.Uint64
	latenessSum atomic.Int64
}

func (s *shared) addTo(sum *Stats) {
	add := func(to []uint64, from []atomic.Uint64) {
		for i := range from {
			to[i] += from[i].Load()
		}
	}
	add(sum.Counters[:], s.counters[:])
	add(sum.Media[:], s.media[:])
	add(sum.Lateness.Counts[:], s.lateness[:])
	sum.Lateness.Sum += time.Duration(s.latenessSum.Load())
}

// publish copies the thread's own counts to where others can read them.
func (s *shard) publish() {
	counters, sent := &s.stats.Counters, &s.outbox.Stats
	counters[PacketsOut], counters[BytesOut], counters[MessagesOut] = sent.Packets, sent.Bytes, sent.Messages
	counters[ResendsExpired], counters[ResendsInGap] = sent.Expired, sent.InGap
	counters[SendsStale], counters[SendsFailed] = sent.Stale, sent.Failed
	counters[FastPacketsIn], counters[FastPacketsOut], counters[DroppedCorrupt] = s.conn.Received.Fast, sent.Fast, s.conn.Received.Corrupt

	store := func(to []atomic.Uint64, from []uint64) {
		for i, value := range from {
			if to[i].Load() != value {
				to[i].Store(value)
			}
		}
	}
	store(s.shared.counters[:], counters[:])
	store(s.shared.media[:], s.core.Counters[:])
	store(s.shared.lateness[:], s.stats.Lateness.Counts[:])
	s.shared.historyBytes.Store(uint64(s.core.HistoryBytes()))
	s.shared.latenessSum.Store(int64(s.stats.Lateness.Sum))
}
