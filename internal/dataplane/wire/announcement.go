package wire

// A relay that has taken a room over announces its epoch in a receiver report on the client's microphone. It stands in
// the jitter, in whole milliseconds: a browser shows that field to its page and acts on nothing in it, and other reports leave it zero.
const (
	// EpochCycle is the modulus of an announced epoch.
	EpochCycle = 10_000
	// firstAnnouncement sets these apart from any real jitter, and from one that is read by another clock.
	firstAnnouncement = 100_000
	ticksPerMilli     = 48 // of Opus
)

// Announcement is the block that announces an epoch. The SSRC may be zero.
func Announcement(microphone uint32, epoch uint64) Reception {
	return Reception{SSRC: microphone, Jitter: uint32(firstAnnouncement+epoch%EpochCycle) * ticksPerMilli}
}

// AnnouncedEpoch returns the epoch that a compound announces, modulo EpochCycle.
func AnnouncedEpoch(compound []byte) (epoch uint64, ok bool) {
	report, _, ok := NextRTCP(compound)
	if !ok || report.Kind != KindReceiverReport {
		return 0, false
	}
	for block := range report.Receptions {
		if epoch := block.Jitter/ticksPerMilli - firstAnnouncement; epoch < EpochCycle {
			return uint64(epoch), true
		}
	}
	return 0, false
}
