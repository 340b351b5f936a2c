package recording

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/track"
)

const (
	// pauseMS is the longest silence inside a segment of sound, or after the last with no gap listed. Opus DTX sends every 420 ms.
	pauseMS = 450
	// pictureMS is how long a segment's last picture counts for.
	pictureMS = 33
	// A missing segment spoils its video until the next keyframe. Browsers send one only when asked, and every viewer pays for it.
	keyframeEveryMS = 60_000
	askAgainMS      = 1000
	// Between two flushes a track begins at most so many segments, so that no member's files can crowd out the others'.
	// Each break begins one: sound at 15% of loss with no repair has half as many.
	maxVideoSegments, maxSoundSegments = 12, 32
	// aliveEveryMS bounds how much of a silent lesson a dead recorder's gap may take in.
	aliveEveryMS = 30_000
	// longestStall is what the sockets hold, so a shorter one loses nothing.
	longestStall = time.Second
)

// session cuts frames into segments. It has no clock, lock or goroutine.
type session struct {
	folder string
	began  time.Time
	// store and askForKeyframe must not call back.
	store          func(file)
	askForKeyframe func(trackID)

	state        state
	ranAt        time.Time
	told         map[string]int64 // since when, by member
	unsaved      []state
	corrections  []trackCorrection // unsaved too
	lostScreens  []lostScreen      // likewise
	reconsidered bool              // a provisional correction has changed since the last notes
	notes        int               // files so far
	cutters      map[trackID]*cutter
	notTold      uint64 // frames of those who may not be recorded
	unusable     uint64 // video frames with no keyframe before them in the archive
	overLimit    uint64 // frames that would have begun a segment too many

	roster   []person         // state has those who are not withheld
	withheld map[string]int64 // since when, by member: see moveTo
	dormant  bool             // nobody has been heard since all was erased, so nothing is stored
	// listed is since when each has been on the roster as they are now, and steadySince since when the roster has been current.
	listed      map[string]int64
	steadySince int64
	// proven has those who have been heard since the session began. Nobody else is named in its files.
	proven map[string]bool
}

// file is to be stored. Encoding it takes time, so that is left to whoever does.
type file struct {
	name   string
	size   int // roughly
	encode func() ([]byte, error)
	// lost tells the session that it was not stored.
	lost func()
}

// cutter holds one track's open segment.
type cutter struct {
	header  header
	segment Segment
	frames  []frame
	next    int  // the number of the next segment
	begun   int  // segments since the last flush
	broken  bool // a frame is missing before the next one
	// When its last keyframe was captured, and one was last asked for.
	keyframeAt, askedAt int64
	// provisional holds if the stream ends here. Frames up to settledAt have had such a correction, and get no other.
	provisional Correction
	settledAt   int64
	origin      origin
	lack        lostScreen
	lackNoted   bool
}

func newSession(f folder, began time.Time) session {
	return session{folder: f.name, began: began, cutters: map[trackID]*cutter{}, withheld: map[string]int64{}, proven: map[string]bool{}}
}

// millis goes by the monotonic clock, so that a step of the time of day moves nothing within a session.
func (s *session) millis(t time.Time) int64 { return s.began.Add(t.Sub(s.began)).UnixMilli() }

// note takes a change of who is there, or of the connection.
func (s *session) note(now time.Time, change func(*state)) {
	next := s.state
	next.People = s.roster
	change(&next)
	next.People = s.meet(next.People)
	listed := map[string]int64{}
	for _, p := range next.People {
		if listed[p.Member] = s.millis(now); slices.ContainsFunc(s.roster, func(was person) bool { return reflect.DeepEqual(was, p) }) {
			listed[p.Member] = s.listed[p.Member]
		}
	}
	if s.listed = listed; !s.state.Connected {
		s.steadySince = s.millis(now)
	}
	if s.roster, next.People = next.People, s.shown(next.People); reflect.DeepEqual(next, s.state) {
		return
	}
	for id, c := range s.cutters {
		if next.sends(id) != s.state.sends(id) {
			s.cut(id, c) // so that even a short mute lies between segments
		}
		if !next.Connected || !next.sends(id) {
			s.settle(id, c)
		}
	}
	told := map[string]int64{}
	for _, p := range next.People {
		told[p.Member] = cmp.Or(s.told[p.Member], s.millis(now))
	}
	s.state, s.told = next, told
	s.mark(now)
}

// settle makes a track's provisional correction final.
func (s *session) settle(id trackID, c *cutter) {
	if c.provisional.LaterMS > 0 {
		s.corrections = append(s.corrections, trackCorrection{id.member, id.source, c.provisional, 0})
		c.settledAt, c.provisional = c.provisional.Until, Correction{}
	}
}

// running must come before every other call, and often. It notes a pause of the process, whose gap would pass for loss.
func (s *session) running(now time.Time) {
	if s.joined() && now.Sub(s.ranAt) > longestStall {
		s.state.Paused = true
		s.mark(s.ranAt)
		s.state.Paused, s.steadySince = false, s.millis(now)
		s.mark(now)
	}
	if s.ranAt = now; len(s.withheld) > 0 {
		s.vouch(now)
	}
}

func (s *session) mark(now time.Time) {
	s.state.At = s.millis(now)
	s.unsaved = append(s.unsaved, s.state)
}

