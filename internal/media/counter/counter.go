// Package counter names what the media core counts.
package counter

// Counter names one thing that is counted. String gives a metric label.
type Counter int

// The counters. Each Refused counter counts NACKed numbers, each Dropped one packets, and each Sent one bytes with their IP headers.
const (
	PacketsReceived Counter = iota
	PacketsForwarded
	ResentLost  // the subscriber said that it lacked the packet
	ResentBlind // feedback had not confirmed the packet near its deadline
	ProbePackets
	ReportsAsked

	SentCamera    // the large encoding
	SentThumbnail // the small one, while it is shown
	SentCover     // the small one, behind the large
	SentScreen
	SentAudio
	SentResend
	SentProbe
	SentFeedback

	RefusedLate       // past the age limit
	RefusedDelivered  // feedback has confirmed the packet
	RefusedDuplicate  // a copy is queued or on its way
	RefusedDistrusted // this subscriber NACKs what it has, so only its reports count
	RefusedAwaited    // the relay is itself waiting for the packet
	RefusedUnsent     // never sent to this subscriber, or useless without a keyframe
	RefusedBudget     // the tokens did not come in time
	RefusedBandwidth  // the pacer did not get to it in time

	DroppedMalformed
	DroppedUnknownStream
	DroppedDuplicate
	DroppedStale       // older than anything that its stream remembers
	DroppedJump        // further ahead than loss explains
	DroppedOverRate    // above a publisher's bitrate or feedback limit
	DroppedFeedback    // about numbers that were never sent
	DroppedQueued      // waited too long for a subscriber's link
	DroppedSwitchedOff // of a track that its publisher says is off
	UplinkNACKed       // numbers asked of publishers
	UplinkRepaired     // numbers that then came
	UplinkUnrepaired   // numbers that never did

	KeyframesRequested
	KeyframeRequestsLimited
	ChainsBroken
	StreamsLowered // to a smaller encoding than the view asks for
	StreamsPaused
	Outages
	Congestions
	Desyncs

	Len
)

// Sent has a count for each of the Sent counters, in their order.
type Sent = [SentFeedback - SentCamera + 1]uint64

// Set has a count for each Counter.
type Set = [Len]uint64

var names = [Len]string{
	PacketsReceived:         "packets_received",
	PacketsForwarded:        "packets_forwarded",
	ResentLost:              "resent_lost",
	ResentBlind:             "resent_blind",
	ReportsAsked:            "reports_asked",
	ProbePackets:            "probe_packets",
	SentCamera:              "sent_camera",
	SentThumbnail:           "sent_thumbnail",
	SentCover:               "sent_cover",
	SentScreen:              "sent_screen",
	SentAudio:               "sent_audio",
	SentResend:              "sent_resend",
	SentProbe:               "sent_probe",
	SentFeedback:            "sent_feedback",
	RefusedLate:             "refused_late",
	RefusedDelivered:        "refused_delivered",
	RefusedDuplicate:        "refused_duplicate",
	RefusedDistrusted:       "refused_distrusted",
	RefusedAwaited:          "refused_awaited",
	RefusedUnsent:           "refused_unsent",
	RefusedBudget:           "refused_budget",
	RefusedBandwidth:        "refused_bandwidth",
	DroppedMalformed:        "dropped_malformed",
	DroppedUnknownStream:    "dropped_unknown_stream",
	DroppedDuplicate:        "dropped_duplicate",
	DroppedStale:            "dropped_stale",
	DroppedJump:             "dropped_jump",
	DroppedOverRate:         "dropped_over_rate",
	DroppedFeedback:         "dropped_feedback",
	DroppedQueued:           "dropped_queued",
	DroppedSwitchedOff:      "dropped_switched_off",
	UplinkNACKed:            "uplink_nacked",
	UplinkRepaired:          "uplink_repaired",
	UplinkUnrepaired:        "uplink_unrepaired",
	KeyframesRequested:      "keyframes_requested",
	KeyframeRequestsLimited: "keyframe_requests_limited",
	ChainsBroken:            "chains_broken",
	StreamsLowered:          "streams_lowered",
	StreamsPaused:           "streams_paused",
	Outages:                 "outages",
	Congestions:             "congestions",
	Desyncs:                 "desyncs",
}

func (c Counter) String() string { return names[c] }
