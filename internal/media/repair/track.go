package repair

import (
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/media/counter"
	"github.com/brightbay/brightrelay/internal/media/history"
	"github.com/brightbay/brightrelay/internal/media/keyframe"
	"github.com/brightbay/brightrelay/internal/media/unit"
)

// Flow is the forwarding that a Track repairs.
type Flow interface {
	// Break says that the subscriber will never have a video packet. It may call Spoil and SkipTo.
	Break(now time.Duration, seq int64)
	// Doubt gives the chance that it will come to that, for a packet since the newest keyframe.
	Doubt(now time.Duration, risk float64)
	// Patient says that it would rather wait for proof of that than act on a guess.
	Patient() bool
}

// Stream is what a Track reads of the stream that it forwards.
type Stream struct {
	Packets   *history.Log
	Keyframes *keyframe.Recent
	Video     bool
	Small     bool // its track has a larger encoding
	Screen    bool
	Numbered  bool // its packets carry transport-wide numbers
}

// Track records what became of each packet of one stream for one subscriber.
type Track struct {
	dueAt   time.Duration
	settled int64 // no delivery before this needs repair
	done    int64 // nor can come to need it
	link    *Link
	stream  Stream

	troubled   int64 // every packet after this was sent once, in order, and no word speaks against it
	flow       Flow
	disputed   int64           // see Disputed
	spoiledFor counter.Counter // why Spoil refuses the NACKs that wait
	starved    Starvation      // since TakeStarved
	opening    bool            // a newcomer's video, until a keyframe has arrived whole

	// deliveries ends at the next packet to be forwarded.
	deliveries deliveries
}

// NewTrack returns one that has forwarded nothing.
func (l *Link) NewTrack(stream Stream, flow Flow) Track {
	return Track{link: l, stream: stream, flow: flow, dueAt: unit.Never, opening: stream.Video, spoiledFor: counter.RefusedUnsent}
}

// Upkeep forgets what the stream has.
func (t *Track) Upkeep() { t.deliveries.forgetBefore(t.stream.Packets.First()) }

// Next is the number of the next packet to forward.
func (t *Track) Next() int64 { return t.deliveries.end }

// Extend places the number of a packet that was forwarded.
func (t *Track) Extend(seq uint16) int64 { return wire.Extend(t.Next()-1, seq) }

// DueAt is when AppendDue may next find something. Any call that takes the time may bring it forward.
func (t *Track) DueAt() time.Duration { return t.dueAt }

// AddOwed adds the packets before Next that may yet be sent. One whose arrival
// a report has confirmed is never resent, whatever the subscriber says afterwards.
func (t *Track) AddOwed(needed *history.Needed) {
	d, packets := &t.deliveries, t.stream.Packets
	from := max(t.done, d.first, packets.First())
	plain := min(max(from, d.plainFrom), d.end)
	t.done = plain
	for i := d.search(from); i < len(d.records); i++ {
		record := &d.records[i]
		if record.state == delivered || record.state == skipped {
			continue
		}
		p := packets.At(record.seq)
		if record.state != awaited && !packets.Holds(p) {
			continue
		}
		t.done = min(t.done, record.seq)
		if record.flying&FirstCopy != 0 && !record.overtaken { // No report has come this far.
			needed.AddFrom(p.AgedFrom())
			return
		}
		if record.state != awaited {
			needed.Add(p)
		}
	}
	if plain < d.end {
		needed.AddFrom(d.plainAt(plain).born())
	}
}

// Await passes over the next packet, which the uplink lacks.
func (t *Track) Await() { t.deliveries.addUnsent(awaited) }

// SkipTo makes seq the next packet, if it is later. Those passed over are never sent.
func (t *Track) SkipTo(seq int64) {
	const mostRecorded = 64
	if seq-t.Next() > mostRecorded {
		t.deliveries.restart(seq)
	}
	for t.Next() < seq {
		t.deliveries.addUnsent(skipped)
	}
}

// Spoil spends nothing more on the packets from first up to end.
func (t *Track) Spoil(first, end int64) {
	records := t.deliveries.recordAll(first, end)
	for i := range records {
		t.settle(&records[i], skipped, t.spoiledFor)
	}
}

// OnLateArrival queues a packet that the uplink has repaired. It is a first send, and spends no token.
func (t *Track) OnLateArrival(now time.Duration, seq int64) {
	if record := t.delivery(seq); record != nil && record.state == awaited {
		record.state, record.overtaken = queued, true
		t.onTrouble(now, seq)
	}
}