func (s *session) add(f *client.Frame) {
	id, at := trackID{f.Member, f.Stream.Track}, s.millis(f.Captured)
	if !s.hear(f.Member, at) {
		return
	}
	c := s.cutters[id]
	if c == nil {
		c = &cutter{broken: true}
		s.cutters[id] = c
	}
	if since, told := s.told[f.Member]; !told || at < since { // a frame may have waited for a repair
		s.notTold++
		c.broken = true
		return
	}
	s.correct(id, c, f)
	s.noteOrigin(id, &c.origin, f)
	s.noteSkipped(id, at, f.Skipped)
	c.broken = c.broken || !f.Follows
	header, length := opusHeader, int64(pictureMS)
	if f.Codec == track.Opus {
		length = codec.OpusSamples(f.Data) / 48
	} else if header = c.header; !s.admitPicture(id, c, f, &header) {
		s.unusable++
		return
	}
	// A keyframe begins a segment where that helps, so that a video of nothing else does not make a file of each.
	if c.broken || header.Format != c.header.Format || f.Keyframe && !c.segment.Key || at-c.segment.From > longestCluster ||
		f.Codec == track.Opus && at-c.segment.Until > pauseMS {
		s.cut(id, c)
	}
	if len(c.frames) == 0 {
		if c.begun++; c.begun > maxSoundSegments || id.source.Video() && c.begun > maxVideoSegments {
			s.overLimit++
			c.broken = true
			return
		}
		c.header, c.segment = header, Segment{Span: Span{at, at}, Format: header.Format, Key: f.Keyframe, Follows: !c.broken, number: c.next}
		c.next++
	} else {
		at = max(at, c.segment.From+c.frames[len(c.frames)-1].at)
	}
	c.frames = append(c.frames, frame{at - c.segment.From, f.Keyframe, bytes.Clone(f.Data)})
	c.segment.Until, c.broken = at+length, false
}

// correct notes what a frame says of the times of those before it.
func (s *session) correct(id trackID, c *cutter, f *client.Frame) {
	var correction Correction
	if by := cmp.Or(f.EarlyBy, f.ProbablyEarlyBy); by > 0 {
		correction = Correction{Span{max(s.millis(f.EarlySince), c.settledAt), s.millis(f.Captured)}, by.Milliseconds()}
	}
	if f.EarlyBy > 0 {
		s.corrections, correction = append(s.corrections, trackCorrection{id.member, id.source, correction, 0}), Correction{}
	}
	c.provisional, s.reconsidered = correction, s.reconsidered || correction != c.provisional
}

// admitPicture reports whether a frame could be decoded from what has been stored. It reads a keyframe's header.
func (s *session) admitPicture(id trackID, c *cutter, f *client.Frame, h *header) bool {
	at := s.millis(f.Captured)
	if f.Keyframe {
		var err error
		if *h, err = headerOf(f.Codec, f.Data); err == nil {
			c.keyframeAt = at
			return true
		}
		c.broken = true
	}
	if (c.broken || at-c.keyframeAt > keyframeEveryMS) && at-c.askedAt > askAgainMS {
		c.askedAt = at
		s.askForKeyframe(id)
	}
	return !c.broken
}

func (s *session) cut(id trackID, c *cutter) {
	if len(c.frames) == 0 {
		return
	}
	header, segment, frames := c.header, c.segment, c.frames
	c.frames = make([]frame, 0, len(frames)+len(frames)/4)
	const headerSize, blockSize = 512, 16
	size := headerSize
	for _, f := range frames {
		size += blockSize + len(f.data)
	}
	s.store(file{
		name: segment.name(s.folder, id), size: size,
		encode: func() ([]byte, error) {
			data := bytes.NewBuffer(make([]byte, 0, size))
			if err := header.write(data, segment.Until-segment.From); err != nil {
				return nil, err
			}
			err := writeFrames(data, frames)
			return data.Bytes(), err
		},
		lost: func() {
			if id.source.Video() {
				c.broken = true
			}
		},
	})
}

// flush stores all that it holds.
func (s *session) flush(now time.Time) {
	if s.dormant {
		s.unsaved = nil
		return
	}
	var provisional []trackCorrection
	for id, c := range s.cutters {
		c.begun = 0
		if s.cut(id, c); c.provisional.LaterMS > 0 {
			provisional = append(provisional, trackCorrection{id.member, id.source, c.provisional, c.origin.ms})
		}
	}
	if s.joined() && s.millis(now)-s.state.At >= aliveEveryMS {
		s.mark(now)
	}
	if states, corrections, screens := s.provenOnly(s.unsaved), s.corrections, s.lostScreens; len(states)+len(corrections)+len(screens) > 0 || s.reconsidered {
		s.unsaved, s.corrections, s.lostScreens, s.reconsidered = nil, nil, nil, false
		s.notes++
		folder := s.folder
		s.store(file{
			name: fmt.Sprintf("%s%06d.json", s.folder, s.notes),
			encode: func() ([]byte, error) {
				return json.Marshal(notes{notesVersion, states, corrections, provisional, screens})
			},
			lost: func() {
				if folder != s.folder { // they may name someone who has been erased
					return
				}
				s.unsaved, s.corrections = slices.Concat(states, s.unsaved), slices.Concat(corrections, s.corrections)
				s.lostScreens, s.reconsidered = slices.Concat(screens, s.lostScreens), true
			},
		})
	}
}

func (s *session) joined() bool { return s.state.At != 0 }

func (s *session) end(now time.Time) {
	if s.joined() {
		s.mark(now)
	}
	s.flush(now)
}
