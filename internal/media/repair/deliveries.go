package repair

import (
	"math"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/prefetch"
)

// maxPlain covers a report interval and a usual round trip of video.
const maxPlain = 32

// deliveries is what became of the packets from first up to end. Nine in ten are sent once and then confirmed,
// and those never get a record: journal/dense-core.md.
//
// The packets from plainFrom on are plain: sent once, in order, and not yet heard of. An earlier packet
// has a record, or else its only copy has arrived.
type deliveries struct {
	end, plainFrom, first int64
	recordsEnd            int64      // no packet from this on has a record
	records               []delivery // by number
	found                 int        // by the last search
	plain                 [maxPlain]plainSend
}

type plainSend struct {
	at           time.Duration
	age          uint32 // in nanoseconds, at that time
	transportSeq uint16
}

func (p *plainSend) born() time.Duration { return p.at - time.Duration(p.age) }

func (p *plainSend) record(seq int64) delivery {
	return delivery{seq: seq, sentAt: p.at, transportSeq: p.transportSeq, state: sent, last: FirstCopy, flying: FirstCopy}
}

func (d *deliveries) has(seq int64) bool { return seq >= d.first && seq < d.end }

func (d *deliveries) plainAt(seq int64) *plainSend { return &d.plain[uint64(seq)%maxPlain] }

// addSent takes the first copy of the next packet.
func (d *deliveries) addSent(now, born time.Duration, transportSeq uint16) {
	if d.end-d.plainFrom == maxPlain {
		d.recordBefore(d.plainFrom + 1)
	}
	*d.plainAt(d.end) = plainSend{now, uint32(now - born), transportSeq}
	if d.end++; uint64(now-born) > math.MaxUint32 {
		d.recordBefore(d.end)
	}
}

// addUnsent passes over the next packet.
func (d *deliveries) addUnsent(state deliveryState) {
	d.recordBefore(d.end)
	d.append(delivery{seq: d.end, state: state})
	d.end++
	d.plainFrom = d.end
}

// recordBefore gives the plain packets of lower numbers records.
func (d *deliveries) recordBefore(end int64) {
	for ; d.plainFrom < end; d.plainFrom++ {
		d.append(d.plainAt(d.plainFrom).record(d.plainFrom))
	}
}

// confirmOldest takes word that a packet has arrived, if that is the oldest plain one.
func (d *deliveries) confirmOldest(seq int64) bool {
	if seq != d.plainFrom || seq == d.end {
		return false
	}
	d.plainFrom++
	return true
}

// search returns the index of the first record from a number on. Most searches are for the same as the last, or the next.
func (d *deliveries) search(seq int64) int {
	if seq >= d.recordsEnd {
		return len(d.records)
	}
	i := max(min(d.found, len(d.records)), len(d.records)-int(d.recordsEnd-seq))
	for i > 0 && d.records[i-1].seq >= seq {
		i--
	}
	for i < len(d.records) && d.records[i].seq < seq {
		i++
	}
	d.found = i
	return i
}

// record returns that of a known packet, or nil if its only copy has arrived. It is valid until another is made.
func (d *deliveries) record(seq int64) *delivery {
	d.recordBefore(seq + 1)
	if i := d.search(seq); i < len(d.records) && d.records[i].seq == seq {
		return &d.records[i]
	}
	return nil
}

// nextOpen returns the first record from a number on whose packet may need a copy, or nil.
func (d *deliveries) nextOpen(seq int64) *delivery {
	for i := d.search(seq); i < len(d.records); i++ {
		if r := &d.records[i]; r.state == queued || r.state == sent || r.state == lost {
			return r
		}
	}
	return nil
}

// recordAll returns a record for each of the known packets from first up to end.
func (d *deliveries) recordAll(first, end int64) []delivery {
	if first, end = max(first, d.first), min(end, d.end); first >= end {
		return nil
	}
	d.recordBefore(end)
	d.records = slices.Delete(d.records, 0, d.search(d.first))
	from, to, count := d.search(first), d.search(end), int(end-first)
	if to-from < count {
		d.records = slices.Grow(d.records, count)[:len(d.records)+count-(to-from)]
		copy(d.records[from+count:], d.records[to:])
		for i := count - 1; i >= 0; i-- {
			if seq := first + int64(i); to > from && d.records[to-1].seq == seq {
				to--
				d.records[from+i] = d.records[to]
			} else {
				d.records[from+i] = delivery{seq: seq, state: delivered, last: FirstCopy}
			}
		}
		d.recordsEnd = max(d.recordsEnd, end)
	}
	return d.records[from : from+count]
}

// restart forgets every packet, and makes seq the next.
func (d *deliveries) restart(seq int64) {
	d.first, d.plainFrom, d.end, d.records, d.recordsEnd = seq, seq, seq, d.records[:0], 0
}

// forgetBefore forgets the packets of lower numbers.
func (d *deliveries) forgetBefore(seq int64) {
	d.first = min(max(d.first, seq), d.end)
	d.plainFrom = max(d.plainFrom, d.first)
	if d.first >= d.recordsEnd {
		d.records = d.records[:0]
	}
}

// append adds the newest record. Forgotten ones are cleared away only when their room is needed.
func (d *deliveries) append(record delivery) {
	if len(d.records) == cap(d.records) {
		d.found = 0
		d.records = slices.Delete(d.records, 0, d.search(d.first))
		d.records, d.found = slices.Grow(d.records, len(d.records)/2+1), len(d.records)
	}
	d.records, d.recordsEnd = append(d.records, record), record.seq+1
}

// warm prepares the cache for the records from a number on.
func (d *deliveries) warm(from int64) {
	const mostWarmed = 16
	if from < d.recordsEnd {
		prefetch.Slice(d.records[max(0, len(d.records)-int(min(d.recordsEnd-from, mostWarmed))):])
	}
}