// OnSentFirst takes the first copy of the next packet, or of one that was queued.
func (t *Track) OnSentFirst(now time.Duration, seq int64, transportSeq uint16) {
	if seq < t.Next() {
		t.deliveries.record(seq).transportSeq = transportSeq
		t.OnSent(now, seq)
		return
	}
	t.deliveries.addSent(now, t.born(seq), transportSeq)
	due := t.quietUntil(now, true)
	if now >= due {
		record := t.deliveries.plainAt(seq).record(seq)
		due, _ = t.insure(now, seq, &record)
	}
	t.lookAgain(due, seq)
}

// OnSent takes a further copy.
func (t *Track) OnSent(now time.Duration, seq int64) {
	t.troubled = max(t.troubled, seq)
	record := t.deliveries.record(seq)
	record.onSent(now)
	due, _ := t.insure(now, seq, record)
	t.lookAgain(due, seq)
}

// NextCopy is the copy that a due packet's next send will be.
func (t *Track) NextCopy(seq int64) Copies { return t.deliveries.record(seq).nextCopy() }

// TransportSeq is that of a due packet's first copy.
func (t *Track) TransportSeq(seq int64) uint16 { return t.deliveries.record(seq).transportSeq }

// OnArrived takes word that some copy did.
func (t *Track) OnArrived(seq int64) {
	if t.deliveries.confirmOldest(seq) {
		return
	}
	if record := t.delivery(seq); record != nil && record.last != 0 {
		t.settle(record, delivered, counter.RefusedDelivered)
	}
}

// OnLost takes word that a copy did not arrive.
func (t *Track) OnLost(now time.Duration, seq int64, which Copies) {
	if record := t.flying(seq, which); record != nil {
		t.onCopiesLost(now, seq, record, which)
	}
}

// OnReportLost takes a copy of which no report will tell.
func (t *Track) OnReportLost(now time.Duration, seq int64, which Copies) {
	if record := t.flying(seq, which); record != nil {
		record.flying &^= which
		record.unknown |= which
		t.onTrouble(now, seq)
	}
}

// OnSuspected takes a copy that was probably lost, and reports whether its fate was still open.
func (t *Track) OnSuspected(now time.Duration, seq int64, which Copies) bool {
	record := t.flying(seq, which)
	if record != nil {
		record.suspected |= which
		t.onTrouble(now, seq)
	}
	return record != nil
}

// knows reports whether a packet has had its turn, and is not forgotten.
func (t *Track) knows(seq int64) bool { return t.deliveries.has(seq) && t.stream.Packets.Has(seq) }

// delivery returns the record of a packet, or nil if it is not known or its only copy has arrived.
func (t *Track) delivery(seq int64) *delivery {
	if !t.knows(seq) {
		return nil
	}
	return t.deliveries.record(seq)
}

// flying returns the packet's record if this copy's fate is still open.
func (t *Track) flying(seq int64, which Copies) *delivery {
	if record := t.delivery(seq); record != nil && record.state == sent && record.flying&which != 0 {
		return record
	}
	return nil
}

func (t *Track) born(seq int64) time.Duration { return t.stream.Packets.At(seq).AgedFrom() }

// reported says whether the subscriber's feedback covers the stream.
func (t *Track) reported() bool { return t.stream.Numbered && t.link.path.Reports() }

// onTrouble has a packet looked at in the next tick.
func (t *Track) onTrouble(now time.Duration, seq int64) {
	t.troubled = max(t.troubled, seq)
	t.lookAgain(now, seq)
}

// lookAgain has a packet looked at again by the given time.
func (t *Track) lookAgain(at time.Duration, seq int64) {
	t.settled, t.dueAt = min(t.settled, seq), min(t.dueAt, at)
}

// Rare is the first field that most ticks do not read. It is only for prefetch.AddBefore.
func (t *Track) Rare() *time.Duration { return &t.deliveries.plain[0].at }

// WarmDue prepares the cache for AppendDue.
func (t *Track) WarmDue() { t.warm(t.settled) }

// WarmOwed prepares it for AddOwed.
func (t *Track) WarmOwed() { t.warm(t.done) }

// WarmRecords prepares it for word of the packets that are in trouble.
func (t *Track) WarmRecords() { t.deliveries.warm(t.done) }

func (t *Track) warm(from int64) {
	const usualUnreported = 32 // a report interval and a round trip of video, and as much again under repair
	if from < t.deliveries.recordsEnd {
		t.deliveries.warm(from)
		t.stream.Packets.Warm(max(from, t.Next()-usualUnreported))
	}
}
