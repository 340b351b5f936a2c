package keyframe

import "time"

// Span is the sequence numbers from First up to End.
type Span struct{ First, End int64 }

// Recent is a video's last three keyframes. As many may be under repair at once,
// when they come as fast as they can.
type Recent struct {
	spans [3]Span // the newest first, as far as they have come

	// Of the newest.
	at        time.Duration
	timestamp uint32
	bytes     int
}

// Begin takes the first packet of a keyframe that is newer than the Newest. Add must follow.
func (r *Recent) Begin(now time.Duration, seq int64, timestamp uint32) {
	r.spans = [3]Span{{seq, r.spans[0].End}, r.spans[0], r.spans[1]}
	r.at, r.timestamp, r.bytes = now, timestamp, 0
}

// Add takes each packet of the video.
func (r *Recent) Add(seq int64, timestamp uint32, size int) {
	if newest := &r.spans[0]; newest.First != 0 && timestamp == r.timestamp {
		r.bytes, newest.End = r.bytes+size, max(newest.End, seq+1)
	}
}

// Newest is the first number of the newest keyframe, or zero if there was none.
func (r *Recent) Newest() int64 { return r.spans[0].First }

// At is when the newest began to arrive.
func (r *Recent) At() time.Duration { return r.at }

// Bytes is the size of the newest so far.
func (r *Recent) Bytes() int { return r.bytes }

// Spans lists them, the newest first. Those that never were are empty.
func (r *Recent) Spans() [3]Span { return r.spans }

// Has reports whether a packet is of one of them.
func (r *Recent) Has(seq int64) bool {
	for _, s := range r.spans {
		if seq >= s.First && seq < s.End {
			return true
		}
	}
	return false
}
