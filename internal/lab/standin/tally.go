package standin

import (
	"math"
	"time"
)

// Tally is the raw score of any number of rooms. It survives JSON, so that the
// scores of several machines or seeds can be merged.
type Tally struct {
	Viewers                       []Counts
	TutorFrames, Frames250, Audio Share
	ShownLow                      Share         // of the on-time frames in large tiles
	ShownLate, Withheld           Share         // of the decodable frames, and of the audio packets that reached a Browser
	Frozen, FrozenOnScreen        Share         // in nanoseconds
	LongestFreeze                 time.Duration // on screen
	FrameDelay, RepairDelay       Histogram

	KeyframeRequests, Keyframes int
	Published                   time.Duration
	Streamed                    time.Duration // summed over every viewer's videos, of any size

	Joins, Resumes, Pages []time.Duration
	FailedJoins           int
	RefusedJoins          int
	Faults                int // of a person's relay, whether or not they stalled anything
}

// Counts is what one person saw of all the others' cameras.
type Counts struct {
	Frames     Share
	VideoBytes int64         // of decodable frames in large tiles
	Watched    time.Duration // summed over those tiles
}

// Kbps is the mean decodable rate of a stream.
func (c Counts) Kbps() float64 {
	if c.Watched == 0 {
		return 0
	}
	return float64(c.VideoBytes) * 8 / 1000 / c.Watched.Seconds()
}

// Share counts the bad among all.
type Share struct{ Bad, All int64 }

func (s *Share) add(bad bool) {
	s.All++
	if bad {
		s.Bad++
	}
}

func (s *Share) merge(o Share) { s.Bad, s.All = s.Bad+o.Bad, s.All+o.All }

// Value is zero if nothing was counted.
func (s Share) Value() float64 { return float64(s.Bad) / float64(max(1, s.All)) }

// Histogram counts delays: by the millisecond up to the Deadline, coarsely above.
type Histogram []uint32

const (
	fineBuckets  = int(Deadline / time.Millisecond)
	coarseBucket = 10 * time.Millisecond
)

func (h *Histogram) add(d time.Duration) {
	i := int(max(0, d+time.Millisecond/2) / time.Millisecond)
	if d > Deadline {
		i = fineBuckets + int((d-Deadline+coarseBucket-1)/coarseBucket)
	}
	h.addCount(i, 1)
}

func (h *Histogram) addCount(i int, n uint32) {
	for len(*h) <= i {
		*h = append(*h, 0)
	}
	(*h)[i] += n
}

func (h *Histogram) merge(o Histogram) {
	for i, n := range o {
		h.addCount(i, n)
	}
}

// Quantile is the least delay that the share q of those counted do not exceed.
func (h Histogram) Quantile(q float64) time.Duration {
	var all float64
	for _, n := range h {
		all += float64(n)
	}
	left := math.Ceil(q * all)
	for i, n := range h {
		if left -= float64(n); left <= 0 {
			return time.Duration(min(i, fineBuckets))*time.Millisecond + time.Duration(max(0, i-fineBuckets))*coarseBucket
		}
	}
	return 0
}

// Merge adds another score to t.
func (t *Tally) Merge(o *Tally) {
	t.Viewers = append(t.Viewers, o.Viewers...)
	t.TutorFrames.merge(o.TutorFrames)
	t.Frames250.merge(o.Frames250)
	t.Audio.merge(o.Audio)
	t.ShownLow.merge(o.ShownLow)
	t.ShownLate.merge(o.ShownLate)
	t.Withheld.merge(o.Withheld)
	t.Frozen.merge(o.Frozen)
	t.FrozenOnScreen.merge(o.FrozenOnScreen)
	t.LongestFreeze = max(t.LongestFreeze, o.LongestFreeze)
	t.FrameDelay.merge(o.FrameDelay)
	t.RepairDelay.merge(o.RepairDelay)
	t.KeyframeRequests += o.KeyframeRequests
	t.Keyframes += o.Keyframes
	t.Published += o.Published
	t.Streamed += o.Streamed
	t.Joins = append(t.Joins, o.Joins...)
	t.Resumes = append(t.Resumes, o.Resumes...)
	t.Pages = append(t.Pages, o.Pages...)
	t.FailedJoins += o.FailedJoins
	t.RefusedJoins += o.RefusedJoins
	t.Faults += o.Faults
}

// All sums what the viewers saw.
func (t *Tally) All() Counts {
	var all Counts
	for _, c := range t.Viewers {
		all.merge(c)
	}
	return all
}

func (c *Counts) merge(o Counts) {
	c.Frames.merge(o.Frames)
	c.VideoBytes += o.VideoBytes
	c.Watched += o.Watched
}

// Fairness is Jain's index of the viewers' decodable rates: 1 if all get the
// same, and k/n if k of n share everything evenly. It is 0 if nobody gets any.
func (t *Tally) Fairness() float64 {
	var sum, squares, watching float64
	for _, c := range t.Viewers {
		if c.Watched > 0 {
			watching++
		}
		sum += c.Kbps()
		squares += c.Kbps() * c.Kbps()
	}
	if squares == 0 {
		return 0
	}
	return sum * sum / squares / watching
}

func (t *Tally) addPerson(p *Person) {
	var seen Counts
	for _, v := range p.views {
		if v == nil {
			continue
		}
		seen.merge(v.framesSeen)
		if v.slides != nil {
			t.Pages = append(t.Pages, v.pageWaits()...)
			t.Streamed += v.together().overlap(p.room.measured)
		}
		t.Frozen.merge(v.frozen(&v.picture))
		t.FrozenOnScreen.merge(v.frozen(&v.screen))
		t.LongestFreeze = max(t.LongestFreeze, v.longestFreeze())
	}
	if seen.Frames.All > 0 {
		t.Viewers = append(t.Viewers, seen)
	}
	if p.connections == 0 {
		t.FailedJoins++
	} else if took, ok := p.joinTime(); ok {
		t.Joins = append(t.Joins, took)
	}
	if p.screen != nil {
		t.Published += p.present.overlap(p.room.measured)
	} else {
		t.Published += p.camera.off.on(p.present.within(p.room.measured))
	}
	t.Faults += len(p.faults)
	for _, r := range p.Resumes() {
		t.Resumes = append(t.Resumes, r.Took)
	}
}

// joinTime is the wait for the first picture, from when there was someone to see.
// For a person who never saw one, it is the wait so far.
func (p *Person) joinTime() (took time.Duration, ok bool) {
	waited := Span{Never, p.present.To}
	for _, v := range p.views {
		if v == nil || v.publisher.connections == 0 || v.publisher.camera.off.contains(v.together().From) {
			continue
		}
		if together := v.together(); together.From < together.To {
			waited.From = min(waited.From, together.From)
		}
		if v.picture.first != 0 {
			waited.To = min(waited.To, v.picture.first)
		}
	}
	return waited.To - waited.From, waited.From < waited.To
}
